package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// A valid file need not be of the group's branch: earlier releases continued a restored epoch, and retired keys can sign any link.
// So after a restore, a store takes exactly the ancestors of anchors. Those are Ends, its heads, and then, from the newest file
// to the oldest, the last links of each file that neither the peers nor the links taken so far contradict.

var errBrokenChain = periodfile.MarkInvalid(errors.New("a link does not extend the previous one of its sender"))

// chainEnd is a height and the digest of the link there.
type chainEnd struct {
	height uint64
	digest evidence.Digest
}

// fileChain is the links of one sender in one file, up to its element of Ends.
type fileChain struct {
	below, last chainEnd
	lastOpening evidence.Digest
	// tracedHeight is the height of the last ancestor of an anchor, or 0.
	tracedHeight uint64
	// anchorCount anchors lay between below and last at the last read. hasConflict is true if one has another digest.
	anchorCount int
	hasConflict bool
}

func (c *fileChain) isTraced() bool { return c.tracedHeight == c.last.height }

// tracedFile has the chains of a file by sender. They are nil before its first read, and empty if it is invalid.
type tracedFile struct {
	periodfile.File
	chains map[int]*fileChain
	// lastTime is the latest stamp or round of a certificate.
	lastTime evidence.Time
}

func (f *tracedFile) isTraced() bool {
	for _, chain := range f.chains {
		if !chain.isTraced() {
			return false
		}
	}
	return len(f.chains) > 0
}

// incarnationStart is the lowest traced link of an incarnation.
type incarnationStart struct {
	height   uint64
	earliest evidence.Time
}

// tracer is one call of traceFiles. anchors, in descending order of height, and starts, by opening, are indexed by sender.
type tracer struct {
	*adopter
	tracedFiles []*tracedFile
	anchors     [][]chainEnd
	starts      []map[evidence.Digest]incarnationStart
}

// traceFiles finds the links of files, which are in ascending order, that the store may take. The caller holds fileMutex.
func (d *adopter) traceFiles(ctx context.Context, files []periodfile.File) ([]*tracedFile, error) {
	upperFiles, err := d.selectUpperFiles(files)
	if err != nil {
		return nil, err
	}
	t := &tracer{adopter: d, tracedFiles: upperFiles, anchors: make([][]chainEnd, d.store.roster.GetMemberCount())}
	if err := t.addOwnAnchors(); err != nil {
		return nil, err
	} else if err := t.traceAnchors(ctx); err != nil {
		return nil, err
	}
	candidates, err := t.listUnopposedFiles(ctx)
	slices.SortStableFunc(candidates, func(left, right *tracedFile) int { return cmp.Compare(right.lastTime, left.lastTime) })
	for index := 0; index < len(candidates) && err == nil; index++ {
		if file := candidates[index]; !file.isTraced() && !t.isDiscarded(file) {
			err = t.anchorLastLinks(ctx, file)
		}
	}
	return t.tracedFiles, cmp.Or(ctx.Err(), err)
}

func (t *tracer) addOwnAnchors() (err error) {
	for sender, end := range t.Ends {
		if t.readEndDigest != nil && end.Height > 0 {
			if end.Digest, err = t.readEndDigest(sender); t.store.ClassifyRead(err) == ReadUnknown {
				return err // After damage, the sender has no such anchor.
			}
		}
		t.addAnchor(sender, chainEnd{end.Height, end.Digest})
	}
	for sender, head := range t.store.GetHeads() {
		t.addAnchor(sender, chainEnd{head.Height, head.Digest})
		t.starts = append(t.starts, map[evidence.Digest]incarnationStart{})
		scan := deliveryScan{spans: []chainSpan{{sender: sender, nextHeight: head.Height, lastHeight: head.Height}}}
		if head.Height == 0 {
			continue
		} else if link, err := readArchive(t.store, scan.readNext); err == nil {
			t.starts[sender][link.Ready.Opening] = incarnationStart{head.Height, link.Stamp.Earliest}
		}
	}
	return nil
}

// findAnchor returns the index of the first anchor of sender at or below height.
func (t *tracer) findAnchor(sender int, height uint64) (index int, isAtHeight bool) {
	compareHeights := func(anchor chainEnd, target uint64) int { return cmp.Compare(target, anchor.height) }
	return slices.BinarySearchFunc(t.anchors[sender], height, compareHeights)
}

func (t *tracer) addAnchor(sender int, anchor chainEnd) {
	if index, exists := t.findAnchor(sender, anchor.height); !exists && anchor.digest != (evidence.Digest{}) {
		t.anchors[sender] = slices.Insert(t.anchors[sender], index, anchor)
	}
}

func (t *tracer) countAnchors(sender int, chain *fileChain) int {
	first, _ := t.findAnchor(sender, chain.last.height)
	end, isAtHeight := t.findAnchor(sender, chain.below.height)
	if isAtHeight {
		end++
	}
	return end - first
}

// traceAnchors reads each file that is unread or has a new anchor, until none is left. Stores differ in their order of the senders.
func (t *tracer) traceAnchors(ctx context.Context) error {
	for hasRead := true; hasRead; {
		hasRead = false
		for _, file := range slices.Backward(t.tracedFiles) {
			needsRead := file.chains == nil
			for sender, chain := range file.chains {
				needsRead = needsRead || !chain.isTraced() && chain.anchorCount != t.countAnchors(sender, chain)
			}
			if !needsRead {
				continue
			} else if _, err := t.readChains(ctx, file); err != nil {
				return err
			}
			hasRead = true
		}
	}
	return nil
}

// readChains compares the links of file with the anchors, and returns the last link of each chain that is not traced.
func (t *tracer) readChains(ctx context.Context, file *tracedFile) (untraced []evidence.Delivery, _ error) {
	lastLinks, firstLinks := map[int]evidence.Delivery{}, []evidence.Delivery{}
	file.chains = map[int]*fileChain{}
	cause := t.files.CheckFile(file.File, func(_ uint64, link evidence.Delivery) error {
		ready, chain := link.Ready, file.chains[link.Ready.Sender]
		predecessor := chainEnd{ready.Height - 1, ready.Predecessor}
		switch {
		case t.Ends != nil && ready.Height > t.Ends[ready.Sender].Height:
			return nil
		case chain == nil:
			chain = &fileChain{below: predecessor, last: predecessor}
			file.chains[ready.Sender] = chain
			t.compareLastLink(ready.Sender, chain)
		case chain.last != predecessor:
			return errBrokenChain
		}
		if chain.lastOpening != ready.Opening {
			firstLinks = append(firstLinks, link)
		}
		chain.last, chain.lastOpening = chainEnd{ready.Height, ready.Digest}, ready.Opening
		lastLinks[ready.Sender], file.lastTime = link, max(file.lastTime, link.Stamp.Latest)
		if link.Certificate != nil {
			file.lastTime = max(file.lastTime, t.store.roster.ComputeRound(&link.Certificate.BlockHeader))
		}
		t.compareLastLink(ready.Sender, chain)
		return ctx.Err()
	})
	if cause != nil {
		return nil, t.dropFile(ctx, file, cause)
	}
	for _, link := range firstLinks {
		ready, starts := link.Ready, t.starts[link.Ready.Sender]
		start, exists := starts[ready.Opening]
		if ready.Height <= file.chains[ready.Sender].tracedHeight && (!exists || ready.Height < start.height) {
			starts[ready.Opening] = incarnationStart{ready.Height, link.Stamp.Earliest}
		}
	}
	for sender, chain := range file.chains {
		if chain.tracedHeight > chain.below.height {
			t.addAnchor(sender, chain.below)
		}
		if chain.anchorCount = t.countAnchors(sender, chain); !chain.isTraced() {
			untraced = append(untraced, lastLinks[sender])
		}
	}
	return untraced, nil
}

func (t *tracer) compareLastLink(sender int, chain *fileChain) {
	if index, exists := t.findAnchor(sender, chain.last.height); exists && t.anchors[sender][index] == chain.last {
		chain.tracedHeight = chain.last.height
	} else if exists {
		chain.hasConflict = true
	}
}

// dropFile removes the chains of file, unless it returns cause, which then says nothing about the bytes of file.
func (d *adopter) dropFile(ctx context.Context, file *tracedFile, cause error) error {
	if ctx.Err() != nil || d.store.ClassifyRead(cause) == ReadUnknown {
		return fmt.Errorf("import %s: %w", d.files.DescribeFile(file.File), cmp.Or(ctx.Err(), cause))
	}
	clear(file.chains)
	d.store.logger.Warn("the links of an archive file are not used", "file", d.files.DescribeFile(file.File), "cause", cause)
	return d.inventory.recordInvalidFile(d.files, file.File)
}

// listUnopposedFiles returns the files with untraced chains, if neither an anchor nor the peers contradict those or their ancestors.
func (t *tracer) listUnopposedFiles(ctx context.Context) (unopposed []*tracedFile, _ error) {
	isOpposed := map[chainEnd]bool{}
	for _, file := range t.tracedFiles {
		if file.isTraced() || len(file.chains) == 0 {
			continue
		}
		links, err := t.readChains(ctx, file)
		if err != nil {
			return nil, err
		}
		isAccepted := t.IsOnBranch(ctx, links)
		hasOpposedLink := !isAccepted
		for _, link := range links {
			chain := file.chains[link.Ready.Sender]
			if chain.hasConflict || isOpposed[chain.below] || !isAccepted && !t.IsOnBranch(ctx, []evidence.Delivery{link}) {
				isOpposed[chain.last], hasOpposedLink = true, true
			}
		}
		if !hasOpposedLink {
			unopposed = append(unopposed, file)
		}
	}
	return unopposed, nil
}

// isDiscarded reports whether the traced links contradict a chain of file. An opening names its predecessor, so on one branch
// no file ends earlier than a lower link of another incarnation.
func (t *tracer) isDiscarded(file *tracedFile) bool {
	for sender, chain := range file.chains {
		if chain.isTraced() {
			continue
		} else if chain.hasConflict {
			return true
		}
		for opening, start := range t.starts[sender] {
			if opening != chain.lastOpening && start.height <= chain.last.height && start.earliest > file.lastTime {
				return true
			}
		}
	}
	return false
}

func (t *tracer) anchorLastLinks(ctx context.Context, file *tracedFile) error {
	links, err := t.readChains(ctx, file)
	if links = t.selectProven(ctx, links); len(links) == 0 {
		return err
	} else if cause := t.files.VerifyFile(ctx, file.File); cause != nil {
		return t.dropFile(ctx, file, cause)
	}
	for _, link := range links {
		t.addAnchor(link.Ready.Sender, chainEnd{link.Ready.Height, link.Ready.Digest})
	}
	return t.traceAnchors(ctx)
}

// readSkippedDigest returns the digest of the link of sender at baseHeight, which the store has skipped.
func (s *Store) readSkippedDigest(sender int, baseHeight uint64) (evidence.Digest, error) {
	if head := s.GetHead(sender); head.Height == baseHeight {
		return head.Digest, nil
	}
	scan := deliveryScan{spans: []chainSpan{{sender: sender, nextHeight: baseHeight + 1, lastHeight: baseHeight + 1}}}
	successor, err := readArchive(s, scan.readNext)
	if err != nil {
		return evidence.Digest{}, err
	}
	return successor.Ready.Predecessor, nil
}
