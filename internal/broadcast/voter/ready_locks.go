package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// readyLocks records which ready entries of one sender a member may have accepted.
type readyLocks struct {
	// links descend from the head and include their ancestors, which come first. They form one
	// chain, unless a rejoin or a restart found conflicting ones. An Offloader may strip them.
	// Only addLock, replaceLock and removeLocks change them, so that byDigest and memory have the same elements.
	links    []*evidence.Link
	byDigest map[evidence.Digest]*evidence.Link
	memory   *lockMemory
	// fork is nil, or two conflicting ready entries of an incarnation >= head.Incarnation.
	//
	// A sender that signs two stamps can sign any number, and a rejoining member may have voted for
	// any of them. It keeps the proof of one fork instead of all the locks, and abstains: it
	// accepts no ready entry up to the fork's incarnation, and echoes no opening entry, until a
	// later incarnation is certified. It reports the proof to rejoining peers, which do the same.
	fork []*evidence.Ready
}

// findLock returns the lock whose ready entry has digest, or nil.
func (l *readyLocks) findLock(digest evidence.Digest) *evidence.Link { return l.byDigest[digest] }

// addLock requires that link is no lock, and that its predecessor is the head or a lock.
func (l *readyLocks) addLock(link *evidence.Link) {
	l.links, l.byDigest[link.Ready.Digest] = append(l.links, link), link
	l.memory.addLink(link)
}

// replaceLock requires that link has the ready entry of the lock at index.
func (l *readyLocks) replaceLock(index int, link *evidence.Link) {
	l.memory.removeLink(l.links[index])
	l.links[index], l.byDigest[link.Ready.Digest] = link, link
	l.memory.addLink(link)
}

// removeLocks calls isRemoved for each lock, ancestors first. findLock reflects each removal at once.
func (l *readyLocks) removeLocks(isRemoved func(lock *evidence.Link) bool) {
	l.links = slices.DeleteFunc(l.links, func(lock *evidence.Link) bool {
		if !isRemoved(lock) {
			return false
		}
		delete(l.byDigest, lock.Ready.Digest)
		l.memory.removeLink(lock)
		return true
	})
}

// isOnChain reports whether lock is an element of links, which have consecutive heights.
func isOnChain(links []*evidence.Link, lock *evidence.Link) bool {
	if len(links) == 0 || lock.Ready.Height < links[0].Ready.Height || lock.Ready.Height > chain.GetTip(links).Height {
		return false
	}
	return links[lock.Ready.Height-links[0].Ready.Height].Ready.Digest == lock.Ready.Digest
}

// isForked reports whether the member abstains from, and may lack, the locks of incarnation.
func (l *readyLocks) isForked(incarnation uint64) bool {
	return l.fork != nil && incarnation <= l.fork[0].Incarnation
}

// findConflictingLinks returns two conflicting ready entries of links, or nil.
func (l *readyLocks) findConflictingLinks() []*evidence.Ready {
	if len(l.getTips()) < 2 {
		return nil
	}
	for index, lock := range l.links {
		for _, earlier := range l.links[:index] {
			if evidence.EntriesConflict(earlier.Ready, lock.Ready) {
				return []*evidence.Ready{earlier.Ready, lock.Ready}
			}
		}
	}
	return nil
}

// releaseLinks applies the echo certificate of an opening entry numbered incarnation,
// whose ancestors above the head are ancestors. The certificate proves that no link of a
// lower incarnation off that chain can be certified.
func (l *readyLocks) releaseLinks(incarnation uint64, ancestors []*evidence.Link) {
	isExcluded := func(lock *evidence.Link) bool {
		return lock.Ready.Incarnation < incarnation && !isOnChain(ancestors, lock)
	}
	if !slices.ContainsFunc(l.links, isExcluded) {
		return
	}
	hasKeptSuccessor := make(map[evidence.Digest]bool, len(l.links))
	isReleased := func(lock *evidence.Link) bool { return isExcluded(lock) && !hasKeptSuccessor[lock.Ready.Digest] }
	for _, lock := range slices.Backward(l.links) {
		if !isReleased(lock) {
			hasKeptSuccessor[lock.Ready.Predecessor] = true
		}
	}
	l.removeLocks(isReleased)
}

// getChain returns the locks from the head to the one with digest.
func (l *readyLocks) getChain(digest evidence.Digest) (links []*evidence.Link) {
	for _, lock := range slices.Backward(l.links) {
		if lock.Ready.Digest == digest {
			links, digest = append(links, lock), lock.Ready.Predecessor
		}
	}
	slices.Reverse(links)
	return links
}

// getTips returns the locks that have no locked successor.
func (l *readyLocks) getTips() (tips []*evidence.Link) {
	for _, lock := range l.links {
		isPredecessor := func(tip *evidence.Link) bool { return tip.Ready.Digest == lock.Ready.Predecessor }
		tips = append(slices.DeleteFunc(tips, isPredecessor), lock)
	}
	return tips
}

// getHighestChain returns the locks from the head to the highest one.
func (l *readyLocks) getHighestChain() (highest []*evidence.Link) {
	for _, tip := range l.getTips() {
		if links := l.getChain(tip.Ready.Digest); chain.IsHigher(links, highest) {
			highest = links
		}
	}
	return highest
}

// areAllOn reports whether every lock is an element of links.
func (l *readyLocks) areAllOn(links []*evidence.Link) bool {
	isOff := func(lock *evidence.Link) bool { return !isOnChain(links, lock) }
	return !slices.ContainsFunc(l.links, isOff)
}

// conflictsWith reports whether some lock is neither an ancestor nor a descendant of the tip of links.
func (l *readyLocks) conflictsWith(links []*evidence.Link) bool {
	return slices.ContainsFunc(l.getTips(), func(tip *evidence.Link) bool {
		isAncestor := chain.FindLink(links, tip.Ready.Digest) != nil
		return !isAncestor && chain.FindLink(l.getChain(tip.Ready.Digest), chain.GetTip(links).Digest) == nil
	})
}
