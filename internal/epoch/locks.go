package epoch

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

// A delivered link is locked at f+1 honest members before their seals, and outranks all its rivals. So a member prepares only
// heads that cover the locks of its seal, as far as no chain that it has seen since outranks them.
// The sealed members merge each other's chains, until those of an honest proposer meet that rule at every honest member.

// lockBytesPerSecond is the rate at which all peers together get locks, in equal parts. lockBurst is the debt up to which a peer gets more.
const lockBytesPerSecond, lockBurst = 64 << 20, 2 * time.Second

// senderLocks is what a sealed member holds of one sender.
type senderLocks struct {
	// Chain has the locks of the seal, merged with those of the peers.
	Chain
	// sealed has only the former, with their rounds of that time: a later round would let liars fail a ballot by revealing it.
	// It is stripped, so that an outranked chain leaves the memory.
	sealed Chain
	// sealedHeight is that up to which no chain has outranked sealed. Head.Height <= sealedHeight <= sealed.getTip().Height.
	sealedHeight uint64
	// proposed has the head of the ballot's proposal, if Chain has ever lacked it or this member has proposed it. Otherwise it is zero.
	proposed Chain
	// retained is zero, or has the head of the cycle's retained proposal.
	retained Chain
	// replacedCount is how often a rival has outranked Chain.
	replacedCount int
	// isRequested is true once the ballot's proposer has been asked for proposed.
	isRequested bool
	// suppliedBallots has, by peer, the last ballot in which it got proposed regardless of its rate.
	suppliedBallots map[int]evidence.Time
	// The disk has each lock that the engine has taken from a LockReply after pendingSyncCount further calls of updateChains.
	// It has awaitedHead, unless that is outranked, after awaitedSyncCount calls. Later replies do not raise that count.
	pendingSyncCount, awaitedSyncCount int
	awaitedHead                        evidence.Position
	// stored is that of the seal.
	stored storedLocks
	forkState
}

// updateChains takes the locks of chains the first time, and later only their heads.
func (c *Closer) updateChains(chains []Chain) {
	if c.senders == nil {
		for _, sealed := range chains {
			c.senders = append(c.senders, senderLocks{
				Chain: sealed, sealed: sealed.stripLocks(), sealedHeight: sealed.getTip().Height, suppliedBallots: map[int]evidence.Time{},
				stored: sealed.stored, forkState: forkState{isForked: len(sealed.stored.rivals) > 0},
			})
		}
		// The rejoin has restored the certificate of every commit that an earlier start may have signed.
		c.lockedBallot = c.report.GetBallot()
	}
	c.isEngineSynced = true
	for sender, stored := range chains {
		own := &c.senders[sender]
		own.pendingSyncCount, own.awaitedSyncCount = max(own.pendingSyncCount-1, 0), max(own.awaitedSyncCount-1, 0)
		if stored.Head.Height <= own.Head.Height {
			// A later engine can start from a damaged disk.
			c.isEngineSynced = c.isEngineSynced && stored.hasPosition(own.Head.Position)
			continue
		}
		own.Chain, own.sealed = own.advanceHead(stored.Head), own.sealed.advanceHead(stored.Head)
		own.sealedHeight = min(max(own.sealedHeight, stored.Head.Height), own.sealed.getTip().Height)
		for index, rival := range own.stored.rivals {
			own.stored.rivals[index] = rival.advanceHead(stored.Head)
		}
	}
}

// describeChains sets the Heights and Tips of status.
func (c *Closer) describeChains(status *Status) {
	for sender, own := range c.senders {
		if status.Heights = append(status.Heights, own.Head.Height); len(own.Locks) > 0 {
			status.Tips = append(status.Tips, Tip{Sender: sender, Digest: own.getTip().Digest})
		}
	}
}

// proposeHeads returns the retained heads if this member would prepare them, and otherwise the tips of the merged chains.
// It keeps their chains for the voters that lack them.
func (c *Closer) proposeHeads() (heads []evidence.Position) {
	isRetained := c.canRepeatProposal()
	for sender := range c.senders {
		own := &c.senders[sender]
		head := own.getTip()
		if isRetained {
			head = c.cycle.heads[sender]
		}
		own.proposed, _ = own.findChain(head)
		heads = append(heads, head)
	}
	return heads
}

// canAttach reports whether the locks of sender that peer supplies can continue from this member's head.
func (c *Closer) canAttach(peer *peerState, sender int) bool {
	return peer.status != nil && peer.status.Heights != nil && peer.status.Heights[sender] <= c.senders[sender].Head.Height
}

// requestMissingTips asks one random holder for each tip that this member lacks. Liars that claim a tip and supply nothing
// cost a few ballots, since each member that gets the tip becomes a holder.
func (c *Closer) requestMissingTips() {
	isRequested := map[Tip]bool{}
	for _, member := range c.random.Perm(len(c.peers)) {
		peer := &c.peers[member]
		if member == c.Self || peer.status == nil || peer.hasLockRequest {
			continue
		}
		// A peer's rate may end before the last request.
		for _, index := range c.random.Perm(len(peer.status.Tips)) {
			tip := peer.status.Tips[index]
			if !isRequested[tip] && c.canAttach(peer, tip.Sender) && !c.senders[tip.Sender].hasDigest(tip.Digest) {
				isRequested[tip], peer.hasLockRequest = true, true
				c.sendMessage(member, &LockRequest{Tip: tip})
			}
		}
	}
}

// supplyLocks gives each voter one copy of each chain that this member has proposed, whatever the voter has requested before.
func (c *Closer) supplyLocks(member int, request *LockRequest) {
	// Requests that have waited behind a large message would each get a copy. The status of their ballot precedes them.
	if status := c.peers[member].status; status != nil && status.Ballot != 0 && c.now.HasTime && status.Ballot < c.now.Time.Earliest {
		return
	}
	own, rate := &c.senders[request.Sender], &c.peers[member].lockRate
	locks, isFirstCopy := own.Locks, false
	if own.proposed.hasDigest(request.Digest) {
		locks, isFirstCopy = own.proposed.Locks, c.ballot.hasProposed && own.suppliedBallots[member] != c.ballot.expiry
	} else if !own.hasDigest(request.Digest) && own.retained.hasDigest(request.Digest) {
		locks = own.retained.Locks
	}
	if len(locks) == 0 || !isFirstCopy && rate.GetDebt(c.now.Counter) > lockBurst {
		return
	} else if isFirstCopy {
		own.suppliedBallots[member] = c.ballot.expiry
	}
	var size int64
	for _, lock := range locks {
		size += chain.EstimateSize(lock)
	}
	rate.Charge(c.now.Counter, ratelimit.ComputeCost(size*int64(len(c.peers)), lockBytesPerSecond))
	c.sendMessage(member, &LockReply{Locks: locks})
}

func (c *Closer) mergeLocks(peer *peerState, reply *LockReply) {
	sender := reply.Locks[0].Ready.Sender
	own := &c.senders[sender]
	supplied := attachLocks(c.Roster, own.Head, reply.Locks)
	if len(supplied.Locks) == 0 {
		return
	}
	// The next chains of the engine can precede this reply.
	if own.pendingSyncCount = 2; own.sealed.isForkedBy(c.Roster, supplied) {
		own.isForked = true
	} else {
		_, keptHeight := own.sealed.mergeChain(c.Roster, supplied)
		own.sealedHeight = min(own.sealedHeight, keptHeight)
	}
	if own.isForkedBy(c.Roster, supplied) {
		own.isForked = true
		c.chooseBranch(sender, supplied)
	} else {
		merged, keptHeight := own.mergeChain(c.Roster, supplied)
		if keptHeight < own.getTip().Height {
			own.replacedCount++
		}
		own.Chain = merged
	}
	if c.cycle.heads != nil && supplied.hasPosition(c.cycle.heads[sender]) {
		own.retained = supplied
	}
	if peer.proposal != nil && peer == c.findProposer() && supplied.hasPosition(peer.proposal.Terms.Heads[sender]) {
		own.proposed = supplied
	}
}

// findChain returns one that has head, which is not below s.Head.
func (s *senderLocks) findChain(head evidence.Position) (found Chain, isFound bool) {
	if s.hasPosition(head) {
		return s.Chain, true
	}
	for _, kept := range []Chain{s.proposed, s.retained} {
		if head.Height > s.Head.Height && kept.hasPosition(s.Head.Position) && kept.hasPosition(head) {
			return kept, true
		}
	}
	return Chain{}, false
}

// isHeadSynced reports whether the engine has stored head, which this member holds. A rejoin of another member then restores it.
func (s *senderLocks) isHeadSynced(head evidence.Position) bool {
	if s.awaitedHead != head {
		s.awaitedHead, s.awaitedSyncCount = head, s.pendingSyncCount
	}
	return s.awaitedSyncCount == 0
}

// acceptsHeads reports whether this member holds each of the heads that proposer offers, and each covers the
// remaining locks of its seal, except for the abandoned senders. It requests those that it lacks.
func (c *Closer) acceptsHeads(proposer int, heads []evidence.Position, abandoned ...int) bool {
	isAccepted := c.isEngineSynced
	for sender, head := range heads {
		if slices.Contains(abandoned, sender) {
			continue
		}
		own := &c.senders[sender]
		held, isHeld := own.findChain(head)
		isMissing := !isHeld && head.Height > own.Head.Height && c.cycle.stage != stageDrain
		if isMissing && !own.isRequested && proposer != c.Self && c.canAttach(&c.peers[proposer], sender) {
			own.isRequested = true
			c.sendMessage(proposer, &LockRequest{Tip: Tip{Sender: sender, Digest: head.Digest}})
		}
		isAccepted = isHeld && own.isHeadSynced(head) && isAccepted
		isAccepted = isHeld && c.coversLocks(proposer, sender, own.sealed, own.sealedHeight, held, head) && isAccepted
		for _, rival := range own.stored.rivals {
			isAccepted = isHeld && c.coversLocks(proposer, sender, rival, rival.getTip().Height, held, head) && isAccepted
		}
	}
	return isAccepted
}

// storeChains stores the locks up to heads that this member holds, and reports whether it has succeeded.
// A prepare certificate can decide them in any later ballot, even if a certificate that was hidden has outranked them meanwhile.
func (c *Closer) storeChains(heads []evidence.Position) bool {
	var links []evidence.Delivery
	for sender, head := range heads {
		if held, isHeld := c.senders[sender].findChain(head); isHeld {
			links = append(links, held.Locks[:head.Height-held.Head.Height]...)
		}
	}
	links = slices.DeleteFunc(links, func(link evidence.Delivery) bool { return c.isStored[link.Ready.Digest] })
	if len(links) > 0 && !c.StoreLinks(links) {
		return false
	}
	for _, link := range links {
		c.isStored[link.Ready.Digest] = true
	}
	return true
}
