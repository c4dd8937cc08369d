package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// The retired keys of a closed epoch can sign any link, and after a restore no peer may have the links to trace them.
// The files themselves prove those from which predecessor digests lead to the closing.

var errBrokenChain = errors.New("a link does not extend the previous one of its sender")

// chainEnd is a height and the digest of the link there.
type chainEnd struct {
	height uint64
	digest evidence.Digest
}

// isTraced reports whether all links of file are ancestors of Ends. The first call of a process reads the files of the epoch.
// The caller holds fileMutex.
func (d *adopter) isTraced(ctx context.Context, file periodfile.File) (_ bool, err error) {
	state := &d.store.retention
	if state.tracedFiles == nil && d.Ends != nil {
		state.tracedFiles, err = d.traceFiles(ctx)
	}
	return state.tracedFiles[file], err
}

// traceFiles returns the set of the files whose last links are Ends, or precede the first links of another file of the set.
func (d *adopter) traceFiles(ctx context.Context) (map[periodfile.File]bool, error) {
	var ends []chainEnd
	var linkCount uint64
	for sender, end := range d.Ends {
		if d.readEndDigest != nil && end.Height > 0 {
			var err error
			if end.Digest, err = d.readEndDigest(sender); isAccessError(err) { // After damage, no file with that sender matches.
				return nil, err
			}
		}
		ends, linkCount = append(ends, chainEnd{end.Height, end.Digest}), linkCount+end.Height
	}
	// provenEnds is keyed by the sum of the heights. Stores differ in their order, so one sum can have several vectors.
	provenEnds, traced := map[uint64][][]chainEnd{linkCount: {ends}}, map[periodfile.File]bool{}
	files, err := d.listAllFiles(0)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(files, func(left, right periodfile.File) int { return cmp.Compare(right.End, left.End) })
	for _, file := range files {
		if len(provenEnds[file.End]) == 0 {
			continue
		}
		below, lasts, err := d.readChainEnds(ctx, file)
		if ctx.Err() != nil || isAccessError(err) {
			return nil, cmp.Or(ctx.Err(), err)
		}
		for _, proven := range provenEnds[file.End] {
			starts, isMatch := slices.Clone(proven), err == nil
			for sender, last := range lasts {
				starts[sender], isMatch = below[sender], isMatch && proven[sender] == last
			}
			traced[file] = traced[file] || isMatch
			if isMatch && !slices.ContainsFunc(provenEnds[file.First], func(known []chainEnd) bool { return slices.Equal(known, starts) }) {
				provenEnds[file.First] = append(provenEnds[file.First], starts)
			}
		}
	}
	return traced, nil
}

// readChainEnds returns, for each sender in file, the predecessor of its first link and its last link.
func (d *adopter) readChainEnds(ctx context.Context, file periodfile.File) (below, lasts map[int]chainEnd, err error) {
	below, lasts = map[int]chainEnd{}, map[int]chainEnd{}
	err = d.files.CheckFile(file, func(_ uint64, link evidence.Delivery) error {
		ready := link.Ready
		predecessor := chainEnd{ready.Height - 1, ready.Predecessor}
		if last, exists := lasts[ready.Sender]; !exists {
			below[ready.Sender] = predecessor
		} else if last != predecessor {
			return errBrokenChain
		}
		lasts[ready.Sender] = chainEnd{ready.Height, ready.Digest}
		return ctx.Err()
	})
	return below, lasts, err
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
