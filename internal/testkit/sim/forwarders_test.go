//go:build !race

package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// forwarderFault returns the delay of a faulty forwarder's copy for an honest member, or never.
type forwarderFault func(s *simulation, to int) time.Duration

var forwarderFaults = map[string]forwarderFault{
	"none": func(*simulation, int) time.Duration { return 0 },
	"drop": func(*simulation, int) time.Duration { return never },
	"delay": func(s *simulation, _ int) time.Duration {
		return 2 * time.Millisecond << (s.elapsed / (200 * time.Millisecond) % 6)
	},
	"starve": func(_ *simulation, to int) time.Duration { return never * time.Duration(to%2) },
	"rare drops": func(s *simulation, _ int) time.Duration {
		if s.drawChance(100) {
			return never
		}
		return 0
	},
}

// maxRepairTime covers two repairs.
const maxRepairTime = 100 * time.Millisecond

// blockTrace records the arrivals of one block at the honest members.
type blockTrace struct {
	sentAt, lastArrivalAt time.Duration
	// totalCount includes the faulty members.
	arrivalCount, totalCount int
	// isRetired is true if the root has been replaced within maxRepairTime.
	isRetired bool
}

// forwarderTrial has a group of 61 whose last f members forward with a fault, and otherwise follow the protocol.
type forwarderTrial struct {
	largeGroup
	fault forwarderFault
	// traces is indexed by sequence, which differs between roots.
	traces map[uint64]*blockTrace
	// rootBytes counts all copies that roots send of their blocks, and blockBytes one of each.
	rootBytes, blockBytes, fetchCount int
	// excusedCount counts the blocks that missed an honest member because their relay was replaced before a quorum had them.
	excusedCount int
	highestTerm  uint64
	// pendingAges has, for every millisecond, the age of the oldest undelivered batch of an honest sender.
	pendingAges []time.Duration
}

func (f *forwarderTrial) isFaulty(member int) bool {
	return member >= f.roster.GetMemberCount()-f.roster.GetFaultBound()
}

func startForwarderTrial(t *testing.T, fault forwarderFault) *forwarderTrial {
	t.Helper()
	// The jitter is far above the tree's slack, as on a busy host.
	settings := settings{
		roster: testroster.NewGroup(61).Roster, maxDelay: 8 * time.Millisecond, maxSyncTime: 2 * time.Millisecond,
		maxSupplyLength: 1000, runsPeerLayer: true,
	}
	s := newSimulation(settings, rand.New(rand.NewPCG(*firstSeed, 0)), nil)
	f := &forwarderTrial{largeGroup: largeGroup{simulation: s, t: t}, fault: fault, traces: map[uint64]*blockTrace{}}
	f.adversary.hasFairLottery, f.network.byteTime = true, 8*time.Nanosecond
	f.senders = slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return f.isFaulty(h.member) })
	f.queuedCounts = make([]int, len(f.senders))
	f.interceptsTransfer, f.observeArrival, f.observeTraffic = f.interceptTransfer, f.recordArrival, f.recordMessage
	f.startGroup()
	f.fetchCount = 0
	return f
}

func (f *forwarderTrial) interceptTransfer(from *host, transfer dissemination.Transfer, send func()) bool {
	if wire.Kind(transfer.Data[0]) != dissemination.KindEnvelope {
		return false
	}
	envelope, _ := dissemination.DecodeEnvelope(f.roster, transfer.Data)
	if envelope.Root == from.member {
		f.recordRootCopy(envelope)
		return false
	}
	if !f.isFaulty(from.member) {
		return false
	}
	if delay := f.fault(f.simulation, transfer.To); delay != never {
		f.schedule(delay, nil, send)
	}
	return true
}

func (f *forwarderTrial) recordRootCopy(envelope *dissemination.Envelope) {
	if wire.Kind(envelope.Message[0]) != wire.KindBlock {
		return
	}
	if f.rootBytes += len(envelope.Message); f.traces[envelope.Sequence] == nil {
		trace := &blockTrace{sentAt: f.elapsed}
		f.traces[envelope.Sequence] = trace
		f.schedule(maxRepairTime, nil, func() {
			trace.isRetired = f.hosts[envelope.Root].process.engine.GetRelays().Current != envelope.Root
		})
		f.blockBytes += len(envelope.Message)
		f.recordArrival(f.hosts[envelope.Root], &dissemination.Arrival{Envelope: envelope})
	}
}

func (f *forwarderTrial) recordArrival(at *host, arrival *dissemination.Arrival) {
	if trace := f.traces[arrival.Sequence]; trace != nil {
		if trace.totalCount++; !f.isFaulty(at.member) {
			trace.arrivalCount, trace.lastArrivalAt = trace.arrivalCount+1, f.elapsed
		}
	}
}

func (f *forwarderTrial) recordMessage(from *host, message wire.Message) {
	if status, isTerm := message.(*wire.Term); isTerm && status.Purpose == wire.TermStatus {
		f.highestTerm = max(f.highestTerm, status.Number)
	} else if message.GetKind() == wire.KindFetch && !f.isFaulty(from.member) {
		f.fetchCount++
	}
}

func (f *forwarderTrial) recordPendingAge() {
	var age time.Duration
	for _, sender := range f.senders {
		if pending := sender.process.publisher.pending; len(pending) > 0 {
			age = max(age, time.Duration(f.getTrueTime()-f.checker.batches[pending[0].Digest].signedAt))
		}
	}
	f.pendingAges = append(f.pendingAges, age)
}

// changeRelay gives the honest members a certificate of the next term.
func (f *forwarderTrial) changeRelay() {
	certificate := buildTermCertificate(f.roster, f.highestTerm+1)
	for _, receiver := range f.senders {
		receiver.process.receiveMessage((receiver.member+1)%len(f.hosts), certificate)
	}
}

// runLoad returns the time to the last honest arrival of each block, in order, and the number of arrivals that never happened.
func (f *forwarderTrial) runLoad(changeCount int) (arrivalTimes []time.Duration, missedCount int) {
	startedAt := f.elapsed
	f.generateZipfLoad()
	for range changeCount {
		f.changeRelay()
		for range 1000 {
			f.runFor(time.Millisecond)
			f.recordPendingAge()
		}
	}
	endedAt := f.elapsed
	f.isRepaired = true
	f.runFor(time.Second)
	for _, trace := range f.traces {
		if trace.sentAt >= startedAt && trace.sentAt < endedAt {
			if !trace.isRetired || trace.totalCount >= f.roster.GetQuorumSize() {
				missedCount += len(f.senders) - trace.arrivalCount
			} else if trace.arrivalCount < len(f.senders) {
				f.excusedCount++
			}
			arrivalTimes = append(arrivalTimes, trace.lastArrivalAt-trace.sentAt)
		}
	}
	slices.Sort(arrivalTimes)
	return arrivalTimes, missedCount
}

func TestHonestMembersGetEveryBlockPastFaultyForwarders(t *testing.T) {
	// Without faults the median is 19 ms, and a root sends 8 copies.
	const maxMedian, maxCopies = 28 * time.Millisecond, 9.0
	// A replaced relay has at most one block without a certificate.
	const changeCount, maxExcusedCount = 3, 3
	for name, fault := range forwarderFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startForwarderTrial(t, fault)
			times, missedCount := f.runLoad(changeCount)
			median, copies := times[len(times)/2], float64(f.rootBytes)/float64(f.blockBytes)
			slices.Sort(f.pendingAges)
			t.Logf("%s: %d blocks, %d missed, %d fetches, %.1f copies, last arrival: median %s, p90 %s, oldest batch: median %s, max %s",
				name, len(times), missedCount, f.fetchCount, copies, median, times[len(times)*9/10],
				f.pendingAges[len(f.pendingAges)/2], slices.Max(f.pendingAges))
			if t.Logf("%d excused blocks", f.excusedCount); f.excusedCount > maxExcusedCount {
				t.Errorf("%d blocks of replaced relays missed an honest member, expected at most %d", f.excusedCount, maxExcusedCount)
			}
			if missedCount > 0 || median > maxMedian || copies > maxCopies {
				t.Errorf("expected no missed block, a median of at most %s and at most %.0f copies", maxMedian, maxCopies)
			}
		})
	}
}
