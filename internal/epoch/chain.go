package epoch

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// Chain is the last link of a sender for which evidence.Roster.IsCertified, and at most one window of locks that continue from it.
// In a two-phase epoch the last lock has an echo certificate. In a three-phase epoch they are ready locks, which have none.
// Locks is immutable.
type Chain struct {
	Head  evidence.Head
	Locks []evidence.Delivery
	// stored is set only by AddReadyLocks.
	stored storedLocks
}

// attachLocks returns the chain from head through those of locks that are above it. It has no locks if those
// do not continue from head, or exceed one window.
func attachLocks(roster *evidence.Roster, head evidence.Head, locks []evidence.Delivery) Chain {
	for len(locks) > 0 && locks[0].Ready.Height <= head.Height {
		locks = locks[1:]
	}
	tip := head
	for _, lock := range locks {
		if !lock.Extends(tip) {
			return Chain{Head: head}
		}
		tip = lock.GetHead()
	}
	if !chain.FitsWindow(roster, chain.UnwrapLinks(locks)) {
		return Chain{Head: head}
	}
	return Chain{Head: head, Locks: locks}
}

// advanceHead returns the chain from head, which is above c.Head, with those of c's locks that descend from it.
func (c Chain) advanceHead(head evidence.Head) Chain {
	if !c.hasPosition(head.Position) {
		return Chain{Head: head}
	}
	return Chain{Head: head, Locks: c.Locks[head.Height-c.Head.Height:]}
}

// stripLocks returns c without payloads, and with only the round of each certificate.
func (c Chain) stripLocks() Chain {
	stripped := Chain{Head: c.Head}
	for _, lock := range c.Locks {
		lock.Link = &evidence.Link{Ready: lock.Ready, Subject: lock.Subject}
		if batch := lock.GetBatch(); batch != nil {
			lock.Subject = batch.StripPayload()
		}
		if lock.Certificate != nil {
			lock.Certificate = &evidence.Certificate{BlockHeader: evidence.BlockHeader{Expiry: lock.Certificate.Expiry}}
		}
		stripped.Locks = append(stripped.Locks, lock)
	}
	return stripped
}

// getPosition requires c.Head.Height <= height <= c.getTip().Height.
func (c Chain) getPosition(height uint64) evidence.Position {
	if height == c.Head.Height {
		return c.Head.Position
	}
	return c.Locks[height-c.Head.Height-1].GetHead().Position
}

func (c Chain) getTip() evidence.Position { return c.getPosition(c.Head.Height + uint64(len(c.Locks))) }

// hasPosition reports whether position is that of c's head or of one of its locks.
func (c Chain) hasPosition(position evidence.Position) bool {
	return position.Height >= c.Head.Height && position.Height <= c.getTip().Height && c.getPosition(position.Height) == position
}

func (c Chain) hasDigest(digest evidence.Digest) bool {
	return digest == c.Head.Digest || slices.ContainsFunc(c.Locks, func(lock evidence.Delivery) bool { return lock.Ready.Digest == digest })
}

// mergeChain returns the longer one of c and other, which have the same Head, or the higher-ranked one if they conflict.
// Their common links keep the certificate of the higher round. Up to keptHeight, the result has the links of c.
func (c Chain) mergeChain(roster *evidence.Roster, other Chain) (merged Chain, keptHeight uint64) {
	merged = Chain{Head: c.Head}
	for index, own := range c.Locks[:min(len(c.Locks), len(other.Locks))] {
		theirs := other.Locks[index]
		if own.Ready.Digest != theirs.Ready.Digest {
			break
		}
		if computeRound(roster, theirs) > computeRound(roster, own) {
			own.Certificate = theirs.Certificate
		}
		merged.Locks = append(merged.Locks, own)
	}
	own, theirs := c.Locks[len(merged.Locks):], other.Locks[len(merged.Locks):]
	if len(theirs) == 0 || len(own) > 0 && !isOutranked(roster, own, theirs) {
		return Chain{Head: c.Head, Locks: append(merged.Locks, own...)}, c.getTip().Height
	}
	return Chain{Head: c.Head, Locks: append(merged.Locks, theirs...)}, merged.getTip().Height
}

// computeRound returns that of the certificate of lock, or 0.
func computeRound(roster *evidence.Roster, lock evidence.Delivery) evidence.Time {
	if lock.Certificate == nil {
		return 0
	}
	return roster.ComputeRound(&lock.Certificate.BlockHeader)
}

// isOutranked compares two branches from the height at which they differ. A delivered link has a higher round than all its rivals.
//
// Only ready locks have no round. An echoed opening entry excludes the other branches of lower incarnations.
// Two branches of one incarnation prove their sender faulty, and their digests decide unless isForkedBy.
func isOutranked(roster *evidence.Roster, branch, rival []evidence.Delivery) bool {
	var rounds [2]evidence.Time
	for index, locks := range [][]evidence.Delivery{branch, rival} {
		for _, lock := range locks {
			rounds[index] = max(rounds[index], computeRound(roster, lock))
		}
	}
	return cmp.Or(
		cmp.Compare(rounds[0], rounds[1]),
		cmp.Compare(branch[len(branch)-1].Ready.Incarnation, rival[len(rival)-1].Ready.Incarnation),
		bytes.Compare(branch[0].Ready.Digest[:], rival[0].Ready.Digest[:]),
	) < 0
}

// AddReadyLocks merges links, the ready locks that an earlier release has stored with ancestors first, into chains.
// The first release delivered a link on its ready certificate, so the other members may know a delivered link only as such a lock.
func AddReadyLocks(roster *evidence.Roster, chains []Chain, links []*evidence.Link) {
	branches, hasChild := map[evidence.Digest][]evidence.Delivery{}, map[evidence.Digest]bool{}
	for _, link := range links {
		own, branch := &chains[link.Ready.Sender], append(slices.Clip(branches[link.Ready.Predecessor]), evidence.Delivery{Link: link})
		branches[link.Ready.Digest], hasChild[link.Ready.Predecessor] = branch, true
		*own, _ = own.mergeChain(roster, attachLocks(roster, own.Head, branch))
	}
	for _, link := range links {
		own := &chains[link.Ready.Sender]
		if link.Ready.Height > own.Head.Height {
			own.stored.digests = append(own.stored.digests, link.Ready.Digest)
		}
		rival := attachLocks(roster, own.Head, branches[link.Ready.Digest])
		if !hasChild[link.Ready.Digest] && own.isForkedBy(roster, rival) {
			if own.stored.rivals != nil {
				rival = rival.stripLocks()
			}
			own.stored.rivals = append(own.stored.rivals, rival)
		}
	}
}
