package history

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// lostLinksName is that of an empty file in a closed epoch's directory. It records that no member has the links that the store lacks.
const lostLinksName = "lost-links"

// lossError is store.ErrNotStored for bulletins that no member has.
type lossError struct {
	sender      string
	first, last uint64
}

func (e *lossError) Error() string {
	return fmt.Sprintf("sequences %d to %d of %s were delivered and are lost: no member has them since a restore from older backups",
		e.first, e.last, e.sender)
}

func (e *lossError) Unwrap() error { return store.ErrNotStored }

// IsLoss reports whether err is about bulletins that no member has.
func IsLoss(err error) bool {
	_, isLoss := errors.AsType[*lossError](err)
	return isLoss
}

// HasLostLinks reports whether p counts as finished although its store lacks links of the closing.
func (p *Part) HasLostLinks() bool { return p.hasLostLinks.Load() }

// NeedsLinks reports whether a closed part lacks links, lost or not.
func (p *Part) NeedsLinks() bool { return !p.Store.IsFinished() || p.HasLostLinks() }

// GetClosingHeads requires a closed part.
func (p *Part) GetClosingHeads() []evidence.Position { return p.closing.Load().Heads }

func (p *Part) hasLossRecord() bool {
	_, err := os.Stat(filepath.Join(p.Directory, lostLinksName))
	return err == nil
}

// RecordLoss finishes a closed part without the links that it lacks. Their sequences stay used, and DeliverLinks still accepts them.
func (p *Part) RecordLoss() error {
	return textfile.Store(filepath.Join(p.Directory, lostLinksName), nil)
}

// CheckLoss returns an error that wraps store.ErrNotStored if sequences of the member at index member has a lost bulletin of p.
func (p *Part) CheckLoss(member int, sequences evidence.SequenceRange) error {
	if !p.HasLostLinks() || sequences.GetCount() == 0 {
		return nil
	}
	first, last := p.Store.GetHeads()[member].LastSequence+1, p.GetClosingHeads()[member].LastSequence
	if max(first, sequences.First) > min(last, sequences.Last) {
		return nil
	}
	return &lossError{sender: p.File.Roster.Members[member].Name, first: first, last: last}
}

// CheckLossInPeriod is CheckLoss for the bulletins whose intervals may overlap period.
func (p *Part) CheckLossInPeriod(member int, sequences evidence.SequenceRange, period evidence.Interval) error {
	if err := p.CheckLoss(member, sequences); err != nil && p.computeLostPeriod(member).Overlaps(period) {
		return err
	}
	return nil
}

// countLostBulletins returns the number of those that parts lack for good, unless a member supplies them after all.
func countLostBulletins(parts []*Part) (count uint64) {
	for _, part := range parts {
		if part.HasLostLinks() {
			for member, head := range part.Store.GetHeads() {
				count += max(part.GetClosingHeads()[member].LastSequence, head.LastSequence) - head.LastSequence
			}
		}
	}
	return count
}

// CheckLoss returns an error that wraps store.ErrNotStored if filter may select a lost bulletin. Their ids and topics are unknown.
func (h *History) CheckLoss(filter store.Filter) error {
	period := evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}
	if filter.Range != nil {
		period = *filter.Range
	}
	for _, part := range h.ListParts() {
		for member, sender := range part.senders {
			if filter.Sender != nil && *filter.Sender != sender {
				continue
			}
			if err := part.CheckLossInPeriod(member, evidence.SequenceRange{First: 1, Last: evidence.MaxSequence}, period); err != nil {
				return err
			}
		}
	}
	return nil
}
