package model

// Property is a statement that holds in every reachable state.
type Property string

// The properties that the checker verifies.
const (
	// Agreement: all ready certificates and deliveries lie on one chain.
	Agreement Property = "agreement"
	// EchoUniqueness: no two conflicting batches, and no two opening entries of one number, have echo certificates.
	EchoUniqueness Property = "echo uniqueness"
	// NoFalseEquivocation: an honest sender never signs two entries that prove equivocation.
	NoFalseEquivocation Property = "no false equivocation"
	// Completeness: the heads of any q rejoined members, each read at any time after a delivery, include that link.
	Completeness Property = "completeness"
	// Totality: if the sender and the Byzantine voters fall silent, further voters stop for good within the
	// fault bound, and every unsaved vote and certificate is lost, the others deliver what any honest node has.
	Totality Property = "totality"
	// NoDeadlock: if the faults stop, the Byzantine voters fall silent and every unsaved vote and
	// certificate is lost, an honest or repaired sender gets a new batch delivered everywhere.
	// The exception is a sender with two stamps that a rejoin found, or that are locked and that no certificate decides,
	// and a Byzantine sender that has filled its window.
	NoDeadlock Property = "no deadlock"
)

// satisfiesProperty reports whether property holds in s.
func (s *state) satisfiesProperty(config *Config, property Property) bool {
	switch property {
	case Agreement:
		decided := s.readyCertified | s.delivered
		return decided&^s.links[decided.getLast()].chain == 0
	case EchoUniqueness:
		return !containsPair(s.echoCertified, func(first, second uint8) bool {
			return s.hasBatchConflict(first, second) ||
				(s.isOpening(first) && s.isOpening(second) && s.links[first].incarnation == s.links[second].incarnation)
		})
	case NoFalseEquivocation:
		return config.IsSenderByzantine ||
			(!containsPair(s.getAll(), s.hasBatchConflict) && !containsPair(s.readySigned, s.hasReadyConflict))
	case Completeness:
		return s.satisfiesCompleteness(config)
	case Totality:
		return s.satisfiesTotality(config)
	default:
		recovering := s.stopFaults()
		return recovering.runRecovery(config)
	}
}

func (s *state) satisfiesCompleteness(config *Config) bool {
	for index := range s.delivered.iterateIndexes() {
		lagging := s.selectVoters(func(v *voter) bool { return v.missedLinks.containsIndex(index) })
		if lagging.getSize()+config.ByzantineCount >= config.getQuorumSize() {
			return false
		}
	}
	return true
}

// satisfiesTotality runs a recovery for each set of voters that may stop for good.
func (s *state) satisfiesTotality(config *Config) bool {
	if s.delivered == newSet(root) {
		return true
	}
	lost := s.selectVoters(func(v *voter) bool { return v.hasLostState })
	for stopped := range config.getVoters() + 1 {
		if config.ByzantineCount+(stopped|lost).getSize() > config.getFaultBound() || (config.OmitsStops && stopped != 0) {
			continue
		}
		recovering, running := s.stopFaults(), config.getVoters()&^stopped
		if !recovering.rejoinAndCatchUp(config, running) || s.delivered&^recovering.confirmHead(config, running) != 0 {
			return false
		}
	}
	return true
}
