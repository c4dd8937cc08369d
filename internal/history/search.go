package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

const (
	// maxKeyCount is the number of keys that one computation resolves. Each takes about 100 bytes, and their encodings about 4 MiB in all.
	maxKeyCount = 64 << 10
	// minRemainderCount searches can page through their keys at the same time without computing them again.
	// So can maxRemainderCount, twice the API's limit of concurrent searches, if they retain at most maxRemainderBytes together.
	minRemainderCount, maxRemainderCount = 4, 16
	maxRemainderBytes                    = 16 << 20
)

// Search asks for one page of records in time order.
type Search struct {
	store.Filter
	IsDescending bool
	// IsLatestPerKey selects, of the matching records with a key, only the last one in time order for each key.
	IsLatestPerKey bool
	// MaxLatest omits the records whose intervals end later.
	MaxLatest evidence.Time
	// Limit is the maximum number of records. Limit >= 1.
	Limit int
	// Snapshot is a result of ListLastSequences, at any node. The search omits later bulletins, so all its pages are of one state.
	Snapshot []uint64
	// Omitted is nil, or a result of ListUnfetchedRanges at any node. The search omits those bulletins even if h has them,
	// and fails if it needs another one that h has skipped. It replaces Filter.SkipsUnfetched.
	Omitted []evidence.SequenceRange
	// After is SearchPage.Next of the previous page, or nil for the first.
	After *store.TimeKey
}

// SearchPage is the result of a Search. It has fewer than Limit records only if they are large or slow to read, or may be the last.
// The first pages of a slow search with IsLatestPerKey have none.
type SearchPage struct {
	Records []evidence.Record
	// OverlappingKeys are those of Records whose previous record has an overlapping interval. They require IsLatestPerKey.
	OverlappingKeys []string
	// Next is nil on the last page.
	Next *store.TimeKey
}

// ListUnfetchedRanges returns, for each sender of snapshot, a range that encloses its bulletins in snapshot which a start
// from a checkpoint has skipped, and which are still not stored. It returns nil unless HasUnfetchedBulletins.
func (h *History) ListUnfetchedRanges(snapshot []uint64) (ranges []evidence.SequenceRange) {
	for _, part := range h.ListParts() {
		for member, unfetched := range part.Store.ListUnfetchedRanges() {
			if unfetched.GetCount() == 0 {
				continue
			} else if ranges == nil {
				ranges = make([]evidence.SequenceRange, len(snapshot))
			}
			if sender := part.senders[member]; sender < len(snapshot) && unfetched.First <= snapshot[sender] {
				ranges[sender].Include(unfetched.First)
				ranges[sender].Include(min(unfetched.Last, snapshot[sender]))
			}
		}
	}
	return ranges
}

// omitsRanges reports whether s omits all of ranges, which is indexed by sender.
func (s *Search) omitsRanges(ranges []evidence.SequenceRange) bool {
	for sender, sequences := range ranges {
		if sequences.GetCount() > 0 && (!s.omitsSequence(sender, sequences.First) || !s.omitsSequence(sender, sequences.Last)) {
			return false
		}
	}
	return true
}

func (s *Search) omitsSequence(sender int, sequence uint64) bool {
	return sender < len(s.Omitted) && s.Omitted[sender].Contains(sequence)
}

// Search returns one page, or store.ErrCursorInvalid if h lacks a part of the snapshot.
func (h *History) Search(ctx context.Context, search Search) (page SearchPage, err error) {
	parts := h.ListParts()
	lastSequences := ListLastSequences(parts)
	for sender, sequence := range search.Snapshot {
		if sender >= len(lastSequences) || sequence > lastSequences[sender] {
			return page, store.ErrCursorInvalid
		}
	}
	search.SkipsUnfetched = search.Omitted != nil && search.omitsRanges(h.ListUnfetchedRanges(search.Snapshot))
	identity := search.formatIdentity(len(parts))
	result, isCached := h.remainders.takeRemainder(identity, search.After)
	if !isCached {
		storeSearch, err := h.prepareSearch(&search, identity, parts)
		if err != nil {
			return page, err
		}
		if result, err = search.findMatches(ctx, storeSearch); errors.Is(err, store.ErrSuspended) {
			h.remainders.addRemainder(remainder{identity: identity, suspended: storeSearch, size: storeSearch.EstimateSuspendedSize()})
			return SearchPage{Next: new(search.getStartKey())}, nil
		} else if err != nil {
			return page, err
		}
	}
	if page.Records, err = store.ReadMatches(ctx, result.matches[:min(len(result.matches), search.Limit)]); err != nil {
		return SearchPage{}, err
	}
	count := len(page.Records)
	for index, match := range result.matches[:count] {
		if match.OverlapsPrevious {
			page.OverlappingKeys = append(page.OverlappingKeys, page.Records[index].GetKey())
		}
	}
	if count < len(result.matches) || result.isTruncated {
		page.Next = new(result.matches[count-1].TimeKey)
	}
	if search.IsLatestPerKey && count < len(result.matches) {
		result.identity, result.matches = identity, result.matches[count-1:]
		h.remainders.addRemainder(result)
	}
	return page, nil
}

// getStartKey returns a key that precedes all results of s.
func (s *Search) getStartKey() store.TimeKey {
	if s.IsDescending {
		return store.TimeKey{Latest: math.MaxInt64}
	}
	return store.TimeKey{Latest: math.MinInt64}
}

// prepareSearch returns the suspended search that s continues, or else a new one. A new one for a later page of keys has no deadline,
// since it would never end if the cache lost it after each page.
func (h *History) prepareSearch(s *Search, identity string, parts []*Part) (*store.Search, error) {
	search := &store.Search{IsDescending: s.IsDescending, MaxLatest: s.MaxLatest, After: s.After}
	if s.After == nil || !s.IsLatestPerKey {
		search.Deadline = time.Now().Add(store.MaxPageDuration)
	}
	for _, part := range parts {
		if s.Sender != nil && part.FindMember(*s.Sender) < 0 {
			continue
		} else if err := part.checkChains(s.Sender); err != nil {
			return nil, err
		}
		isVisible := func(member int, sequence uint64) bool {
			sender := part.senders[member]
			return sender < len(s.Snapshot) && sequence <= s.Snapshot[sender] && !s.omitsSequence(sender, sequence) &&
				!part.isExcluded(&evidence.Record{Sender: part.File.Roster.Members[member].Name, Sequence: sequence})
		}
		search.Sources = append(search.Sources, store.Source{Store: part.Store, Filter: part.convertFilter(s.Filter), IsVisible: isVisible})
	}
	if s.After != nil && *s.After == s.getStartKey() {
		if suspended := h.remainders.takeSuspended(identity); suspended != nil {
			search, suspended.Deadline = suspended, time.Now().Add(store.MaxPageDuration)
		}
	}
	return search, nil
}

func (s *Search) findMatches(ctx context.Context, search *store.Search) (result remainder, err error) {
	find, maxCount := search.FindMatches, s.Limit+1 // One match beyond the limit shows whether there is a next page.
	if s.IsLatestPerKey {
		find, maxCount = search.FindLatestPerKey, maxKeyCount
	}
	result.matches, err = find(ctx, maxCount)
	result.size = store.EstimateMatchesSize(result.matches)
	result.isTruncated = len(result.matches) == maxCount || !s.IsLatestPerKey && len(result.matches) > 0 && search.IsOverdue()
	return result, err
}

// formatIdentity returns all that determines the results of all pages of s. A new epoch can exclude records.
func (s *Search) formatIdentity(epochCount int) string {
	plain := *s
	plain.Sender, plain.Range, plain.After, plain.Limit = nil, nil, nil, 0
	return fmt.Sprintf("%#v %s %s %d", plain, formatOptional(s.Sender), formatOptional(s.Range), epochCount)
}

func formatOptional[T any](value *T) string {
	if value == nil {
		return "nil"
	}
	return fmt.Sprintf("%#v", *value)
}

// remainder is consecutive results of a search. In a remainderCache they start with the last one that a page had.
type remainder struct {
	identity string
	matches  []store.Match
	// isTruncated is true if more results may follow matches.
	isTruncated bool
	// suspended, unless nil, is a search that has no result yet.
	suspended *store.Search
	// size approximates the retained bytes, which include the results of earlier pages.
	size int
}

// remainderCache saves the later pages of a search from resolving every key again.
type remainderCache struct {
	mutex sync.Mutex
	// remainders is oldest first.
	remainders []remainder
}

func (c *remainderCache) addRemainder(added remainder) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.remainders = append(c.remainders, added)
	totalSize := 0
	for _, cached := range c.remainders {
		totalSize += cached.size
	}
	for len(c.remainders) > maxRemainderCount || len(c.remainders) > minRemainderCount && totalSize > maxRemainderBytes {
		totalSize -= c.remainders[0].size
		c.remainders = slices.Delete(c.remainders, 0, 1)
	}
}

// takeSuspended returns nil if c has no suspended search with identity.
func (c *remainderCache) takeSuspended(identity string) (search *store.Search) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.remainders, func(cached remainder) bool { return cached.identity == identity && cached.suspended != nil })
	if index >= 0 {
		search = c.remainders[index].suspended
		c.remainders = slices.Delete(c.remainders, index, index+1)
	}
	return search
}

// takeRemainder returns results that follow after. Other nodes may have served the pages since the cached one.
func (c *remainderCache) takeRemainder(identity string, after *store.TimeKey) (found remainder, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The nearest one leaves the others to slower readers of the same search.
	nearest, nearestPosition := -1, math.MaxInt
	for index, cached := range c.remainders {
		if cached.identity != identity || after == nil || cached.suspended != nil {
			continue
		}
		candidates := cached.matches[:min(nearestPosition, len(cached.matches)-1)]
		if position := slices.IndexFunc(candidates, func(match store.Match) bool { return match.TimeKey == *after }); position >= 0 {
			nearest, nearestPosition = index, position
		}
	}
	if nearest >= 0 {
		found = c.remainders[nearest]
		found.matches, c.remainders = found.matches[nearestPosition+1:], slices.Delete(c.remainders, nearest, nearest+1)
	}
	return found, nearest >= 0
}
