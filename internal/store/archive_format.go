package store

import (
	"encoding/binary"
	"math"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// recordKind is the first byte of an archive frame's body.
type recordKind uint8

const (
	// recordDigest is followed by one digest [32] that no nearby certificate lists.
	recordDigest recordKind = iota + 1
	recordCertificate
	// recordLink records are in order of ordinal, with none missing.
	recordLink
	// recordRepair has the layout of recordLink, and replaces a damaged one.
	recordRepair
)

// maxRecordSize exceeds the largest link, and the largest certificate of the largest roster.
const maxRecordSize = 1 << 20

// appendCertificateRecord appends the following, where each delta is a signed varint:
//
//	kind u8 | relay u16 | expiry i64 | entry count u32 | entry digests [32] | vote count u32 | votes
//	vote: 2 * (voter - previous voter) + has rejections, uvarint | rejected bytes8, if any
//	      earliest - previous earliest, delta | latest - earliest, uvarint | signature [64]
func appendCertificateRecord(buffer []byte, certificate *evidence.Certificate) []byte {
	buffer = evidence.AppendMember(append(buffer, byte(recordCertificate)), certificate.Relay)
	buffer = codec.AppendList(codec.AppendUint64(buffer, uint64(certificate.Expiry)), certificate.Entries, evidence.AppendDigest)
	previousVoter, previousEarliest := 0, certificate.Expiry
	return codec.AppendList(buffer, certificate.Votes, func(buffer []byte, vote evidence.Vote) []byte {
		if step := 2 * uint64(vote.Voter-previousVoter); len(vote.Rejected) == 0 {
			buffer = binary.AppendUvarint(buffer, step)
		} else {
			buffer = codec.AppendBytes8(binary.AppendUvarint(buffer, step+1), vote.Rejected)
		}
		buffer = framing.AppendDelta(buffer, vote.Interval.Earliest, previousEarliest)
		previousVoter, previousEarliest = vote.Voter, vote.Interval.Earliest
		return append(binary.AppendUvarint(buffer, uint64(vote.Interval.Latest-vote.Interval.Earliest)), vote.Signature[:]...)
	})
}

// sharedRecord is a parsed record that links refer to.
type sharedRecord struct {
	digests []evidence.Digest
	// certificate is nil for a recordDigest.
	certificate *evidence.Certificate
}

func parseSharedRecord(roster *evidence.Roster, body []byte) (sharedRecord, error) {
	reader := codec.NewReader(body)
	var record sharedRecord
	switch kind := recordKind(reader.ReadUint8()); kind {
	case recordDigest:
		record.digests = []evidence.Digest{evidence.ReadDigest(reader)}
	case recordCertificate:
		record.certificate = readCertificateRecord(roster, reader)
		record.digests = record.certificate.Entries
	default:
		reader.Failf("record kind is %d, expected %d or %d", kind, recordDigest, recordCertificate)
	}
	return record, reader.Finish()
}

func readCertificateRecord(roster *evidence.Roster, reader *codec.Reader) *evidence.Certificate {
	header := evidence.BlockHeader{Relay: roster.ReadMember(reader), Expiry: evidence.Time(reader.ReadUint64())}
	header.Entries = codec.ReadList(reader, "entry", roster.GetMaxEntryCount(), func() evidence.Digest {
		return evidence.ReadDigest(reader)
	})
	voter, earliest := uint64(0), header.Expiry
	votes := codec.ReadList(reader, "vote", roster.GetMemberCount(), func() evidence.Vote {
		step := reader.ReadUvarint()
		if voter += step / 2; voter >= uint64(roster.GetMemberCount()) {
			reader.Failf("voter is %d, roster has %d members", voter, roster.GetMemberCount())
		}
		vote := evidence.Vote{Voter: int(voter)}
		if step%2 == 1 {
			vote.Rejected = reader.ReadBytes8()
		}
		earliest = framing.ApplyDelta(earliest, reader.ReadUvarint())
		vote.Interval = evidence.Interval{Earliest: earliest, Latest: earliest + evidence.Time(reader.ReadUvarint())}
		reader.ReadInto(vote.Signature[:])
		return vote
	})
	return roster.NewCertificate(header, votes)
}

// reference locates an earlier sharedRecord and, where one digest is meant, its index in that record.
type reference struct {
	// end is the record's offset plus 1, so that the zero value refers to nothing.
	end   int64
	index uint64
}

// linkRecord is a delivery without the fields that can be derived. It holds all that
// records need, so that only proofs and catch-up follow its references.
type linkRecord struct {
	ordinal             uint64
	sender              int
	incarnation, height uint64
	// firstSequence is the predecessor's last sequence plus 1. count is 0 for an opening entry.
	firstSequence, count uint64
	stamp                evidence.Stamp
	// certificate is zero if only a descendant has a ready certificate.
	certificate, opening reference
	subjectSignature     evidence.Signature
	// isTwoPhase selects which of the next two groups of fields the record has.
	isTwoPhase        bool
	notAfter          evidence.Time
	predecessorDigest evidence.Digest

	echo, predecessor reference
	readySignature    evidence.Signature

	// content is a batch's payload or an opening entry's nonce.
	content []byte
}

func (r *linkRecord) listCounters() [5]*uint64 {
	return [...]*uint64{&r.ordinal, &r.incarnation, &r.height, &r.firstSequence, &r.count}
}

func (r *linkRecord) listReferences() []*reference {
	references := []*reference{&r.echo, &r.certificate, &r.opening, &r.predecessor}
	if r.isTwoPhase {
		return references[1:3]
	}
	return references
}

// appendLinkRecord appends the body of the frame at offset. In a two-phase epoch, the start of the stamp is the link's time.
//
//	kind u8 | sender u16 | counters, uvarint each | stamp earliest i64 | stamp width uvarint
//	references: distance back from offset, uvarint, 0 if absent | index uvarint
//	two phases:   not after - stamp earliest, uvarint, 0 if absent | predecessor [32]
//	three phases: ready signature [64]
//	subject signature [64] | content
func appendLinkRecord(buffer []byte, kind recordKind, record *linkRecord, offset int64) []byte {
	buffer = evidence.AppendMember(append(buffer, byte(kind)), record.sender)
	for _, counter := range record.listCounters() {
		buffer = binary.AppendUvarint(buffer, *counter)
	}
	buffer = codec.AppendUint64(buffer, uint64(record.stamp.Earliest))
	buffer = binary.AppendUvarint(buffer, uint64(record.stamp.Latest-record.stamp.Earliest))
	for _, reference := range record.listReferences() {
		distance := int64(0)
		if reference.end != 0 {
			distance = offset - (reference.end - 1)
		}
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(distance)), reference.index)
	}
	if record.isTwoPhase {
		buffer = binary.AppendUvarint(buffer, uint64(max(record.notAfter, record.stamp.Earliest)-record.stamp.Earliest))
		buffer = evidence.AppendDigest(buffer, record.predecessorDigest)
	} else {
		buffer = append(buffer, record.readySignature[:]...)
	}
	return append(append(buffer, record.subjectSignature[:]...), record.content...)
}

// parseLinkRecord reads the body of the frame at offset. The result aliases body.
func parseLinkRecord(roster *evidence.Roster, body []byte, offset int64) (*linkRecord, error) {
	reader := codec.NewReader(body)
	if kind := recordKind(reader.ReadUint8()); kind != recordLink && kind != recordRepair {
		reader.Failf("record kind is %d, expected %d or %d", kind, recordLink, recordRepair)
	}
	record := &linkRecord{sender: roster.ReadMember(reader), isTwoPhase: roster.IsTwoPhase()}
	for _, counter := range record.listCounters() {
		*counter = reader.ReadUvarint()
	}
	record.stamp.Earliest = evidence.Time(reader.ReadUint64())
	record.stamp.Latest = record.stamp.Earliest + evidence.Time(reader.ReadUvarint())
	for _, reference := range record.listReferences() {
		if distance := reader.ReadUvarint(); distance > uint64(offset) {
			reader.Failf("reference distance is %d, record offset is %d", distance, offset)
		} else if distance != 0 {
			reference.end = offset - int64(distance) + 1
		}
		reference.index = reader.ReadUvarint()
	}
	if record.isTwoPhase {
		if margin := reader.ReadUvarint(); margin != 0 {
			record.notAfter = record.stamp.Earliest + evidence.Time(margin)
		}
		record.predecessorDigest = evidence.ReadDigest(reader)
	} else {
		reader.ReadInto(record.readySignature[:])
	}
	reader.ReadInto(record.subjectSignature[:])
	record.content = reader.GetRemaining()
	if record.count > math.MaxUint32 || (record.count == 0 && len(record.content) != len(evidence.Digest{})) {
		reader.Failf("link has %d bulletins and %d bytes of content", record.count, len(record.content))
	}
	return record, reader.Err()
}
