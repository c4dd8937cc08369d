package model

// findHighestLink returns the link of links that an opening continues from: by incarnation, then length.
func (r rules) findHighestLink(links set) uint8 {
	computeRank := func(index uint8) int {
		if r.Mutation == ReopenFromLongest {
			return r.links[index].chain.getSize()
		}
		return int(r.links[index].incarnation)*maxLinkCount + r.links[index].chain.getSize()
	}
	highest := uint8(root)
	for index := range links.iterateIndexes() {
		if computeRank(index) > computeRank(highest) {
			highest = index
		}
	}
	return highest
}

// selectPredecessor returns the highest ready entry of known and ownChain.
func (s *state) selectPredecessor(config *Config, known *disk, ownChain set) uint8 {
	return rules{config, &s.history}.findHighestLink((known.readyLocks | known.certified | ownChain) & s.readySigned)
}

// canExtend reports whether an honest sender signs a link after parent while faults continue. It leaves the
// last link of the window to runRecovery: its backoff before that link outlasts every period of faults.
func (s *state) canExtend(config *Config, parent uint8) bool {
	reservedCount := 1
	if config.Mutation == FillWindow {
		reservedCount = 0
	}
	return config.WindowSize == 0 || (s.links[parent].chain&^s.delivered).getSize()+reservedCount < config.WindowSize
}

// signOpening starts an incarnation above the promises of known and the links of ownChain,
// after the highest ready entry of the two.
func (s *state) signOpening(config *Config, known *disk, ownChain set) {
	locks := known.readyLocks | known.certified | ownChain
	parent, incarnation := s.selectPredecessor(config, known, ownChain), uint8(0)
	for index := range (locks | known.promises).iterateIndexes() {
		incarnation = max(incarnation, s.links[index].incarnation+1)
	}
	if config.Mutation == OmitNonce {
		for index := range s.getAll().iterateIndexes() {
			if s.isOpening(index) && s.links[index].parent == parent && s.links[index].incarnation == incarnation {
				s.senderTip = uint16(index)
				return
			}
		}
	}
	s.senderTip = uint16(s.appendOpening(parent, incarnation))
}

// getSenderChain returns the links that the honest sender's process builds on.
func (s *state) getSenderChain() set { return s.links[s.senderTip].chain }

// justifiesReopening reports whether a refusal shows another opening entry at or above
// the sender's number, or a lock off its chain.
func (s *state) justifiesReopening(config *Config, refusal *disk) bool {
	tip := &s.links[s.senderTip]
	for opening := range (refusal.promises &^ newSet(tip.opening)).iterateIndexes() {
		incarnation := s.links[opening].incarnation
		if incarnation > tip.incarnation || (incarnation == tip.incarnation && config.Mutation != IgnoreEqualNumber) {
			return true
		}
	}
	return (refusal.readyLocks|refusal.certified)&^tip.chain != 0 && config.Mutation != IgnoreOffChainLocks
}

// signReadies signs every ready entry that the sender can sign. Signing early loses no
// behavior: the scheduler can delay the entry, or the last vote of its echo certificate.
func (s *state) signReadies(config *Config) {
	candidates := s.getSenderChain()
	if config.IsSenderByzantine {
		candidates = s.getAll()
	}
	for index := range (candidates &^ s.readySigned).iterateIndexes() {
		if s.echoCertified.containsIndex(s.links[index].subject) && s.isChainSigned(s.links[index].parent) {
			s.readySigned |= newSet(index)
		}
	}
}
