package chainproof

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxSegmentCount bounds the memory for the heads that arrive while no node supplies their ready entries.
const maxSegmentCount = 16

// segment is a part of a chain in which top is proven to descend from bottom.
type segment struct{ top, bottom evidence.Position }

// attestedTrace is a trace from a head that advances. The group can be rolled back during a catch-up, so the digests count
// only once the latest head is traced to the head from which they descend.
type attestedTrace struct {
	digests trace
	// segments has the head of digests, and then each later head that is not traced to the previous one yet.
	segments []segment
}

// addHead takes the latest attested head. The reader needs only the links above fetchHeight.
func (t *attestedTrace) addHead(head evidence.Position, fetchHeight uint64) {
	if len(t.segments) > 0 && t.segments[0].top.Height <= fetchHeight {
		t.segments = nil
		clear(t.digests)
	}
	t.segments = append(t.segments[:min(len(t.segments), maxSegmentCount-1)], segment{top: head, bottom: head})
	t.mergeSegments()
}

// isConnected reports whether t.digests descend from the latest head.
func (t *attestedTrace) isConnected() bool { return len(t.segments) <= 1 }

// getMissingHeights returns the range of the entries between the heads. It requires that t is not connected.
func (t *attestedTrace) getMissingHeights() (first, last uint64) {
	return t.segments[0].top.Height + 1, t.segments[len(t.segments)-1].bottom.Height
}

// extendSegment reports whether entry is the next one below the latest head. It requires that t is not connected.
func (t *attestedTrace) extendSegment(entry *evidence.Ready) bool {
	latest := &t.segments[len(t.segments)-1]
	if entry.Digest != latest.bottom.Digest {
		return false
	}
	latest.bottom = evidence.Position{Height: entry.Height - 1, Digest: entry.Predecessor}
	t.mergeSegments()
	return true
}

// mergeSegments removes each segment that the latest one has reached. It clears t.digests if they are of another branch.
func (t *attestedTrace) mergeSegments() {
	for index := len(t.segments) - 2; index >= 0; index-- {
		previous, latest := t.segments[index], &t.segments[index+1]
		switch {
		case latest.bottom.Height > previous.top.Height:
			return
		case latest.bottom.Digest == previous.top.Digest:
			latest.bottom = previous.bottom
		case index == 0:
			clear(t.digests)
		}
		t.segments = slices.Delete(t.segments, index, index+1)
	}
	head := t.segments[0].top
	t.digests[head.Height] = head.Digest
}
