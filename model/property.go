package model

// Property is a statement that holds in every reachable state.
type Property string

// The properties that the checker verifies.
const (
	// Agreement: all ready certificates lie on one chain.
	Agreement Property = "agreement"
	// EchoUniqueness: no two conflicting batches, and no two opening entries of one number, have echo certificates.
	EchoUniqueness Property = "echo uniqueness"
	// NoFalseEquivocation: an honest sender never signs two entries that prove equivocation.
	NoFalseEquivocation Property = "no false equivocation"
	// NoDeadlock: if the faults stop, the Byzantine voters fall silent and every unsaved vote and
	// certificate is lost, an honest or repaired sender gets a new batch delivered everywhere.
	// The exception is a sender with two stamps that a rejoin found, or that are locked and that no delivery decides.
	NoDeadlock Property = "no deadlock"
)

// maxReopenCount bounds the opening entries that a recovery may take.
const maxReopenCount = 3

// satisfiesProperty reports whether property holds in s.
func (s *state) satisfiesProperty(config *Config, property Property) bool {
	switch property {
	case Agreement:
		return s.readyCertified&^s.links[s.readyCertified.getLast()].chain == 0
	case EchoUniqueness:
		return !containsPair(s.echoCertified, func(first, second uint8) bool {
			return s.hasBatchConflict(first, second) ||
				(s.isOpening(first) && s.isOpening(second) && s.links[first].incarnation == s.links[second].incarnation)
		})
	case NoFalseEquivocation:
		return config.IsSenderByzantine ||
			(!containsPair(s.getAll(), s.hasBatchConflict) && !containsPair(s.readySigned, s.hasReadyConflict))
	default:
		recovering := s.stopFaults()
		return recovering.runRecovery(config)
	}
}

// stopFaults returns the part of s that recovery can rely on.
func (s *state) stopFaults() state {
	stopped := state{history: s.history, readySigned: s.readySigned, senderTip: s.senderTip}
	for index, current := range s.voters {
		current.releasedLocks = 0
		stopped.voters[index] = voter{disk: current.disk, isRejoining: current.isRejoining}
	}
	return stopped
}

// runRecovery runs the protocol without faults until a new batch is delivered, and reports whether one is.
func (s *state) runRecovery(config *Config) bool {
	table, voters := rules{config, &s.history}, s.voters[:config.getVoterCount()]
	if hasTwoStamps := s.rejoinAndCatchUp(config); hasTwoStamps {
		return true
	}
	if config.IsSenderByzantine {
		s.signOpening(config, &emptyDisk, 0)
	}
	newLinks := ^s.getAll()
	for reopenCount := 0; reopenCount <= maxReopenCount; {
		tip := uint8(s.senderTip)
		pending := s.getSenderChain() &^ voters[0].delivered
		if pending == 0 {
			if newLinks.containsIndex(tip) && !s.isOpening(tip) {
				return true
			}
			s.senderTip = uint16(s.appendBatch(tip, 1))
			continue
		}
		// Links of earlier incarnations are delivered as ancestors of the opening entry.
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
			for index := range voters {
				table.deliverLink(&voters[index].disk, next)
			}
		}
	}
	return false
}

// rejoinAndCatchUp completes all rejoins and equalizes the heads. It reports
// whether the voters then hold conflicting ready locks above the head, or a proof of a fork.
func (s *state) rejoinAndCatchUp(config *Config) (hasTwoStamps bool) {
	table, voters := rules{config, &s.history}, s.voters[:config.getVoterCount()]
	var delivered, locks set
	for index := range voters {
		delivered |= voters[index].delivered
		for peer := 1; peer <= config.getAnswerCount() && voters[index].isRejoining; peer++ {
			table.mergeAnswer(&voters[index].disk, &voters[(index+peer)%len(voters)].disk)
		}
	}
	for index := range voters {
		table.deliverLink(&voters[index].disk, delivered.getLast())
		hasTwoStamps = hasTwoStamps || voters[index].forkIncarnation != 0
		for locked := range voters[index].readyLocks.iterateIndexes() {
			if s.shareChain(locked, delivered.getLast()) {
				locks |= newSet(locked)
			}
		}
	}
	return config.IsSenderByzantine && (hasTwoStamps || containsPair(locks, s.hasReadyConflict))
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
			refused.readyLocks |= d.readyLocks | d.delivered
		}
	}
	return acceptCount, refused
}
