package history

import (
	"context"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// exclusion describes one sender's delivered links beyond its retained head. They stay on disk, and no read returns them.
// Only a recovery without this member, the first release, or more than f faulty members can cause them.
type exclusion struct {
	// lastSequence is the last one that is served.
	lastSequence uint64
	// isForked is true unless the store is known to have the closing's head. The sender's whole chain is then excluded.
	isForked bool
}

// findExclusions returns those of a store with heads, by the name of the sender.
func (p *Part) findExclusions(heads []evidence.Head) map[string]exclusion {
	exclusions := map[string]exclusion{}
	for member, end := range p.GetRetainedHeads() {
		name := p.File.Roster.Members[member].Name
		switch head := heads[member]; {
		case head.Height < end.Height || head.Position == end:
		case head.Height > end.Height && p.continuesFrom(member, end):
			exclusions[name] = exclusion{lastSequence: end.LastSequence}
		default:
			exclusions[name] = exclusion{isForked: true}
		}
	}
	return exclusions
}

// continuesFrom reports whether the store's link of member at end, or the one above it, shows that its chain has end.
func (p *Part) continuesFrom(member int, end evidence.Position) bool {
	reader := p.Store.NewLinkReader()
	if above, err := reader.ReadLink(context.Background(), member, end.Height+1); err == nil {
		return above.Ready.Predecessor == end.Digest
	}
	last, err := reader.ReadLink(context.Background(), member, end.Height)
	return end.Height == 0 || err == nil && last.Ready.Digest == end.Digest
}

// updateExclusions logs each new one, and returns all.
func (p *Part) updateExclusions(heads []evidence.Head) map[string]exclusion {
	exclusions, known := p.findExclusions(heads), p.getExclusions()
	for name, excluded := range exclusions {
		if previous, isKnown := known[name]; p.logger == nil || isKnown && previous == excluded {
			continue
		}
		message := "the closing of an epoch omits bulletins that this node has delivered: it keeps them, and no longer serves them"
		if excluded.isForked {
			message = "a closing contradicts this node's chain of a sender: keep a copy of data_dir, and restart with an empty one"
		}
		p.logger.Error(message, "epoch", p.File.Roster.Epoch, "sender", name, "last_served_sequence", excluded.lastSequence)
	}
	p.exclusions.Store(&exclusions)
	return exclusions
}

func (p *Part) getExclusions() map[string]exclusion {
	if exclusions := p.exclusions.Load(); exclusions != nil {
		return *exclusions
	}
	return nil
}

// CompareHeads returns the store's heads, with zero for each chain that the closing has decided,
// and the members whose chain it contradicts. A chain that ends below the closing's head is undecided.
func (p *Part) CompareHeads() (undecided []evidence.Head, forkedMembers []int) {
	undecided = slices.Clone(p.Store.GetHeads())
	exclusions := p.getExclusions()
	if !p.IsClosed() {
		return undecided, nil
	}
	for member, end := range p.GetRetainedHeads() {
		excluded, isExcluded := exclusions[p.File.Roster.Members[member].Name]
		if isExcluded || undecided[member].Position == end {
			undecided[member] = evidence.Head{}
		}
		if excluded.isForked {
			forkedMembers = append(forkedMembers, member)
		}
	}
	return undecided, forkedMembers
}

// GetSkippedScope is that of the store, without the links above the retained head.
func (p *Part) GetSkippedScope() (scope store.IDScope, exists bool, err error) {
	if scope, exists, err = p.Store.GetSkippedScope(); exists && p.IsClosed() {
		scope.MaxHeight = min(scope.MaxHeight, p.GetRetainedHeads()[scope.Sender].Height)
	}
	return scope, scope.MaxHeight > 0, err
}

// IsInGap reports whether the group has declared member's bulletin at sequence lost.
func (p *Part) IsInGap(member int, sequence uint64) bool {
	return findGap(p.ListGaps(), p.senders[member], sequence) != nil
}

func (p *Part) isExcluded(record *evidence.Record) bool {
	excluded, exists := p.getExclusions()[record.Sender]
	return exists && record.Sequence > excluded.lastSequence ||
		slices.ContainsFunc(p.listInnerGaps(), func(gap *Gap) bool { return gap.Sender == record.Sender && gap.Contains(record.Sequence) })
}

// checkExclusion returns the error of a read of member's bulletin at sequence, if the closing omits it.
func (p *Part) checkExclusion(member int, sequence uint64) error {
	name := p.File.Roster.Members[member].Name
	switch excluded, exists := p.getExclusions()[name]; {
	case excluded.isForked:
		return fmt.Errorf("the closing of epoch %d contradicts this node's chain of %s: %w", p.File.Roster.Epoch, name, store.ErrDamaged)
	case exists && sequence > excluded.lastSequence:
		return store.ErrNotFound
	}
	return nil
}

// queryStore is the store's Query without the excluded records. A page is empty only if it is the last.
func (p *Part) queryStore(ctx context.Context, query store.Query) (store.Page, error) {
	for {
		page, err := p.Store.Query(ctx, query)
		count := len(page.Records)
		page.Records = slices.DeleteFunc(page.Records, func(record store.StoredRecord) bool { return p.isExcluded(&record.Record) })
		if err != nil || count == 0 || len(page.Records) > 0 || page.NextPageToken == "" {
			return page, err
		}
		query.PageToken = page.NextPageToken
	}
}
