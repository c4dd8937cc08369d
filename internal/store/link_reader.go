package store

import (
	"context"
	"errors"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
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
	return r.runStep(ctx, func() (evidence.Delivery, error) {
		link, _, err := r.readLinkAndOrdinal(sender, height)
		return link, err
	})
}

// ReadUncheckedLink is ReadLink that also returns a link that the migration has not checked. It may be of a discarded branch.
// Members that have all lost the same file would otherwise wait for each other's migrations.
func (r *LinkReader) ReadUncheckedLink(ctx context.Context, sender int, height uint64) (evidence.Delivery, error) {
	return r.runStep(ctx, func() (evidence.Delivery, error) {
		link, ordinal, err := r.readLinkAndOrdinal(sender, height)
		if !errors.Is(err, errUnchecked) {
			return link, err
		}
		stored, err := r.archive.readRow(ordinal)
		if err == nil {
			link, _, err = r.archive.readRemovedLink(ordinal, stored)
		}
		return link, err
	})
}

// readQuestionedLink is ReadLink that may return ErrNotFound, without a read, if the link has no earlier release than question.
func (r *LinkReader) readQuestionedLink(ctx context.Context, question releasetime.Question) (evidence.Delivery, error) {
	return r.runStep(ctx, func() (evidence.Delivery, error) {
		key := releaseKey{sender: question.Sender, height: question.Height}
		cached, generation, isCached := r.findCachedLink(key)
		if isCached && cached.release >= question.Release {
			return evidence.Delivery{}, ErrNotFound
		}
		return r.readAndCacheLink(key, generation)
	})
}

// ReadDigest returns that of the ready entry of ReadLink's result, without a read if peers have recently asked about the link.
func (r *LinkReader) ReadDigest(ctx context.Context, sender int, height uint64) (digest evidence.Digest, err error) {
	_, err = r.runStep(ctx, func() (link evidence.Delivery, err error) {
		key := releaseKey{sender: sender, height: height}
		if cached, generation, isCached := r.findCachedLink(key); isCached {
			digest = cached.digest
		} else if link, err = r.readAndCacheLink(key, generation); err == nil {
			digest = link.Ready.Digest
		}
		return link, err
	})
	return digest, err
}

func (r *LinkReader) findCachedLink(key releaseKey) (cached cachedRelease, generation uint64, isCached bool) {
	a := r.archive
	cached, generation, isCached = a.releases.findEntry(key)
	// The links in period files and in the older archive change without a row of a.
	return cached, generation, isCached && cached.ordinal >= a.progress.base.linkCount && !a.isRemoved(cached.ordinal)
}

func (r *LinkReader) readAndCacheLink(key releaseKey, generation uint64) (evidence.Delivery, error) {
	link, ordinal, err := r.readLinkAndOrdinal(key.sender, key.height)
	if err == nil {
		entry := cachedRelease{ordinal: ordinal, release: releasetime.ComputeRelease(r.archive.roster, link), digest: link.Ready.Digest}
		r.archive.releases.addEntry(key, entry, generation)
	}
	return link, err
}

// runStep calls read in a slice of the task of ctx, while r.archive is the store's.
func (r *LinkReader) runStep(ctx context.Context, read func() (evidence.Delivery, error)) (evidence.Delivery, error) {
	if err := timeslice.GetTask(ctx).AcquireSlice(ctx); err != nil {
		return evidence.Delivery{}, err
	}
	return readArchive(r.store, func(a *archive) (evidence.Delivery, error) {
		if r.archive != a {
			r.archive, r.cache = a, a.newReadCache()
		}
		return read()
	})
}

func (r *LinkReader) readLinkAndOrdinal(sender int, height uint64) (link evidence.Delivery, ordinal uint64, err error) {
	if height == 0 || height > r.archive.getHead(sender).Height {
		return link, 0, ErrNotFound
	}
	found, err := r.archive.findRowByHeight(sender, height)
	if err != nil {
		return link, 0, err
	}
	link, err = r.archive.readDelivery(found, r.cache)
	return link, found.ordinal, err
}

func (r *LinkReader) countSegments() int {
	if r.cache == nil {
		return 0
	}
	return r.cache.countSegments()
}
