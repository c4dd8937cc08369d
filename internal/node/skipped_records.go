package node

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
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
}

func newSkippedSearch(ctx context.Context, part *history.Part, member int, sequence uint64) (*skippedSearch, error) {
	height := part.Store.GetSkippedHeight(member)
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
		if record := findRecord(roster, link.Link, s.sequence); record != nil {
			return record
		}
		s.next = evidence.Position{Height: link.Ready.Height - 1, Digest: link.Ready.Predecessor}
	}
	if s.distance = min(2*s.distance, wire.MaxChainLength); s.next.Height == previousHeight {
		s.distance = 1
	}
	return nil
}

// fetchSkippedRecords adds to records the results of searches, which is keyed by member of part, until a fetch fails.
func (n *Node) fetchSkippedRecords(
	ctx context.Context, part *history.Part, searches map[int]*skippedSearch, records map[int]evidence.Record,
) {
	for len(searches) > 0 {
		heights := make([]uint64, part.File.Roster.GetMemberCount())
		for member := range heights {
			if heights[member] = wire.SkipSender; searches[member] != nil {
				heights[member] = searches[member].getFetchHeight()
			}
		}
		fetched, err := n.backfiller.fetchChains(ctx, part, &wire.Fetch{SizeShift: wire.MaxSizeShift, Heights: heights})
		if err != nil {
			return
		}
		links := map[evidence.Digest]evidence.Delivery{}
		for _, link := range fetched {
			links[link.Ready.Digest] = link
		}
		for member, search := range searches {
			if record := search.addLinks(part.File.Roster, links); record != nil {
				records[part.GetSender(member)] = *record
				delete(searches, member)
			}
		}
	}
}
