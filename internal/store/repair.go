package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/index"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
)

// Repair replaces each damaged link for which deliveries has a copy, and ignores the others.
// The caller has verified deliveries, in which each sender's links are consecutive. A
// repaired link keeps its ordinal, so cursors stay valid. Repair syncs, and may run
// beside Commit. Call it again while GetDamage is not empty.
func (s *Store) Repair(deliveries []evidence.Delivery) (err error) {
	for _, older := range s.listOlderStores() {
		if len(older.GetDamage()) > 0 {
			err = errors.Join(err, older.Repair(deliveries))
		}
	}
	return errors.Join(err, s.repairOwnLinks(deliveries))
}

// repairOwnLinks is Repair for the links above the base.
func (s *Store) repairOwnLinks(deliveries []evidence.Delivery) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	writer, err := s.getWriter()
	if err != nil {
		return err
	}
	if !writer.rowMutex.TryLock() {
		return errors.New("repair: the index is being rebuilt: retry afterwards")
	}
	defer writer.rowMutex.Unlock()
	archive := writer.archive
	if s.damage.hasHoles() {
		defer func() {
			if !s.damage.hasHoles() {
				archive.reindexRestoredLinks()
			}
		}()
	}
	rows, err := archive.appendRepairs(deliveries)
	if err != nil || len(rows) == 0 {
		return err
	}
	archive.reviewRepairedRuns(rows)
	if err := writer.replaceRows(rows); err != nil {
		return err
	}
	lastHeights := map[int]uint64{}
	for _, row := range rows {
		s.damage.removeLink(row.sender, row.height)
		lastHeights[row.sender] = row.height
	}
	// Damage tends to be contiguous, so the link after each sender's last repair is checked at once.
	for sender, height := range lastHeights {
		if height < archive.getHead(sender).Height {
			_, _ = archive.findDamagedRow(sender, height+1, archive.newReadCache()) // It reports what it finds.
		}
	}
	s.logger.Info("repaired damaged links", "link_count", len(rows))
	return nil
}

// reviewRepairedRuns has the run of each of rows reviewed, if it is suspect. A copy may lack the certificate that
// the damaged link had, which only the joined run shows. It precedes the replacement of the rows.
func (a *archive) reviewRepairedRuns(rows []row) {
	cache, endHeights := a.newReadCache(), map[int]uint64{}
	readLink := func(sender int, height uint64) (found *row, link evidence.Delivery, err error) {
		if height <= a.progress.base.getLength(sender).Height || height > a.getHead(sender).Height {
			return nil, link, ErrNotFound
		} else if index := slices.IndexFunc(rows, func(r row) bool { return r.sender == sender && r.height == height }); index >= 0 {
			found = &rows[index]
		} else if found, err = a.findRowByHeight(sender, height); err != nil {
			return nil, link, err
		}
		link, err = a.readDelivery(found, cache)
		return found, link, err
	}
	for _, repaired := range rows {
		sender, height, firstOrdinal := repaired.sender, repaired.height, repaired.ordinal
		if height < endHeights[sender] {
			continue
		}
		// An unreadable link ends the run, and gets its own repair.
		for ; ; height-- {
			previous, link, err := readLink(sender, height-1)
			if err != nil || link.Certificate != nil {
				break
			}
			firstOrdinal = previous.ordinal
		}
		var run []evidence.Delivery
		for ; len(run) == 0 || run[len(run)-1].Certificate == nil; height++ {
			_, link, err := readLink(sender, height)
			if err != nil {
				break
			}
			run = append(run, link)
		}
		if endHeights[sender] = height; releasetime.HasSuspectLink(a.roster, run) {
			a.repeatReview(firstOrdinal)
			a.repeatReview(repaired.ordinal)
		}
	}
}

// findDamagedRow returns the row of a delivered link if the link is damaged, and nil otherwise.
func (a *archive) findDamagedRow(sender int, height uint64, cache *readCache) (*row, error) {
	if height <= a.progress.base.getLength(sender).Height {
		a.damage.removeLink(sender, height) // The older store lists its own damage.
		return nil, nil
	}
	row, err := a.findRowByHeight(sender, height)
	if err != nil {
		return nil, err
	}
	// ArchivePeriods restores a removed link.
	if _, err := a.readDelivery(row, cache); err != nil && !a.isRemoved(row.ordinal) {
		return row, nil
	}
	a.damage.removeLink(sender, height)
	return nil, nil
}

// appendRepairs appends a record for each damaged link of deliveries, and returns the new rows.
func (a *archive) appendRepairs(deliveries []evidence.Delivery) ([]row, error) {
	var rows []row
	// A new encoder refers to no existing record, any of which may be damaged.
	encoder, cache := a.newEncoder(), a.newReadCache()
	for _, delivery := range deliveries {
		sender, height := delivery.Ready.Sender, delivery.Ready.Height
		head := a.getHead(sender)
		// The head needs a certificate of its own. A copy without one shows that a successor is on its way.
		// The head of an older store does not, since reads continue in its parent.
		lacksCertificate := height == head.Height && delivery.Certificate == nil && a.parent == nil
		if height > head.Height || lacksCertificate || lacksPayload(delivery.Link) {
			continue
		}
		damaged, err := a.findDamagedRow(sender, height, cache)
		if err != nil {
			return nil, err
		} else if damaged == nil {
			continue
		}
		if err := a.checkEvidence(delivery); err != nil {
			return nil, fmt.Errorf("repair: %w", err)
		} else if !damaged.matchesDelivery(delivery) {
			return nil, fmt.Errorf("repair: link at height %d of sender %d differs from its row in sequences or stamp", height, sender)
		}
		rows = append(rows, a.appendReplacement(encoder, damaged, delivery))
	}
	return rows, nil
}

// appendReplacement appends a new record for the link of replaced, and returns its row.
func (a *archive) appendReplacement(encoder *archiveEncoder, replaced *row, delivery evidence.Delivery) row {
	a.mutex.Lock()
	record, offset := encoder.appendLink(recordRepair, replaced.ordinal, delivery)
	a.progress.archiveSize, _ = a.records.getSizes()
	a.mutex.Unlock()
	// The index has the link's entries already, or lists it as unindexed.
	created := a.indexLink(index.NewMemtable(), record, offset)
	created.history = replaced.history
	return created
}

// replaceRows makes the records of rows durable, and then the rows.
func (w *writer) replaceRows(rows []row) error {
	if err := w.writeCheckpoint(nil); err != nil {
		return err
	}
	for index := range rows {
		if err := w.overwriteRow(&rows[index]); err != nil {
			return err
		}
	}
	return w.writeCheckpoint(nil)
}

func (w *writer) overwriteRow(row *row) error {
	return w.performWrite("write row", func() error { return w.archive.overwriteRow(row) })
}
