package epoch

import (
	"bytes"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// ballot is the only ballot in which the member still signs.
type ballot struct {
	// expiry names the ballot. It starts one block lifetime earlier.
	expiry           evidence.Time
	hasProposed      bool
	hasRequestedTips bool
	// hasFailed is true if the links of the proposal could not be stored.
	hasFailed bool
	// prepared is the proposal that the member has prepared, or nil.
	prepared     *Proposal
	hasCommitted bool
}

// heldVote is a vote, or nothing, and whether its signature is known to be valid.
type heldVote struct {
	*Vote
	isVerified bool
}

func (p *peerState) getVote(phase Phase) *heldVote {
	if phase == PhaseCommit {
		return &p.commit
	}
	return &p.prepare
}

// computeBallotInterval returns the time between the ballots that this member joins. It doubles after each block
// lifetime, up to one, for a slow network. Every member joins the ballots of the longest interval.
func (c *Closer) computeBallotInterval() time.Duration {
	const maxDoublingCount = 3
	lifetime := c.Roster.Limits.BlockLifetime
	return lifetime >> maxDoublingCount << min((c.now.Counter-c.sealedAt)/lifetime, maxDoublingCount)
}

// canSign has the bounds of a vote on a block: all signatures of a ballot fall within one block lifetime.
func (c *Closer) canSign() bool {
	now, expiry := c.now.Time, c.ballot.expiry
	return c.senders != nil && c.now.HasTime && now.Latest < expiry && expiry <= now.Earliest.Add(c.Roster.Limits.BlockLifetime)
}

func (c *Closer) advanceBallot() {
	if c.report == nil || c.decision != nil {
		return
	}
	now, interval := c.now.Time.Earliest, evidence.Time(c.computeBallotInterval())
	if expiry := (now - now%interval).Add(c.Roster.Limits.BlockLifetime); c.now.HasTime && expiry > c.ballot.expiry {
		c.startBallot(expiry, now%interval < interval/4)
	}
	// In the first quarter of a ballot, the members hear each other's tickets, chains and certificates.
	elapsed := now - c.ballot.expiry.Add(-c.Roster.Limits.BlockLifetime)
	if c.canSign() && elapsed >= interval/8 && !c.ballot.hasRequestedTips {
		c.ballot.hasRequestedTips = true
		if c.cycle.stage == stageMerge {
			c.requestMissingTips()
		} else {
			c.requestRetainedChains()
		}
		if c.sendStoredRivals(); c.peers[c.Self].status.Reason == ReasonRecovery {
			c.prepareRecovery()
		}
	}
	if c.canSign() && elapsed >= interval/4 {
		c.prepareProposal()
		c.retainFirstProposal()
		c.commitProposal()
	}
	c.collectDecision()
}

// startBallot draws a ticket only if the others can hear of it before they choose a proposer.
func (c *Closer) startBallot(expiry evidence.Time, isInTime bool) {
	c.ballot = ballot{expiry: expiry}
	for sender := range c.senders {
		own := &c.senders[sender]
		own.proposed, own.isRequested, own.proposerInventories = Chain{}, false, nil
	}
	c.advanceCycle()
	c.requestMissingInventories()
	status := &Status{Ballot: expiry}
	if isInTime && c.canSign() {
		status.Ticket = c.Lottery.DrawTicket(computeTerm(expiry))
	}
	c.sendStatus(status)
}

// computeTerm returns a term of the lottery that no election of a relay reaches.
func computeTerm(expiry evidence.Time) uint64 { return 1<<63 | uint64(expiry) }

// findProposer returns the member with the lowest valid ticket of the ballot, or nil.
func (c *Closer) findProposer() *peerState {
	for {
		var lowest *peerState
		for index := range c.peers {
			peer := &c.peers[index]
			if status := peer.status; status != nil && status.Ballot == c.ballot.expiry && status.Ticket != nil &&
				(lowest == nil || bytes.Compare(status.Ticket.Output[:], lowest.status.Ticket.Output[:]) < 0) {
				lowest = peer
			}
		}
		if lowest == nil {
			return nil
		}
		if lowest.isTicketValid || c.Lottery.VerifyTicket(computeTerm(c.ballot.expiry), lowest.status.Ticket) {
			lowest.isTicketValid = true
			return lowest
		}
		member := lowest.status.Ticket.Member
		lowest.status = nil
		c.recordStatus(member)
	}
}

func (c *Closer) prepareProposal() {
	// A ballot needs a quorum anyway. On slow hosts, members that chose among fewer tickets would prepare different proposals.
	if c.ballot.prepared != nil || c.ballot.hasFailed || c.countParticipants() < c.Roster.GetQuorumSize() {
		return
	}
	proposer := c.findProposer()
	if proposer == &c.peers[c.Self] && !c.ballot.hasProposed {
		if proposal := c.buildProposal(); proposal != nil {
			c.ballot.hasProposed, proposer.proposal = true, proposal
			c.sendMessage(AllPeers, proposal)
		}
	}
	if proposer == nil || proposer.proposal == nil || !c.acceptsProposal(proposer.status.Ticket.Member, proposer.proposal) {
		return
	}
	if c.ballot.hasFailed = !c.storeChains(proposer.proposal.Terms.Heads) || !c.keepAbandonedLocks(proposer.proposal); !c.ballot.hasFailed {
		if c.ballot.prepared = proposer.proposal; proposer.proposal.Certificate == nil && c.isRecovering() {
			c.diagnosis.lossClaimants = c.listClaimants()
		}
		c.castVote(PhasePrepare, BuildPrepareBlock(c.Roster, c.ballot.prepared.Terms, c.ballot.expiry))
	}
}

// buildProposal returns nil while the terms of a recovery are unknown.
func (c *Closer) buildProposal() *Proposal {
	proposal := &Proposal{Ballot: c.ballot.expiry, Report: *c.report}
	if c.isRecovering() && !c.report.hasPreparedRecovery() {
		return c.buildRecoveryProposal()
	} else if proposal.Certificate != nil {
		return proposal
	}
	proposal.Terms = &evidence.ClosingTerms{
		Successor: proposal.Successor.Roster.GetDigest(), Heads: c.proposeHeads(), Pins: c.listPins(),
	}
	if !c.abandonUndecidedForks(proposal) {
		return nil
	}
	return proposal
}

func (c *Closer) countParticipants() (count int) {
	for index := range c.peers {
		if status := c.peers[index].status; status != nil && status.Ballot == c.ballot.expiry {
			count++
		}
	}
	return count
}

// acceptsProposal is the prepare rule. A prepare certificate shows that the terms cover the sealed locks of a quorum,
// and so every link that any member can deliver, and that honest members hold their heads.
func (c *Closer) acceptsProposal(proposer int, proposal *Proposal) bool {
	switch {
	case proposal.Ballot != c.ballot.expiry:
		return false
	case c.isRecovering() && !proposal.hasPreparedRecovery():
		return c.acceptsRecovery(proposal)
	case proposal.GetBallot() < c.lockedBallot:
		return false
	case proposal.Certificate != nil:
		return true
	}
	abandoned := c.listAbandonedSenders(proposal)
	return (abandoned != nil || c.acceptsSuccessor(&proposal.Report)) && c.acceptsPins(proposal.Terms.Pins) &&
		c.acceptsHeads(proposer, proposal.Terms.Heads, abandoned...)
}

// acceptsSuccessor is the prepare rule for the successor of a proposal without a certificate, at a member that is not recovering.
// An upgrade would void a signed successor.
func (c *Closer) acceptsSuccessor(proposed *Report) bool {
	successor := proposed.Successor.Roster
	return !successor.IsRecovery() && len(successor.Losses) == 0 &&
		(proposed.getReason() >= c.report.getReason() || !c.provesStayingHosts(c.report))
}

func (c *Closer) commitProposal() {
	prepared := c.ballot.prepared
	if prepared == nil || c.ballot.hasCommitted {
		return
	}
	certificate := c.collectCertificate(PhasePrepare, BuildPrepareBlock(c.Roster, prepared.Terms, c.ballot.expiry))
	if certificate == nil {
		return
	}
	c.adoptReport(&Report{Successor: prepared.Successor, Terms: prepared.Terms, Certificate: certificate})
	c.ballot.hasCommitted, c.lockedBallot = true, c.ballot.expiry
	c.castVote(PhaseCommit, c.Roster.BuildClosingBlock(prepared.Terms, c.ballot.expiry))
}

// collectDecision needs no trusted time, so late commit votes count.
func (c *Closer) collectDecision() {
	report := c.report
	if report.Certificate == nil || c.countVotes(PhaseCommit, report.GetBallot()) < c.Roster.GetQuorumSize() {
		return
	}
	if certificate := c.collectCertificate(PhaseCommit, c.Roster.BuildClosingBlock(report.Terms, report.GetBallot())); certificate != nil {
		adopted := *report.Successor
		adopted.PreviousClosing = &evidence.Closing{ClosingTerms: *report.Terms, Certificate: certificate}
		c.decision = &adopted
	}
}

// BuildPrepareBlock returns the block that a prepare vote for terms signs, in the ballot with expiry.
func BuildPrepareBlock(roster *evidence.Roster, terms *evidence.ClosingTerms, expiry evidence.Time) evidence.BlockHeader {
	return evidence.BlockHeader{Expiry: expiry, Entries: []evidence.Digest{roster.ComputeClosingDigest(evidence.TagClosingPrepare, terms)}}
}

func (c *Closer) castVote(phase Phase, block evidence.BlockHeader) {
	vote := &Vote{Phase: phase, Ballot: block.Expiry, Vote: evidence.Vote{Voter: c.Self, Interval: c.now.Time}}
	vote.BlockDigest = c.Roster.ComputeBlockDigest(&block)
	c.Roster.SignVote(vote.BlockDigest, &vote.Vote, c.Signer)
	*c.peers[c.Self].getVote(phase) = heldVote{Vote: vote, isVerified: true}
	c.sendMessage(AllPeers, vote)
}

func (c *Closer) countVotes(phase Phase, ballot evidence.Time) (count int) {
	for index := range c.peers {
		if held := c.peers[index].getVote(phase); held.Vote != nil && held.Ballot == ballot {
			count++
		}
	}
	return count
}

// collectCertificate returns exactly a quorum of valid votes on block, or nil. It discards the invalid ones.
func (c *Closer) collectCertificate(phase Phase, block evidence.BlockHeader) *evidence.Certificate {
	blockDigest, quorumSize := c.Roster.ComputeBlockDigest(&block), c.Roster.GetQuorumSize()
	var votes []evidence.Vote
	for index := 0; index < len(c.peers) && len(votes) < quorumSize; index++ {
		held := c.peers[index].getVote(phase)
		if held.Vote == nil || held.BlockDigest != blockDigest {
			continue
		}
		if held.isVerified || c.Roster.VerifySignature(c.Roster.BuildVoteCheck(blockDigest, &held.Vote.Vote)) {
			held.isVerified, votes = true, append(votes, held.Vote.Vote)
		} else {
			*held = heldVote{}
		}
	}
	if len(votes) < quorumSize {
		return nil
	}
	return c.Roster.NewCertificate(block, votes)
}
