package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"

	"github.com/hillcrest-clearing/quorate/internal/store/wal"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// offloadIndex lists the offloaded links that a snapshot may still refer to.
type offloadIndex struct {
	// locations is keyed by the digest of the ready entry.
	locations map[evidence.Digest]wal.LinkLocation
	// nextFileNumber is above the fileNumber of all locations.
	nextFileNumber uint64
}

// offloadFiles is the writer's index. Only the committing goroutine changes it, so that one reads without mutex.
type offloadFiles struct {
	// mutex is held for reading while a link is read, so that its file is not deleted.
	mutex sync.RWMutex
	offloadIndex
	// addedSize is the size of the files written since the last snapshot.
	addedSize int64
}

// retainLinks removes all but links from the index, and returns a copy of the result.
func (f *offloadFiles) retainLinks(links []*evidence.Link) offloadIndex {
	retained := offloadIndex{locations: map[evidence.Digest]wal.LinkLocation{}, nextFileNumber: f.nextFileNumber}
	for _, link := range links {
		if location, exists := f.locations[link.Ready.Digest]; exists {
			retained.locations[link.Ready.Digest] = location
		}
	}
	f.addedSize = 0
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clear(f.locations) // The log's encoder shares the map.
	maps.Copy(f.locations, retained.locations)
	return retained
}

// checkWrites verifies the invariants of stripped and offloaded links.
func (f *offloadFiles) checkWrites(writes []Write) error {
	for _, write := range writes {
		for _, link := range write.Links {
			if _, exists := f.locations[link.Ready.Digest]; durable.IsStripped(link) && !exists {
				return fmt.Errorf("link %s is stripped, and no earlier commit has offloaded it", link.Ready.Digest)
			}
		}
		for _, link := range write.Offloaded {
			if durable.IsStripped(link) || lacksPayload(link) {
				return fmt.Errorf("offloaded link %s lacks its echo certificate or payload", link.Ready.Digest)
			}
		}
	}
	return nil
}

// offloadLinks durably stores links in a new file.
func (w *writer) offloadLinks(links []*evidence.Link) error {
	var locations map[evidence.Digest]wal.LinkLocation
	number, size := w.offloaded.nextFileNumber, int64(0)
	err := w.archive.directory.overwriteFile(offloadPrefix, number, func(file io.WriterAt) (err error) {
		locations, size, err = wal.WriteOffloadFile(file, w.archive.seed.DeriveSeed(offloadDomain), number, links)
		return err
	})
	if err == nil {
		err = w.archive.directory.syncEntries()
	}
	if err != nil {
		// No log frame refers to the file, and a recovery needs its space. If this fails, that recovery's checkpoint deletes it.
		_ = w.archive.directory.fs.Remove(w.archive.directory.getPath(formatFileName(offloadPrefix, number)))
		return err
	}
	w.offloaded.mutex.Lock()
	defer w.offloaded.mutex.Unlock()
	maps.Copy(w.offloaded.locations, locations)
	w.offloaded.nextFileNumber++
	w.offloaded.addedSize += size
	return nil
}

// isOffloadCleanupDue reports whether the offload files need a checkpoint. The log's size
// does not bound them: a link that is locked again adds only its digest to the log.
func (w *writer) isOffloadCleanupDue() bool {
	const logSizeFactor = 4
	return w.offloaded.addedSize >= logSizeFactor*w.archive.tuning.maxLogSize
}

// deleteUnusedOffloadFiles removes the files below index.nextFileNumber that hold no link of index,
// which is that of the snapshot that the manifest names.
func (w *writer) deleteUnusedOffloadFiles(index offloadIndex) error {
	directory, isUsed := w.archive.directory, map[uint64]bool{}
	for _, location := range index.locations {
		isUsed[location.FileNumber] = true
	}
	numbers, err := directory.listFileNumbers(offloadPrefix)
	for _, number := range numbers {
		if number < index.nextFileNumber && !isUsed[number] {
			err = errors.Join(err, directory.fs.Remove(directory.getPath(formatFileName(offloadPrefix, number))))
		}
	}
	return err
}

// readOffloadedLink returns ErrDamaged unless location has the link whose ready entry has digest.
func (a *archive) readOffloadedLink(digest evidence.Digest, location wal.LinkLocation) (*evidence.Link, error) {
	var link *evidence.Link
	_, err := a.salvageFile(offloadPrefix, location.FileNumber, func(file io.ReaderAt, size int64) (err error) {
		link, err = wal.ReadOffloadedLink(a.roster, a.seed.DeriveSeed(offloadDomain), file, location.Offset, size)
		return err
	})
	if err == nil && (link == nil || link.Ready.Digest != digest) {
		return nil, fmt.Errorf("link %s at offset %d of %s: %w",
			digest, location.Offset, formatFileName(offloadPrefix, location.FileNumber), ErrDamaged)
	}
	return link, err
}

// verifyOffloadedLinks reads the stripped links of r.locks one at a time. It drops the damaged
// ones, like the locks of a damaged log frame, and returns the index of the others.
func (r *replay) verifyOffloadedLinks() (offloadIndex, error) {
	index := offloadIndex{locations: map[evidence.Digest]wal.LinkLocation{}}
	numbers, err := r.directory.listFileNumbers(offloadPrefix)
	if err != nil {
		return offloadIndex{}, err
	}
	for _, number := range numbers {
		index.nextFileNumber = max(index.nextFileNumber, number+1)
	}
	var intact []*evidence.Link
	for _, link := range r.locks.Links {
		if digest := link.Ready.Digest; durable.IsStripped(link) {
			location := r.decoder.GetLocation(digest)
			if _, err := r.readOffloadedLink(digest, location); errors.Is(err, ErrDamaged) {
				r.lostCount++
				continue
			} else if err != nil {
				return offloadIndex{}, err
			}
			index.locations[digest] = location
		}
		intact = append(intact, link)
	}
	r.locks.Links = intact
	return index, nil
}

// ReadOffloadedLinks returns the complete links whose ready entries have digests. It omits those that a snapshot
// has released. After ErrDamaged, Recover drops the damaged lock. It must not run during Recover.
func (s *Store) ReadOffloadedLinks(digests []evidence.Digest) (links []*evidence.Link, err error) {
	writer, err := s.getWriter()
	if err != nil {
		return nil, err
	}
	for _, digest := range digests {
		link, err := writer.findOffloadedLink(digest)
		if err != nil {
			return nil, fmt.Errorf("read offloaded lock in %s: %w", s.directory.path, err)
		}
		if link != nil {
			links = append(links, link)
		}
	}
	return links, nil
}

// findOffloadedLink returns a nil link if the index lacks digest.
func (w *writer) findOffloadedLink(digest evidence.Digest) (link *evidence.Link, err error) {
	w.offloaded.mutex.RLock()
	defer w.offloaded.mutex.RUnlock()
	if location, exists := w.offloaded.locations[digest]; exists {
		link, err = w.archive.readOffloadedLink(digest, location)
	}
	return link, err
}
