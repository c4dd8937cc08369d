package node

import (
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// skippedSearch follows a sender's chain down from the first stored link, to a bulletin that a start from a checkpoint has skipped.
// It accepts only links whose digests lead to the stored one, since the links of a lost history have certificates too.
type skippedSearch struct {
	sequence uint64
	// next is the highest link that the search has not seen. next.LastSequence is unused.
	next evidence.Position
	// distance is the number of links up to next that a fetch asks for. distance >= 1.
	distance uint64
	// record is nil until it is found.
	record *evidence.Record
}

func newSkippedSearch(ctx context.Context, part *history.Part, member int, sequence uint64) (*skippedSearch, error) {
	height := part.Store.GetSkippedHeight(member)
	if head := part.Store.GetHead(member); head.Height == height {
		return &skippedSearch{sequence: sequence, next: head.Position, distance: 1}, nil
	}
	first, err := part.Store.NewLinkReader().ReadLink(ctx, member, height+1)
	if err != nil {
		return nil, err
	}
	return &skippedSearch{sequence: sequence, next: evidence.Position{Height: height, Digest: first.Ready.Predecessor}, distance: 1}, nil
}

// getFetchHeight returns the item of wire.Fetch.Heights.
func (s *skippedSearch) getFetchHeight() uint64 {
	if s.next.Height == 0 {
		return wire.SkipSender
	}
	return s.next.Height - min(s.next.Height, s.distance)
}

// addLinks takes the verified links of a reply, keyed by digest, and returns the record once it is found.
// The distance doubles while the replies reach next, since many opening entries can follow the last batch.
func (s *skippedSearch) addLinks(roster *evidence.Roster, links map[evidence.Digest]evidence.Delivery) *evidence.Record {
	previousHeight := s.next.Height
	for link, exists := links[s.next.Digest]; exists; link, exists = links[s.next.Digest] {
		if record := history.FindRecord(roster, link.Link, s.sequence); record != nil {
			return record
		}
		s.next = evidence.Position{Height: link.Ready.Height - 1, Digest: link.Ready.Predecessor}
	}
	if s.distance = min(2*s.distance, wire.MaxChainLength); s.next.Height == previousHeight {
		s.distance = 1
	}
	return nil
}

// skippedFinder shares the searches between all resumes, and keeps their progress and results after a request has ended.
// One search for each chain suffices, since only a position at its last skipped bulletin needs none of the others.
type skippedFinder struct {
	node *Node
	// turn holds a value while no fetch is in progress.
	turn chan struct{}

	// mutex guards searches and the fields of each search.
	mutex    sync.Mutex
	searches map[skippedChain]*skippedSearch
}

type skippedChain struct {
	part   *history.Part
	member int
}

func newSkippedFinder(node *Node) *skippedFinder {
	created := &skippedFinder{node: node, turn: make(chan struct{}, 1), searches: map[skippedChain]*skippedSearch{}}
	created.turn <- struct{}{}
	return created
}

// getSearch starts a search unless the chain has one for sequence.
func (f *skippedFinder) getSearch(ctx context.Context, part *history.Part, member int, sequence uint64) (*skippedSearch, error) {
	created, err := newSkippedSearch(ctx, part, member, sequence)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	chain := skippedChain{part: part, member: member}
	if search := f.searches[chain]; search != nil && search.sequence == sequence {
		return search, nil
	} else if err == nil {
		f.searches[chain] = created
	}
	return created, err
}

// fetchRecords adds to records the results of searches, which is keyed by member of part, until a fetch fails.
func (f *skippedFinder) fetchRecords(
	ctx context.Context, part *history.Part, searches map[int]*skippedSearch, records map[int]evidence.Record,
) {
	for f.buildFetch(part, searches) != nil && f.advanceSearches(ctx, part, searches) == nil {
		continue
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for member, search := range searches {
		if search.record != nil {
			records[part.GetSender(member)] = *search.record
		}
	}
}

// buildFetch returns nil if all searches have their record.
func (f *skippedFinder) buildFetch(part *history.Part, searches map[int]*skippedSearch) *wire.Fetch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	heights, openCount := slices.Repeat([]uint64{wire.SkipSender}, part.File.Roster.GetMemberCount()), uint(0)
	for member, search := range searches {
		if search.record == nil {
			heights[member], openCount = search.getFetchHeight(), openCount+1
		}
	}
	if openCount == 0 {
		return nil
	}
	// The size of the reply grows with openCount, since the smallest has few certificates, or one segment of an archive file.
	return &wire.Fetch{SizeShift: uint8(max(0, wire.MaxSizeShift-bits.Len(openCount-1))), Heights: heights}
}

// advanceSearches makes one fetch, unless the fetches of earlier callers have ended all searches.
func (f *skippedFinder) advanceSearches(ctx context.Context, part *history.Part, searches map[int]*skippedSearch) error {
	select {
	case <-f.turn:
		defer wait.SendSignal(f.turn)
	case <-ctx.Done():
		return ctx.Err()
	}
	fetch := f.buildFetch(part, searches)
	if fetch == nil {
		return nil
	}
	fetched, err := f.node.backfiller.fetchChains(ctx, part, fetch)
	links := map[evidence.Digest]evidence.Delivery{}
	for _, link := range fetched {
		links[link.Ready.Digest] = link
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, search := range searches {
		if search.record == nil { // A failed fetch resets the distance, since the peers may have skipped the lower links.
			search.record = search.addLinks(part.File.Roster, links)
		}
	}
	return err
}
