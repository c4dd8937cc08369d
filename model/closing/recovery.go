package closing

import (
	"fmt"
	"math/bits"
)

// The model of a recovery has four members, one sender and a tree of epochs. A ballot is two atomic steps, since
// Checker covers its interleavings. One unit of time permits one sequence.

const (
	groupSize, groupFaultBound, groupQuorumSize = 4, 1, 3
	maxEpochCount                               = 6
)

// RecoveryConfig bounds the executions of a RecoveryChecker.
type RecoveryConfig struct {
	// HasLiar makes the last member Byzantine: it signs everything, and reports any state.
	// HasLeftOutMember makes it keep its disk at each restore, and puts it into restore_without.
	// HasIntactMember makes the last awaited member keep its disk at each restore.
	HasLiar, HasLeftOutMember, HasIntactMember bool
	// RestoreCount bounds the restores of the group, and WipeCount those of one member.
	LinkCount, RestoreCount, WipeCount, PowerLossCount uint8
	Mutation                                           Mutation
}

// The mutations of a recovery.
const (
	VoteAfterRestore       Mutation = "vote in the restored epoch"
	UseFixedStride         Mutation = "floor is a fixed stride above the head"
	IgnoreSequenceLimit    Mutation = "accept a sequence above the time"
	TrustEveryRecovery     Mutation = "count as intact in a recovery that precedes the start"
	TrustNoRecovery        Mutation = "stay lost in a recovery that follows the start"
	RecoverWithQuorum      Mutation = "recover without the answers of all"
	SealOnOneStatement     Mutation = "seal on one loss statement"
	RecoverAtFirstStart    Mutation = "count an empty directory as restored"
	ClearLostStateAtAnswer Mutation = "clear the lost state once all have answered"
	IgnoreLossReports      Mutation = "vote on n-q+1 claims although more than f members report a restore"
	IgnoreAbsentMembers    Mutation = "vote on a copy with n-q+1 claims before all have answered"
)

type directoryState uint8

const (
	directoryEmpty directoryState = iota
	directoryIntact
	directoryRestored
)

type phase uint8

const (
	phaseRejoining phase = iota
	phaseVoting
	phaseRecovering
)

// directory is a member's durable state. prepared is the epoch that its prepare certificate names, or 0.
type directory struct {
	epoch, height, prepared uint8
	state                   directoryState
	isSealed                bool
}

type process struct {
	directory
	phase     phase
	startedAt uint8
}

// epochNode is an epoch that has a prepare certificate. Epoch 0 is the first.
type epochNode struct {
	// floor equals preparedAt, except in a mutation.
	parent, floor, preparedAt uint8
	// statements has the bit of each honest member that has ever signed a loss statement in this epoch.
	statements uint8
}

type recoveryState struct {
	members [groupSize]process
	backups [groupSize]directory
	epochs  [maxEpochCount]epochNode
	// issued has the bit of each sequence that a quorum has ever certified.
	issued                                               uint32
	now, lastEpoch                                       uint8
	backupCount, restoreCount, wipeCount, powerLossCount uint8
	violated                                             Property
}

func (c *RecoveryConfig) countLiars() int {
	if c.HasLiar {
		return 1
	}
	return 0
}

// countAwaited returns the number of honest members that are not in restore_without. They have the lowest indexes.
func (c *RecoveryConfig) countAwaited() int {
	if c.HasLiar || c.HasLeftOutMember {
		return groupSize - 1
	}
	return groupSize
}

// selectMembers returns the bits of the honest members for which isSelected holds.
func (s *recoveryState) selectMembers(config *RecoveryConfig, isSelected func(*process) bool) (selected uint8) {
	for index := range groupSize - config.countLiars() {
		if isSelected(&s.members[index]) {
			selected |= 1 << index
		}
	}
	return selected
}

func (s *recoveryState) updateMembers(selected uint8, update func(*process)) {
	for index := range s.members {
		if selected&(1<<index) != 0 {
			update(&s.members[index])
		}
	}
}

// listQuorums returns the subsets of candidates that are a quorum together with the liar.
func (c *RecoveryConfig) listQuorums(candidates uint8) (quorums []uint8) {
	for subset := range uint8(1 << groupSize) {
		if subset&^candidates == 0 && bits.OnesCount8(subset)+c.countLiars() >= groupQuorumSize {
			quorums = append(quorums, subset)
		}
	}
	return quorums
}

type recoveryApplier func(taken step, update func(next *recoveryState))

func (s *recoveryState) applySteps(config *RecoveryConfig, apply recoveryApplier) {
	s.applyFaults(config, apply)
	for epoch := range s.lastEpoch + 1 {
		s.applyCertification(config, epoch, apply)
		s.applyClosing(config, epoch, apply)
	}
	for index, m := range s.members[:groupSize-config.countLiars()] {
		for _, peers := range config.listQuorums(s.selectMembers(config, func(peer *process) bool { return peer.epoch == m.epoch })) {
			for claim := range directoryState(1 + 2*config.countLiars()) {
				if m.phase != phaseVoting && peers&(1<<index) != 0 {
					apply(step{action: "rejoin", member: index, peers: uint(peers)}, func(next *recoveryState) {
						next.rejoinMember(config, index, peers, claim)
					})
				}
			}
		}
		for _, peer := range s.members {
			for epoch := peer.epoch; epoch > 0; epoch = s.epochs[epoch].parent {
				if s.epochs[epoch].parent == m.epoch {
					apply(step{action: "adopt", member: index}, func(next *recoveryState) { next.members[index].adoptEpoch(epoch) })
				}
			}
		}
	}
}

func (m *process) adoptEpoch(epoch uint8) {
	m.directory, m.phase = directory{epoch: epoch, state: m.state}, phaseRejoining
}

// applyFaults offers one backup of all members, and then a later one of member 0.
func (s *recoveryState) applyFaults(config *RecoveryConfig, apply recoveryApplier) {
	restoreMembers := func(next *recoveryState, count int) {
		next.now++
		for index := range count {
			next.members[index] = process{directory: s.backups[index], startedAt: next.now}
			next.members[index].state = directoryRestored
		}
	}
	if s.backupCount < 2 && s.restoreCount < config.RestoreCount {
		apply(step{action: "back up"}, func(next *recoveryState) {
			for index := range []int{groupSize, 1}[s.backupCount] {
				next.backups[index] = s.members[index].directory
				next.backups[index].state = directoryEmpty
			}
			next.backupCount++
		})
	}
	if s.restoreCount < config.RestoreCount {
		apply(step{action: "restore the group"}, func(next *recoveryState) {
			next.restoreCount++
			restoredCount := config.countAwaited()
			if config.HasIntactMember {
				restoredCount--
			}
			restoreMembers(next, restoredCount)
		})
	}
	if s.wipeCount < config.WipeCount {
		apply(step{action: "restore"}, func(next *recoveryState) {
			next.wipeCount++
			restoreMembers(next, 1)
		})
	}
	if s.powerLossCount < config.PowerLossCount {
		apply(step{action: "restart the group"}, func(next *recoveryState) {
			next.now, next.powerLossCount = s.now+1, s.powerLossCount+1
			next.updateMembers(1<<groupSize-1, func(m *process) { m.phase, m.startedAt = phaseRejoining, next.now })
		})
	}
}

func (s *recoveryState) findMaxHeight(selected uint8) (height uint8) {
	s.updateMembers(selected, func(m *process) { height = max(height, m.height) })
	return height
}

// applyCertification lets the time pass that the voters require for the next sequence.
func (s *recoveryState) applyCertification(config *RecoveryConfig, epoch uint8, apply recoveryApplier) {
	if bits.OnesCount32(s.issued) == int(config.LinkCount) {
		return
	}
	isVoter := func(m *process) bool { return m.epoch == epoch && m.phase == phaseVoting && !m.isSealed }
	for _, voters := range config.listQuorums(s.selectMembers(config, isVoter)) {
		height := s.findMaxHeight(voters) + 1
		sequence := s.epochs[epoch].floor + height
		apply(step{action: fmt.Sprint("certify sequence ", sequence), peers: uint(voters)}, func(next *recoveryState) {
			if s.issued&(1<<sequence) != 0 {
				next.violated = UniqueSequence
			}
			if next.issued |= 1 << sequence; config.Mutation != IgnoreSequenceLimit {
				next.now = max(s.now, sequence)
			}
			next.updateMembers(voters, func(m *process) { m.height = height })
		})
	}
}

// getReportedState returns directoryIntact in an epoch whose floor is not before the start of m, since no earlier start has voted in it.
func (s *recoveryState) getReportedState(config *RecoveryConfig, m *process) directoryState {
	isNew := s.epochs[m.epoch].preparedAt >= m.startedAt && config.Mutation != TrustNoRecovery
	if m.epoch > 0 && (isNew || config.Mutation == TrustEveryRecovery) {
		return directoryIntact
	}
	return m.state
}

// rejoinMember merges the answers of peers, which include the member itself. claim is the state that the liar reports.
func (s *recoveryState) rejoinMember(config *RecoveryConfig, index int, peers uint8, claim directoryState) {
	var counts [directoryRestored + 1]int
	counts[claim] = config.countLiars()
	m := &s.members[index]
	s.updateMembers(peers, func(peer *process) {
		counts[s.getReportedState(config, peer)]++
		m.height, m.prepared, m.isSealed = max(m.height, peer.height), max(m.prepared, peer.prepared), m.isSealed || peer.isSealed
	})
	isUsed := m.height > 0 || counts[directoryRestored] > groupFaultBound || config.Mutation == RecoverAtFirstStart
	awaited := uint8(1)<<config.countAwaited() - 1
	needsRecovery := isUsed && (peers&awaited == awaited || config.Mutation == RecoverWithQuorum)
	requiredClaimCount := groupSize - groupQuorumSize + 1
	exceedsFaultBound := counts[directoryRestored] > groupFaultBound && config.Mutation != IgnoreLossReports
	awaitsReports := m.state == directoryRestored && peers&awaited != awaited && config.Mutation != IgnoreAbsentMembers
	if s.getReportedState(config, m) != directoryIntact && (exceedsFaultBound || awaitsReports) {
		requiredClaimCount += groupFaultBound
	}
	switch {
	case counts[directoryIntact] >= requiredClaimCount, !isUsed && m.state != directoryRestored,
		needsRecovery && config.Mutation == VoteAfterRestore:
		m.phase, m.state = phaseVoting, directoryIntact
	case needsRecovery:
		m.phase = phaseRecovering
		if s.epochs[m.epoch].statements |= 1 << index; config.Mutation == ClearLostStateAtAnswer {
			m.state = directoryIntact
		}
	}
}

func (s *recoveryState) applyClosing(config *RecoveryConfig, epoch uint8, apply recoveryApplier) {
	statementCount := bits.OnesCount8(s.epochs[epoch].statements) + config.countLiars()
	if statementCount == 0 || statementCount <= groupFaultBound && config.Mutation != SealOnOneStatement {
		return
	}
	isVoter := func(m *process) bool { return m.epoch == epoch && m.phase != phaseRejoining }
	for _, voters := range config.listQuorums(s.selectMembers(config, isVoter)) {
		var successor uint8
		s.updateMembers(voters, func(m *process) { successor = max(successor, m.prepared) })
		if successor > 0 {
			apply(step{action: "decide", peers: uint(voters)}, func(next *recoveryState) {
				next.updateMembers(voters, func(m *process) { m.adoptEpoch(successor) })
			})
		} else {
			apply(step{action: "prepare", peers: uint(voters)}, func(next *recoveryState) { next.prepareRecovery(config, epoch, voters) })
		}
	}
}

func (s *recoveryState) prepareRecovery(config *RecoveryConfig, epoch, voters uint8) {
	height, floor := s.findMaxHeight(voters), s.now
	if config.Mutation == UseFixedStride {
		floor = s.epochs[epoch].floor + height + 2*config.LinkCount
	}
	awaited := s.selectMembers(config, func(m *process) bool { return m.epoch == epoch }) & (1<<config.countAwaited() - 1)
	maxRecoveryCount := s.restoreCount + s.powerLossCount
	if config.HasLeftOutMember && s.restoreCount > 1 {
		maxRecoveryCount++ // That member can supply a rolled-back epoch while the others prepare a recovery.
	}
	switch s.lastEpoch++; {
	case s.restoreCount == 0 || s.lastEpoch > maxRecoveryCount:
		s.violated = NoNeedlessRecovery
	case height < s.findMaxHeight(awaited):
		s.violated = Retention
	}
	s.epochs[s.lastEpoch] = epochNode{parent: epoch, floor: floor, preparedAt: s.now}
	s.updateMembers(voters, func(m *process) { m.isSealed, m.prepared = true, s.lastEpoch })
}
