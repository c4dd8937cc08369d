package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// Retired keys can sign any link, so a file counts only if the closing or f+1 peers prove its links. After a restore of the group
// no peer may have stored them. An import then waits, and the store offers the links that it would take as a peer's proof.

// maxOfferedFileCount bounds the files whose ready entries a linkOffer keeps in memory.
const maxOfferedFileCount = 4

// linkOffer is the traced links of the files for which an import waits.
type linkOffer struct {
	directory *periodfile.Directory
	// files has the proven ones first.
	files []*tracedFile
	// failure names an unproven file. The files are traced again from retryAt on.
	failure error
	retryAt time.Time

	mutex sync.Mutex
	// cachedLinks have no subject and no certificate.
	cachedLinks map[periodfile.File]map[releaseKey]*evidence.Link
}

func (f *tracedFile) hasTracedLink(sender int, height uint64) bool {
	chain := f.chains[sender]
	return chain != nil && chain.below.height < height && height <= chain.tracedHeight
}

// traceProvenFiles is traceFiles that fails while a link above the heads lacks only its proof.
func (d *adopter) traceProvenFiles(ctx context.Context, files []periodfile.File) ([]*tracedFile, error) {
	state, startedAt := &d.store.retention, time.Now()
	if offer := state.offer.Load(); offer != nil && startedAt.Before(offer.retryAt) {
		return nil, offer.failure
	}
	proven, err := d.traceFiles(ctx, files)
	if err != nil || d.SelectProven == nil {
		return proven, err
	}
	unchecked, candidates := *d, proven
	if slices.ContainsFunc(proven, func(file *tracedFile) bool { return len(file.chains) > 0 && !file.isTraced() }) {
		unchecked.SelectProven = nil
		if candidates, err = unchecked.traceFiles(ctx, files); err != nil {
			return nil, err
		}
	}
	failure := d.checkProofs(proven, candidates)
	if failure == nil {
		state.offer.Store(nil)
		return proven, nil
	}
	state.offer.Store(&linkOffer{ // The wait can last until an operator acts, so the node reads files for half of the time.
		directory: d.files, files: slices.Concat(proven, candidates), failure: failure, retryAt: time.Now().Add(time.Since(startedAt)),
		cachedLinks: map[periodfile.File]map[releaseKey]*evidence.Link{},
	})
	return nil, failure
}

// checkProofs returns an error if one of candidates ends at a traced link that is not stored, declared lost or traced in proven.
func (d *adopter) checkProofs(proven, candidates []*tracedFile) error {
	var unproven []periodfile.File
	heads := d.store.GetHeads()
	for index, file := range candidates {
		for sender, chain := range file.chains {
			hasLink := func(other *tracedFile) bool { return other.hasTracedLink(sender, chain.tracedHeight) }
			isNeeded := chain.tracedHeight > heads[sender].Height && !d.store.getLosses().holes.hasLink(sender, chain.tracedHeight)
			if isNeeded && hasLink(file) && !hasLink(proven[index]) && !slices.ContainsFunc(proven, hasLink) {
				unproven = append(unproven, file.File)
				break
			}
		}
	}
	if len(unproven) == 0 {
		return nil
	}
	return fmt.Errorf("%d files, from %s to %s, have links that retired keys can sign and that at most f other members have: "+
		"copy their directory into the archives of more members, or replace each by an empty lost_FIRST-END.export to give it up",
		len(unproven), d.files.DescribeFile(unproven[0]), d.files.DescribeFile(unproven[len(unproven)-1]))
}

// FindOfferedLink returns the ready entry and the stamp of a link for whose proof an import waits, or nil.
func (s *Store) FindOfferedLink(sender int, height uint64) *evidence.Link {
	for _, each := range append(s.listOlderStores(), s) {
		if offer := each.retention.offer.Load(); offer != nil {
			if link := offer.findLink(sender, height); link != nil {
				return link
			}
		}
	}
	return nil
}

func (o *linkOffer) findLink(sender int, height uint64) *evidence.Link {
	index := slices.IndexFunc(o.files, func(file *tracedFile) bool { return file.hasTracedLink(sender, height) })
	if index < 0 {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	file := o.files[index].File
	if o.cachedLinks[file] == nil {
		links := map[releaseKey]*evidence.Link{}
		if o.directory.CheckFile(file, func(_ uint64, link evidence.Delivery) error {
			links[releaseKey{sender: link.Ready.Sender, height: link.Ready.Height}] = &evidence.Link{Ready: link.Ready, Stamp: link.Stamp}
			return nil
		}) != nil {
			return nil
		} else if len(o.cachedLinks) == maxOfferedFileCount {
			clear(o.cachedLinks)
		}
		o.cachedLinks[file] = links
	}
	return o.cachedLinks[file][releaseKey{sender: sender, height: height}]
}
