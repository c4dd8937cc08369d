package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// errNotSupplied is the failure to restore a period file that is due to the peers, and not to the directory.
var errNotSupplied = errors.New("cannot fetch")

// linkSource reads links in ascending order of ordinal, and fetches those that only an unreadable period file had.
// On a full disk it also fetches the damaged local ones.
type linkSource struct {
	*archiver
	cache *readCache
	// fetched has, by sender, the fetched links that are not read yet. One reply refills only the empty ones, which bounds the memory.
	fetched [][]evidence.Delivery
	// taken has, by ordinal, the fetched links that are read. A source reads one file, which bounds their size.
	taken map[uint64]evidence.Delivery
	// heights has, by sender, the height of the last link read, or 0.
	heights []uint64
}

func (r *archiver) newLinkSource() *linkSource {
	memberCount := r.store.roster.GetMemberCount()
	return &linkSource{
		archiver: r, cache: r.writer.archive.newReadCache(), taken: map[uint64]evidence.Delivery{},
		fetched: make([][]evidence.Delivery, memberCount), heights: make([]uint64, memberCount),
	}
}

func (s *linkSource) readLink(ctx context.Context, row *row) (evidence.Delivery, error) {
	s.heights[row.sender] = row.height
	if delivery, isTaken := s.taken[row.ordinal]; isTaken && len(s.fetched[row.sender]) == 0 {
		return delivery, nil
	} else if len(s.fetched[row.sender]) == 0 || !s.writer.archive.isRemoved(row.ordinal) {
		delivery, err := readOwnArchive(s.archiver, func(a *archive) (evidence.Delivery, error) {
			return s.readReviewedLink(a, row, s.cache)
		})
		// Repair needs the space that the copy frees. A lost row cannot confirm a fetched link.
		isUnrepairable := (s.isDetached || s.skipsDamage) && errors.Is(err, ErrDamaged) && !row.isLost()
		switch fetched := s.fetched[row.sender]; {
		case err == nil: // A peer's copy may have a later release time than the local one.
			s.fetched[row.sender] = fetched[min(1, len(fetched)):]
			return delivery, nil
		case len(fetched) > 0:
		case !isUnrepairable && !s.writer.archive.isRemoved(row.ordinal):
			return delivery, err
		default:
			if err := s.fetchLinks(ctx, row); err != nil {
				return evidence.Delivery{}, fmt.Errorf("%w height %d of %s: %w",
					errNotSupplied, row.height, s.store.roster.Members[row.sender].Name, err)
			}
		}
	}
	delivery := s.fetched[row.sender][0]
	s.fetched[row.sender] = s.fetched[row.sender][1:]
	if !row.matchesDelivery(delivery) {
		return evidence.Delivery{}, fmt.Errorf("a peer's link at height %d of %s %w",
			row.height, s.store.roster.Members[row.sender].Name, errContradicted)
	}
	s.taken[row.ordinal], s.hasTakenLink = delivery, true
	return delivery, nil
}

// fetchLinks asks peers until it has the link of needed.
func (s *linkSource) fetchLinks(ctx context.Context, needed *row) error {
	// A faulty peer can reply with other links only, and an honest one may have to start with them.
	for range 8 + len(s.heights) {
		heights := make([]uint64, len(s.heights))
		for sender, height := range s.heights {
			if heights[sender] = height; height == 0 || len(s.fetched[sender]) > 0 {
				heights[sender] = SkipSender
			}
		}
		heights[needed.sender] = needed.height - 1
		deliveries, err := s.fetch(ctx, heights)
		if err != nil {
			return err
		}
		for _, delivery := range deliveries {
			if sender := delivery.Ready.Sender; heights[sender] == delivery.Ready.Height-1 {
				s.fetched[sender], heights[sender] = append(s.fetched[sender], delivery), delivery.Ready.Height
			}
		}
		if len(s.fetched[needed.sender]) > 0 {
			return nil
		}
	}
	return ErrNotFound
}
