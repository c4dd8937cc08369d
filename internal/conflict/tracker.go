package conflict

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Conflict is a sender of which Peers, in ascending order, claim other links than this member has delivered.
type Conflict struct {
	Sender int
	Peers  []int
	// IsConfirmed is true if Peers are more than f, so that an honest member has delivered another link, or if a closing proves it.
	// It is also true if all but fewer than f peers are among them or cannot read the link, which exceeds the fault bound.
	IsConfirmed bool
}

// tracker holds the peers' contradictions of the chains of one epoch.
type tracker struct {
	faultBound, peerCount int
	// previousTips are those of the last buildQuery, or nil.
	previousTips []Claim
	// isContradicting is keyed by sender and peer. It keeps a pair that has ended, with the value false.
	isContradicting map[int]map[int]bool
	// contradictsOnlyHead has the pairs of sender and peer whose last contradiction was above the older head.
	contradictsOnlyHead map[[2]int]bool
	// unreadableTips and uncompared are keyed by peer, and describe its last reply. A value of uncompared
	// is true if the peer has a head at a link that this member cannot read.
	unreadableTips map[int][]tipKey
	uncompared     map[int]bool
}

// tipKey names the head of a sender, or its older head: the link at Chains.olderHeights.
type tipKey struct {
	sender  int
	isOlder bool
}

func newTracker(roster *evidence.Roster) *tracker {
	return &tracker{
		faultBound: roster.GetFaultBound(), peerCount: roster.GetMemberCount() - 1, isContradicting: map[int]map[int]bool{},
		contradictsOnlyHead: map[[2]int]bool{}, unreadableTips: map[int][]tipKey{}, uncompared: map[int]bool{},
	}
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
			t.previousTips == nil || t.isContradicting[tip.Sender][peer] || t.uncompared[peer] {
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
// So does an older head that peer lacks, if that claim may have concerned it.
func (t *tracker) recordReply(peer int, reply []Claim, chains Chains) (added []Claim) {
	delete(t.unreadableTips, peer)
	delete(t.uncompared, peer)
	isRetained := map[int]bool{}
	for _, claim := range slices.Backward(reply) { // The lowest contradiction of a sender sets contradictsOnlyHead.
		own, isFound := chains.findOtherLink(claim)
		pair, olderHeight := [2]int{claim.Sender, peer}, chains.olderHeights[claim.Sender]
		isUnreadable, isOlder := claim.Digest == unreadableDigest, claim.Height < chains.Heads[claim.Sender].Height
		if isUnreadable {
			t.unreadableTips[peer] = append(t.unreadableTips[peer], tipKey{claim.Sender, isOlder})
		}
		switch {
		case !isUnreadable && (isFound && own.Digest != unreadableDigest || chains.isLaterThanHead(claim)):
			isRetained[claim.Sender], t.contradictsOnlyHead[pair] = true, claim.Height > olderHeight
			if t.addContradiction(claim.Sender, peer) {
				added = append(added, claim)
			}
		case isFound && (!isUnreadable || !isOlder):
			isRetained[claim.Sender], t.uncompared[peer] = true, t.uncompared[peer] || !isUnreadable
		case olderHeight > 0 && (isUnreadable || claim.Height < olderHeight || claim.Height == emptyChainHeight):
			isRetained[claim.Sender] = isRetained[claim.Sender] || !t.contradictsOnlyHead[pair]
		}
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
			conflicts = append(conflicts, Conflict{Sender: sender, Peers: peers, IsConfirmed: t.isConfirmed(sender, peers)})
		}
	}
	return conflicts
}

// isConfirmed takes the peers that contradict a tip of sender.
func (t *tracker) isConfirmed(sender int, peers []int) bool {
	for _, tip := range []tipKey{{sender, false}, {sender, true}} {
		isOfOtherTip := func(peer int) bool { return tip.isOlder && t.contradictsOnlyHead[[2]int{sender, peer}] }
		contradicting := slices.DeleteFunc(slices.Clone(peers), isOfOtherTip)
		remainingCount := t.peerCount - len(contradicting)
		for peer, tips := range t.unreadableTips {
			if slices.Contains(tips, tip) && !slices.Contains(contradicting, peer) {
				remainingCount--
			}
		}
		if len(contradicting) > 0 && remainingCount < t.faultBound {
			return true
		}
	}
	return len(peers) > t.faultBound
}
