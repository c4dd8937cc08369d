package store

import (
	"errors"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// errContradicted reports a row that is of another link than the one in its sender's chain.
var errContradicted = errors.New("is not the one that this node has delivered")

// chainCheck compares the rows of removed links with their senders' chains, in descending order of ordinal.
type chainCheck struct {
	*archive
	// expected has, by sender, the height and the digest of the predecessor of the last checked link.
	expected []evidence.Position
}

// checkLink returns errContradicted if the row at ordinal is wrong, and another error while that is unknown. All later rows are checked.
// Below a link that neither this node nor a peer has, no digest can contradict a row, and the check continues from that row's link.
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
		return link.Ready.Digest == digest || !isKnown && stored.matchesDelivery(link)
	})
	if err != nil {
		if _, _, err := c.readRemovedLink(ordinal, stored); err != nil {
			return c.checkLoss(ordinal, err)
		}
	}
	if err != nil || !stored.matchesDelivery(link) {
		return errContradicted
	}
	c.expected[stored.sender] = evidence.Position{Height: stored.height - 1, Digest: link.Ready.Predecessor}
	return nil
}

// findDigest returns the digest that the head or the next link of its sender gives to the link of stored.
func (c *chainCheck) findDigest(stored *row) (_ evidence.Digest, isKnown bool, _ error) {
	for _, known := range []evidence.Position{c.expected[stored.sender], c.getHead(stored.sender).Position} {
		if known.Height == stored.height {
			return known.Digest, true, nil
		}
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
