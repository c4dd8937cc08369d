package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

// hostReportEpoch in a request for a successor asks for a hostReport instead.
const hostReportEpoch = 0

// hostReportSignatureCount is the number of signature checks that cost about as much as the read of node_key_file and a signature.
const hostReportSignatureCount = 16

// hostReport is what a host with a new key tells the member that applies a successor.
type hostReport struct {
	// signature is that of an epoch.KeyStatement for the last key of node_key_file as it is now, or zero.
	signature evidence.Signature
	// An idle node sends no heartbeats and no readings, so it sets the other fields.
	hasStorage, hasReading bool
	// reading is what the time source claims for an instant between the request and the answer.
	reading evidence.Interval
	// protocol is that of the host's binary.
	protocol uint64
}

// encode returns: signature [64] | has storage u8 | has reading u8 | reading | unless it is evidence.DefaultProtocol: protocol u64.
func (r *hostReport) encode() []byte {
	buffer := slices.Clone(r.signature[:])
	buffer = evidence.AppendInterval(codec.AppendBool(codec.AppendBool(buffer, r.hasStorage), r.hasReading), r.reading)
	if r.protocol != evidence.DefaultProtocol {
		buffer = codec.AppendUint64(buffer, r.protocol)
	}
	return buffer
}

func parseHostReport(data []byte) (report hostReport, err error) {
	reader := codec.NewReader(data)
	reader.ReadInto(report.signature[:])
	report.hasStorage, report.hasReading, report.reading = reader.ReadBool(), reader.ReadBool(), evidence.ReadInterval(reader)
	if report.protocol = evidence.DefaultProtocol; len(reader.GetRemaining()) > 0 {
		report.protocol = reader.ReadUint64()
	}
	return report, reader.Finish()
}

// fetchHostReport returns the report of the host at address, and the node key with which it answered.
func (n *Node) fetchHostReport(ctx context.Context, address string) (report hostReport, key evidence.PublicKey, err error) {
	answer, key, err := n.network.FetchSuccessor(ctx, address, hostReportEpoch)
	if err == nil {
		report, err = parseHostReport(answer)
	}
	return report, key, err
}

// fetchMemberReport returns the hostReport of a member of the current epoch, or zero if it gives none.
// It asks over the member's connection.
func (n *Node) fetchMemberReport(ctx context.Context, member int) hostReport {
	if member == n.self {
		return n.buildHostReport()
	}
	report, err := parseHostReport(n.queries.fetchAnswer(ctx, member, kindHostReportQuery, nil))
	if err != nil {
		return hostReport{}
	}
	return report
}

// sourceProbe reads the time source of an idle node, whose timekeeper does not run.
type sourceProbe struct {
	mutex sync.Mutex
	// sample and err are reused until the counter reaches expiresAt, so that no member can flood the source.
	sample    clock.Sample
	err       error
	expiresAt time.Duration
}

// readSource returns the interval that the time source claims for the present.
func (n *Node) readSource() (evidence.Interval, error) {
	const queryTimeout = time.Second
	probe := n.sourceProbe
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if n.counter.Read() >= probe.expiresAt {
		ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
		defer cancel()
		var source timesource.Source
		if source, probe.err = timesource.Open(n.settings.GetSourceSettings(), n.counter); probe.err == nil {
			probe.sample, probe.err = source.ReadSample(ctx)
		}
		probe.expiresAt = n.counter.Read() + n.settings.TimePollInterval
	}
	return probe.sample.Project(n.counter.Read(), clock.NewDrift(n.settings.MaxDriftPPM)), probe.err
}

func (n *Node) buildHostReport() (report hostReport) {
	if report.protocol = version.GetProtocol(); n.settings.IsIdle {
		report.hasStorage = n.store.GetStats().WriteError == nil
		if reading, err := n.readSource(); err == nil {
			report.hasReading, report.reading = true, reading
		}
	} else if keys, err := keyfile.ReadKeys(n.settings.NodeKeyFile); err == nil {
		report.signature = n.settings.NodeKey.Sign(epoch.BuildKeyStatementMessage(n.roster, keys[len(keys)-1].GetPublicKey()))
	}
	return report
}

// serveSuccessor answers the request of the holder of key, which need not be a member.
func (n *Node) serveSuccessor(key evidence.PublicKey, epoch uint64) []byte {
	if file, _ := config.FindNodeKey(n.settings.RosterFile, key); file != nil && epoch == hostReportEpoch {
		return new(n.buildHostReport()).encode()
	}
	return n.service.serveSuccessor(key, epoch)
}
