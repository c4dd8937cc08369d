package history

import (
	"context"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// GetScheduler returns the scheduler that the readers of all epochs share.
func (h *History) GetScheduler() *timeslice.Scheduler { return h.ListParts()[0].Store.GetScheduler() }

// HasUnfetchedBulletins reports whether a start from a checkpoint has skipped bulletins that are still not stored.
func (h *History) HasUnfetchedBulletins() bool {
	return slices.ContainsFunc(h.ListParts(), func(part *Part) bool { return part.Store.CountUnfetched() > 0 })
}

// FindBulletin returns the only part that can have a bulletin, and the sender's index in its roster, or store.ErrNotFound or a *Gap.
func (h *History) FindBulletin(sender int, sequence uint64) (part *Part, member int, err error) {
	if gap := findGap(h.ListGaps(), sender, sequence); gap != nil {
		return nil, 0, gap
	}
	for _, part := range slices.Backward(h.ListParts()) {
		if member := part.FindMember(sender); member >= 0 && sequence > part.starts[sender] {
			return part, member, part.checkExclusion(member, sequence)
		}
	}
	return nil, 0, store.ErrNotFound
}

// IsUnproven reports whether a stored bulletin is a skipped one that is not known to be on the chain of its sender's head.
func (h *History) IsUnproven(sender int, sequence uint64) (bool, error) {
	part, member, err := h.FindBulletin(sender, sequence)
	if err != nil || part.Store.HasProvenOlderChain(member) {
		return false, err
	}
	height, err := part.Store.FindHeight(member, sequence)
	return height <= part.Store.GetSkippedHeight(member), err
}

// GetRecord is that of a store.
func (h *History) GetRecord(sender int, sequence uint64) (evidence.Record, error) {
	part, member, err := h.FindBulletin(sender, sequence)
	if err != nil {
		return evidence.Record{}, err
	}
	stored, err := part.Store.GetRecord(member, sequence)
	return stored.Record, err
}

// BuildProof returns the proof of a bulletin, with the rosters up to its epoch.
func (h *History) BuildProof(sender int, sequence uint64) (*evidence.Proof, error) {
	part, member, err := h.FindBulletin(sender, sequence)
	if err != nil {
		return nil, err
	}
	chain, err := part.Store.GetProofChain(member, sequence)
	if err != nil {
		return nil, err
	}
	return part.File.BuildProof(chain, sequence)
}

// FindOwnIDs is that of a store. An absent id is unused only if HasOwnClosedChains was true before the call.
func (h *History) FindOwnIDs(ctx context.Context, ids []string, visit func(*evidence.Record)) error {
	for _, part := range h.ListParts() {
		if part.self == store.NoMember {
			continue
		}
		if err := part.checkChains(&part.senders[part.self]); err != nil {
			return err
		}
		err := part.Store.FindOwnIDs(ctx, ids, func(record *evidence.Record) {
			if !part.isExcluded(record) {
				visit(record)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// convertFilter returns filter for p's store.
func (p *Part) convertFilter(filter store.Filter) store.Filter {
	if filter.Sender == nil {
		return filter
	}
	if member := p.FindMember(*filter.Sender); member >= 0 {
		filter.Sender = &member
		return filter
	}
	return store.Filter{ID: "\xff", SkipsUnfetched: true} // An id is UTF-8, so this matches no record.
}

// Query is that of a store. The cursors of its records have no meaning. Like a stream, it does not pass
// an epoch that lacks links, so that each sender's records have no gap.
func (h *History) Query(ctx context.Context, query store.Query) (page store.Page, err error) {
	// maxBodyBytes ends a page at the end of an epoch, as a store ends one within it.
	const maxBodyBytes = 1 << 20
	parts := h.ListParts()
	start, err := h.parseCursor(query.PageToken)
	if err != nil {
		return store.Page{}, err
	}
	bodyBytes, tokenAfterPage, startedAt := 0, "", time.Now()
	for _, part := range parts[min(start.index, len(parts)):] {
		isFinished, isFull := part.Store.IsFinished(), len(page.Records) == query.Limit || bodyBytes >= maxBodyBytes
		isFull = isFull || len(page.Records) > 0 && time.Since(startedAt) >= store.MaxPageDuration
		partQuery := store.Query{Filter: part.convertFilter(query.Filter), Limit: query.Limit - len(page.Records), PageToken: start.text}
		if start.text = ""; isFull {
			partQuery.Limit = 1
		}
		if err := part.checkChains(query.Sender); err != nil {
			return store.Page{}, err
		}
		found, err := part.queryStore(ctx, partQuery)
		if err != nil {
			return store.Page{}, err
		} else if isFull && len(found.Records) > 0 {
			page.NextPageToken = tokenAfterPage
			break
		}
		for _, record := range found.Records {
			bodyBytes += len(record.Body)
		}
		if page.Records = append(page.Records, found.Records...); len(found.Records) > 0 {
			tokenAfterPage = page.Records[len(page.Records)-1].Cursor.String() + formatSuffix(part.File.Roster.Epoch, nil)
		}
		if found.NextPageToken != "" {
			page.NextPageToken = tokenAfterPage
		}
		if found.NextPageToken != "" || !isFinished {
			break
		}
	}
	return page, nil
}
