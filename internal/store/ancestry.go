package store

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// ancestry identifies the removed links that are proven ancestors of the store's heads. Without a complete row,
// nothing else distinguishes them from the links that had the same heights before the group restored its backups.
//
// The proof runs down from the heads, and a scan runs up. So it covers one window at a time, and keeps marks from which it proves the next.
type ancestry struct {
	periodfile.Span
	// digestPrefixes is indexed by ordinal - First. An element is 0 if no link at its ordinal is proven.
	digestPrefixes []uint64
	// marks are in descending order of ordinal.
	marks     []ancestryMark
	hasWarned bool
}

// ancestryMark has, by sender, the height and digest that the links from ordinal on expect of its last link below ordinal.
type ancestryMark struct {
	ordinal  uint64
	expected []evidence.Position
}

const (
	// A window has the part 1/windowsPerGroup of tuning.periodGroupSize, which takes 8 MiB.
	windowsPerGroup = 16
	// One trace adds at most markFanOut marks. Each factor of that in the number of windows costs one more pass over the links.
	markFanOut = 64
)

func getDigestPrefix(link evidence.Delivery) uint64 {
	return max(binary.BigEndian.Uint64(link.Ready.Digest[:]), 1)
}

// readAncestor returns the proven link at ordinal, which proven contains, if a period file has it.
func (a *archive) readAncestor(proven *ancestry, ordinal uint64) (_ evidence.Delivery, isFound bool) {
	prefix := proven.digestPrefixes[ordinal-proven.First]
	if prefix == 0 {
		return evidence.Delivery{}, false
	}
	link, _, err := a.readMatchingLink(ordinal, func(link evidence.Delivery) bool { return getDigestPrefix(link) == prefix })
	return link, err == nil
}

// traceAncestry moves proven to the window that starts at the removed link first, which must be above the previous window.
// It follows each sender's predecessor digests down from the nearest mark.
// An unreadable link leaves its sender's lower links unproven, down to the next readable one with a complete row,
// or to the link below a declared loss.
func (a *archive) traceAncestry(ctx context.Context, covered *progress, proven *ancestry, first uint64) error {
	proven.marks = slices.DeleteFunc(proven.marks, func(mark ancestryMark) bool { return mark.ordinal <= first })
	if len(proven.marks) == 0 {
		end := min(a.localStart.Load(), covered.linkCount)
		heads, err := a.findRemovedHeads(ctx, covered, end)
		if err != nil {
			return err
		}
		proven.marks = []ancestryMark{{ordinal: end, expected: heads}}
	}
	start, windowSize := proven.marks[len(proven.marks)-1], max(a.tuning.periodGroupSize/windowsPerGroup, 1)
	expected, markDistance := slices.Clone(start.expected), windowSize*((start.ordinal-first)/(windowSize*markFanOut)+1)
	proven.Span = periodfile.Span{First: first, End: min(start.ordinal, first+windowSize)}
	proven.digestPrefixes = append(proven.digestPrefixes[:0], make([]uint64, proven.End-first)...)
	for ordinal := start.ordinal; ordinal > first && ctx.Err() == nil; {
		if ordinal < start.ordinal && (ordinal-first)%markDistance == 0 {
			proven.marks = append(proven.marks, ancestryMark{ordinal: ordinal, expected: slices.Clone(expected)})
		}
		ordinal--
		stored, _ := a.readRow(ordinal) // It is nil if the row is damaged.
		link, _, err := a.readMatchingLink(ordinal, func(link evidence.Delivery) bool {
			return a.checkAncestor(link, stored, expected[link.Ready.Sender])
		})
		if err == nil {
			if proven.Contains(ordinal) {
				proven.digestPrefixes[ordinal-first] = getDigestPrefix(link)
			}
			expected[link.Ready.Sender] = evidence.Position{Height: link.Ready.Height - 1, Digest: link.Ready.Predecessor}
		} else if listError := a.checkPeriodFiles(ordinal); listError != nil {
			return listError
		} else if !proven.hasWarned && errors.Is(err, errOtherLinks) {
			proven.hasWarned = true
			a.logger.Warn("the rebuild omits archived links that are not proven ancestors of the heads", "ordinal", ordinal, "error", err)
		}
	}
	return ctx.Err()
}

// checkAncestor reports whether link is proven by its row stored, which may be nil, lost or unchecked, or else by its sender's
// expected height and digest, or by a declared loss.
// It adds a link with that height and another digest to discardedDigests.
func (a *archive) checkAncestor(link evidence.Delivery, stored *row, expected evidence.Position) bool {
	if stored != nil && !stored.isLost() && stored.offset != uncheckedOffset {
		return stored.matchesDelivery(link)
	}
	for _, loss := range a.getLosses().ranges {
		if loss.After.Height == link.Ready.Height && loss.After.Digest == link.Ready.Digest {
			expected = loss.After
		}
	}
	if link.Ready.Height == expected.Height && link.Ready.Digest != expected.Digest {
		a.retention.discardedDigests.Store(link.Ready.Digest, struct{}{})
	}
	return link.Ready.Digest == expected.Digest && (stored == nil || stored.matchesDelivery(link))
}

// findRemovedHeads returns, by sender, the height and digest of the predecessor of its lowest
// readable link from the ordinal localStart on, or those of its head if it has no such link.
func (a *archive) findRemovedHeads(ctx context.Context, covered *progress, localStart uint64) ([]evidence.Position, error) {
	heads, cache := make([]evidence.Position, len(covered.heads)), a.newReadCache()
	for sender, head := range covered.heads {
		heads[sender] = head.Position
	}
	return heads, a.scanSurvivors(ctx, covered, localStart, func(found survivor) error {
		if a.isRemoved(found.ordinal) {
			return errors.New("retention has removed local links during the rebuild")
		}
		if record := found.record; record != nil && record.height <= heads[record.sender].Height {
			if record.isTwoPhase {
				heads[record.sender] = evidence.Position{Height: record.height - 1, Digest: record.predecessorDigest}
			} else if shared, err := a.readShared(record.predecessor, cache); err != nil {
				_ = a.reportLinkDamage(&row{sender: record.sender, height: record.height}, err) // Its repair causes another rebuild.
			} else if record.predecessor.index < uint64(len(shared.digests)) {
				heads[record.sender] = evidence.Position{Height: record.height - 1, Digest: shared.digests[record.predecessor.index]}
			}
		}
		return nil
	})
}
