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
	links []*evidence.Link
}

// releaseLinks applies the echo certificate of an opening entry numbered incarnation,
// whose ancestors above the head are ancestors. The certificate proves that no link of a
// lower incarnation off that chain can be certified.
func (l *readyLocks) releaseLinks(incarnation uint64, ancestors []*evidence.Link) {
	var kept []*evidence.Link
	for _, lock := range slices.Backward(l.links) {
		isSuccessor := func(link *evidence.Link) bool { return link.Ready.Predecessor == lock.Ready.Digest }
		isAncestorOfKept := slices.ContainsFunc(kept, isSuccessor)
		if lock.Ready.Incarnation >= incarnation || isAncestorOfKept || chain.FindLink(ancestors, lock.Ready.Digest) != nil {
			kept = append(kept, lock)
		}
	}
	slices.Reverse(kept)
	l.links = kept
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
	isOff := func(lock *evidence.Link) bool { return chain.FindLink(links, lock.Ready.Digest) == nil }
	return !slices.ContainsFunc(l.links, isOff)
}

// conflictsWith reports whether some lock is neither an ancestor nor a descendant of the tip of links.
func (l *readyLocks) conflictsWith(links []*evidence.Link) bool {
	return slices.ContainsFunc(l.getTips(), func(tip *evidence.Link) bool {
		isAncestor := chain.FindLink(links, tip.Ready.Digest) != nil
		return !isAncestor && chain.FindLink(l.getChain(tip.Ready.Digest), chain.GetTip(links).Digest) == nil
	})
}
