package conflict

import (
	"maps"
	"slices"
)

// Conflict is a sender of which Peers, in ascending order, claim other links than this member has delivered.
type Conflict struct {
	Sender int
	Peers  []int
	// IsConfirmed is true if Peers are more than f, so that an honest member has delivered another link, or if a closing proves it.
	IsConfirmed bool
}

// tracker holds the peers' contradictions of the chains of one epoch.
type tracker struct {
	faultBound int
	// previousTips are those of the last buildQuery, or nil.
	previousTips []Claim
	// isContradicting is keyed by sender and peer. It keeps a pair that has ended, with the value false.
	isContradicting map[int]map[int]bool
}

func newTracker(faultBound int) *tracker {
	return &tracker{faultBound: faultBound, isContradicting: map[int]map[int]bool{}}
}

// addContradiction reports whether it is the first of peer about sender.
func (t *tracker) addContradiction(sender, peer int) (isFirst bool) {
	if t.isContradicting[sender] == nil {
		t.isContradicting[sender] = map[int]bool{}
	}
	_, isKnown := t.isContradicting[sender][peer]
	t.isContradicting[sender][peer] = true
	return !isKnown
}

// buildQuery returns those of tips that have not moved since the previous call, or whose sender peer contradicts.
func (t *tracker) buildQuery(peer int, tips []Claim) (query []Claim) {
	for _, tip := range tips {
		if _, isStalled := slices.BinarySearchFunc(t.previousTips, tip, compareClaims); isStalled ||
			t.previousTips == nil || t.isContradicting[tip.Sender][peer] {
			query = append(query, tip)
		}
	}
	t.previousTips = tips
	// No reply would end the conflict of a sender without a tip.
	maps.DeleteFunc(t.isContradicting, func(sender int, _ map[int]bool) bool {
		return !slices.ContainsFunc(tips, func(tip Claim) bool { return tip.Sender == sender })
	})
	return query
}

// recordReply replaces what peer has claimed before, and returns its claims that contradict chains for the first time.
// A link that either side cannot read leaves the previous claim about its sender in force, unless its stamp contradicts chains.
func (t *tracker) recordReply(peer int, reply []Claim, chains Chains) (added []Claim) {
	isRetained := map[int]bool{}
	for _, claim := range reply {
		own, isFound := chains.findOtherLink(claim)
		isOther := isFound && own.Digest != unreadableDigest
		if claim.Digest != unreadableDigest && (isOther || chains.isLaterThanHead(claim)) {
			if isFound = true; t.addContradiction(claim.Sender, peer) {
				added = append(added, claim)
			}
		}
		isRetained[claim.Sender] = isRetained[claim.Sender] || isFound
	}
	for sender, peers := range t.isContradicting {
		if peers[peer] {
			peers[peer] = isRetained[sender]
		}
	}
	return added
}

// listConflicts returns them in ascending order of sender.
func (t *tracker) listConflicts() (conflicts []Conflict) {
	for _, sender := range slices.Sorted(maps.Keys(t.isContradicting)) {
		states := t.isContradicting[sender]
		if peers := slices.DeleteFunc(slices.Sorted(maps.Keys(states)), func(peer int) bool { return !states[peer] }); len(peers) > 0 {
			conflicts = append(conflicts, Conflict{Sender: sender, Peers: peers, IsConfirmed: len(peers) > t.faultBound})
		}
	}
	return conflicts
}
