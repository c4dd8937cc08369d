package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// With Options.OmitsOlderLinks, a store keeps this member's skipped links and each sender's last one. It cannot know their
// ordinals among the omitted links, so they stay out of the sorted older store: the first in the own store, the second in a file each.

// ownStoreSuffix follows the name of the sorted older store in that of the own store.
const ownStoreSuffix = periodfile.OwnSuffix

// openOlderStores opens the sorted older store at path unless it is neither needed nor present, and likewise the own store.
// Reads use the own store only while there is no sorted one.
func (s *Store) openOlderStores(path string, archive *archive) error {
	exists := func(path string) bool {
		_, err := s.directory.fs.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}
	needsOwnStore := s.omitsOlderLinks && s.self != NoMember
	if !needsOwnStore || exists(path) {
		sorted, err := s.openChildStore(path, "", archive)
		if err != nil {
			return err
		}
		s.older.Store(sorted)
		needsOwnStore = needsOwnStore && sorted.GetHead(s.self).Height < archive.progress.base.lengths[s.self].Height
	}
	if !needsOwnStore && !exists(path+ownStoreSuffix) {
		return nil
	}
	own, err := s.openChildStore(path, ownStoreSuffix, archive)
	if err != nil {
		return errors.Join(err, s.closeOlderStore())
	} else if !s.older.CompareAndSwap(nil, own) {
		s.own.Store(own)
	}
	return nil
}

// openSortedStore returns the sorted older store, given the current older one. It creates that store only if an earlier store
// has written a period file with skipped ordinals, and otherwise returns nil.
func (s *Store) openSortedStore(older *Store) (*Store, error) {
	if older.parent.suffix == "" {
		return older, nil
	}
	lister, err := older.newAdopter(Adoption{})
	if err != nil {
		return nil, err
	}
	hasFile, err := lister.hasSiblingFile(periodfile.Span{End: older.parent.base.linkCount})
	if older.ReportArchiveResult(TaskAdoption, err); !hasFile {
		return nil, err
	}
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	writer, err := s.getWriter()
	if err != nil {
		return nil, err
	} else if s.older.Load() != older {
		return nil, errors.New("adopt archive files: the older store has changed meanwhile")
	}
	sorted, err := s.openChildStore(strings.TrimSuffix(older.directory.path, ownStoreSuffix), "", writer.archive)
	if err == nil {
		s.own.Store(older)
		s.older.Store(sorted)
	}
	return sorted, err
}

// hasSiblingFile reports whether another store's directory has a file with an ordinal of span. Without one, it fails if one is missing.
func (d *adopter) hasSiblingFile(span periodfile.Span) (bool, error) {
	inventory, inventoryError := d.files.ListInventory(false) // A file that returns meanwhile is in the later listing.
	files, err := d.listAllFiles()
	if slices.ContainsFunc(files, func(file periodfile.File) bool { return file.IsReference() && file.OverlapsSpan(span) }) {
		return true, nil
	}
	return false, cmp.Or(err, inventoryError, inventory.CheckNamedFiles(span))
}

// listOlderStores returns those of e.older and e.own that are open.
func (e *environment) listOlderStores() (stores []*Store) {
	for _, store := range []*Store{e.older.Load(), e.own.Load()} {
		if store != nil {
			stores = append(stores, store)
		}
	}
	return stores
}

// findOlderHolder returns the older store with the most links of sender, or nil.
func (e *environment) findOlderHolder(sender int) *Store {
	older, own := e.older.Load(), e.own.Load()
	if own != nil && older != nil && own.GetHead(sender).Height > older.GetHead(sender).Height {
		return own
	}
	return older
}

// saveSkippedHeads durably writes each link of heads to its sender's file.
func (s *Store) saveSkippedHeads(heads []evidence.Delivery) error {
	for _, head := range heads {
		frame := evidence.AppendDeliveries(framing.BeginFrame(nil), []evidence.Delivery{head})
		new(framing.Seed).SealFrame(frame, 0)
		if err := s.directory.overwriteFile(headPrefix, uint64(head.Ready.Sender), func(file io.WriterAt) error {
			_, err := file.WriteAt(frame, 0)
			return err
		}); err != nil {
			return err
		}
	}
	return s.directory.syncEntries()
}

// readSkippedHead returns the link at height that saveSkippedHeads has written for sender, or none if its file is absent or damaged.
// It fails if that is unknown.
func (s *Store) readSkippedHead(sender int, height uint64) (links []evidence.Delivery, _ error) {
	err := s.directory.readFile(headPrefix, uint64(sender), func(file io.ReaderAt, size int64) error {
		data, err := io.ReadAll(io.NewSectionReader(file, 0, size))
		body, frameError := new(framing.Seed).ParseFrame(data, 0)
		reader := codec.NewReader(body)
		// A crash can leave the file of an earlier attempt to start.
		if saved := s.roster.ReadDeliveries(reader, 1); errors.Join(err, frameError, reader.Finish()) == nil {
			links = slices.DeleteFunc(saved, func(link evidence.Delivery) bool { return link.Ready.Height != height })
		}
		return err
	})
	return links, err
}

// readSavedHead returns the last skipped link of sender from its head file, with the links up to a certificate, or none.
func (s *Store) readSavedHead(sender int) ([]evidence.Delivery, error) {
	height := s.GetSkippedHeight(sender)
	if links, err := s.readSkippedHead(sender, height); len(links) == 0 {
		return nil, err
	}
	return dropUncertified(s.readUnsortedLinks(sender, height-1, 1)), nil
}

// readUnsortedLinks returns about maxBytes of sender's links above height, if the first is a skipped one that only the own store or
// a head file has. The last lacks a certificate only if no stored link above it has one.
func (s *Store) readUnsortedLinks(sender int, height uint64, maxBytes int) (links []evidence.Delivery) {
	skippedHeight, size, counted := s.GetSkippedHeight(sender), 0, map[evidence.Digest]bool{}
	appendLinks := func(source *Store, minSize int) {
		for reader := source.NewLinkReader(); size < minSize || len(links) > 0 && links[len(links)-1].Certificate == nil; {
			link, err := reader.ReadLink(context.Background(), sender, height+uint64(len(links))+1)
			if err != nil {
				return
			}
			links, size = append(links, link), size+computeDeliverySize(link, counted)
		}
	}
	if older := s.older.Load(); height >= skippedHeight || older != nil && height < older.GetHead(sender).Height {
		return nil
	} else if own := s.own.Load(); own != nil {
		appendLinks(own, maxBytes)
	}
	if len(links) == 0 && height+1 == skippedHeight {
		if links, _ = s.readSkippedHead(sender, skippedHeight); len(links) == 0 {
			return nil
		}
	}
	appendLinks(s, 0)
	return links
}

// findUnsortedChain returns readUnsortedLinks from the link with a bulletin up to the next certificate, or nil.
func (s *Store) findUnsortedChain(sender int, sequence uint64) []evidence.Delivery {
	_, err := readArchive(s, func(a *archive) (*row, error) {
		if sender < 0 || sender >= a.roster.GetMemberCount() || sequence > a.progress.base.getLength(sender).LastSequence {
			return nil, ErrNotFound
		}
		return a.findRowBySequence(sender, sequence)
	})
	if !errors.Is(err, s.getAbsenceError()) {
		return nil
	}
	height := s.GetSkippedHeight(sender)
	if own := s.own.Load(); own != nil {
		if ownHeight, err := own.FindHeight(sender, sequence); err == nil {
			height = ownHeight
		}
	}
	if links := s.readUnsortedLinks(sender, height-1, 1); len(links) > 0 {
		if batch := links[0].GetBatch(); batch != nil && batch.FirstSequence <= sequence && sequence <= batch.GetLastSequence() {
			return links
		}
	}
	return nil
}

// buildUnsortedRecord returns a record without a cursor.
func (s *Store) buildUnsortedRecord(link *evidence.Link, sequence uint64) (stored StoredRecord, err error) {
	err = evidence.ScanPackedPayload(link.GetBatch().Payload, func(index int, bulletin evidence.Bulletin) bool {
		if link.GetBatch().FirstSequence+uint64(index) == sequence {
			stored.Record = s.roster.BuildRecord(link, index, &bulletin)
		}
		return stored.Sequence == 0
	})
	return stored, err
}

// readUnsortedDeliveries is ReadDeliveries for the results of readUnsortedLinks.
func (s *Store) readUnsortedDeliveries(heights []uint64, maxBytes int) (deliveries []evidence.Delivery) {
	size, certifiedCount, counted := 0, 0, map[evidence.Digest]bool{}
	for sender, height := range heights {
		for _, link := range dropUncertified(s.readUnsortedLinks(sender, height, max(1, maxBytes-size))) {
			if size += computeDeliverySize(link, counted); size > maxBytes && certifiedCount > 0 {
				return deliveries[:certifiedCount]
			} else if deliveries = append(deliveries, link); link.Certificate != nil {
				certifiedCount = len(deliveries)
			}
		}
	}
	return deliveries
}

// translateOwnCursor returns the position at the same bulletin as cursor, which is from the time when reads used the own store.
func (a *archive) translateOwnCursor(cursor Cursor) (Cursor, error) {
	own := a.own.Load()
	if own == nil || cursor.linkCount == 0 {
		return cursor, ErrCursorInvalid
	} else if _, err := readArchive(own, func(own *archive) (any, error) { return cursor, own.checkCursor(cursor) }); err != nil {
		return cursor, err
	}
	found, err := a.findRowByHeight(a.self, cursor.linkCount)
	if err != nil {
		return cursor, err
	}
	return Cursor{linkCount: found.ordinal + 1, partialCount: cursor.partialCount, history: found.history}, nil
}
