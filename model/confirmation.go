package model

// A confirmation changes nothing on a voter's disk, and an earlier delivery can only make Totality and Completeness
// harder to satisfy. Every voter therefore confirms as early as it may, and a link counts as delivered as soon
// as the evidence for it can exist. No recovery uses that evidence, since its only holder may lose it.

// getConfirmableLinks returns the links that a rejoined voter confirms.
func (r rules) getConfirmableLinks(d *disk) set {
	head := d.certified.getLast()
	switch {
	case r.Mutation == ConfirmReadyLock:
		return d.certified | d.readyLocks
	case r.Mutation == ConfirmOnlyAtPromise && r.links[head].incarnation < r.getPromise(d),
		r.Mutation == ConfirmOnlyUnforked && r.isForked(d, head):
		return 0
	default:
		return d.certified
	}
}

// getImpliedLinks returns the links that the ready certificate of the link at index delivers
// without a confirmation: each of its voters had a head at most WindowSize links below it.
func (r rules) getImpliedLinks(index uint8) set {
	distance := r.WindowSize
	if distance == 0 {
		return 0
	}
	if r.Mutation == ImplyOneLinkMore {
		distance--
	}
	for range distance {
		index = r.links[index].parent
	}
	return r.links[index].chain
}

// deliverLinks casts every possible confirmation, and extends s.delivered.
func (s *state) deliverLinks(config *Config) {
	table, voters := rules{config, &s.history}, s.voters[:config.getVoterCount()]
	for index := range voters {
		if !voters[index].isRejoining {
			voters[index].confirmations |= table.getConfirmableLinks(&voters[index].disk)
		}
		if config.Mutation == DeliverUnconfirmed {
			s.delivered |= voters[index].certified
		}
	}
	requiredCount := config.getQuorumSize() - config.ByzantineCount
	if config.Mutation == CountFewConfirmations {
		requiredCount--
	}
	for link := range (s.readySigned &^ s.delivered).iterateIndexes() {
		if s.selectVoters(func(v *voter) bool { return v.confirmations.containsIndex(link) }).getSize() >= requiredCount {
			s.delivered |= s.links[link].chain
		}
		if s.readyCertified.containsIndex(link) {
			s.delivered |= table.getImpliedLinks(link)
		}
	}
	for index := range voters {
		voters[index].confirmations &^= s.delivered
	}
}

// recordMissedLinks reads the head of every rejoined voter, for Completeness.
func (s *state) recordMissedLinks(config *Config) {
	for index := range config.getVoterCount() {
		if current := &s.voters[index]; !current.isRejoining || config.Mutation == ReadRejoiningHead {
			current.missedLinks |= s.delivered &^ current.certified
		}
	}
}
