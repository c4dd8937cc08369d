package epoch

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// A recovery closes an epoch that may have lost votes into a self-successor. Its sequence floor is the start of its ballot,
// which follows every vote that can be lost, and voters accept no sequence above their time.
//
// The lost votes may have outranked any lock, and any prepared closing. So a recovery ends at delivered links, and replaces
// a prepared closing that is no recovery. A voter gives up either only once all members except SkippedPeers have reported.
//
// A seal must bind all members or none, so the statements in it cannot expire. The ballots apply their expiry instead:
// members that are not recovering close the epoch by the ordinary rules, into a self-successor without a floor.

// lossStatementLifetimes is the number of block lifetimes for which a loss statement counts. Its signer repeats it in each.
const lossStatementLifetimes = 3

// SetRecoveryNeed takes the result of broadcast.View.NeedsRecovery. It precedes each Tick, and has the state of the same instant.
func (c *Closer) SetRecoveryNeed(now Now, needsRecovery bool) {
	c.now, c.needsRecovery, c.mayLackVotes = now, needsRecovery, c.mayLackVotes || needsRecovery
	c.isFloorPostdated = c.isFloorPostdated || now.HasTime && c.GetSequenceFloor() > evidence.ComputeSequenceLimit(now.Time.Latest)
	if !needsRecovery || now.Counter < c.nextStatementAt {
		return
	}
	statement := &LossStatement{Member: c.Self}
	statement.Signature = c.Signer.Sign(statement.buildCheck(c.Roster).Message)
	c.addLossStatement(statement)
	c.nextStatementAt = now.Counter + c.computeBallotInterval()
	c.sendMessage(AllPeers, statement)
}

// addLossStatement takes a statement from its signer, and seals the member once it has f+1 that have not expired.
func (c *Closer) addLossStatement(statement *LossStatement) {
	signer := &c.peers[statement.Member]
	signer.lossStatement, signer.lossStatementExpiry = statement, c.now.Counter+lossStatementLifetimes*c.Roster.Limits.BlockLifetime
	if c.lossStatements != nil {
		return
	}
	if statements := c.collectLossStatements(); statements != nil {
		if successor, err := c.NewSelfSuccessor(evidence.Recovery{}); err == nil {
			c.adoptReport(&Report{Successor: successor, Statements: statements})
		}
	}
}

// collectLossStatements returns f+1 that have not expired, or nil.
func (c *Closer) collectLossStatements() (statements []Statement) {
	for index := range c.peers {
		if peer := &c.peers[index]; peer.lossStatement != nil && c.now.Counter < peer.lossStatementExpiry {
			if statements = append(statements, Statement(*peer.lossStatement)); len(statements) > c.Roster.GetFaultBound() {
				return statements
			}
		}
	}
	return nil
}

// isRecovering reports whether an honest member needs a recovery now. This member then prepares no other closing.
func (c *Closer) isRecovering() bool { return c.mayLackVotes || c.collectLossStatements() != nil }

// listAwaitedPeers returns the peers outside SkippedPeers. unreported are those whose last status lacks ReasonRecovery.
func (c *Closer) listAwaitedPeers() (reported, unreported []int) {
	for index := range c.peers {
		if status := c.peers[index].status; index == c.Self || c.isSkipped(index) {
			continue
		} else if status != nil && status.Reason == ReasonRecovery {
			reported = append(reported, index)
		} else {
			unreported = append(unreported, index)
		}
	}
	return reported, unreported
}

// computeRecovery returns the only one that this member proposes or prepares in the current ballot.
func (c *Closer) computeRecovery() (_ evidence.Recovery, isKnown bool) {
	floor, hasFloor := c.computeFloor()
	own := c.peers[c.Self].status
	if !hasFloor || own == nil || own.Reason != ReasonRecovery {
		return evidence.Recovery{}, false
	}
	losses, isKnown := c.computeLosses(own)
	return evidence.Recovery{SequenceFloor: floor, Losses: losses}, isKnown && c.listFormerHolders(losses) == nil
}

// computeFloor returns the start of the ballot in microseconds. isValid is false if a lost sequence may exceed that.
func (c *Closer) computeFloor() (floor uint64, isValid bool) {
	start := c.ballot.expiry.Add(-c.Roster.Limits.BlockLifetime)
	floor = evidence.ComputeSequenceLimit(start)
	mayBeIssued := c.isNearLastFloor(floor) && (c.isFloorPostdated || c.hasPostdatedLinks)
	return floor, c.sealedBy != 0 && start >= c.sealedBy && !mayBeIssued
}

func (c *Closer) isNearLastFloor(floor uint64) bool {
	return floor < c.GetSequenceFloor()+chain.PostdatedSequenceCount
}

// prepareRecovery runs once in each ballot, before its proposal.
func (c *Closer) prepareRecovery() {
	floor, hasFloor := c.computeFloor()
	c.hasPostdatedLinks = c.isNearLastFloor(floor) && c.HasPostdatedLinks()
	recovery, _ := c.computeRecovery() // It starts the fetches for the bounds of the losses.
	c.diagnosis.formerHolders = c.listFormerHolders(recovery.Losses)
	c.diagnoseRecovery(hasFloor)
}

// buildRecoveryProposal returns nil if the member cannot propose one.
func (c *Closer) buildRecoveryProposal() *Proposal {
	recovery, isKnown := c.computeRecovery()
	if !isKnown || c.lossStatements == nil {
		return nil
	}
	successor, err := c.NewSelfSuccessor(recovery)
	if err != nil { // It fails until the time has passed the floor of the last recovery.
		return nil
	}
	terms := &evidence.ClosingTerms{Successor: successor.Roster.GetDigest(), Heads: c.listDeliveredHeads(), Pins: c.listPins()}
	return &Proposal{Ballot: c.ballot.expiry, Report: Report{Successor: successor, Terms: terms, Statements: c.lossStatements}}
}

func (c *Closer) listDeliveredHeads() (heads []evidence.Position) {
	for sender := range c.senders {
		heads = append(heads, c.senders[sender].Head.Position)
	}
	return heads
}

// acceptsRecovery is the prepare rule of a recovering member, unless proposal has the certificate of a recovery.
func (c *Closer) acceptsRecovery(proposal *Proposal) bool {
	if c.lockedBallot > 0 && c.report.hasPreparedRecovery() || !c.isEngineSynced || !c.acceptsPins(proposal.Terms.Pins) ||
		!slices.Equal(proposal.Terms.Heads, c.listDeliveredHeads()) || !c.canAbandonLocks() {
		return false
	}
	expected, isKnown := c.computeRecovery()
	successor := proposal.Successor.Roster
	return isKnown && successor.SequenceFloor == expected.SequenceFloor && slices.Equal(successor.Losses, expected.Losses)
}

// keepAbandonedLocks reports whether it has succeeded. A lock may be the only trace of a bulletin of the lost history.
func (c *Closer) keepAbandonedLocks(proposal *Proposal) bool {
	for sender, head := range proposal.Terms.Heads {
		own := &c.senders[sender]
		if proposal.Successor.Roster.IsRecovery() && head == own.Head.Position && len(own.Locks) > 0 && !c.KeepAbandonedLocks(own.Locks) {
			return false
		}
	}
	return true
}

// canAbandonLocks reports whether no member outside SkippedPeers has delivered one of this member's locks,
// or has decided its prepared closing.
func (c *Closer) canAbandonLocks() bool {
	reported, unreported := c.listAwaitedPeers()
	if unreported != nil && c.report.Certificate != nil && !c.report.hasPreparedRecovery() {
		return false
	}
	return !slices.ContainsFunc(slices.Concat(unreported, reported), c.mayHaveDeliveredLock)
}

// mayHaveDeliveredLock reports whether this member has a lock of a sender of which peer may have links above this member's head.
func (c *Closer) mayHaveDeliveredLock(peer int) bool {
	for sender := range c.senders {
		if own := &c.senders[sender]; len(own.Locks)+len(own.sealed.Locks) > 0 && !c.deniesLinksAbove(peer, sender, own.Head.Height) {
			return true
		}
	}
	return false
}

// deniesLinksAbove reports whether the status of peer states that it has delivered no link of sender above height.
// A member that has not rejoined states no Heights, and lists all links above its heads as missing.
func (c *Closer) deniesLinksAbove(peer, sender int, height uint64) bool {
	status := c.peers[peer].status
	if status == nil || status.Reason != ReasonRecovery {
		return false
	} else if status.Heights != nil {
		return status.Heights[sender] <= height
	}
	return !status.IsSearching && slices.ContainsFunc(status.MissingLinks, func(loss evidence.Loss) bool {
		return loss.Epoch == c.Roster.Epoch && loss.Sender == c.Roster.Members[sender].Name &&
			loss.After.Height <= height && loss.LastHeight == evidence.MaxSequence
	})
}
