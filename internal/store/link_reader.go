package store

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// LinkReader reads single delivered links that a peer names. It is not safe for concurrent use.
type LinkReader struct {
	store *Store
	// cache belongs to archive. Both are nil before the first read.
	archive *archive
	cache   *readCache
}

// NewLinkReader returns a LinkReader with an empty cache.
func (s *Store) NewLinkReader() *LinkReader { return &LinkReader{store: s} }

// ReadLink returns the link of sender at height, with its own certificate or none. It is one step of the task of ctx.
func (r *LinkReader) ReadLink(ctx context.Context, sender int, height uint64) (evidence.Delivery, error) {
	if err := timeslice.GetTask(ctx).AcquireSlice(ctx); err != nil {
		return evidence.Delivery{}, err
	}
	return readArchive(r.store, func(a *archive) (evidence.Delivery, error) {
		if r.archive != a {
			r.archive, r.cache = a, a.newReadCache()
		}
		if height == 0 || height > a.getHead(sender).Height {
			return evidence.Delivery{}, ErrNotFound
		}
		found, err := a.findRowByHeight(sender, height)
		if err != nil {
			return evidence.Delivery{}, err
		}
		return a.readDelivery(found, r.cache)
	})
}

func (r *LinkReader) countSegments() int {
	if r.cache == nil {
		return 0
	}
	return r.cache.countSegments()
}
