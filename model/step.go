package model

import (
	"strconv"
	"strings"
)

// stepKind is a kind of transition.
type stepKind uint8

const (
	echoSubject stepKind = iota
	acceptReady
	certifyLink
	copyDisk
	restartIntact
	restartWiped
	restartFromBackup
	mergeHonestAnswer
	mergeByzantineAnswer
	repeatQuery
	finishRejoin
	signBatch
	restartSender
	restartSenderWiped
	reopenSender
	stepKindCount
)

var stepFormats = [stepKindCount]string{
	echoSubject:          "voter VOTER receives the subject of link OPERAND",
	acceptReady:          "voter VOTER receives the ready entry of link OPERAND",
	certifyLink:          "voter VOTER receives the ready certificate of link OPERAND",
	copyDisk:             "voter VOTER backs up its disk",
	restartIntact:        "voter VOTER restarts",
	restartWiped:         "voter VOTER restarts with an empty disk",
	restartFromBackup:    "voter VOTER restarts from its backup",
	mergeHonestAnswer:    "voter VOTER merges the answer of voter OPERAND",
	mergeByzantineAnswer: "voter VOTER merges a Byzantine answer that reports link OPERAND",
	repeatQuery:          "voter VOTER repeats its rejoin query",
	finishRejoin:         "voter VOTER finishes its rejoin",
	signBatch:            "the sender signs a batch",
	restartSender:        "the sender restarts on the disk of voter VOTER",
	restartSenderWiped:   "the sender restarts with an empty disk",
	reopenSender:         "the sender reopens after the refusal of voter VOTER",
}

// step is one transition. operand is a link index, or a voter index for mergeHonestAnswer.
type step struct {
	kind           stepKind
	voter, operand uint8
}

func (s step) String() string {
	return strings.NewReplacer("VOTER", strconv.Itoa(int(s.voter)), "OPERAND", strconv.Itoa(int(s.operand))).Replace(stepFormats[s.kind])
}

// appendSteps appends the steps that are enabled in s. Some of them may change nothing.
func (s *state) appendSteps(steps []step, config *Config) []step {
	canSign := !config.IsSenderByzantine && s.linkCount <= config.LinkCount
	if canSign {
		steps = append(steps, step{kind: restartSenderWiped})
	}
	if canSign && s.canExtend(config, uint8(s.senderTip)) {
		steps = append(steps, step{kind: signBatch})
	}
	for index := range config.getVoters().iterateIndexes() {
		current := &s.voters[index]
		add := func(kind stepKind, operands set) {
			for operand := range operands.iterateIndexes() {
				steps = append(steps, step{kind, index, operand})
			}
		}
		addIf := func(kind stepKind, isEnabled bool) {
			if isEnabled {
				steps = append(steps, step{kind: kind, voter: index})
			}
		}
		if current.isRejoining {
			add(mergeHonestAnswer, config.getVoters()&^(newSet(index)|current.answered|current.restarted))
			if config.ByzantineCount > 0 {
				add(mergeByzantineAnswer, s.getAll())
			}
			addIf(repeatQuery, current.restarted != 0)
			addIf(finishRejoin, s.hasEnoughAnswers(config, index))
		} else {
			add(echoSubject, s.getAll()&^newSet(root))
			add(acceptReady, s.readySigned&^newSet(root))
			add(certifyLink, s.readyCertified&^current.certified)
			addIf(restartSender, canSign && s.canExtend(config, s.selectPredecessor(config, &current.disk, 0)))
			addIf(reopenSender, canSign && s.justifiesReopening(config, &current.disk) &&
				s.canExtend(config, s.selectPredecessor(config, &current.disk, s.getSenderChain())))
		}
		if s.restartCount < config.RestartCount {
			others := s.selectVoters(func(other *voter) bool { return other.hasLostState && other != current })
			canLoseState := config.ByzantineCount+others.getSize() < config.getFaultBound()
			addIf(restartIntact, !config.OmitsIntactRestarts)
			addIf(restartWiped, canLoseState)
			addIf(restartFromBackup, canLoseState && current.backup != disk{})
			addIf(copyDisk, s.backupCount < config.BackupCount && !current.isRejoining && current.disk != emptyDisk)
		}
	}
	return steps
}

// hasEnoughAnswers reports whether a voter can finish its rejoin if all Byzantine voters answer.
func (s *state) hasEnoughAnswers(config *Config, index uint8) bool {
	return s.voters[index].isRejoining && s.voters[index].answered.getSize()+config.ByzantineCount >= config.getAnswerCount()
}

// applyStep applies a step that appendSteps returned for s.
func (s *state) applyStep(config *Config, applied step) {
	current, table := &s.voters[applied.voter], rules{config, &s.history}
	switch applied.kind {
	case echoSubject:
		if subject := s.links[applied.operand].subject; s.echoSubject(config, &current.disk, subject) {
			s.recordVote(config, current, subject, &s.echoCertified, func(v *voter) *set { return &v.echoVotes })
		}
	case acceptReady:
		if table.acceptReady(&current.disk, applied.operand) {
			s.recordVote(config, current, applied.operand, &s.readyCertified, func(v *voter) *set { return &v.readyVotes })
		}
	case certifyLink:
		table.certifyLink(&current.disk, applied.operand)
	case copyDisk:
		current.backup = current.disk
		s.backupCount++
	case restartIntact:
		s.restartVoter(config, applied.voter, current.disk)
	case restartWiped:
		s.restartVoter(config, applied.voter, emptyDisk)
	case restartFromBackup:
		s.restartVoter(config, applied.voter, current.backup)
	case mergeHonestAnswer:
		table.mergeAnswer(&current.disk, &s.voters[applied.operand].disk)
		current.answered |= newSet(applied.operand)
	case mergeByzantineAnswer:
		answer := s.buildByzantineAnswer(applied.operand)
		table.mergeAnswer(&current.disk, &answer)
	case repeatQuery:
		current.answered, current.restarted = 0, 0
	case finishRejoin:
		current.answered, current.restarted, current.isRejoining, current.hasLostState = 0, 0, false, false
	case signBatch:
		s.senderTip = uint16(s.appendBatch(uint8(s.senderTip), 1))
	case restartSender:
		s.signOpening(config, &current.disk, 0)
	case restartSenderWiped:
		s.signOpening(config, &emptyDisk, 0)
	case reopenSender:
		s.signOpening(config, &current.disk, s.getSenderChain())
	}
	s.signReadies(config)
	s.deliverLinks(config)
	s.recordMissedLinks(config)
	if s.restartCount == config.RestartCount {
		// No restart remains that could read these, so erasing them merges equivalent states.
		for index := range config.getVoterCount() {
			s.voters[index].releasedLocks, s.voters[index].backup = 0, disk{}
		}
	}
}

func (s *state) echoSubject(config *Config, d *disk, subject uint8) bool {
	if s.isOpening(subject) {
		if config.Mutation == EchoOpeningPastAFork {
			ignoredLocks := d.readyLocks & s.selectUndecidedForks()
			d.readyLocks &^= ignoredLocks
			defer func() { d.readyLocks |= ignoredLocks }()
		}
		return rules{config, &s.history}.echoOpening(d, subject, s.isChainSigned(s.links[subject].parent))
	}
	return rules{config, &s.history}.echoBatch(d, subject)
}

// selectUndecidedForks returns the signed links that conflict with another one, unless an honest voter has certified either.
func (s *state) selectUndecidedForks() (forked set) {
	for first := range s.readySigned.iterateIndexes() {
		for second := range s.readySigned.iterateIndexes() {
			pair := newSet(first) | newSet(second)
			if s.hasReadyConflict(first, second) && s.selectVoters(func(v *voter) bool { return v.certified&pair != 0 }) == 0 {
				forked |= pair
			}
		}
	}
	return forked
}

// recordVote adds a vote on entry, and certifies entry once the Byzantine voters can complete a quorum.
func (s *state) recordVote(config *Config, current *voter, entry uint8, certified *set, getVotes func(*voter) *set) {
	*getVotes(current) |= newSet(entry)
	voters := s.selectVoters(func(other *voter) bool { return getVotes(other).containsIndex(entry) })
	if voters.getSize()+config.ByzantineCount >= config.getQuorumSize() {
		*certified |= newSet(entry)
	}
	for index := range voters.iterateIndexes() {
		*getVotes(&s.voters[index]) &^= *certified
	}
}

// restartVoter starts a voter on a disk, lets one block lifetime pass, and sends the rejoin query.
func (s *state) restartVoter(config *Config, index uint8, restored disk) {
	current := &s.voters[index]
	s.restartCount++
	current.hasLostState = current.hasLostState || restored != current.disk
	current.disk, current.answered, current.restarted, current.isRejoining = restored, 0, 0, true
	current.readyLocks, current.releasedLocks = current.readyLocks|current.releasedLocks, 0
	rules{config, &s.history}.applyCertificates(&current.disk, current.readyLocks)
	if config.Mutation != SkipExpiryWait {
		current.echoVotes, current.readyVotes, current.confirmations = 0, 0, 0
	}
	if config.Mutation == TrustNonEmptyDisk && restored != emptyDisk {
		current.isRejoining, current.hasLostState = false, false
	}
	for other := range (config.getVoters() &^ newSet(index)).iterateIndexes() {
		if s.voters[other].isRejoining && config.Mutation != CountLateAnswers {
			s.voters[other].restarted |= newSet(index)
		}
	}
}

// buildByzantineAnswer reports the link at index in the strongest form that has the required signatures.
func (s *state) buildByzantineAnswer(index uint8) disk {
	answer, subject := emptyDisk, s.links[index].subject
	switch {
	case s.readySigned.containsIndex(index):
		answer.readyLocks = s.links[index].chain
	case s.isOpening(index):
		answer.promises = newSet(subject)
	default:
		answer.echoLocks = newSet(subject)
	}
	return answer
}
