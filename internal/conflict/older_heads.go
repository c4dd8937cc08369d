package conflict

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A sender's older head ends the skipped links that a member has fetched so far. It is unproven until it
// reaches the link above them, so agreement about the sender's head says nothing about it.

// olderComparison is a Tracker's state of the older heads. Its keys are pairs of sender and peer.
type olderComparison struct {
	// initialSenders are those of RequireAgreement.
	initialSenders []int
	// hasAgreed has the peers that have agreed with the older head of one of initialSenders.
	hasAgreed map[[2]int]bool
	// contradictsOnlyHead has the peers whose last contradiction was above the unproven links. An assumed one may concern those.
	contradictsOnlyHead map[[2]int]bool
	// unreadableSenders has, by peer, the senders whose unproven older head it could not read in its last reply.
	unreadableSenders map[int][]int
}

func newOlderComparison() olderComparison {
	return olderComparison{hasAgreed: map[[2]int]bool{}, contradictsOnlyHead: map[[2]int]bool{}, unreadableSenders: map[int][]int{}}
}

// AddOlderHeads returns query with olderHeads, which is indexed by sender.
func AddOlderHeads(query []Claim, olderHeads []evidence.Head) []Claim {
	for sender, head := range olderHeads {
		if head.Height > 0 {
			query = append(query, Claim{Sender: sender, Height: head.Height, Digest: head.Digest})
		}
	}
	slices.SortFunc(query, compareClaims)
	return query
}

// RequireAgreement makes SelectOlderHeads return the older head of sender for each peer, until that peer has agreed with it.
func (t *Tracker) RequireAgreement(sender int) {
	t.older.initialSenders = append(t.older.initialSenders, sender)
}

// SelectOlderHeads returns a copy of olderHeads in which only those that each query to peer must have are not zero.
func (t *Tracker) SelectOlderHeads(peer int, olderHeads []evidence.Head) []evidence.Head {
	selected := make([]evidence.Head, len(olderHeads))
	for _, sender := range t.older.initialSenders {
		if sender < len(olderHeads) && !t.older.hasAgreed[[2]int{sender, peer}] {
			selected[sender] = olderHeads[sender]
		}
	}
	return selected
}

// getUnprovenHeight returns that of the sender's unproven older head if claim can answer it, and otherwise 0.
func (c Chains) getUnprovenHeight(claim Claim) uint64 {
	if c.ReadUnprovenHeight == nil || claim.Height != emptyChainHeight && !c.isSkipped(claim) {
		return 0
	}
	return c.ReadUnprovenHeight(claim.Sender)
}

// recordOlderReply returns the senders whose unproven older head peer cannot read or has not reached, and may have contradicted before.
// contradictions are those of reply.
func (t *Tracker) recordOlderReply(peer int, reply, contradictions []Claim, chains Chains) (retainedSenders []int) {
	isOpen, isContradicted := map[int]bool{}, map[int]bool{}
	for _, claim := range contradictions {
		if !isContradicted[claim.Sender] { // The first one is the lowest.
			t.older.contradictsOnlyHead[[2]int{claim.Sender, peer}] = claim.Height > chains.getUnprovenHeight(claim)
		}
		isContradicted[claim.Sender] = true
	}
	delete(t.older.unreadableSenders, peer)
	for _, claim := range reply {
		if t.peers[claim.Sender] == nil && !slices.Contains(t.older.initialSenders, claim.Sender) {
			continue // getUnprovenHeight can read a link.
		}
		height, isUnreadable := chains.getUnprovenHeight(claim), claim.Digest == unreadableDigest
		if height == 0 || !isUnreadable && claim.Height >= height && claim.Height != emptyChainHeight {
			continue
		}
		isOpen[claim.Sender] = true
		if isUnreadable {
			t.older.unreadableSenders[peer] = append(t.older.unreadableSenders[peer], claim.Sender)
		}
		if !t.older.contradictsOnlyHead[[2]int{claim.Sender, peer}] {
			retainedSenders = append(retainedSenders, claim.Sender)
		}
	}
	for _, sender := range t.older.initialSenders {
		if !isOpen[sender] && !isContradicted[sender] && !t.uncompared[sender][peer] {
			t.older.hasAgreed[[2]int{sender, peer}] = true
		}
	}
	return retainedSenders
}

// IsOlderHeadContradicted reports whether the contradiction of some peer may concern the older head of sender.
func (t *Tracker) IsOlderHeadContradicted(sender int) bool { return t.countOlderDissent(sender) > 0 }

// countOlderDissent returns the number of peers that contradict the older head of sender or cannot read it, or 0 if none contradicts it.
func (t *Tracker) countOlderDissent(sender int) int {
	contradictsOnlyHead := func(peer int) bool { return t.older.contradictsOnlyHead[[2]int{sender, peer}] }
	peers := slices.DeleteFunc(slices.Clone(t.peers[sender]), contradictsOnlyHead)
	if len(peers) == 0 {
		return 0
	}
	for peer, senders := range t.older.unreadableSenders {
		if slices.Contains(senders, sender) && !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return len(peers)
}
