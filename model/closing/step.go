package closing

import (
	"fmt"
	"math/bits"
)

// step is one action of one honest member.
type step struct {
	action string
	member int
	ballot uint8
	value  value
	// peers has the bit of each honest member that answers a rejoin.
	peers uint
}

func (s step) String() string {
	switch {
	case s.ballot > 0:
		return fmt.Sprintf("member %d: %s %s in ballot %d", s.member, s.action, s.value, s.ballot)
	case s.peers > 0:
		return fmt.Sprintf("member %d: %s from the members %b", s.member, s.action, s.peers)
	}
	return fmt.Sprintf("member %d: %s", s.member, s.action)
}

// visitor receives a step and the state after it.
type visitor func(taken step, next *state)

// visitSuccessors calls visit for each enabled step.
func (s *state) visitSuccessors(config *Config, visit visitor) {
	if config.HasFirstRelease && !s.isUpgraded {
		s.visitUpgrades(config, visit)
		return
	}
	for index := range config.getHonestCount() {
		apply := func(taken step, update func(next *state, m *member)) {
			next := *s
			update(&next, &next.members[index])
			if taken.member = index; next != *s {
				visit(taken, &next)
			}
		}
		if s.members[index].isRejoining {
			s.applyRejoins(config, index, apply)
			continue
		}
		s.applyEpochSteps(config, &s.members[index], apply)
		s.applyBallotSteps(config, &s.members[index], apply)
		s.applyRestarts(config, apply)
	}
}

type applier func(taken step, update func(next *state, m *member))

func (s *state) applyEpochSteps(config *Config, current *member, apply applier) {
	apply(step{action: "certify the link"}, func(_ *state, m *member) {
		if m.claimsLock && m.isSealed && config.Mutation != ForgetCertifiedClaim {
			m.sealedHeight = 1
		}
		m.height, m.claimsLock = 1, false
	})
	if current.claimsLock && s.canReleaseClaim(config, config.LiarCount) {
		apply(step{action: "release the claim"}, func(_ *state, m *member) { m.claimsLock = false })
	}
	if !current.isSealed {
		apply(step{action: "seal"}, func(_ *state, m *member) { m.isSealed, m.sealedHeight = true, m.height })
	}
	if current.height == 1 && !s.isDelivered && (!current.isSealed || config.Mutation == ConfirmAfterSeal) {
		apply(step{action: "confirm the link"}, func(next *state, m *member) {
			m.hasConfirmed = true
			next.isDelivered = next.hasQuorum(config, func(voter *member) bool { return voter.hasConfirmed })
		})
	}
}

// acceptsValue is the prepare rule. justification is a prepare certificate of proposed, or has ballot 0.
// isVouched is true if f+1 members claim the link as an inherited lock.
func (m *member) acceptsValue(config *Config, proposed value, justification prepared, isVouched bool) bool {
	isJustified := justification.ballot > 0
	isHeld := proposed.getHeight() <= m.height || config.Mutation == PrepareWithoutLink ||
		isVouched || isJustified && config.Mutation != RequireLinkWithCertificate
	isCovered := isJustified || (proposed.getHeight() >= m.sealedHeight || config.Mutation == IgnoreSealedHeight) &&
		(proposed.getHeight() == 1 || !m.claimsLock || config.Mutation == IgnoreInheritedLock)
	isUnlocked := justification.ballot >= m.lock.ballot
	switch config.Mutation {
	case IgnoreLock:
		isUnlocked = true
	case NeverUnlock:
		isUnlocked = m.lock.ballot == 0 || m.lock.value == proposed
	case UnlockByOlderBallot:
		isUnlocked = m.lock.ballot == 0 || justification.ballot > 0
	}
	return isHeld && isCovered && isUnlocked
}

func (m *member) adoptCertificate(certificate prepared) {
	if certificate.ballot > m.best.ballot {
		m.best = certificate
	}
}

func (s *state) applyBallotSteps(config *Config, current *member, apply applier) {
	if !current.isSealed {
		return
	}
	for proposed := range value(valueCount) {
		justifications := []prepared{{}}
		for ballot := uint8(1); int(ballot) <= config.BallotCount; ballot++ {
			if certificate := (prepared{ballot, proposed}); s.isPrepared(config, certificate) {
				justifications = append(justifications, certificate)
				s.applyCommit(config, current, certificate, apply)
			}
		}
		for ballot := max(s.expiredBallot+1, current.lastPrepared+1, current.lastBallot); int(ballot) <= config.BallotCount; ballot++ {
			for _, justification := range justifications {
				if !current.acceptsValue(config, proposed, justification, s.isVouched(config, config.LiarCount)) {
					continue
				}
				apply(step{action: "prepare", ballot: ballot, value: proposed}, func(_ *state, m *member) {
					m.adoptCertificate(justification)
					m.lastBallot, m.lastPrepared, m.prepares = ballot, ballot, m.prepares|getVoteBit(ballot, proposed)
				})
			}
		}
	}
}

func (s *state) applyCommit(config *Config, current *member, certificate prepared, apply applier) {
	ballot, committed := certificate.ballot, certificate.value
	isInOrder := ballot >= current.lastBallot || config.Mutation == CommitAfterLaterPrepare
	isNew := ballot > s.expiredBallot && current.commits&getVoteBit(ballot, committed) == 0
	if isNew && isInOrder {
		apply(step{action: "commit", ballot: ballot, value: committed}, func(_ *state, m *member) {
			m.adoptCertificate(certificate)
			m.lock, m.lastBallot, m.commits = certificate, max(m.lastBallot, ballot), m.commits|getVoteBit(ballot, committed)
		})
	}
}

func (s *state) applyRestarts(config *Config, apply applier) {
	restartMember := func(m *member) {
		m.isRejoining, m.lock, m.sealedHeight, m.lastBallot, m.lastPrepared = true, prepared{}, 0, 0, 0
		m.claimsLock = false
	}
	if int(s.restartCount) < config.RestartCount {
		apply(step{action: "restart"}, func(next *state, m *member) {
			next.restartCount++
			restartMember(m)
		})
	}
	faultCount := config.LiarCount
	for _, other := range s.members {
		if other.isWiped {
			faultCount++
		}
	}
	if int(s.wipeCount) < config.WipeCount && faultCount < config.getFaultBound() {
		apply(step{action: "restart with an empty disk"}, func(next *state, m *member) {
			next.wipeCount++
			restartMember(m)
			m.isWiped, m.height, m.isSealed, m.best = true, 0, false, prepared{}
		})
	}
}

// applyRejoins offers each smallest set of answers. The liars give the rest of the q-1.
func (s *state) applyRejoins(config *Config, index int, apply applier) {
	for peers := range uint(1) << config.getHonestCount() {
		if peers&(1<<index) == 0 && bits.OnesCount(peers) == config.getQuorumSize()-1-config.LiarCount {
			apply(step{action: "rejoin", peers: peers}, func(next *state, m *member) { next.rejoinMember(config, m, peers) })
		}
	}
}

func (s *state) rejoinMember(config *Config, m *member, peers uint) {
	if config.Mutation != SkipRestartWait {
		s.expireVotes(m)
	}
	for index, peer := range s.members {
		if peers&(1<<index) == 0 {
			continue
		}
		if config.Mutation != RejoinWithoutLink {
			m.height, m.hasReadyLock = max(m.height, peer.height), m.hasReadyLock || peer.hasReadyLock
		}
		if config.Mutation != RejoinWithoutSeal {
			m.isSealed = m.isSealed || peer.isSealed
		}
		if config.Mutation != RejoinWithoutLock {
			m.adoptCertificate(peer.best)
		}
	}
	m.isRejoining, m.isWiped, m.lock = false, false, m.best
	m.claimsLock = m.hasReadyLock && m.height == 0
	if m.isSealed {
		m.sealedHeight = m.height
	}
}

// expireVotes is the wait of one block lifetime: it ends every block and ballot that m has voted in.
func (s *state) expireVotes(m *member) {
	highestBallot := uint8(bits.Len16(uint16(m.prepares|m.commits))+valueCount-1) / valueCount
	s.expiredBallot = max(s.expiredBallot, highestBallot)
	if m.hasConfirmed {
		for index := range s.members {
			s.members[index].hasConfirmed = false
		}
	}
}
