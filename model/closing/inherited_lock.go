package closing

// The first release delivered a link on its ready certificate. Its only holder may never upgrade, and the sender may never return,
// so the members that have upgraded know the link only as a ready lock. No member loses its disk in these executions.

// visitUpgrades offers each number of honest members that have locked the link when the first release stops.
func (s *state) visitUpgrades(config *Config, visit visitor) {
	for lockCount := range config.getHonestCount() + 1 {
		next := state{isUpgraded: true}
		for index := range config.getHonestCount() {
			next.members[index] = member{hasReadyLock: index < lockCount, isRejoining: true}
		}
		next.isDelivered = next.hasQuorum(config, func(m *member) bool { return m.hasReadyLock })
		visit(step{action: "upgrade with all members", member: lockCount}, &next)
	}
}

// countRejoined counts the honest members that have rejoined and for which isCounted holds.
func (s *state) countRejoined(config *Config, isCounted func(*member) bool) (count int) {
	for index := range config.getHonestCount() {
		if m := &s.members[index]; !m.isRejoining && isCounted(m) {
			count++
		}
	}
	return count
}

// canReleaseClaim reports whether f+1 members, liarCount of them liars, say that they lack the link.
// Every rejoin restores a link that the first release has delivered, so an honest one among them proves that it has not.
func (s *state) canReleaseClaim(config *Config, liarCount int) bool {
	count := liarCount + s.countRejoined(config, func(m *member) bool { return m.height == 0 && !m.claimsLock })
	switch config.Mutation {
	case ReleaseOnOneDenial:
		return count > 0
	case NeverReleaseClaim:
		return false
	}
	return count > config.getFaultBound()
}

// isVouched reports whether f+1 members, liarCount of them liars, have claimed the lock.
func (s *state) isVouched(config *Config, liarCount int) bool {
	count := liarCount + s.countRejoined(config, func(m *member) bool { return m.claimsLock })
	return count > config.getFaultBound() || count > 0 && config.Mutation == TrustOneClaim
}

// settleClaims returns s after the honest members have rejoined, have the certified link if one has, and have heard each other.
func (s *state) settleClaims(config *Config) state {
	settled, allPeers := *s, uint(1)<<config.getHonestCount()-1
	for index := range config.getHonestCount() {
		m := &settled.members[index]
		if m.height = s.getMaxHeight(); m.isRejoining && config.HasFirstRelease {
			settled.rejoinMember(config, m, allPeers)
		}
	}
	isReleased := s.getMaxHeight() > 0 || settled.canReleaseClaim(config, 0)
	for index := range settled.members {
		settled.members[index].claimsLock = settled.members[index].claimsLock && !isReleased
	}
	return settled
}
