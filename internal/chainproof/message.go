package chainproof

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Each message starts: kind u8 | nonce u64.
const (
	KindQuery = 142 // confirmed since i64 | count u32 | spans: sender u16 | first height u64 | last height u64
	KindReply = 143 // unforked since i64 | count u32 | ready entries
)

// maxTraceLength bounds the entries of a reply, apart from the last one of each span.
const maxTraceLength = 256

// A follower traces its whole catch-up, so AppendEntries continues up to maxLongTraceLength entries,
// while it has read less than maxLongTraceSize bytes of payloads.
const maxLongTraceLength, maxLongTraceSize = 4096, 2 << 20

// maxLongTraceDuration ends such a reply well within a reader's shortest timeout. Each link can need another read from a bucket.
const maxLongTraceDuration = 500 * time.Millisecond

// ReadFunc returns the stored link of sender at height, or nil if it is absent or unreadable.
type ReadFunc func(sender int, height uint64) *evidence.Link

// span is the heights first to last of one sender, inclusive.
type span struct {
	sender      int
	first, last uint64
}

// Query asks a peer for the ready entries of some spans, each from its last height downward.
type Query struct {
	nonce uint64
	// confirmedSince is 0, or at most the round of a confirmation certificate of each link that the query is about.
	confirmedSince evidence.Time
	// spans has at most two elements for each sender.
	spans []span
}

func (q *Query) encodeQuery() []byte {
	header := codec.AppendUint64(codec.AppendUint64([]byte{KindQuery}, q.nonce), uint64(q.confirmedSince))
	return codec.AppendList(header, q.spans, func(buffer []byte, each span) []byte {
		return codec.AppendUint64(codec.AppendUint64(evidence.AppendMember(buffer, each.sender), each.first), each.last)
	})
}

// ParseQuery reads a KindQuery about the epoch of roster.
func ParseQuery(roster *evidence.Roster, data []byte) (*Query, error) {
	reader := codec.NewReader(data[1:])
	query := &Query{nonce: reader.ReadUint64(), confirmedSince: evidence.Time(reader.ReadUint64())}
	query.spans = codec.ReadList(reader, "span", 2*roster.GetMemberCount(), func() span {
		return span{sender: roster.ReadMember(reader), first: reader.ReadUint64(), last: reader.ReadUint64()}
	})
	return query, reader.Finish()
}

// AppendReply appends the KindReply to q.
//
// unforkedSince is 0, or a time since which this member knows that the group was not rolled back. No link
// that was confirmed after it is on a discarded branch, so the member vouches for such links without a read.
func (q *Query) AppendReply(buffer []byte, unforkedSince evidence.Time, readLink ReadFunc) []byte {
	buffer = codec.AppendUint64(codec.AppendUint64(append(buffer, KindReply), q.nonce), uint64(unforkedSince))
	if isCovered(q.confirmedSince, unforkedSince) {
		return appendSpans(buffer, nil, 0, readLink)
	}
	return appendSpans(buffer, q.spans, maxTraceLength, readLink)
}

// AppendEntries appends a list of the first ready entries of each sender from its item of lastHeights down to that of firstHeights.
// It skips a sender whose first height is 0 or above its last one. After the first read of each sender, it continues for
// maxLongTraceDuration, or for as long as those reads took if that is longer.
func AppendEntries(buffer []byte, firstHeights, lastHeights []uint64, readLink ReadFunc) []byte {
	var spans []span
	for sender, first := range firstHeights {
		if first > 0 && first <= lastHeights[sender] {
			spans = append(spans, span{sender: sender, first: first, last: lastHeights[sender]})
		}
	}
	startedAt, readCount, deadline := time.Now(), 0, time.Time{}
	return appendSpans(buffer, spans, maxLongTraceLength, func(sender int, height uint64) *evidence.Link {
		if readCount++; readCount == len(spans)+1 {
			deadline = time.Now().Add(max(maxLongTraceDuration, time.Since(startedAt)))
		} else if readCount > len(spans) && time.Now().After(deadline) {
			return nil
		}
		return readLink(sender, height)
	})
}

// ReadEntries reads the encoding of AppendEntries. It verifies no signature, since only the digests count.
func ReadEntries(roster *evidence.Roster, reader *codec.Reader) []*evidence.Ready {
	return readSpans(roster, reader, maxLongTraceLength)
}

func readSpans(roster *evidence.Roster, reader *codec.Reader, maxLength int) []*evidence.Ready {
	return codec.ReadList(reader, "ready entry", 2*roster.GetMemberCount()+maxLength, func() *evidence.Ready {
		return evidence.ReadEntryOf[*evidence.Ready](roster, reader)
	})
}

// appendSpans appends a list of ready entries. A span ends at its first unreadable link.
// The reads descend by stamp across the senders, since adjacent links share a segment of an archive file.
func appendSpans(buffer []byte, spans []span, maxLength int, readLink ReadFunc) []byte {
	type cursor struct {
		span
		stamp evidence.Time
	}
	var cursors []*cursor
	for _, each := range spans {
		cursors = append(cursors, &cursor{span: each, stamp: math.MaxInt64})
	}
	var entries []evidence.Entry
	for readSize := 0; len(cursors) > 0 && len(entries) < len(spans)+maxLength; {
		if len(entries) >= len(spans)+maxTraceLength && readSize >= maxLongTraceSize {
			break
		}
		next := slices.MaxFunc(cursors, func(a, b *cursor) int { return cmp.Compare(a.stamp, b.stamp) })
		link := readLink(next.sender, next.last)
		if link != nil {
			entries, next.last, next.stamp = append(entries, link.Ready), next.last-1, link.Stamp.Latest
			if batch := link.GetBatch(); batch != nil {
				readSize += len(batch.Payload)
			}
		}
		if link == nil || next.last < next.first {
			cursors = slices.DeleteFunc(cursors, func(other *cursor) bool { return other == next })
		}
	}
	return codec.AppendList(buffer, entries, evidence.AppendEntry)
}

// reply has entries with unverified signatures, since only their digests count.
type reply struct {
	peer          int
	nonce         uint64
	unforkedSince evidence.Time
	entries       []*evidence.Ready
}

func parseReply(roster *evidence.Roster, peer int, data []byte) (reply, error) {
	reader := codec.NewReader(data[1:])
	parsed := reply{peer: peer, nonce: reader.ReadUint64(), unforkedSince: evidence.Time(reader.ReadUint64())}
	parsed.entries = readSpans(roster, reader, maxTraceLength)
	return parsed, reader.Finish()
}
