package epoch

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

// The first release delivered on a certificate that one absent member may hold alone. If a faulty sender has signed two ready
// entries of one height, a member therefore gives up its lock only once inventories refute that anybody has delivered it.
// Inventories are signed, so that those which have decided the proposer's choice convince each voter.
//
// SkippedPeers refute nothing. If only their inventories are missing, the closing has neither branch, and a sequence floor
// declares the sequences of both lost.

// storedLocks describes the ready locks of one sender on a member's disk.
type storedLocks struct {
	digests []evidence.Digest
	// rivals are the branches that fork from the member's sealed chain. All but the first are stripped.
	rivals []Chain
}

// inventorySet maps a member to its Inventory of one sender.
type inventorySet map[int]*Inventory

// forkState is what a member knows about the conflicting ready locks of one sender.
type forkState struct {
	// isForked is true once the member has seen two of them, which proves the sender faulty.
	isForked bool
	// rivalLock is zero, or the last lock of a peer that has forked from the merged chain while neither was refuted.
	rivalLock evidence.Position
	// inventories has the first of each member, so a refutation is final.
	inventories inventorySet
	// proposerInventories are those of the ballot's proposer. They are nil until requested.
	proposerInventories inventorySet
}

// isForkedBy reports whether c and other, which have the same Head, are conflicting ready locks of one incarnation,
// of which the first release may have delivered one. That release had only epoch 1.
func (c Chain) isForkedBy(roster *evidence.Roster, other Chain) bool {
	return !roster.IsTwoPhase() && roster.Epoch == 1 && !c.hasPosition(other.getTip()) && !other.hasPosition(c.getTip()) &&
		c.Locks[len(c.Locks)-1].Ready.Incarnation == other.Locks[len(other.Locks)-1].Ready.Incarnation
}

// findUncoveredLock returns the first lock of c up to maxHeight that other lacks up to head.
func (c Chain) findUncoveredLock(maxHeight uint64, other Chain, head evidence.Position) (lock evidence.Position, isFound bool) {
	for height := c.Head.Height + 1; height <= maxHeight; height++ {
		if lock = c.getPosition(height); height > head.Height || !other.hasPosition(lock) {
			return lock, true
		}
	}
	return lock, false
}

// listUnheardMembers returns those that may have delivered a link of the forked sender that this member lacks.
func (c *Closer) listUnheardMembers(sender int, inventories inventorySet) (members []int) {
	for member := range c.peers {
		if inventory := inventories[member]; member != sender && member != c.Self &&
			(inventory == nil || inventory.Height > c.senders[sender].Head.Height) {
			members = append(members, member)
		}
	}
	return members
}

func (c *Closer) isSkipped(member int) bool { return slices.Contains(c.SkippedPeers, member) }

// mayAbandonFork reports whether sender has forked, and exactly the inventories of some SkippedPeers are missing.
func (c *Closer) mayAbandonFork(sender int) bool {
	own := &c.senders[sender]
	if !own.isForked {
		return false
	}
	unheard := c.listUnheardMembers(sender, own.inventories)
	return unheard != nil && len(slices.DeleteFunc(unheard, c.isSkipped)) == 0
}

// isForkUndecided reports whether a branch of sender besides the merged chain may be delivered.
func (c *Closer) isForkUndecided(sender int) bool {
	own := &c.senders[sender]
	if lock := own.rivalLock; lock.Height > own.Head.Height && !own.hasPosition(lock) && !c.isRefuted(sender, lock, own.inventories) {
		return true
	}
	return slices.ContainsFunc(append([]Chain{own.sealed}, own.stored.rivals...), func(rival Chain) bool {
		lock, isUncovered := rival.findUncoveredLock(rival.getTip().Height, own.Chain, own.getTip())
		return isUncovered && own.isForkedBy(c.Roster, rival) && !c.isRefuted(sender, lock, own.inventories)
	})
}

// sendStoredRivals proves the undecided forks that no status shows, since only a voter that knows of a fork abandons it.
func (c *Closer) sendStoredRivals() {
	for sender := range c.senders {
		rivals := c.senders[sender].stored.rivals
		if rivals != nil && len(rivals[0].Locks) > 0 && c.mayAbandonFork(sender) && c.isForkUndecided(sender) {
			c.sendMessage(AllPeers, &LockReply{Locks: rivals[0].Locks})
		}
	}
}

// abandonUndecidedForks lowers the heads of proposal below each fork that only SkippedPeers could decide, and gives it a floor then.
// It reports whether proposal is valid.
func (c *Closer) abandonUndecidedForks(proposal *Proposal) (isValid bool) {
	needsFloor := false
	for sender := range c.senders {
		if c.mayAbandonFork(sender) && c.isForkUndecided(sender) {
			proposal.Terms.Heads[sender], needsFloor = c.senders[sender].Head.Position, true
		}
	}
	if !needsFloor {
		return true
	}
	floor, hasFloor := c.computeFloor()
	successor, err := c.NewSelfSuccessor(evidence.Recovery{SequenceFloor: floor})
	if !hasFloor || err != nil {
		return false
	}
	proposal.Terms.Successor = successor.Roster.GetDigest()
	proposal.Report = Report{Successor: successor, Terms: proposal.Terms}
	return true
}

// listAbandonedSenders returns those of which proposal gives up all locks, if its floor permits that.
func (c *Closer) listAbandonedSenders(proposal *Proposal) (senders []int) {
	successor := proposal.Successor.Roster
	if floor, hasFloor := c.computeFloor(); !hasFloor || successor.SequenceFloor != floor || len(successor.Losses) > 0 {
		return nil
	}
	for sender, head := range proposal.Terms.Heads {
		if head == c.senders[sender].Head.Position && c.mayAbandonFork(sender) {
			senders = append(senders, sender)
		}
	}
	return senders
}

// ListAwaitedMembers returns those outside SkippedPeers whose answers would decide every fork of ready locks that this member knows.
func (c *Closer) ListAwaitedMembers() (members []int) {
	for sender := range c.senders {
		if own := &c.senders[sender]; own.isForked {
			members = append(members, c.listUnheardMembers(sender, own.inventories)...)
		}
	}
	slices.Sort(members)
	return slices.DeleteFunc(slices.Compact(members), c.isSkipped)
}

// isRefuted reports whether inventories show that no honest member has delivered lock of the forked sender.
// At most n-q members have not voted for a delivered link, and at most f-1 besides its sender lie.
func (c *Closer) isRefuted(sender int, lock evidence.Position, inventories inventorySet) bool {
	lackingCount := 0
	for member, inventory := range inventories {
		if member != sender && inventory.lacksLink(lock) {
			lackingCount++
		}
	}
	return lackingCount >= len(c.peers)-c.Roster.GetQuorumSize()+c.Roster.GetFaultBound() ||
		c.listUnheardMembers(sender, inventories) == nil
}

// chooseBranch replaces the merged chain of sender by rival, which forks from it, if only the former is refuted.
func (c *Closer) chooseBranch(sender int, rival Chain) {
	own := &c.senders[sender]
	ownLock, _ := own.findUncoveredLock(own.getTip().Height, rival, rival.getTip())
	switch rivalLock := rival.getPosition(ownLock.Height); {
	case c.isRefuted(sender, rivalLock, own.inventories):
	case c.isRefuted(sender, ownLock, own.inventories):
		own.Chain = rival
	default:
		own.rivalLock = rivalLock
	}
}

// coversLocks reports whether held up to head has the locks of branch up to maxHeight, except those that are refuted.
// Otherwise it requests the proposer's inventories.
func (c *Closer) coversLocks(proposer, sender int, branch Chain, maxHeight uint64, held Chain, head evidence.Position) bool {
	own := &c.senders[sender]
	lock, isUncovered := branch.findUncoveredLock(maxHeight, held, head)
	if !isUncovered || !own.isForked {
		return !isUncovered
	}
	if c.isRefuted(sender, lock, own.inventories) || c.isRefuted(sender, lock, own.proposerInventories) {
		return true
	}
	if own.proposerInventories == nil && proposer != c.Self {
		own.proposerInventories = inventorySet{}
		c.sendMessage(proposer, &InventoryRequest{Sender: sender, IsForAll: true})
	}
	return false
}

// signInventory adds this member's to its inventories of sender, once.
func (c *Closer) signInventory(sender int) {
	own := &c.senders[sender]
	if own.inventories == nil {
		own.inventories = inventorySet{}
	}
	if own.inventories[c.Self] == nil && len(own.stored.digests) <= maxInventoryLength {
		inventory := &Inventory{Member: c.Self, Height: own.Head.Height, Digests: own.stored.digests}
		inventory.Signature = c.Signer.Sign(inventory.buildCheck(c.Roster, sender).Message)
		own.inventories[c.Self] = inventory
	}
}

func (c *Closer) requestMissingInventories() {
	for sender := range c.senders {
		if own := &c.senders[sender]; own.isForked {
			c.signInventory(sender)
			for member := range c.peers {
				if member != sender && member != c.Self && own.inventories[member] == nil {
					c.sendMessage(member, &InventoryRequest{Sender: sender})
				}
			}
		}
	}
}

func (c *Closer) supplyInventories(member int, request *InventoryRequest) {
	if c.Roster.IsTwoPhase() || c.peers[member].lockRate.GetDebt(c.now.Counter) > lockBurst {
		return
	}
	c.signInventory(request.Sender)
	reply, inventories := &InventoryReply{InventoryRequest: *request}, c.senders[request.Sender].inventories
	for _, signer := range slices.Sorted(maps.Keys(inventories)) {
		if request.IsForAll || signer == c.Self {
			reply.Inventories = append(reply.Inventories, inventories[signer])
		}
	}
	size := int64(len(reply.Append(nil)) * len(c.peers))
	c.peers[member].lockRate.Charge(c.now.Counter, ratelimit.ComputeCost(size, lockBytesPerSecond))
	c.sendMessage(member, reply)
}

func (c *Closer) addInventories(peer *peerState, reply *InventoryReply) {
	own := &c.senders[reply.Sender]
	if !own.isForked {
		return
	}
	c.signInventory(reply.Sender)
	inventories := own.inventories
	if reply.IsForAll {
		if inventories = own.proposerInventories; inventories == nil || peer != c.findProposer() {
			return
		}
	}
	for _, inventory := range reply.Inventories {
		if inventories[inventory.Member] == nil {
			inventories[inventory.Member] = inventory
		}
	}
}
