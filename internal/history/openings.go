package history

import (
	"context"
	"slices"
	"sort"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// Incarnation identifies an incarnation of the owner across epochs. Number 0 precedes the first one of Epoch.
type Incarnation struct {
	Epoch, Number uint64
}

// GetOwnIncarnation returns the owner's last stored incarnation in the current epoch.
func (h *History) GetOwnIncarnation() Incarnation {
	part := h.GetLastPart()
	last := Incarnation{Epoch: part.File.Roster.Epoch}
	if part.self != store.NoMember {
		last.Number = part.Store.GetHead(part.self).Incarnation
	}
	return last
}

// MatchOwnOpenings reports whether isExpected holds for each of the owner's opening entries later than after.
// It returns false if a closed epoch lacks links of the owner that may have one, or if a store cannot read one.
func (h *History) MatchOwnOpenings(after Incarnation, isExpected func(*evidence.Opening) bool) bool {
	for _, part := range slices.Backward(h.ListParts()) {
		epoch, afterNumber := part.File.Roster.Epoch, uint64(0)
		if epoch == after.Epoch {
			afterNumber = after.Number
		}
		if epoch >= after.Epoch && part.self != store.NoMember && !part.matchOwnOpenings(afterNumber, isExpected) {
			return false
		}
	}
	return true
}

func (p *Part) matchOwnOpenings(afterNumber uint64, isExpected func(*evidence.Opening) bool) bool {
	head, reader := p.Store.GetHead(p.self), p.Store.NewLinkReader()
	if end := p.end.Load(); end != nil && head.Height < end.closing.Heads[p.self].Height {
		return false
	}
	for head.Incarnation > afterNumber {
		opening := findOpeningLink(reader, p.self, head, findHeightBeforeOpening(reader, p.self, head))
		if opening == nil || !isExpected(opening.GetOpening()) {
			return false
		}
		if opening.Ready.Height == 1 {
			break
		}
		predecessor, err := reader.ReadLink(context.Background(), p.self, opening.Ready.Height-1)
		if err != nil {
			return false
		}
		head = predecessor.GetHead()
	}
	return true
}

// findHeightBeforeOpening returns a height below head.Opening, or 0. It doubles its distance from head, to read only recent links.
func findHeightBeforeOpening(reader *store.LinkReader, member int, head evidence.Head) uint64 {
	for distance := uint64(1); distance < head.Height; distance *= 2 {
		link, err := reader.ReadLink(context.Background(), member, head.Height-distance)
		if err == nil && link.Ready.Incarnation < head.Incarnation {
			return head.Height - distance
		}
	}
	return 0
}

// findOpeningLink returns the link of head.Opening, which is above afterHeight, or nil if the store cannot read it.
func findOpeningLink(reader *store.LinkReader, member int, head evidence.Head, afterHeight uint64) (opening *evidence.Link) {
	sort.Search(int(head.Height-afterHeight), func(index int) bool {
		link, err := reader.ReadLink(context.Background(), member, afterHeight+uint64(index)+1)
		if err == nil && link.Ready.Subject == head.Opening {
			opening = link.Link
		}
		return err == nil && link.Ready.Incarnation >= head.Incarnation
	})
	return opening
}
