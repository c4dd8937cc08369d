package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// A store that replaces a lost one adopts the period files of its predecessors in the Retention's directory. The ordinal of a
// link is the sum of all heights before it, so a file fits wherever its links extend the heads, whichever store has written it.
// The store takes the file's order, derives the rows and the index, and refers to the file instead of writing another.

// maxAdoptedFileCount bounds the files that are verified at once, each with two cores, about 25 MB of memory,
// and up to 20 MB of garbage between two calls of WaitForMemory.
const maxAdoptedFileCount = 3

// Adoption is the parameters of AdoptFiles.
type Adoption struct {
	// Ends is nil, or has each sender's last link that the store may take. A zero digest matches every link.
	Ends []evidence.Position
	// Now decides only whether the Retention keeps the links of a file in the data directory too.
	Now evidence.Time
	// IsOnBranch reports whether the peers leave links uncontradicted. A discarded branch has certificates too.
	IsOnBranch func(ctx context.Context, links []evidence.Delivery) bool
	// SelectProven is nil unless retired keys can sign any link of the epoch. It returns those of links that the peers prove.
	SelectProven func(ctx context.Context, links []evidence.Delivery) []evidence.Delivery
	// WaitsForAccess is true if the files may have the only copy of their links. An inaccessible one is then an error,
	// and those that do not fit are imported.
	WaitsForAccess bool
	// PrecedesRecovery is true if the group may declare the links lost that the store lacks. It overrides Options.OmitsOlderLinks.
	PrecedesRecovery bool
	// IsGroupIntact is nil, or reports whether the node will rejoin without a recovery. The peers then supply a missing file's links.
	IsGroupIntact func() bool
	// AddProcessors, if not nil, is called before files are verified, and its result afterwards.
	AddProcessors func() (restore func())
	// WaitForMemory, if not nil, is called concurrently by the readers of those files, about once for each segment.
	WaitForMemory func()
	// Fetch supplies the links between two files, if there are Ends. Otherwise the adoption ends at the first gap.
	Fetch FetchFunc
	// readEndDigest is nil, or returns the digest that Ends lacks for sender.
	readEndDigest func(sender int) (evidence.Digest, error)
}

func (a *Adoption) selectProven(ctx context.Context, links []evidence.Delivery) []evidence.Delivery {
	if a.SelectProven == nil || len(links) == 0 {
		return links
	}
	return a.SelectProven(ctx, links)
}

func (a *Adoption) waitForMemory() {
	if a.WaitForMemory != nil {
		a.WaitForMemory()
	}
}

// computeEndOrdinal returns the greatest link count that Ends allows.
func (a *Adoption) computeEndOrdinal() (end uint64) {
	if a.Ends == nil {
		return math.MaxUint64
	}
	for _, position := range a.Ends {
		end += position.Height
	}
	return end
}

var errNotOnBranch = periodfile.MarkInvalid(errors.New("its links are not known to be on the group's branch"))

// adopter is one call of AdoptFiles.
type adopter struct {
	Adoption
	store  *Store
	writer *writer
	files  *periodfile.Directory
	// inventory is nil outside an import.
	inventory fileInventory
}

// newAdopter fails while Commit would.
func (s *Store) newAdopter(adoption Adoption) (*adopter, error) {
	writer, err := s.getWriter()
	if err != nil {
		return nil, err
	}
	return &adopter{Adoption: adoption, store: s, writer: writer, files: writer.archive.periodFiles}, nil
}

// AdoptOlderFiles is AdoptFiles for the links below the base. It precedes each FetchOlderLinks, on the same goroutine.
func (s *Store) AdoptOlderFiles(ctx context.Context, adoption Adoption) (hasAdvanced bool, err error) {
	if s.older.Load() == nil || s.omitsOlderLinks && (!adoption.PrecedesRecovery || s.retention.Directory == "") {
		return false, nil
	}
	older, err := s.prepareOlderStore()
	if err == nil {
		older, err = s.openSortedStore(older)
	}
	if err != nil || older == nil {
		return false, err
	}
	adoption.Ends = nil
	for _, length := range older.parent.base.lengths {
		adoption.Ends = append(adoption.Ends, evidence.Position{Height: length.Height})
	}
	adoption.readEndDigest = func(sender int) (evidence.Digest, error) {
		return s.readSkippedDigest(sender, adoption.Ends[sender].Height)
	}
	isOnBranch := adoption.IsOnBranch
	adoption.IsOnBranch = func(ctx context.Context, links []evidence.Delivery) bool {
		return !slices.ContainsFunc(links, func(link evidence.Delivery) bool {
			sender := link.Ready.Sender
			return link.Ready.Height == adoption.Ends[sender].Height && s.checkSuccessor(&older.backfill, sender, link.GetHead()) != nil
		}) && isOnBranch(ctx, links)
	}
	if hasAdvanced, err = older.AdoptFiles(ctx, adoption); hasAdvanced {
		older.backfill.heads = nil
	}
	return hasAdvanced, err
}

// AdoptFiles adds the links of the next few files of earlier stores, or writes a file for the links that precede the next one.
// Call it until it neither advances nor fails, while no engine uses the store. It fails while Commit would.
// It trusts nothing in a file that an auditor would not verify, and ignores a file that fails.
func (s *Store) AdoptFiles(ctx context.Context, adoption Adoption) (hasAdvanced bool, err error) {
	if s.retention.Directory == "" {
		return false, nil
	}
	d, err := s.newAdopter(adoption)
	if err != nil {
		return false, err
	}
	defer func() {
		if adoption.WaitsForAccess && ctx.Err() == nil && s.getWriteError() == nil && !errors.Is(err, errNotSupplied) {
			s.ReportArchiveResult(TaskAdoption, err)
		} else {
			s.ReportArchiveResult(TaskAdoption, nil)
		}
	}()
	if hasAdvanced, err = d.adoptNextFiles(ctx); hasAdvanced || err != nil || !d.WaitsForAccess {
		return hasAdvanced, err
	}
	if hasAdvanced, err = d.importFiles(ctx); !hasAdvanced && err == nil {
		s.reportUncertifiedHeads()
	}
	return hasAdvanced, err
}

// adoptNextFiles does nothing during an import, or once the store has a link that no period file has.
func (d *adopter) adoptNextFiles(ctx context.Context) (hasAdvanced bool, err error) {
	s, current := d.store, d.writer.archive.getProgress()
	if current.copiedCount != current.linkCount || current.base.linkCount > 0 || s.retention.hasRefusedOwnFile.Load() ||
		s.retention.pendingImport.Load() != nil && d.WaitsForAccess {
		return false, nil
	}
	if d.WaitsForAccess && current.linkCount == 0 {
		if err := d.files.Create(); err != nil {
			return false, fmt.Errorf("adopt archive files: %w", err)
		}
	}
	candidates, err := d.listCandidates(current.linkCount)
	switch {
	case err != nil:
	case len(candidates) > 0 && candidates[0].First == current.linkCount:
		if err = d.traceBranch(ctx); err == nil {
			err = d.adoptFiles(ctx, candidates)
		}
	case len(candidates) > 0 && d.Ends != nil && d.Fetch != nil:
		err = d.fillGap(ctx, &current, candidates[0])
	default:
		return false, nil
	}
	return err == nil, err
}

// traceBranch sets tracedFiles once, if the peers may lack the links of an epoch that can have several certified branches.
func (d *adopter) traceBranch(ctx context.Context) error {
	state := &d.store.retention
	state.fileMutex.Lock()
	defer state.fileMutex.Unlock()
	if !d.WaitsForAccess || state.tracedFiles != nil || d.store.roster.IsTwoPhase() && d.SelectProven == nil {
		return nil
	}
	files, err := d.listAllFiles()
	if err != nil {
		return err
	}
	tracedFiles, err := d.traceProvenFiles(ctx, files)
	if err != nil {
		return err
	}
	state.tracedFiles = map[periodfile.File]bool{}
	for _, file := range tracedFiles {
		state.tracedFiles[file.File] = file.isTraced()
	}
	return nil
}

// isFileOnBranch asks the peers about a file that traceBranch has not read.
func (d *adopter) isFileOnBranch(ctx context.Context, file *adoptedFile) bool {
	if isTraced, exists := d.store.retention.tracedFiles[file.File]; exists {
		return isTraced
	}
	links := file.listLastLinks()
	return d.IsOnBranch(ctx, links) && len(d.selectProven(ctx, links)) == len(links)
}

// listCandidates returns the files from the ordinal first on that may fit. The store's own come first, since fillGap writes those.
// The files of an own store have no delivery order, so only an import reads them.
func (d *adopter) listCandidates(first uint64) ([]periodfile.File, error) {
	end := d.computeEndOrdinal()
	for first < end {
		files, siblingError := d.files.ListSiblingFiles(first)
		ownFiles, ownError := d.files.ListLaterFiles(first)
		if err := errors.Join(siblingError, ownError); errors.Is(err, disk.ErrUnavailable) { // importFiles reports an unreadable directory.
			return nil, fmt.Errorf("adopt archive files: %w", cmp.Or(siblingError, ownError))
		} else if len(files) == 0 {
			break
		}
		files = append(ownFiles, files...)
		slices.SortStableFunc(files, func(left, right periodfile.File) int { return cmp.Compare(left.First, right.First) })
		groupEnd := d.files.ComputeGroupEnd(files[0].First)
		if files = slices.DeleteFunc(files, func(file periodfile.File) bool {
			_, isRefused := d.store.retention.refusedFiles.Load(file)
			return isRefused || file.IsOwnReference() || file.End > min(end, groupEnd)
		}); len(files) > 0 {
			return files, nil
		}
		first = groupEnd
	}
	return nil, nil
}

// refuseFile keeps this process from trying file again, unless it returns the cause as one that may end.
func (d *adopter) refuseFile(file periodfile.File, cause error) error {
	if d.WaitsForAccess && d.store.ClassifyRead(cause) == ReadUnknown || errors.Is(cause, disk.ErrUnavailable) {
		return fmt.Errorf("adopt archive files: %w", cause)
	}
	d.store.retention.refusedFiles.Store(file, struct{}{})
	if !file.IsReference() { // fillGap would write it again and again.
		d.store.retention.hasRefusedOwnFile.Store(true)
	}
	d.store.logger.Warn("an archive file is not adopted: the node fetches its links", "file", d.files.DescribeFile(file), "cause", cause)
	return nil
}

// adoptFiles adds candidates[0], which starts at the link count, and the files that continue it, up to one that it refuses.
func (d *adopter) adoptFiles(ctx context.Context, candidates []periodfile.File) error {
	s, a := d.store, d.writer.archive
	d.writer.waitForMerges(ctx, func() bool { return s.writer.Load() == d.writer })
	s.retention.fileMutex.Lock()
	defer s.retention.fileMutex.Unlock()
	s.pauseCommits()
	defer s.commitMutex.Unlock()
	s.repairMutex.Lock() // A recovery would number its runs like those that are being written.
	defer s.repairMutex.Unlock()
	if s.writer.Load() != d.writer || a.getLinkCount() != candidates[0].First {
		return errors.New("adopt archive files: the store has changed meanwhile")
	}
	s.openedState = nil
	if d.AddProcessors != nil {
		defer d.AddProcessors()()
	}
	var batch []*adoptedFile
	var workers sync.WaitGroup
	for next := candidates[0].First; len(batch) < min(maxAdoptedFileCount, (runtime.GOMAXPROCS(0)+1)/2); {
		index := slices.IndexFunc(candidates, func(file periodfile.File) bool { return file.First == next })
		if index < 0 {
			break
		}
		added := &adoptedFile{File: candidates[index]}
		workers.Go(func() { added.failure = added.readLinks(ctx, a, d.waitForMemory) })
		batch, next = append(batch, added), added.End
	}
	workers.Wait()
	var failure error
	for isFitting := true; len(batch) > 0; batch = batch[1:] {
		if isFitting = isFitting && failure == nil; isFitting {
			isFitting, failure = d.adoptFile(ctx, batch[0])
		}
		if !isFitting && d.writer.getFailure() == nil { // After a failure, the manifest may name the runs.
			failure = errors.Join(failure, a.runFiles.DeleteRuns(batch[0].runs...))
		}
	}
	return failure
}

// adoptFile adds file, or refuses it.
func (d *adopter) adoptFile(ctx context.Context, file *adoptedFile) (isAdopted bool, err error) {
	if file.failure != nil || ctx.Err() != nil {
		return false, cmp.Or(ctx.Err(), file.failure)
	}
	if file.invalidity != nil {
		return false, d.refuseFile(file.File, file.invalidity)
	} else if cause := d.checkChains(file); cause != nil {
		return false, d.refuseFile(file.File, periodfile.MarkInvalid(cause))
	} else if !d.isFileOnBranch(ctx, file) {
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
		return false, d.refuseFile(file.File, errNotOnBranch)
	}
	if err := errors.Join(d.files.Create(), d.files.AddReference(file.File)); err != nil {
		return false, fmt.Errorf("adopt %s: %w", d.files.DescribeFile(file.File), err)
	}
	current, age := d.writer.archive.getProgress(), d.store.retention.LocalDuration
	hasLocalLinks := current.removed.linkCount < current.linkCount || len(current.cuts) > 0
	if err := d.writer.appendFile(file, hasLocalLinks || age == 0 || d.Now < file.timeFloor.Add(age)); err != nil {
		return false, err
	}
	d.store.timeFloor.Store(int64(d.writer.archive.getTimeFloor()))
	d.store.deliveries.notifyWaiters()
	d.store.logger.Debug("adopted an archive file", "file", d.files.DescribeFile(file.File))
	return true, nil
}

// checkChains returns an error unless the links of file extend the heads, and stay within Ends.
func (d *adopter) checkChains(file *adoptedFile) error {
	for sender, first := range file.firstLinks {
		last, name := file.lastLinks[sender], d.store.roster.Members[sender].Name
		if !first.Extends(d.writer.heads[sender]) {
			return fmt.Errorf("its link at height %d of %s does not extend this node's chain", first.Ready.Height, name)
		} else if d.exceedsEnd(last) {
			endHeight := d.Ends[sender].Height
			return fmt.Errorf("its link at height %d of %s does not lead to the end at height %d", last.Ready.Height, name, endHeight)
		}
	}
	return nil
}

// exceedsEnd reports whether link is above its sender's element of Ends, or another link at that height.
func (d *adopter) exceedsEnd(link evidence.Delivery) bool {
	if d.Ends == nil {
		return false
	}
	ready, end := link.Ready, d.Ends[link.Ready.Sender]
	return ready.Height > end.Height || ready.Height == end.Height && end.Digest != evidence.Digest{} && ready.Digest != end.Digest
}
