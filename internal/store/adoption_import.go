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

// A file that does not fit can still have the only copy of its links: it follows a lost file, or is newer than the restored
// data directory. An import commits those links like a peer's, across holes.

// errNotOnBranch ends the import of one file.
var errNotOnBranch = errors.New("its links are not known to be on the group's branch")

// fileImport is one call of importFiles.
type fileImport struct {
	*adopter
	// links are not committed yet, and have about size bytes. tips has each sender's head with them.
	links []evidence.Delivery
	size  int
	tips  []evidence.Head
}

// importFiles commits the links above the heads from each file that ends above the link count.
// After an error the next call starts again, since the links that waited for a certificate are not committed.
func (d *adopter) importFiles(ctx context.Context) (hasAdvanced bool, err error) {
	state := &d.store.retention
	if !d.store.roster.IsTwoPhase() { // Its files may be of a branch that a restore has discarded.
		return false, nil
	}
	state.fileMutex.Lock() // The Retention would supersede the file that has the link count.
	defer state.fileMutex.Unlock()
	files, err := d.listFilesToImport()
	if err != nil {
		return false, err
	}
	r := &fileImport{adopter: d, tips: slices.Clone(d.store.GetHeads())}
	for _, file := range files {
		if err := r.importFile(ctx, file); err != nil {
			return false, fmt.Errorf("import %s: %w", d.files.DescribeFile(file), err)
		}
	}
	for _, file := range files {
		state.importedFiles.Store(file, struct{}{})
	}
	return len(files) > 0, nil
}

// listFilesToImport returns nothing unless a file that ends above the link count is not imported yet. It includes the last
// file below that count: an interrupted import may have committed later links of other senders before the last run of that file.
func (d *adopter) listFilesToImport() ([]periodfile.File, error) {
	if err := d.files.CheckMount(); err != nil {
		return nil, fmt.Errorf("list archive files: %w", err)
	}
	linkCount, groupSize := d.writer.archive.getLinkCount(), d.store.tuning.periodGroupSize
	files, err := d.listAllFiles((max(linkCount/groupSize, 1) - 1) * groupSize)
	var minEnd uint64
	hasNewFile := false
	for _, file := range files {
		if file.End <= linkCount {
			minEnd = max(minEnd, file.End)
		} else if _, isImported := d.store.retention.importedFiles.Load(file); !isImported {
			hasNewFile = true
		}
	}
	return slices.DeleteFunc(files, func(file periodfile.File) bool { return !hasNewFile || file.End < minEnd }), err
}

// listAllFiles returns the files of all stores of the epoch, in ascending order from the group that starts at first.
// An inaccessible directory is an error, since it may have the only copy of its links.
func (d *adopter) listAllFiles(first uint64) (all []periodfile.File, _ error) {
	for {
		ownFiles, ownError := d.files.ListLaterFiles(first)
		files, siblingError := d.files.ListSiblingFiles(first)
		for _, err := range []error{ownError, siblingError} {
			if isAccessError(err) {
				return nil, fmt.Errorf("list archive files: %w", err)
			}
		}
		if files = append(ownFiles, files...); len(files) == 0 {
			return all, nil
		}
		slices.SortStableFunc(files, func(left, right periodfile.File) int { return cmp.Compare(left.First, right.First) })
		first = d.files.ComputeGroupEnd(files[0].First)
		all = append(all, slices.DeleteFunc(files, func(file periodfile.File) bool { return file.First >= first })...)
	}
}

// importFile skips a file that is damaged, forged or of another branch.
func (r *fileImport) importFile(ctx context.Context, file periodfile.File) (commitError error) {
	cause := r.files.VerifyFile(ctx, file)
	if cause == nil {
		cause = r.files.CheckFile(file, func(_ uint64, link evidence.Delivery) error {
			if r.addLink(link); r.size >= r.store.tuning.maxBufferSize && link.Certificate != nil {
				commitError = r.commitLinks(ctx, file)
			}
			return commitError
		})
	}
	if cause == nil {
		commitError = r.commitLinks(ctx, file)
	}
	switch cause = cmp.Or(commitError, cause); {
	case cause == nil || ctx.Err() != nil:
		return ctx.Err()
	case isAccessError(cause) || commitError != nil && !errors.Is(commitError, errNotOnBranch):
		return cause
	}
	r.links, r.size, r.tips = nil, 0, slices.Clone(r.store.GetHeads())
	r.store.logger.Warn("the links of an archive file are not used", "file", r.files.DescribeFile(file), "cause", cause)
	return nil
}

func (r *fileImport) addLink(link evidence.Delivery) {
	sender, height := link.Ready.Sender, link.Ready.Height
	isAboveHole := height-1 > r.tips[sender].Height
	if !isAboveHole && !link.Extends(r.tips[sender]) || lacksPayload(link.Link) || r.exceedsEnd(link) {
		return
	} else if isAboveHole {
		r.links = dropUncertifiedOf(r.links, sender)
	}
	r.links, r.tips[sender] = append(r.links, link), link.GetHead()
	r.size += computeDeliverySize(evidence.Delivery{Link: link.Link}, map[evidence.Digest]bool{})
}

// dropUncertifiedOf removes the links of sender above its last certificate in links.
func dropUncertifiedOf(links []evidence.Delivery, sender int) []evidence.Delivery {
	for index := len(links) - 1; index >= 0 && (links[index].Ready.Sender != sender || links[index].Certificate == nil); index-- {
		if links[index].Ready.Sender == sender {
			links = slices.Delete(links, index, index+1)
		}
	}
	return links
}

// commitLinks keeps the links that wait for a certificate.
func (r *fileImport) commitLinks(ctx context.Context, file periodfile.File) error {
	certified, lastLinks := dropUncertified(r.links), map[int]evidence.Delivery{}
	for _, link := range certified {
		lastLinks[link.Ready.Sender] = link
	}
	if len(certified) == 0 {
		return nil
	} else if !r.IsOnBranch(ctx, slices.Collect(maps.Values(lastLinks))) {
		if isTraced, err := r.isTraced(ctx, file); !isTraced {
			return cmp.Or(err, errNotOnBranch)
		}
	}
	if err := r.store.CommitAcrossHoles(certified, r.store.CrossesHole(certified)); err != nil { // It keeps the locks.
		return err
	}
	heads := r.store.GetHeads()
	r.links, r.size = slices.DeleteFunc(r.links, func(link evidence.Delivery) bool {
		return link.Ready.Height <= heads[link.Ready.Sender].Height
	}), 0
	return nil
}
