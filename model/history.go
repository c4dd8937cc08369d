package model

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// maxLinkCount bounds the links of one execution, including those that runRecovery signs.
const maxLinkCount = 16

// root is the opening link of incarnation 1, which every voter has delivered initially.
const root = 0

// set is a set of link indexes, or of voter indexes.
type set uint16

func newSet(index uint8) set                 { return 1 << index }
func (s set) containsIndex(index uint8) bool { return s&newSet(index) != 0 }
func (s set) getSize() int                   { return bits.OnesCount16(uint16(s)) }
func (s set) getFirst() uint8                { return uint8(bits.TrailingZeros16(uint16(s))) }
func (s set) getLast() uint8                 { return uint8(bits.Len16(uint16(s)) - 1) }

func (s set) iterateIndexes() iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for s != 0 && yield(s.getFirst()) {
			s &= s - 1
		}
	}
}

// link is a subject (an opening entry or a batch) and the ready entry that appends it to parent.
type link struct {
	// chain holds the link and its ancestors.
	chain  set
	parent uint8
	// subject is the first link with this link's subject. It is another link for a second stamp.
	subject uint8
	// opening is the subject that opened the incarnation. For an opening entry, opening == subject.
	opening     uint8
	incarnation uint8
	// firstSequence > lastSequence for an opening entry.
	firstSequence, lastSequence uint8
}

func (l *link) overlapsLink(other *link) bool {
	return l.firstSequence <= other.lastSequence && other.firstSequence <= l.lastSequence
}

// history is the tree of links that the sender has built. A parent's index is below its child's.
type history struct {
	links     [maxLinkCount]link
	linkCount uint16
}

func newHistory() history {
	return history{links: [maxLinkCount]link{{chain: newSet(root), incarnation: 1, firstSequence: 1}}, linkCount: 1}
}

func (h *history) getAll() set { return set(1<<h.linkCount - 1) }

func (h *history) appendLink(added link) uint8 {
	index := uint8(h.linkCount)
	added.chain = h.links[added.parent].chain | newSet(index)
	h.links[index] = added
	h.linkCount++
	return index
}

func (h *history) appendOpening(parent, incarnation uint8) uint8 {
	index, last := uint8(h.linkCount), h.links[parent].lastSequence
	return h.appendLink(link{
		parent: parent, subject: index, opening: index, incarnation: incarnation, firstSequence: last + 1,
		lastSequence: last,
	})
}

func (h *history) appendBatch(parent, bulletinCount uint8) uint8 {
	batch := h.links[parent]
	batch.parent, batch.subject = parent, uint8(h.linkCount)
	batch.firstSequence, batch.lastSequence = batch.lastSequence+1, batch.lastSequence+bulletinCount
	return h.appendLink(batch)
}

// selectTips returns the members of links that have no child in it.
func (h *history) selectTips(links set) set {
	tips := links
	for index := range links.iterateIndexes() {
		tips &^= h.links[index].chain &^ newSet(index)
	}
	return tips
}

func (h *history) isOpening(index uint8) bool {
	return h.links[index].opening == h.links[index].subject
}

func (h *history) shareChain(first, second uint8) bool {
	return h.links[first].chain.containsIndex(second) || h.links[second].chain.containsIndex(first)
}

// hasBatchConflict reports whether two links hold different, overlapping batches of one opening entry.
func (h *history) hasBatchConflict(first, second uint8) bool {
	a, b := &h.links[first], &h.links[second]
	return !h.isOpening(first) && !h.isOpening(second) && a.opening == b.opening && a.subject != b.subject && a.overlapsLink(b)
}

// hasReadyConflict reports whether two links fork within one opening entry.
func (h *history) hasReadyConflict(first, second uint8) bool {
	return h.links[first].opening == h.links[second].opening && !h.shareChain(first, second)
}

// containsPair reports whether predicate holds for two different members of links.
func containsPair(links set, predicate func(first, second uint8) bool) bool {
	for first := range links.iterateIndexes() {
		for second := range (links & (newSet(first) - 1)).iterateIndexes() {
			if predicate(first, second) {
				return true
			}
		}
	}
	return false
}

// listExtensions returns every history that a Byzantine sender can build from h with one more link.
func (h *history) listExtensions(config *Config) []history {
	var extensions []history
	extend := func(appendOne func(*history)) {
		extensions = append(extensions, *h)
		appendOne(&extensions[len(extensions)-1])
	}
	for index := range h.getAll().iterateIndexes() {
		for incarnation := h.links[index].incarnation + 1; incarnation <= config.MaxIncarnation; incarnation++ {
			extend(func(next *history) { next.appendOpening(index, incarnation) })
		}
		for bulletinCount := range max(config.MaxBatchSize, 1) {
			extend(func(next *history) { next.appendBatch(index, bulletinCount+1) })
		}
		if index != root && h.links[index].subject == index {
			extend(func(next *history) { next.appendLink(h.links[index]) })
		}
	}
	return extensions
}

// describeShape returns a string that is equal for two histories iff they differ only in link order.
func (h *history) describeShape(index uint8) string {
	var children []string
	for child := range (h.getAll() &^ newSet(root)).iterateIndexes() {
		if h.links[child].parent == index || (h.links[child].subject == index && child != index) {
			children = append(children, h.describeShape(child))
		}
	}
	slices.Sort(children)
	described := h.links[index]
	return fmt.Sprint(described.incarnation, described.lastSequence, described.subject == index, children)
}

func (h *history) describeLink(index uint8) string {
	described := h.links[index]
	subject := fmt.Sprintf("batch %d..%d", described.firstSequence, described.lastSequence)
	if described.subject != index {
		subject = fmt.Sprintf("second stamp of link %d", described.subject)
	} else if h.isOpening(index) {
		subject = "opening"
	}
	return fmt.Sprintf("link %d: %s, incarnation %d, after link %d", index, subject, described.incarnation, described.parent)
}
