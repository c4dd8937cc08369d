package evidence

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// SyncLogMagic starts a synchronization log: a series of past time rounds, signed by the member that exported it.
//
//	header:  magic | format version u8 | roster digest [32] | exporter u16 | from i64 | to i64
//	scope:   from version 2: size u32 | epoch u64 | gap count u32 | gaps: interval | rosters bytes32
//	rounds:  size u32 (not 0) | round | in version 3: the encoding of AppendPinProof
//	trailer: 0 u32 | signature [64]
//
// The exporter signs: prefix with TagSyncLog | SHA-256 of all bytes before the signature.
// The header names the exporter's roster. The rounds are of that one in version 1, and of the scope's epoch from version 2.
// The scope's rosters are the JSON of Proof.Rosters, or empty if the exporter's roster is the first.
const SyncLogMagic = "quorate-synclog\n"

// The later format versions of a synchronization log.
const scopedSyncLogVersion, pinnedSyncLogVersion = 2, 3

// MaxSyncLogDisorder bounds how far the Latest of a log's round lies before the Earliest of a round that precedes it.
const MaxSyncLogDisorder = time.Hour

// SyncLogScope states which rounds a synchronization log holds.
type SyncLogScope struct {
	Epoch uint64
	// Span is the range that the exporter was asked for.
	Span Interval
	// Gaps enclose the rounds that the exporter has archived and cannot read.
	Gaps []Interval
	// HasPinProofs must be true for the log to carry the rounds' PinProof.
	HasPinProofs bool
}

// SyncLogWriter streams a synchronization log.
type SyncLogWriter struct {
	roster  *Roster
	signer  Signer
	output  io.Writer
	hash    hash.Hash
	version byte
}

// NewSyncLogWriter writes the header of exporter's log of the rounds that overlap span. The log carries no rosters.
func (r *Roster) NewSyncLogWriter(output io.Writer, exporter int, signer Signer, span Interval) (*SyncLogWriter, error) {
	return r.writeSyncLogHeader(output, FormatVersion, exporter, signer, span)
}

// NewSyncLogWriter is Roster.NewSyncLogWriter for the rounds of f's epoch or an earlier one, with the rosters that
// a verifier needs. The group has adopted f, of which exporter is a member. It writes version 1 if that suffices.
func (f *RosterFile) NewSyncLogWriter(output io.Writer, exporter int, signer Signer, scope SyncLogScope) (*SyncLogWriter, error) {
	if f.FindEpoch(scope.Epoch) == nil {
		return nil, fmt.Errorf("synchronization log epoch is %d, expected 1 to %d", scope.Epoch, f.Roster.Epoch)
	}
	var rosters []byte
	version := byte(scopedSyncLogVersion)
	if scope.HasPinProofs {
		version = pinnedSyncLogVersion
	}
	if f.Predecessor != nil {
		forms := f.encodeEvidenceRosters()
		if computeRostersVersion(forms) == MaxDocumentVersion {
			version = pinnedSyncLogVersion
		}
		var err error
		if rosters, err = json.Marshal(forms); err != nil {
			return nil, err
		}
	} else if len(scope.Gaps) == 0 && !scope.HasPinProofs {
		return f.Roster.NewSyncLogWriter(output, exporter, signer, scope.Span)
	}
	writer, err := f.Roster.writeSyncLogHeader(output, version, exporter, signer, scope.Span)
	if err != nil {
		return nil, err
	}
	body := codec.AppendBytes32(codec.AppendList(codec.AppendUint64(nil, scope.Epoch), scope.Gaps, AppendInterval), rosters)
	return writer, writer.writeBytes(codec.AppendBytes32(nil, body))
}

func (r *Roster) writeSyncLogHeader(output io.Writer, version byte, exporter int, signer Signer, span Interval) (*SyncLogWriter, error) {
	if span.Earliest > span.Latest {
		return nil, fmt.Errorf("synchronization log range is inverted: from %s is after to %s", span.Earliest, span.Latest)
	}
	writer := &SyncLogWriter{roster: r, signer: signer, output: output, hash: sha256.New(), version: version}
	header := AppendDigest(append([]byte(SyncLogMagic), version), r.digest)
	return writer, writer.writeBytes(AppendInterval(AppendMember(header, exporter), span))
}

// WriteRound appends round, whose interval overlaps the log's span. Rounds are distinct, and in order up to MaxSyncLogDisorder.
func (w *SyncLogWriter) WriteRound(round *Round) error {
	body := AppendRound(nil, round)
	if w.version == pinnedSyncLogVersion {
		body = AppendPinProof(body, round.PinProof)
	}
	return w.writeBytes(codec.AppendBytes32(nil, body))
}

// Close writes the trailer, without which the log does not verify. It does not close the output.
func (w *SyncLogWriter) Close() error {
	if err := w.writeBytes(codec.AppendUint32(nil, 0)); err != nil {
		return err
	}
	signature := w.signer.Sign(w.roster.getSyncLogMessage(w.hash))
	return w.writeBytes(signature[:])
}

func (w *SyncLogWriter) writeBytes(data []byte) error {
	if _, err := io.MultiWriter(w.hash, w.output).Write(data); err != nil {
		return fmt.Errorf("write synchronization log: %w", err)
	}
	return nil
}

func (r *Roster) getSyncLogMessage(content hash.Hash) []byte {
	return content.Sum(r.AppendPrefix(nil, TagSyncLog))
}
