package store

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// A file that does not fit can still have the only copy of its links: it follows a given-up file, or is newer than the restored
// data directory. An import commits those links like a peer's, across holes.

// fileImport is the state of importFiles between its calls.
type fileImport struct {
	*adopter
	// heads are those of the store after the last step.
	heads []evidence.Head
	// links are not committed yet, and have about size bytes. tips has each sender's head with them.
	links []evidence.Delivery
	size  int
	tips  []evidence.Head
	// queues has, by sender and in ascending order of height, the files that may have traced links above tips. It is nil at the end.
	queues [][]*tracedFile
}

// importFiles commits the traced links above the heads, one file in each call: the files may exceed the data directory, so
// ArchivePeriods removes old links in between. It ends only when a listing has no file that it has not accounted for.
// After an error the next call starts again, since the links that waited for a certificate are not committed.
func (d *adopter) importFiles(ctx context.Context) (hasAdvanced bool, err error) {
	state := &d.store.retention
	state.fileMutex.Lock()
	defer state.fileMutex.Unlock()
	defer func() { state.isImportDue.Store(hasAdvanced || err != nil) }()
	r := state.pendingImport.Swap(nil)
	isContinued := r != nil
	if !isContinued || !slices.Equal(r.heads, d.store.GetHeads()) {
		if r, err = d.startImport(ctx); r == nil {
			return false, err
		}
	}
	d.inventory, r.adopter = r.inventory, d
	if err := r.importNextFile(ctx); err != nil {
		return false, err
	} else if r.heads = d.store.GetHeads(); r.queues != nil {
		state.pendingImport.Store(r)
		return true, nil
	} else if err := r.commitLinks(r.links); err != nil { // A peer may have the rest of a run in which the files end.
		return false, err
	}
	state.importedFiles.Store(new(r.inventory))
	return isContinued, nil
}

// startImport returns nil while the last complete import holds for the archive.
// It fails while a file is missing whose links a recovery may declare lost.
func (d *adopter) startImport(ctx context.Context) (*fileImport, error) {
	state := &d.store.retention
	files, isOutdated, err := d.compareImportedFiles()
	if err == nil && (isOutdated || len(files) == 0) {
		if err := d.requireUpperFiles(); err != nil {
			return nil, err
		}
	}
	if err != nil || !isOutdated {
		if state.offer.Store(nil); err == nil {
			state.importedFiles.CompareAndSwap(nil, &fileInventory{})
		}
		return nil, err
	}
	d.inventory = newFileInventory(files)
	r := &fileImport{adopter: d, tips: d.store.GetHeads()}
	tracedFiles, err := d.traceProvenFiles(ctx, files)
	if err == nil {
		err = d.requireUpperFiles() // A copy over a file may have started during the trace.
	}
	if err != nil {
		return nil, err
	}
	r.queueFiles(tracedFiles)
	return r, nil
}

// requireUpperFiles is checkUpperFiles, unless the peers will supply the links of a missing file.
func (d *adopter) requireUpperFiles() error {
	if !d.PrecedesRecovery && d.IsGroupIntact != nil && d.IsGroupIntact() {
		return nil
	} else if err := d.checkUpperFiles(d.writer.archive.getLinkCount()); err != nil {
		return fmt.Errorf("import archive files: %w", err)
	}
	return nil
}

// checkUpperFiles returns a periodfile.ErrMissing if a missing file has links above the heads, and within Ends.
func (d *adopter) checkUpperFiles(linkCount uint64) error {
	if err := d.files.CheckNestedArchive(); err != nil {
		return err
	}
	inventory, err := d.files.ListInventory(false)
	if err != nil {
		return err
	}
	if parent := d.store.parent; parent != nil && parent.store.retention.hasSkippedLinks.Load() {
		inventory.OmitSkippedLinks(d.files, parent.base.linkCount)
	}
	self := d.store.self
	if err := inventory.CheckContinuity(periodfile.Span{First: linkCount, End: d.computeEndOrdinal()}); err != nil || self == NoMember {
		return err
	}
	ownSpan := periodfile.Span{First: d.store.GetHead(self).Height, End: math.MaxUint64} // There, an ordinal is the height less one.
	if d.Ends != nil {
		ownSpan.End = d.Ends[self].Height
	}
	if inventory, err = d.files.ListInventory(true); err != nil {
		return err
	}
	return inventory.CheckContinuity(ownSpan)
}

// selectUpperFiles returns those of files that may have a link above the heads. Another store may have ordered its links otherwise.
// Ranges omit openings, which an interrupted import may have left out of the last file below the link count.
func (d *adopter) selectUpperFiles(files []periodfile.File) (selected []*tracedFile, _ error) {
	var minEnd uint64
	linkCount := d.writer.archive.getLinkCount()
	for _, file := range files {
		if file.End <= linkCount {
			minEnd = max(minEnd, file.End)
		}
	}
	for _, file := range files {
		isUpper := file.End >= minEnd
		if !isUpper {
			var err error
			if isUpper, err = d.writer.archive.hasUpperBulletins(file); d.store.ClassifyRead(err) == ReadWrong {
				err = d.inventory.recordInvalidFile(d.files, file)
			}
			if err != nil {
				return nil, fmt.Errorf("import %s: %w", d.files.DescribeFile(file), err)
			}
		}
		if isUpper {
			selected = append(selected, &tracedFile{File: file})
		}
	}
	return selected, nil
}

// listAllFiles returns the files of all stores of the epoch, in ascending order.
// An inaccessible directory is an error, since it may have the only copy of its links.
func (d *adopter) listAllFiles() (all []periodfile.File, _ error) {
	if err := d.files.CheckMount(); err != nil {
		return nil, fmt.Errorf("list archive files: %w", err)
	}
	for first := uint64(0); ; {
		ownFiles, ownError := d.files.ListLaterFiles(first)
		files, siblingError := d.files.ListSiblingFiles(first)
		if err := cmp.Or(ownError, siblingError); err != nil {
			return nil, fmt.Errorf("list archive files: %w", err)
		}
		if files = append(ownFiles, files...); len(files) == 0 {
			return all, nil
		}
		slices.SortStableFunc(files, func(left, right periodfile.File) int { return cmp.Compare(left.First, right.First) })
		first = d.files.ComputeGroupEnd(files[0].First)
		all = append(all, slices.DeleteFunc(files, func(file periodfile.File) bool { return file.First >= first })...)
	}
}

// queueFiles sets queues.
func (r *fileImport) queueFiles(files []*tracedFile) {
	r.queues = make([][]*tracedFile, len(r.tips))
	for _, file := range files {
		for sender := range file.chains {
			r.queues[sender] = append(r.queues[sender], file)
		}
	}
	for sender, queue := range r.queues {
		slices.SortStableFunc(queue, func(left, right *tracedFile) int {
			return cmp.Compare(left.chains[sender].below.height, right.chains[sender].below.height)
		})
	}
}

// findNextFile returns the height of each sender's next traced link, or 0, and the first file that has one of them, or nil.
func (r *fileImport) findNextFile() (next *tracedFile, nextHeights []uint64) {
	nextHeights = make([]uint64, len(r.tips))
	for sender, tip := range r.tips {
		for ; len(r.queues[sender]) > 0; r.queues[sender] = r.queues[sender][1:] {
			file := r.queues[sender][0]
			if chain := file.chains[sender]; chain != nil && chain.tracedHeight > max(chain.below.height, tip.Height) {
				if nextHeights[sender] = max(chain.below.height, tip.Height) + 1; next == nil || file.First < next.First {
					next = file
				}
				break
			}
		}
	}
	return next, nextHeights
}

// importNextFile takes links from the first file that has the next traced link of a sender.
// So a chain crosses a hole only if no file has its links.
func (r *fileImport) importNextFile(ctx context.Context) error {
	next, nextHeights := r.findNextFile()
	if next == nil {
		r.queues = nil
		return nil
	} else if cause := r.files.VerifyFile(ctx, next.File); cause != nil {
		return r.dropFile(ctx, next, cause)
	}
	lastHeights, isAboveHole := map[int]uint64{}, false
	for sender, chain := range next.chains {
		if chain.below.height < nextHeights[sender] {
			lastHeights[sender], isAboveHole = chain.tracedHeight, isAboveHole || chain.below.height > r.tips[sender].Height
		}
	}
	if isAboveHole { // A peer may have the rest of a run that ends in the hole.
		if err := r.commitLinks(r.links); err != nil {
			return err
		}
	}
	err := r.files.CheckFile(next.File, func(_ uint64, link evidence.Delivery) error {
		sender, height := link.Ready.Sender, link.Ready.Height
		if height == nextHeights[sender] && height <= lastHeights[sender] && r.addLink(link) {
			nextHeights[sender]++
		}
		if r.size >= r.store.tuning.maxBufferSize && link.Certificate != nil {
			return r.commitLinks(dropUncertified(r.links))
		}
		return nil
	})
	for sender := range lastHeights {
		delete(next.chains, sender)
	}
	if err != nil {
		return fmt.Errorf("import archive files: %w", err)
	}
	state := &r.store.retention
	state.isCutRequested = state.isCutRequested || r.Now >= next.lastTime.Add(state.LocalDuration)
	return r.commitLinks(dropUncertified(r.links))
}

func (r *fileImport) addLink(link evidence.Delivery) (isAdded bool) {
	sender := link.Ready.Sender
	isAboveHole := link.Ready.Height-1 > r.tips[sender].Height
	if !isAboveHole && !link.Extends(r.tips[sender]) || lacksPayload(link.Link) {
		return false
	}
	r.links, r.tips[sender] = append(r.links, link), link.GetHead()
	r.size += computeDeliverySize(evidence.Delivery{Link: link.Link}, map[evidence.Digest]bool{})
	return true
}

// commitLinks commits selected, and removes them from links.
func (r *fileImport) commitLinks(selected []evidence.Delivery) error {
	if len(selected) == 0 {
		return nil
	}
	if err := r.store.CommitAcrossHoles(selected, r.store.CrossesHole(selected)); err != nil { // It keeps the locks.
		return err
	}
	heads := r.store.GetHeads()
	r.links, r.size = slices.DeleteFunc(r.links, func(link evidence.Delivery) bool {
		return link.Ready.Height <= heads[link.Ready.Sender].Height
	}), 0
	return nil
}
