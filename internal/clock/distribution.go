package clock

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/fanout"
)

// The values of recipient.forwarder that are not members.
const noRoute, directRoute = -1, -2

// recipient is the opener's state about a peer whose nonce has arrived, in time for the round or not.
type recipient struct {
	member int
	nonce  evidence.Digest
	// forwarder passes each new step on to the recipient. A forwarder's own is directRoute.
	forwarder int
	// isRerouted is true once a repair has replaced forwarder.
	isRerouted bool
	// confirmedCount is the number of steps that the recipient no longer needs.
	confirmedCount int
	// leafCount is the number of leaves assigned to the recipient so far. It is at most fanout.ComputeMaxGroupSize.
	leafCount int
}

// distribution sends the steps of one round through about sqrt(n) random forwarders. A receipt, which returns
// directly, confirms a step. A leaf that does not confirm gets another forwarder, and then a direct route.
//
// Unlike a fanout.Tree it keeps nothing between rounds: the opener changes too often to learn a tree or a timeout.
type distribution struct {
	// recipients is indexed by member, and nil for this node and for members without a nonce.
	recipients []*recipient
	// order has the elements of recipients that are not nil, the participants first.
	order []*recipient
	// payloads is indexed by step, and has the steps so far. It stays empty in a round without forwarders.
	payloads []Message
	progress stepProgress
}

// stepProgress tracks the confirmations of the newest step.
type stepProgress struct {
	sentAt, repairAt  time.Duration
	confirmationCount int
	// isTimed is true once the (f+1)-th confirmation has set repairAt.
	isTimed, isRepaired bool
}

func (d *distribution) addRecipient(member int, nonce evidence.Digest) {
	if d.recipients[member] == nil {
		d.recipients[member] = &recipient{member: member, nonce: nonce, forwarder: noRoute}
		d.order = append(d.order, d.recipients[member])
	}
}

func (d *distribution) isActive() bool { return len(d.payloads) > 0 }

// recordReceipt needs no signature: a member that confirms falsely only forgoes its own repair.
func (a *attempt) recordReceipt(peer int, receipt *ReceiptMessage) {
	step := int(receipt.Step)
	if a == nil || step >= len(a.payloads) || receipt.BundleDigest != a.bundle.Digest {
		return
	}
	sender := a.recipients[peer]
	if sender == nil || step < sender.confirmedCount {
		return
	}
	if sender.confirmedCount = step + 1; sender.confirmedCount == len(a.payloads) {
		a.progress.confirmationCount++
	}
}

// needsRepair reports whether leaf may lack the newest step, and depends on a forwarder for it.
func (d *distribution) needsRepair(leaf *recipient) bool {
	return leaf.forwarder != directRoute && leaf.confirmedCount < len(d.payloads)
}

func (r *recipient) assignLeaves(leaves []*recipient) {
	r.forwarder, r.leafCount = directRoute, r.leafCount+len(leaves)
	for _, leaf := range leaves {
		leaf.forwarder = r.member
	}
}

// drawForwarders draws them from the participants, because a member with a late nonce is probably congested.
func (n *Node) drawForwarders() {
	order, groupSize := n.attempt.order, fanout.ComputeGroupSize(len(n.members))
	n.config.Random.Shuffle(len(n.attempt.participants)-1, func(i, j int) { order[i], order[j] = order[j], order[i] })
	forwarderCount := (len(order) + groupSize - 1) / groupSize
	leaves := order[forwarderCount:]
	for index, forwarder := range order[:forwarderCount] {
		forwarder.assignLeaves(leaves[index*len(leaves)/forwarderCount : (index+1)*len(leaves)/forwarderCount])
	}
}

// sendStep sends the next step of this node's round to all members, this node included.
func (n *Node) sendStep(payload Message, now time.Duration) {
	attempt := n.attempt
	if getStep(payload) == stepBundle && n.minQuorumRoundTrip <= n.timing.maxForwardingRoundTrip {
		n.drawForwarders()
	} else if !attempt.isActive() {
		n.broadcastMessage(payload)
		return
	}
	attempt.payloads = append(attempt.payloads, payload)
	attempt.progress = stepProgress{sentAt: now, repairAt: now + n.timing.maxRepairDelay}
	leavesByForwarder := map[int][]*recipient{}
	for _, leaf := range attempt.order {
		leavesByForwarder[leaf.forwarder] = append(leavesByForwarder[leaf.forwarder], leaf)
	}
	data := EncodeMessage(payload)
	digest := sha256.Sum256(data)
	for _, direct := range leavesByForwarder[directRoute] {
		if leaves := leavesByForwarder[direct.member]; len(leaves) > 0 {
			n.sendMessage(direct.member, buildForwardMessage(payload, digest, leaves))
		} else {
			n.outbox = append(n.outbox, Envelope{Peer: direct.member, Data: data})
		}
	}
	n.sendMessage(n.config.Self, payload)
}

func buildForwardMessage(payload Message, payloadDigest evidence.Digest, leaves []*recipient) *ForwardMessage {
	request := &ForwardMessage{Payload: payload}
	for _, leaf := range leaves {
		request.Leaves = append(request.Leaves, Leaf{Member: leaf.member, MAC: computeMAC(leaf.nonce, payloadDigest)})
	}
	slices.SortFunc(request.Leaves, func(left, right Leaf) int { return left.Member - right.Member })
	return request
}

// scheduleRepair gives the unconfirmed leaves as long again as the step has taken so far.
func (n *Node) scheduleRepair(now time.Duration) {
	progress := &n.attempt.progress
	progress.repairAt = now + min(now-progress.sentAt+n.timing.minRepairDelay, n.timing.maxRepairDelay)
}

// advanceDistribution times the repairs by the (f+1)-th confirmation, which is no faster than an honest one.
func (n *Node) advanceDistribution(now time.Duration) {
	progress := &n.attempt.progress
	if !progress.isTimed && progress.confirmationCount > n.config.Roster.GetFaultBound() {
		progress.isTimed = true
		n.scheduleRepair(now)
	}
	if now >= progress.repairAt && now < n.attempt.deadline {
		n.repairRoutes()
		n.scheduleRepair(now)
	}
}

func (n *Node) repairRoutes() {
	attempt := n.attempt
	// With fewer confirmations the cause may be this node's own link, which direct copies would congest further.
	allowsDirect := attempt.progress.confirmationCount > n.config.Roster.GetFaultBound()
	var direct, forwarded []*recipient
	for _, leaf := range attempt.order {
		switch {
		case !attempt.needsRepair(leaf):
		case leaf.isRerouted && allowsDirect:
			direct = append(direct, leaf)
		default:
			forwarded = append(forwarded, leaf)
		}
	}
	groups := slices.Collect(slices.Chunk(forwarded, fanout.ComputeGroupSize(len(n.members))))
	substitutes := attempt.rankSubstitutes()
	for index := range min(len(groups), len(substitutes)) {
		substitutes[index].assignLeaves(groups[index])
		n.rerouteLeaves(substitutes[index].member, groups[index])
	}
	n.rerouteLeaves(directRoute, direct)
}

// rankSubstitutes returns the recipients that have confirmed the newest step and can take
// another group. Those with the most leaves that have confirmed it come first.
func (d *distribution) rankSubstitutes() (substitutes []*recipient) {
	memberCount, servedCounts := len(d.recipients), map[int]int{}
	for _, candidate := range d.order {
		if candidate.confirmedCount < len(d.payloads) {
			continue
		}
		servedCounts[candidate.forwarder]++
		if candidate.leafCount+fanout.ComputeGroupSize(memberCount) <= fanout.ComputeMaxGroupSize(memberCount) {
			substitutes = append(substitutes, candidate)
		}
	}
	slices.SortStableFunc(substitutes, func(left, right *recipient) int {
		return servedCounts[right.member] - servedCounts[left.member]
	})
	return substitutes
}

// rerouteLeaves sends leaves the steps that they have not confirmed, through forwarder or by directRoute.
func (n *Node) rerouteLeaves(forwarder int, leaves []*recipient) {
	attempt := n.attempt
	for _, leaf := range leaves {
		leaf.forwarder, leaf.isRerouted, attempt.progress.isRepaired = forwarder, true, true
	}
	for step, payload := range attempt.payloads {
		hasConfirmed := func(leaf *recipient) bool { return leaf.confirmedCount > step }
		lacking := slices.DeleteFunc(slices.Clone(leaves), hasConfirmed)
		isObsolete := step == stepEchoCertificate && len(attempt.payloads) == stepCount
		if isObsolete || len(lacking) == 0 {
			continue
		}
		data := EncodeMessage(payload)
		if forwarder != directRoute {
			n.sendMessage(forwarder, buildForwardMessage(payload, sha256.Sum256(data), lacking))
			continue
		}
		for _, leaf := range lacking {
			n.outbox = append(n.outbox, Envelope{Peer: leaf.member, Data: data})
		}
	}
}

// advanceReceipts ends the attempt once no leaf depends on a forwarder. Until then the next
// round must wait: its OpenMessage could overtake a copy, and would replace the leaf's session.
func (n *Node) advanceReceipts(now time.Duration) {
	attempt := n.attempt
	if now < attempt.deadline && slices.ContainsFunc(attempt.order, attempt.needsRepair) {
		return
	}
	n.attempt = nil
	// A member without a nonce cannot authenticate a copy, and must still learn that a round has omitted it.
	for peer, state := range attempt.recipients {
		if peer != n.config.Self && n.members[peer].isReachable && state == nil {
			n.offerRounds(peer, &InventoryMessage{RoundIDs: []evidence.Digest{attempt.roundID}})
		}
	}
}
