package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/merkle"
)

// minStragglerWait covers the scheduling delays of members on a fast network.
const minStragglerWait = 5 * time.Millisecond

// phase names the responses that an attempt is collecting.
type phase uint8

const (
	phaseNonces phase = iota
	phaseReadings
	phaseVotes
)

// attempt is a round that this node is opening.
type attempt struct {
	id uint64
	// waitsForAll is true if the attempt gives stragglers the whole timeout.
	waitsForAll bool

	phase phase
	// startedAt and deadline delimit the phase. The deadline moves earlier once hasEnough.
	startedAt, deadline time.Duration
	hasEnough           bool
	// enoughAt is when hasEnough became true, and nonceWait how long the nonce phase lasted beyond that.
	enoughAt, nonceWait time.Duration
	// isAwaited is indexed by member, and true until the member's response in this phase is admitted.
	// Readings are awaited only from participants.
	isAwaited []bool

	// participants and leaves are parallel. usableCount counts the participants without a faulty verdict.
	participants []int
	leaves       []evidence.Digest
	usableCount  int
	// hasOmittedMembers is true if the nonce phase ended without the nonce of a reachable member.
	hasOmittedMembers bool

	nonceRoot, roundID evidence.Digest
	readings           []evidence.Reading

	bundle  *evidence.Bundle
	subject Subject
	votes   []evidence.BundleVote
}

func (n *Node) openRound(now time.Duration) {
	n.counters.OpenedRounds++
	n.attempt = &attempt{id: n.config.Random.Uint64(), waitsForAll: n.schedule.takeFullWait(), isAwaited: make([]bool, len(n.members))}
	n.startPhase(n.attempt, phaseNonces, now)
	for peer := range n.members {
		member := &n.members[peer]
		member.isSilent, member.owesNonce = member.owesNonce, member.isReachable
	}
	n.broadcastMessage(&OpenMessage{AttemptID: n.attempt.id})
}

func (n *Node) startPhase(attempt *attempt, next phase, now time.Duration) {
	attempt.phase, attempt.hasEnough, attempt.startedAt = next, false, now
	attempt.deadline = now + n.getPhaseTimeout()*time.Duration(1+min(n.schedule.failureCount, 1))
	for peer := range attempt.isAwaited {
		attempt.isAwaited[peer] = next != phaseReadings || !attempt.isAwaited[peer]
	}
}

// admitResponse admits one response from each member in each phase.
func (a *attempt) admitResponse(peer int) bool {
	isAwaited := a.isAwaited[peer]
	a.isAwaited[peer] = false
	return isAwaited
}

func (n *Node) handleNonce(peer int, nonce *NonceMessage, now time.Duration) {
	n.members[peer].owesNonce, n.members[peer].isSilent = false, false
	attempt := n.attempt
	if attempt == nil || attempt.id != nonce.AttemptID || attempt.phase != phaseNonces || !attempt.admitResponse(peer) {
		return
	}
	attempt.participants, attempt.leaves = append(attempt.participants, peer), append(attempt.leaves, hashNonce(nonce.Nonce))
	if !n.members[peer].assessment.getStatus(now).Verdict.IsFaulty() {
		attempt.usableCount++
	}
}

func (a *attempt) acceptsReading(roundID evidence.Digest) bool {
	return a != nil && a.phase == phaseReadings && a.roundID == roundID
}

func (n *Node) admitReading(peer int, message *ReadingMessage) ([]evidence.SignatureCheck, bool) {
	if message.Reading.Member != peer || !n.attempt.acceptsReading(message.RoundID) || !n.attempt.admitResponse(peer) {
		return nil, false
	}
	return []evidence.SignatureCheck{n.config.Roster.GetReadingCheck(message.RoundID, &message.Reading)}, true
}

func (n *Node) handleReading(message *ReadingMessage) {
	if n.attempt.acceptsReading(message.RoundID) {
		n.attempt.readings = append(n.attempt.readings, message.Reading)
	}
}

// findVotingAttempt returns the attempt that is collecting votes for subject, or nil.
func (n *Node) findVotingAttempt(subject Subject) *attempt {
	for _, attempt := range []*attempt{n.attempt, n.slowAttempt} {
		if attempt != nil && attempt.phase == phaseVotes && attempt.subject == subject {
			return attempt
		}
	}
	return nil
}

func (n *Node) admitVote(peer int, vote *VoteMessage) ([]evidence.SignatureCheck, bool) {
	attempt := n.findVotingAttempt(vote.Subject)
	if attempt == nil || !attempt.admitResponse(peer) {
		return nil, false
	}
	return n.config.Roster.GetBundleVoteChecks(vote.Tag, attempt.bundle,
		[]evidence.BundleVote{{Member: peer, Signature: vote.Signature}}), true
}

func (n *Node) handleVote(peer int, vote *VoteMessage, now time.Duration) {
	attempt := n.findVotingAttempt(vote.Subject)
	if attempt == nil {
		return
	}
	attempt.votes = append(attempt.votes, evidence.BundleVote{Member: peer, Signature: vote.Signature})
	if attempt == n.slowAttempt && n.sendCertificate(attempt, now) {
		n.slowAttempt = nil
	}
}

// advanceAttempt ends the current phase if its responses are complete or its deadline has passed.
func (n *Node) advanceAttempt(now time.Duration) {
	switch n.attempt.phase {
	case phaseNonces:
		n.advanceNonces(now)
	case phaseReadings:
		n.advanceReadings(now)
	case phaseVotes:
		n.advanceVotes(now)
	}
}

// limitStragglerWait shortens the deadline, because the phase has the responses that it needs.
func (n *Node) limitStragglerWait(now time.Duration) {
	attempt := n.attempt
	wait := min(minStragglerWait+n.getRoundWorkTime()/4+2*(now-attempt.startedAt), n.getStragglerTimeout())
	// On slow links the members without a nonce in this round could not afford rounds of their own.
	if attempt.waitsForAll || attempt.phase == phaseNonces && n.getTransferTime() > 0 {
		wait = n.getStragglerTimeout() * time.Duration(1+min(n.schedule.failureCount, 2))
	}
	if attempt.waitsForAll && attempt.phase == phaseNonces {
		wait = max(wait, n.getStragglerTimeout()*time.Duration(1+min(n.schedule.omissionCount, 2)))
	}
	if limit := n.schedule.nonceWaitLimit; attempt.phase == phaseNonces && limit > 0 {
		wait = min(wait, limit)
	}
	attempt.hasEnough, attempt.enoughAt, attempt.deadline = true, now, min(attempt.deadline, now+wait)
}

// awaitsReachableMember reports whether a reachable member has not responded in this phase.
func (n *Node) awaitsReachableMember(includesSilent bool) bool {
	for peer, isAwaited := range n.attempt.isAwaited {
		if isAwaited && n.members[peer].isReachable && (includesSilent || !n.members[peer].isSilent) {
			return true
		}
	}
	return false
}

func (n *Node) advanceNonces(now time.Duration) {
	attempt, agreementSize := n.attempt, n.config.Roster.GetAgreementSize()
	count := len(attempt.participants)
	if !attempt.hasEnough && count >= agreementSize && (attempt.waitsForAll || attempt.usableCount >= agreementSize) {
		n.limitStragglerWait(now)
	}
	// On slow links a nonce can be in a queue for longer than the interval between two attempts.
	if n.awaitsReachableMember(!attempt.hasEnough || n.getTransferTime() > 0) && now < attempt.deadline {
		return
	}
	attempt.hasOmittedMembers = n.awaitsReachableMember(true)
	if attempt.hasEnough {
		attempt.nonceWait = now - attempt.enoughAt
	}
	if count < agreementSize {
		n.failAttempt(now)
		return
	}
	attempt.nonceRoot = merkle.ComputeRoot(attempt.leaves)
	attempt.roundID = n.config.Roster.ComputeRoundID(n.config.Self, attempt.nonceRoot)
	n.startPhase(attempt, phaseReadings, now)
	for index, path := range merkle.ComputePaths(attempt.leaves) {
		n.sendMessage(attempt.participants[index], &PathMessage{LeafIndex: uint16(index), LeafCount: uint16(count), Path: path})
	}
}

// advanceReadings waits for stragglers too: that does not widen the round, and gives them a verdict.
func (n *Node) advanceReadings(now time.Duration) {
	attempt, roster := n.attempt, n.config.Roster
	if !attempt.hasEnough && len(attempt.readings) >= roster.GetAgreementSize() {
		if _, hasTime := roster.IntersectReadings(attempt.readings); hasTime {
			n.limitStragglerWait(now)
		}
	}
	if len(attempt.readings) < len(attempt.participants) && now < attempt.deadline {
		return
	}
	if len(attempt.readings) >= roster.GetAgreementSize() {
		// A bundle that yields no time gets no votes, but tells every operator which sources are faulty.
		slices.SortFunc(attempt.readings, func(left, right evidence.Reading) int { return cmp.Compare(left.Member, right.Member) })
		attempt.bundle = roster.SignBundle(n.config.Self, attempt.nonceRoot, attempt.readings, n.config.Signer)
		n.disseminateMessage(&BundleMessage{Bundle: attempt.bundle})
	}
	if !attempt.hasEnough {
		n.failAttempt(now)
		return
	}
	n.startVotePhase(attempt, evidence.TagBundleEcho, now)
}

func (n *Node) startVotePhase(attempt *attempt, tag evidence.Tag, now time.Duration) {
	n.startPhase(attempt, phaseVotes, now)
	attempt.subject, attempt.votes = Subject{Tag: tag, BundleDigest: attempt.bundle.Digest}, nil
}

// sendCertificate sends the votes of attempt once they are a quorum, and reports whether that has finished the round.
func (n *Node) sendCertificate(attempt *attempt, now time.Duration) bool {
	if len(attempt.votes) < n.config.Roster.GetQuorumSize() {
		return false
	}
	slices.SortFunc(attempt.votes, func(left, right evidence.BundleVote) int { return cmp.Compare(left.Member, right.Member) })
	n.disseminateMessage(&CertificateMessage{Subject: attempt.subject, Votes: attempt.votes})
	if attempt.subject.Tag == evidence.TagBundleReady {
		return true
	}
	n.recordEchoTime(now - attempt.startedAt)
	n.startVotePhase(attempt, evidence.TagBundleReady, now)
	return false
}

func (n *Node) advanceVotes(now time.Duration) {
	attempt := n.attempt
	if !n.sendCertificate(attempt, now) {
		if now >= attempt.deadline {
			// Late votes still finish the round.
			n.slowAttempt = attempt
			n.failAttempt(now)
		}
		return
	}
	if attempt.hasOmittedMembers && !attempt.waitsForAll && n.getTransferTime() == 0 && !n.isBusy() {
		n.schedule.requestFullWaits(1)
	}
	if !attempt.waitsForAll {
		n.schedule.omissionCount = 0
	}
	n.raiseNonceWaitLimit()
	n.attempt = nil
	// The retry stands only if this node refuses its own round: adoptRound replaces it.
	n.scheduleRetry(now)
}

func (n *Node) failAttempt(now time.Duration) {
	n.counters.FailedRounds++
	n.redrawNonceWaitLimit()
	n.recordOmission()
	canImprove := n.attempt.hasOmittedMembers && !n.attempt.waitsForAll || n.schedule.nonceWaitLimit > 0
	n.attempt = nil
	n.schedule.requestFullWaits(fullWaitsAfterFailure)
	if canImprove && !n.isBusy() {
		n.schedule.openAt = now
	} else {
		n.scheduleRetry(now)
	}
}
