package model

// maxReopenCount bounds the opening entries that a recovery may take.
const maxReopenCount = 3

// stopFaults returns the part of s that recovery can rely on.
func (s *state) stopFaults() state {
	stopped := state{history: s.history, readySigned: s.readySigned, senderTip: s.senderTip, delivered: s.delivered}
	for index, current := range s.voters {
		current.releasedLocks = 0
		stopped.voters[index] = voter{disk: current.disk, isRejoining: current.isRejoining, hasLostState: current.hasLostState}
	}
	return stopped
}

// runRecovery runs the protocol without faults until a new batch is delivered, and reports whether one is.
func (s *state) runRecovery(config *Config) bool {
	voters := config.getVoters()
	if !s.rejoinAndCatchUp(config, voters) {
		return false
	}
	if config.IsSenderByzantine {
		if s.isSelfBlocked(config) {
			return true
		}
		s.signOpening(config, &emptyDisk, 0)
	}
	newLinks := ^s.getAll()
	for reopenCount := 0; reopenCount <= maxReopenCount; {
		tip := uint8(s.senderTip)
		pending := s.getSenderChain() &^ s.voters[0].certified
		if pending == 0 {
			if newLinks.containsIndex(tip) && !s.isOpening(tip) {
				return s.confirmHead(config, voters).containsIndex(tip)
			}
			s.senderTip = uint16(s.appendBatch(tip, 1))
			continue
		}
		// Links of earlier incarnations are certified as ancestors of the opening entry.
		next := (pending &^ s.links[s.links[s.links[tip].opening].parent].chain).getFirst()
		acceptCount, refused := s.collectVotes(config, next)
		switch {
		case acceptCount < config.getQuorumSize() && refused == disk{}:
			return false
		case acceptCount < config.getQuorumSize():
			s.signOpening(config, &refused, s.getSenderChain())
			reopenCount++
		case !s.readySigned.containsIndex(next):
			s.readySigned |= newSet(next)
		default:
			s.spreadCertificate(config, voters, next)
		}
	}
	return false
}

// rejoinAndCatchUp completes the rejoins of the running voters and equalizes their heads.
// It reports false if a rejoin cannot complete.
func (s *state) rejoinAndCatchUp(config *Config, running set) bool {
	table := rules{config, &s.history}
	rejoining := running & s.selectVoters(func(v *voter) bool { return v.isRejoining })
	for index := range rejoining.iterateIndexes() {
		for peer, answerCount := index, 0; answerCount < config.getAnswerCount(); {
			if peer = (peer + 1) % maxVoterCount; running.containsIndex(peer) {
				table.mergeAnswer(&s.voters[index].disk, &s.voters[peer].disk)
				answerCount++
			}
		}
	}
	var certified set
	for index := range running.iterateIndexes() {
		certified |= s.voters[index].certified
	}
	s.spreadCertificate(config, running, certified.getLast())
	if config.Mutation == DeliverUnconfirmed || config.Mutation == FillWindow {
		s.resubmitLocks(config, running)
	}
	canConfirm := (running &^ rejoining).getSize() >= config.getQuorumSize()
	return config.Mutation != AwaitHeadDelivery || canConfirm || certified&^s.delivered == 0
}

func (s *state) spreadCertificate(config *Config, running set, link uint8) {
	for index := range running.iterateIndexes() {
		rules{config, &s.history}.certifyLink(&s.voters[index].disk, link)
	}
}

// resubmitLocks sends every locked ready entry to the running voters. The protocol as designed does not rely
// on it. It gives a mutation its best chance, so that a counterexample is one that no resubmission repairs.
func (s *state) resubmitLocks(config *Config, running set) {
	for link := range s.getLocks(running).iterateIndexes() {
		acceptCount := 0
		for index := range running.iterateIndexes() {
			if (rules{config, &s.history}).acceptReady(&s.voters[index].disk, link) {
				acceptCount++
			}
		}
		if acceptCount >= config.getQuorumSize() {
			s.spreadCertificate(config, running, link)
		}
	}
}

func (s *state) getLocks(voters set) (locks set) {
	for index := range voters.iterateIndexes() {
		locks |= s.voters[index].readyLocks
	}
	return locks
}

// confirmHead submits the confirmation of the running voters' common head, and returns the links that they deliver.
func (s *state) confirmHead(config *Config, running set) set {
	chain := s.voters[running.getFirst()].certified
	confirmCount := 0
	for index := range running.iterateIndexes() {
		if (rules{config, &s.history}).getConfirmableLinks(&s.voters[index].disk).containsIndex(chain.getLast()) {
			confirmCount++
		}
	}
	if confirmCount < config.getQuorumSize() {
		return newSet(root)
	}
	return chain
}

// isSelfBlocked reports whether, after rejoinAndCatchUp, a Byzantine sender has left
// conflicting ready locks, a proof of a fork, or a full window.
func (s *state) isSelfBlocked(config *Config) bool {
	locks := s.getLocks(config.getVoters())
	for index := range locks.iterateIndexes() {
		if !(rules{config, &s.history}).fitsWindow(&s.voters[0].disk, s.links[index].chain, 1) {
			return true
		}
	}
	return containsPair(locks, s.hasReadyConflict) || s.selectVoters(func(v *voter) bool { return v.forkIncarnation != 0 }) != 0
}

// collectVotes sends a link's subject, or its ready entry if signed, to all honest voters.
// refused is the union of the refusals that justify a reopening.
func (s *state) collectVotes(config *Config, index uint8) (acceptCount int, refused disk) {
	for voterIndex := range config.getVoterCount() {
		d := &s.voters[voterIndex].disk
		var isAccepted bool
		if s.readySigned.containsIndex(index) {
			isAccepted = rules{config, &s.history}.acceptReady(d, index)
		} else {
			isAccepted = s.echoSubject(config, d, index)
		}
		if isAccepted {
			acceptCount++
		} else if s.justifiesReopening(config, d) {
			refused.promises |= d.promises
			refused.readyLocks |= d.readyLocks | d.certified
		}
	}
	return acceptCount, refused
}
