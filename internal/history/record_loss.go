package history

import (
	"path/filepath"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// HasLostLinks reports whether p counts as finished although its store lacks links of the closing.
func (p *Part) HasLostLinks() bool {
	end := p.end.Load()
	return p.Store.IsFinished() && !slices.Equal(end.heads, end.closing.Heads)
}

// RecordLoss finishes a closed part without the links that it lacks.
func (h *History) RecordLoss(part *Part) error {
	if err := textfile.Store(filepath.Join(part.Directory, lostLinksName), nil); err != nil {
		return err
	}
	end := *part.end.Load()
	end.heads = slices.Clone(end.heads)
	for member, closed := range part.listChains() {
		if tip := closed.getTip(); tip.Height < closed.end.Height {
			end.heads[member] = tip.Position
		}
	}
	part.end.Store(&end)
	if _, err := part.DeliverLinks(nil); err != nil {
		return err
	}
	adopted := h.GetLastPart().File
	part.setEnd(adopted, adopted.ListGaps(), h.epochs.Load().senders)
	part.updateProgress()
	return nil
}
