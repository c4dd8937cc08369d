package model

import "fmt"

type stepKind uint8

const (
	echoLink stepKind = iota
	adoptLink
	readyLink
	deliverLink
	certifyInThreePhases
	syncDisk
	sealVoter
	copyDisk
	losePower
	restartWiped
	restartFromBackup
	mergeAnswer
	restartQuery
	finishRejoin
	stepKindCount
)

var stepNames = [stepKindCount]string{
	"echoes", "adopts", "readies", "delivers", "certifies in three phases", "syncs", "seals", "copies its disk", "loses power",
	"restarts wiped", "restarts from its backup", "merges the answer of voter", "restarts its query", "finishes its rejoin",
}

// step is one transition of voter. operand is a link, or the peer of mergeAnswer.
type step struct {
	kind           stepKind
	voter, operand int
	round          uint8
}

func (s step) String() string {
	text := fmt.Sprintf("voter %d %s", s.voter, stepNames[s.kind])
	switch {
	case s.round > 0:
		return fmt.Sprintf("%s link %d at round %d", text, s.operand, s.round)
	case s.kind == mergeAnswer:
		return fmt.Sprint(text, " ", s.operand)
	}
	return text
}

// AppendSteps appends the messages and faults that can reach a voter. The voter may refuse an echo or a ready.
func (r *rules) AppendSteps(steps []step, s *state) []step {
	for index := range r.voterCount {
		steps = r.appendFaultSteps(r.appendLinkSteps(steps, s, index), s, index)
	}
	return steps
}

func appendIf(steps []step, isEnabled bool, added step) []step {
	if isEnabled {
		return append(steps, added)
	}
	return steps
}

func (r *rules) appendLinkSteps(steps []step, s *state, index int) []step {
	v := &s.voters[index]
	for link := range r.Parents {
		for round := uint8(1); round <= infiniteRound; round++ {
			steps = appendIf(steps, s.certificates[link]&newSet(round) != 0, step{adoptLink, index, link, round})
			steps = appendIf(steps, r.isVoting(v) && s.expiredRound < round && round <= r.RoundCount, step{echoLink, index, link, round})
			steps = appendIf(steps, !r.isReadyEager() && r.isVoting(v) && r.isReadyRound(s, round), step{readyLink, index, link, round})
		}
		steps = appendIf(steps, r.HasDeliveries && s.delivered.containsIndex(link), step{deliverLink, index, link, infiniteRound})
		steps = appendIf(steps, r.IsUpgrade && index == 0, step{certifyInThreePhases, index, link, infiniteRound})
	}
	return steps
}

func (r *rules) appendFaultSteps(steps []step, s *state, index int) []step {
	v := &s.voters[index]
	for peer := range r.voterCount {
		excluded := v.answered | newSet(index)
		if r.Mutation != CountLateAnswers {
			excluded |= v.restarted
		}
		steps = appendIf(steps, v.isRejoining && !excluded.containsIndex(peer), step{mergeAnswer, index, peer, 0})
	}
	answerCount := v.answered.getSize() + r.ByzantineCount
	if r.Mutation == CountOneAnswerFewer {
		answerCount++
	}
	faultCount := r.countVoters(s, func(other *voter) bool { return other.isRejoining || other == v })
	canWipe := s.wipeCount < r.WipeCount && faultCount <= r.faultBound
	for kind, isEnabled := range [...]bool{
		syncDisk: v.locks != v.disk, sealVoter: r.HasSeals && !v.isRejoining && !v.isSealed,
		copyDisk: r.HasBackups && canWipe && v.backup == rounds{}, losePower: r.HasPowerLoss,
		restartWiped: canWipe, restartFromBackup: canWipe && v.backup != rounds{},
		restartQuery: v.restarted != 0, finishRejoin: v.isRejoining && answerCount >= r.quorumSize-1,
	} {
		steps = appendIf(steps, isEnabled, step{kind: stepKind(kind), voter: index})
	}
	return steps
}

func (r *rules) isVoting(v *voter) bool {
	return !v.isRejoining && (!v.isSealed || r.Mutation == VoteAfterSeal)
}

// isReadyEager reports whether a voter casts every possible ready after each step.
// That loses no execution without restarts, since a ready then disables no step.
func (r *rules) isReadyEager() bool { return !r.HasPowerLoss && r.WipeCount == 0 }

func (r *rules) isReadyRound(s *state, round uint8) bool {
	if r.IsUpgrade {
		return round == infiniteRound
	}
	return round <= r.RoundCount && (round > s.expiredRound || r.Mutation == ReadyInExpiredRound)
}

// ApplyStep leaves s unchanged if the voter refuses next.
func (r *rules) ApplyStep(s *state, next step) {
	switch v := &s.voters[next.voter]; next.kind {
	case echoLink:
		if !r.acceptsEcho(v, next.operand, next.round) {
			return
		}
		r.castEcho(s, v, next.operand, next.round)
	case readyLink:
		if !r.acceptsReady(v, next.operand, next.round) {
			return
		}
		r.castReady(s, v, next.operand, next.round)
	case adoptLink, deliverLink:
		r.adoptCertificate(&v.locks, next.operand, next.round)
		if r.Mutation != LockWithoutPayloads {
			v.payloads |= r.chains[next.operand]
		}
		for link := range r.Parents {
			if r.Mutation == ForgetOutrankedEchoes && next.kind == deliverLink && r.conflicts[next.operand].containsIndex(link) {
				v.echoes[link] = 0
			}
		}
	case certifyInThreePhases:
		// The three-phase protocol certifies no two conflicting links.
		for link := range r.Parents {
			if s.certificates[link] != 0 && r.conflicts[next.operand].containsIndex(link) {
				return
			}
		}
		s.certificates[next.operand] = newSet(next.round)
	default:
		r.applyFaultStep(s, v, next)
	}
	r.updateDerivedState(s, &s.voters[next.voter])
}

func (r *rules) applyFaultStep(s *state, v *voter, next step) {
	switch next.kind {
	case syncDisk:
		v.disk = v.locks
	case sealVoter:
		v.isSealed, v.sealedLinks, v.disk = true, v.locks.getLinks(), v.locks
	case copyDisk:
		v.backup = v.disk
	case losePower:
		r.restartVoter(s, next.voter)
	case restartWiped, restartFromBackup:
		if v.disk = (rounds{}); next.kind == restartFromBackup {
			v.disk = v.backup
		}
		v.payloads, v.isSealed, v.isRejoining = v.disk.getLinks(), false, r.Mutation != TrustNonEmptyDisk || v.disk == rounds{}
		s.wipeCount++
		r.restartVoter(s, next.voter)
	case mergeAnswer:
		r.mergeAnswer(v, &s.voters[next.operand])
		v.answered |= newSet(next.operand)
	case restartQuery:
		v.answered, v.restarted = 0, 0
	default:
		v.disk, v.isRejoining, v.answered, v.restarted = v.locks, false, 0, 0
		if v.isSealed && r.Mutation != CoverNoMergedLocks {
			v.sealedLinks = v.locks.getLinks()
		}
		if r.Mutation == DateLocksAtRejoin {
			v.missedLinks |= s.delivered
		}
	}
}

// mergeAnswer merges the locks of peer, which need not have synced them.
func (r *rules) mergeAnswer(v, peer *voter) {
	answer := peer.locks
	for link, round := range v.locks {
		if r.Mutation == MergeNoLocks || r.Mutation == MergeNoRounds && round > 0 {
			answer[link] = 0
		}
	}
	v.payloads |= peer.payloads
	r.mergeLocks(&v.locks, v.payloads, answer)
	v.isSealed = v.isSealed || peer.isSealed && r.Mutation != MergeNoSeal
}

// castEcho records the echoes of link and of its ancestors.
func (r *rules) castEcho(s *state, v *voter, link int, round uint8) {
	v.lastVoteRound = max(v.lastVoteRound, round)
	for ; link >= 0; link = r.Parents[link] {
		v.echoes[link] = max(v.echoes[link], round)
		v.echoVotes[link] |= newSet(round)
		if r.countVoters(s, func(other *voter) bool { return other.echoVotes[link]&newSet(round) != 0 }) >= r.quorumSize {
			s.certificates[link] |= newSet(round)
			if r.Mutation == DeliverOnEchoes {
				s.delivered |= r.chains[link]
			}
		}
	}
}

// castReady joins the verdict, the sync and the vote. A later sync is this step and another sync,
// and a power loss before the vote is an execution without this step.
func (r *rules) castReady(s *state, v *voter, link int, round uint8) {
	if r.Mutation != ReadyBeforeSync {
		v.disk = v.locks
	}
	v.lastVoteRound = max(v.lastVoteRound, round)
	if r.Mutation == MixReadyRounds {
		round = 1
	}
	v.readyVotes[link] |= newSet(round)
	voteCount := r.countVoters(s, func(other *voter) bool { return other.readyVotes[link]&newSet(round) != 0 })
	if voteCount >= r.quorumSize || voteCount == r.quorumSize-1 && r.Mutation == CountFewReadies {
		for ancestor := range r.Parents {
			if r.HasRivalDates && (r.chains[link] &^ s.delivered).containsIndex(ancestor) {
				s.deliveryRounds[ancestor] = round
			}
		}
		s.delivered |= r.chains[link]
	}
}

// restartVoter erases the volatile state, and expires each round in which the voter may have voted.
func (r *rules) restartVoter(s *state, voterIndex int) {
	v := &s.voters[voterIndex]
	v.locks, v.echoes, v.sealedLinks, v.answered, v.restarted = v.disk, rounds{}, 0, 0, 0
	if v.isSealed {
		v.sealedLinks = v.locks.getLinks()
	}
	if r.Mutation != SkipExpiryWait {
		s.expiredRound = max(s.expiredRound, v.lastVoteRound)
	}
	expiredRounds := newSet(s.expiredRound)<<1 - 1
	for index := range r.voterCount {
		peer := &s.voters[index]
		if index != voterIndex && peer.isRejoining {
			peer.restarted |= newSet(voterIndex)
		}
		if peer.lastVoteRound <= s.expiredRound {
			peer.lastVoteRound = 0
		}
		for link := range r.Parents {
			peer.echoVotes[link] &^= expiredRounds
			peer.readyVotes[link] &^= expiredRounds
			if peer.echoes[link] <= s.expiredRound {
				peer.echoes[link] = 0
			}
		}
	}
	if r.IsUpgrade {
		s.expiredRound = 0 // The confirmations in flight have expired, but a later block can repeat them.
	}
}

// updateDerivedState follows a step of changed. It evicts payloads, erases what decides no
// later step, and records the prepares and answers that are possible now.
func (r *rules) updateDerivedState(s *state, changed *voter) {
	for round := uint8(1); r.isReadyEager() && r.isVoting(changed) && round <= infiniteRound; round++ {
		for link := range r.Parents {
			if r.isReadyRound(s, round) && r.acceptsReady(changed, link, round) {
				r.castReady(s, changed, link, round)
			}
		}
	}
	r.pruneVoter(changed)
	if r.HasSeals {
		s.closings |= r.findPreparedHeads(s, false)
	}
	delivered := s.delivered
	for head := range r.Parents {
		if s.closings.containsIndex(head) {
			delivered |= r.chains[head]
		}
	}
	for index := range r.voterCount {
		v := &s.voters[index]
		if (!v.isRejoining || r.Mutation == AnswerBeforeRejoin) && (!v.isSealed || r.Mutation == AnswerWhileSealed) {
			v.missedLinks |= delivered &^ v.locks.getLinks()
		}
		if !r.HasPowerLoss && s.wipeCount == r.WipeCount {
			v.lastVoteRound, v.backup = 0, rounds{}
		}
		for link := range r.Parents {
			if v.echoVotes[link] &^= s.certificates[link]; s.delivered.containsIndex(link) {
				v.readyVotes[link] = 0
			}
		}
	}
}

func (r *rules) pruneVoter(v *voter) {
	if !r.HasPowerLoss {
		v.disk = v.locks
	}
	if !r.isVoting(v) {
		v.echoes = rounds{}
	}
	pinned := v.locks.getLinks()
	if r.Mutation != CoverOutrankedLocks {
		v.sealedLinks &= pinned
	}
	if r.Mutation != EvictBeforeSync {
		pinned |= v.disk.getLinks()
	}
	v.payloads &= pinned
}
