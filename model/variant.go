package model

// This file holds three changes to the protocol that are candidates for fewer cycles.
// journal/confirmation-model.md states their rules.

// Variant selects changes to the protocol. Each one includes those before it.
type Variant uint8

const (
	// UniqueStamp makes a link a function of its subject. Anyone with the echo certificate can build its ready entry.
	UniqueStamp Variant = iota + 1
	// SingleLock replaces the set of ready locks, their release and the fork proofs by one lock: the entry of the highest rank.
	SingleLock
	// GroupBallot delivers on a ready certificate. The group finishes a stuck chain with a ballot, which adds no link.
	GroupBallot
)

// Mutations of the variants.
const (
	OmitBallots           Mutation = "the group only resubmits its locks"
	EchoUnfinishedRound   Mutation = "an opening is echoed before the ballot of its round is certified"
	OpenInUnfinishedRound Mutation = "the sender opens in a round whose ready certificate it lacks"
	BallotNeedsRoom       Mutation = "a ballot takes a link of the window"
	LockBallotAsLink      Mutation = "a ballot is locked with the rank of its last link"
	ReadHeadWithoutLock   Mutation = "completeness reads heads and not locks"
)

// roundSize splits an incarnation number: number/roundSize is the group's round. The round's first number is its ballot's.
const roundSize = 32

func (h *history) getRound(index uint8) uint8 { return h.links[index].incarnation / roundSize }

func (h *history) isBallot(index uint8) bool { return h.links[index].incarnation%roundSize == 0 }

// getTip returns the last link of the chain that a link or a ballot proposes.
func (h *history) getTip(index uint8) uint8 { return h.links[index].chain.getLast() }

// selectHigher returns the entry with the higher number, and then with the longer chain.
func (r rules) selectHigher(current, other uint8) uint8 {
	if r.computeRank(other) > r.computeRank(current) {
		return other
	}
	return current
}

// raiseLock applies the echo certificate of the link or ballot at index.
func (r rules) raiseLock(d *disk, index uint8) {
	r.raisePromise(d, r.links[index].opening)
	if r.Mutation == LockBallotAsLink {
		index = r.getTip(index)
	}
	d.lock = uint16(r.selectHigher(uint8(d.lock), index))
}

// echoJustified reports whether the voter echoes an opening entry or a ballot, whose justification has an echo certificate.
func (r rules) echoJustified(d *disk, index uint8) bool {
	entry, addedCount := &r.links[index], 1
	if r.isBallot(index) && r.Mutation != BallotNeedsRoom {
		addedCount = 0
	}
	isRoundOpen := r.isBallot(index) || uint16(r.getRound(index)) <= d.finishedRound || r.Mutation == EchoUnfinishedRound
	isJustified := r.computeRank(entry.justification) >= r.computeRank(uint8(d.lock)) || r.Mutation == EchoOpeningIgnoringLocks
	isPromisable := entry.incarnation > r.getPromise(d) || d.promises == newSet(index)
	if !isRoundOpen || !isJustified || !isPromisable || !r.fitsWindow(d, r.links[entry.parent].chain, addedCount) {
		return false
	}
	r.raisePromise(d, index)
	return true
}

// acceptRanked reports whether the voter accepts a link or a ballot that has an echo certificate. No lock can forbid it.
func (r rules) acceptRanked(d *disk, index uint8) bool {
	if r.links[index].incarnation < r.getPromise(d) && r.Mutation != AcceptReadyBelowPromise {
		return false
	}
	r.raiseLock(d, index)
	return true
}

// certifyRanked applies the ready certificate of a link or a ballot.
func (r rules) certifyRanked(d *disk, index uint8) {
	d.certified |= r.links[index].chain
	d.finishedRound = max(d.finishedRound, uint16(r.getRound(index)))
	r.raiseLock(d, index)
	r.dropObsoleteLocks(d)
}

// listNumbers returns the incarnation numbers that Byzantine senders and leaders use.
func (c *Config) listNumbers() (numbers []uint8) {
	for number := uint8(2); number <= c.MaxIncarnation; number++ {
		numbers = append(numbers, number)
	}
	for round := uint8(1); round <= c.MaxRound; round++ {
		numbers = append(numbers, round*roundSize, round*roundSize+1)
	}
	return numbers
}

// getNextBallotNumber returns the number of the ballot of the round after the promise of d.
func (r rules) getNextBallotNumber(d *disk) uint8 { return (r.getPromise(d)/roundSize + 1) * roundSize }

// runBallot runs one round with an honest leader, if a running voter has an uncertified lock or
// an unfinished round. A Byzantine sender stays active, and tries to outbid the ballot.
func (s *state) runBallot(config *Config, running set) {
	table, isStuck := rules{config, &s.history}, false
	var highest, number uint8
	for index := range running.iterateIndexes() {
		d := &s.voters[index].disk
		highest, number = table.selectHigher(highest, uint8(d.lock)), max(number, table.getNextBallotNumber(d))
		isStuck = isStuck || s.links[d.lock].chain&^d.certified != 0 || uint16(table.getPromise(d)/roundSize) > d.finishedRound
	}
	if !isStuck {
		return
	}
	hasQuorum := func(vote func(*disk, uint8) bool, entry uint8) bool {
		acceptCount := 0
		for index := range running.iterateIndexes() {
			if vote(&s.voters[index].disk, entry) {
				acceptCount++
			}
		}
		return acceptCount >= config.getQuorumSize()
	}
	if config.Mutation != OmitBallots {
		if config.IsSenderByzantine {
			hasQuorum(table.echoJustified, s.appendOpening(highest, number+1))
		}
		if highest = s.appendOpening(highest, number); !hasQuorum(table.echoJustified, highest) {
			return
		}
		s.readySigned |= newSet(highest)
	}
	if hasQuorum(table.acceptReady, highest) {
		s.spreadCertificate(config, running, highest)
	}
}

// spreadFinishedRound passes the ready certificate of the highest finished round to the running voters.
func (s *state) spreadFinishedRound(config *Config, running set) {
	var finishedRound uint16
	if config.Mutation != OpenInUnfinishedRound {
		// An honest sender attaches that of its own round.
		finishedRound = uint16(s.getRound(uint8(s.senderTip)))
	}
	for index := range running.iterateIndexes() {
		finishedRound = max(finishedRound, s.voters[index].finishedRound)
	}
	for index := range running.iterateIndexes() {
		s.voters[index].finishedRound = finishedRound
	}
}

// getDecidedLinks returns the chains of all ready certificates.
func (s *state) getDecidedLinks() (decided set) {
	for index := range s.readyCertified.iterateIndexes() {
		decided |= s.links[index].chain
	}
	return decided
}
