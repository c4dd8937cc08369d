package history

import (
	"context"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// A store can have links above a sender's retained head, or within a gap. They stay on disk, and no read returns them.
// Only a recovery without this node, the first release, or more than f faulty members can cause them.

// logExclusions reports the senders of which the store has links above ends, the retained heads.
func (p *Part) logExclusions(ends []evidence.Position) {
	for member, head := range p.Store.GetHeads() {
		if p.logger != nil && head.Height > ends[member].Height {
			p.logger.Error("the closing of an epoch omits bulletins that this node has delivered: it keeps them, and no longer serves them",
				"epoch", p.File.Roster.Epoch, "sender", p.File.Roster.Members[member].Name,
				"last_served_sequence", ends[member].LastSequence)
		}
	}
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
	end := p.end.Load()
	if end == nil {
		return false
	}
	member, _ := p.File.Roster.FindMember(record.Sender)
	return record.Sequence > end.heads[member].LastSequence || findGap(end.innerGaps, p.senders[member], record.Sequence) != nil
}

// checkExclusion returns the error of a read of member's bulletin at sequence, if the closing omits it or may contradict it.
func (p *Part) checkExclusion(member int, sequence uint64) error {
	if p.IsClosed() && sequence > p.GetRetainedHeads()[member].LastSequence {
		return store.ErrNotFound
	}
	return p.checkChains(&p.senders[member])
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
