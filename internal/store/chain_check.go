package store

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// errContradicted reports a row that is of another link than the one in its sender's chain.
var errContradicted = errors.New("is not the one that this node has delivered")

// No record starts at these values of row.offset, which a removed link does not need.
const (
	removedOffset = 1
	// uncheckedOffset marks a link that neither this node nor a peer had when the migration passed it.
	uncheckedOffset = 2
)

// chainCheck compares the rows of removed links with their senders' chains, in descending order of ordinal.
type chainCheck struct {
	*archive
	writer *writer
	// expected has, by sender, the height and the digest of the predecessor of the last checked link.
	expected []evidence.Position
}

// peerProofs has the digests that a chainCheck needs from the peers, since the links above them are unreadable.
type peerProofs struct {
	// unprovenLink is nil unless the check has stopped there since the last TakeUnprovenLink.
	unprovenLink atomic.Pointer[releaseKey]
	// provenDigests maps a releaseKey to an evidence.Digest.
	provenDigests sync.Map
}

// TakeUnprovenLink returns the link for whose digest the migration waits. Each attempt of the migration names it again.
func (s *Store) TakeUnprovenLink() (sender int, height uint64, exists bool) {
	key, err := readArchive(s, func(a *archive) (*releaseKey, error) { return a.unprovenLink.Swap(nil), nil })
	if err != nil || key == nil {
		return 0, 0, false
	}
	return key.sender, key.height, true
}

// SetProvenDigest continues the migration with the digest that the group's chain has at a result of TakeUnprovenLink.
func (s *Store) SetProvenDigest(sender int, height uint64, digest evidence.Digest) {
	s.archiveMutex.RLock()
	defer s.archiveMutex.RUnlock()
	s.archive.provenDigests.Store(releaseKey{sender: sender, height: height}, digest)
	wait.SendSignal(s.archive.compactionRequests)
}

// checkLink returns errContradicted if the row at ordinal is wrong, and another error while that is unknown. All later rows are checked.
func (c *chainCheck) checkLink(ordinal uint64) error {
	stored, err := c.readRow(ordinal)
	if err != nil || stored.isLost() {
		return err
	}
	digest, isKnown, err := c.findDigest(stored)
	if err != nil {
		return err
	}
	link, _, err := c.readMatchingLink(ordinal, func(link evidence.Delivery) bool {
		return link.Ready.Digest == digest
	})
	if err != nil {
		if _, _, err := c.readRemovedLink(ordinal, stored); err != nil {
			if err := c.checkLoss(ordinal, err); err != nil {
				return err
			}
			return c.markRow(stored, true)
		} else if !isKnown {
			c.unprovenLink.Store(&releaseKey{sender: stored.sender, height: stored.height})
			return fmt.Errorf("the link above height %d of %s is unreadable: the node waits until f+1 peers have the link at that height, "+
				"or until the file is restored from a backup", stored.height, c.roster.Members[stored.sender].Name)
		}
	}
	if err != nil || !stored.matchesDelivery(link) {
		return errContradicted
	}
	c.expected[stored.sender] = evidence.Position{Height: stored.height - 1, Digest: link.Ready.Predecessor}
	return c.markRow(stored, false)
}

// markRow gives the row of a removed link uncheckedOffset, or takes it away. The checkpoint with the migration's progress syncs it.
func (c *chainCheck) markRow(stored *row, isUnchecked bool) error {
	if isUnchecked == (stored.offset == uncheckedOffset) {
		return nil
	} else if stored.offset = removedOffset; isUnchecked {
		stored.offset = uncheckedOffset
	}
	c.writer.rowMutex.Lock()
	defer c.writer.rowMutex.Unlock()
	return c.writer.performWrite("mark a row", func() error { return c.overwriteRow(stored) })
}

// findDigest returns the digest that SetProvenDigest, or the head or the next link of its sender, gives to the link of stored.
func (c *chainCheck) findDigest(stored *row) (_ evidence.Digest, isKnown bool, _ error) {
	for _, known := range []evidence.Position{c.expected[stored.sender], c.getHead(stored.sender).Position} {
		if known.Height == stored.height {
			return known.Digest, true, nil
		}
	}
	if proven, exists := c.provenDigests.Load(releaseKey{sender: stored.sender, height: stored.height}); exists {
		return proven.(evidence.Digest), true, nil
	}
	next, err := c.findRowByHeight(stored.sender, stored.height+1)
	if err != nil || next.isLost() {
		return evidence.Digest{}, false, err
	}
	successor, err := c.readDelivery(next, c.newReadCache())
	if err != nil {
		return evidence.Digest{}, false, c.checkLoss(next.ordinal, err)
	}
	return successor.Ready.Predecessor, true, nil
}

// checkLoss returns readError while retention may restore the unreadable link at ordinal, and nil once no peer has supplied it.
func (c *chainCheck) checkLoss(ordinal uint64, readError error) error {
	failure := c.retention.getFailure()
	switch {
	case !c.isRemoved(ordinal):
		return nil
	case c.checkPeriodFiles(ordinal) != nil || !c.retention.hasFailedToRestore(ordinal):
		return readError
	case errors.Is(failure, errContradicted):
		return errContradicted
	case errors.Is(failure, errNotSupplied) && !c.retention.hasUnprobedGap.Load():
		return nil
	}
	return readError
}
