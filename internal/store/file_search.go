package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// Reads use one copy of a link: its record, or else the store's period file at its ordinal. If that is damaged, any period file
// of the epoch may have another copy, at any ordinal. A search supplies those as a peer would.

// maxSearchedFileCount bounds the files whose links a fileSearch keeps in memory.
const maxSearchedFileCount = 4

// searchedFile is what a fileSearch knows of one file.
type searchedFile struct {
	periodfile.File
	// ranges is nil until the manifest is read.
	ranges []evidence.SequenceRange
	// heights has the heights of each sender's links. It is nil until they are read, and empty after a failed read.
	heights map[int]Hole
}

// fileSearch is one call of RepairFromFiles for one store.
type fileSearch struct {
	*archiver
	candidates []*searchedFile
	// chains has the links of the last files that were read, by sender.
	chains map[*searchedFile]map[int][]evidence.Delivery
	// restoredSpans has the results of ensureFile.
	restoredSpans []periodfile.Span
	// unfound and unfoundLost enclose the ordinals of the links that no file has supplied, with and without a row.
	// The store may have crossed the latter as a hole, and then has written no file for them.
	unfound, unfoundLost periodfile.Span
	// unknownCause is the first failure of a read whose outcome is ReadUnknown.
	unknownCause error
}

// RepairFromFiles looks for the links of ListDamage in all period files of the epoch, and stores those that it finds. It looks once
// for each link, until the archive changes. It reports whether it had any to look for. Only after a call that has neither searched
// nor failed does no file have one. Call it from one goroutine. It may run beside all other methods.
func (s *Store) RepairFromFiles(ctx context.Context) (hasSearched bool, failure error) {
	if s.retention.Directory == "" {
		return false, nil
	}
	for _, holder := range append(s.listOlderStores(), s) {
		err := holder.discardOutdatedSearches()
		if holes := holder.listUnsearchedLinks(); err == nil && len(holes) > 0 {
			hasSearched, err = true, holder.searchFiles(ctx, holes)
		}
		holder.ReportArchiveResult(taskRepair, err)
		failure = cmp.Or(failure, err)
	}
	return hasSearched, failure
}

// discardOutdatedSearches clears searchedLinks if the store has damage, and searchedFiles is outdated.
func (s *Store) discardOutdatedSearches() error {
	state := &s.retention
	if len(state.searchedLinks) == 0 || len(s.ListDamage()) == 0 {
		return nil
	}
	lister, err := s.newAdopter(Adoption{})
	if err != nil {
		return err
	}
	files, listError := lister.listAllFiles()
	isOutdated, err := state.searchedFiles.isOutdated(lister.files, files)
	if isOutdated {
		state.searchedLinks = nil
	}
	return cmp.Or(listError, err)
}

// listUnsearchedLinks returns the store's own damage without searchedLinks.
func (s *Store) listUnsearchedLinks() holeSet {
	s.damage.mutex.Lock()
	defer s.damage.mutex.Unlock()
	holes := slices.Clone(s.damage.holes)
	for _, searched := range s.retention.searchedLinks {
		holes = holes.removeHole(searched)
	}
	return holes
}

func (s *Store) searchFiles(ctx context.Context, holes holeSet) error {
	lister, err := s.newAdopter(Adoption{})
	if err != nil {
		return err
	}
	files, err := lister.listAllFiles()
	if err != nil {
		return err
	}
	if listed := newFileInventory(files); len(s.retention.searchedLinks) == 0 {
		s.retention.searchedFiles = listed
	} else { // The inventory keeps only the files that all of its searches have had.
		maps.DeleteFunc(s.retention.searchedFiles, func(file periodfile.File, _ *periodfile.Version) bool { return listed.lacksFile(file) })
	}
	f := &fileSearch{chains: map[*searchedFile]map[int][]evidence.Delivery{}}
	f.archiver = &archiver{store: s, writer: lister.writer, files: lister.files, fetch: f.fetchLinks}
	for _, file := range files {
		f.candidates = append(f.candidates, &searchedFile{File: file})
	}
	for _, hole := range holes {
		err = cmp.Or(err, f.repairHole(ctx, hole))
	}
	if f.restoredCount > 0 {
		f.writer.archive.reindexRestoredLinks()
	}
	if err == nil && f.unfound.End+f.unfoundLost.End > 0 {
		err = f.checkMissingFiles()
	}
	if err = cmp.Or(ctx.Err(), err, f.unknownCause); err != nil {
		return fmt.Errorf("search the archive files for damaged links: %w", err)
	}
	for _, hole := range holes {
		s.retention.searchedLinks = s.retention.searchedLinks.addHole(hole)
	}
	return nil
}

// repairHole works in descending order, since only its successor proves a link whose row is lost.
func (f *fileSearch) repairHole(ctx context.Context, hole Hole) error {
	for height := hole.LastHeight; height >= hole.FirstHeight && ctx.Err() == nil; height-- {
		chain, err := f.findChain(ctx, hole.Sender, height)
		if chain = slices.DeleteFunc(chain, func(link evidence.Delivery) bool {
			return link.Ready.Height < hole.FirstHeight || link.Ready.Height > height
		}); len(chain) > 0 {
			height, err = chain[0].Ready.Height, f.storeLinks(ctx, chain)
		} else if err == nil {
			err = f.recordUnfoundLink(hole.Sender, height)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *fileSearch) recordUnfoundLink(sender int, height uint64) error {
	stored, err := f.findRow(sender, height)
	if err != nil {
		return err
	}
	span := &f.unfound
	if stored.isLost() {
		span = &f.unfoundLost
	}
	includeOrdinals(span, stored.ordinal, stored.ordinal+1)
	return nil
}

// checkMissingFiles returns an error if a missing file may have an unfound link.
func (f *fileSearch) checkMissingFiles() error {
	inventory, err := f.files.ListInventory(f.store.parent != nil && f.store.parent.suffix == ownStoreSuffix)
	if err != nil {
		return err
	}
	current := f.writer.archive.getProgress()
	inventory.AddWrittenSpan(f.files, periodfile.Span{First: current.base.linkCount, End: current.copiedCount})
	return cmp.Or(inventory.CheckContinuity(f.unfound), inventory.CheckNamedFiles(f.unfoundLost))
}

// storeLinks writes the period files of the removed ones of links again, and repairs the others.
func (f *fileSearch) storeLinks(ctx context.Context, links []evidence.Delivery) error {
	var repairs []evidence.Delivery
	for _, link := range links {
		stored, err := f.findRow(link.Ready.Sender, link.Ready.Height)
		if err != nil {
			return err
		}
		isRemoved := f.writer.archive.isRemoved(stored.ordinal)
		if isRemoved && !slices.ContainsFunc(f.restoredSpans, func(span periodfile.Span) bool { return span.Contains(stored.ordinal) }) {
			f.store.retention.fileMutex.Lock()
			span, err := f.ensureFile(ctx, stored.ordinal)
			f.store.retention.fileMutex.Unlock()
			if f.restoredSpans = append(f.restoredSpans, span); err != nil && !errors.Is(err, errNotSupplied) {
				return err
			}
		}
		if _, err := f.readOwnLink(stored); err == nil || !isRemoved { // Repair takes any removed link off the list of damage.
			repairs = append(repairs, link)
		}
	}
	return f.store.repairOwnLinks(repairs)
}

func (f *fileSearch) findRow(sender int, height uint64) (*row, error) {
	return readOwnArchive(f.archiver, func(a *archive) (*row, error) { return a.findRowByHeight(sender, height) })
}

func (f *fileSearch) readOwnLink(stored *row) (evidence.Delivery, error) {
	return readOwnArchive(f.archiver, func(a *archive) (evidence.Delivery, error) { return a.readDelivery(stored, a.newReadCache()) })
}

// fetchLinks is a FetchFunc.
func (f *fileSearch) fetchLinks(ctx context.Context, heights []uint64) (links []evidence.Delivery, _ error) {
	for sender, height := range heights {
		if height >= f.writer.archive.getHead(sender).Height {
			continue
		}
		chain, err := f.findChain(ctx, sender, height+1)
		if f.unknownCause = cmp.Or(f.unknownCause, err); len(chain) > 0 {
			links = append(links, chain[height+1-chain[0].Ready.Height:]...)
		}
	}
	if len(links) == 0 {
		return nil, new(UnsuppliedError)
	}
	return links, nil
}

// findChain returns consecutive links of one file that are the store's, and include that of sender at height, or else none.
func (f *fileSearch) findChain(ctx context.Context, sender int, height uint64) ([]evidence.Delivery, error) {
	needed, err := f.findRow(sender, height)
	if err != nil {
		return nil, err
	}
	if head := f.writer.archive.getHead(sender); needed.isLost() && height == head.Height {
		needed.firstSequence = head.LastSequence // Any sequence of the link selects its file.
	} else if needed.isLost() {
		successor, err := f.findRow(sender, height+1)
		if err != nil {
			return nil, err
		}
		needed.firstSequence = max(successor.firstSequence, 1) - 1
	}
	var failure error
	for _, isCandidate := range []func(*searchedFile, *row) (bool, error){isNearOrdinal, f.hasSequence} {
		for _, file := range f.candidates {
			chain, err := f.readChain(ctx, file, needed, isCandidate)
			if failure = cmp.Or(failure, err); len(chain) > 0 {
				return chain, nil
			}
		}
	}
	return nil, failure
}

// isNearOrdinal finds most copies without a read. It also finds openings, which the ranges of a file omit.
func isNearOrdinal(file *searchedFile, needed *row) (bool, error) {
	linkCount := file.End - file.First
	return file.First <= needed.ordinal+linkCount && needed.ordinal < file.End+linkCount, nil
}

// hasSequence reports whether the manifest of file states the firstSequence of needed.
func (f *fileSearch) hasSequence(file *searchedFile, needed *row) (_ bool, err error) {
	if file.ranges == nil {
		if file.ranges, err = f.files.ReadRanges(file.File); err != nil {
			return false, err
		}
	}
	stated := file.ranges[needed.sender]
	return stated.Last > 0 && stated.First <= needed.firstSequence && needed.firstSequence <= stated.Last, nil
}

// readChain is findChain for one file. It records the failure of a read of the file, and returns that only if it may end.
func (f *fileSearch) readChain(
	ctx context.Context, file *searchedFile, needed *row, isCandidate func(*searchedFile, *row) (bool, error),
) ([]evidence.Delivery, error) {
	hasHeight := func() bool {
		heights := file.heights[needed.sender]
		return heights.FirstHeight <= needed.height && needed.height <= heights.LastHeight
	}
	isSelected, err := hasHeight(), error(nil)
	if file.heights == nil {
		isSelected, err = isCandidate(file, needed)
	}
	if isSelected && f.chains[file] == nil {
		err = f.loadChains(ctx, file)
	}
	if err != nil && f.store.ClassifyRead(err) == ReadUnknown {
		return nil, fmt.Errorf("%s: %w", f.files.DescribeFile(file.File), err)
	} else if err != nil {
		file.heights = map[int]Hole{}
		f.unknownCause = cmp.Or(f.unknownCause, f.store.retention.searchedFiles.recordInvalidFile(f.files, file.File))
	}
	if !hasHeight() {
		return nil, nil
	}
	return readOwnArchive(f.archiver, func(a *archive) ([]evidence.Delivery, error) {
		return a.selectAncestors(f.chains[file][needed.sender], needed)
	})
}

// loadChains verifies file, and sets its heights and its element of chains.
func (f *fileSearch) loadChains(ctx context.Context, file *searchedFile) error {
	chains, heights := map[int][]evidence.Delivery{}, map[int]Hole{}
	if err := f.files.VerifyFile(ctx, file.File); err != nil {
		return err
	} else if err := f.files.CheckFile(file.File, func(_ uint64, link evidence.Delivery) error {
		sender := link.Ready.Sender
		if chain := chains[sender]; len(chain) > 0 && !link.Extends(chain[len(chain)-1].GetHead()) {
			return errBrokenChain
		}
		chains[sender] = append(chains[sender], link)
		heights[sender] = Hole{sender, chains[sender][0].Ready.Height, link.Ready.Height}
		return ctx.Err()
	}); err != nil {
		return err
	}
	if len(f.chains) == maxSearchedFileCount {
		clear(f.chains)
	}
	f.chains[file], file.heights = chains, heights
	return nil
}

// selectAncestors returns a copy of the longest prefix of chain that the store's rows, links or head prove, if that includes needed.
func (a *archive) selectAncestors(chain []evidence.Delivery, needed *row) ([]evidence.Delivery, error) {
	if err := a.checkTrust(needed.ordinal); err != nil {
		return nil, err
	}
	head := a.getHead(needed.sender)
	for index, link := range slices.Backward(chain) {
		height, expected := link.Ready.Height, head.Position
		if height < needed.height {
			break
		} else if height > head.Height {
			continue
		}
		stored, err := a.findRowByHeight(needed.sender, height)
		if err != nil {
			return nil, err
		} else if stored.isLost() && height < head.Height {
			scan := deliveryScan{spans: []chainSpan{{sender: needed.sender, nextHeight: height + 1, lastHeight: height + 1}}}
			if successor, err := scan.readNext(a); err == nil {
				expected = evidence.Position{Height: height, Digest: successor.Ready.Predecessor}
			}
		}
		if a.checkAncestor(link, stored, expected) {
			return slices.Clone(chain[:index+1]), nil
		}
	}
	return nil, nil
}
