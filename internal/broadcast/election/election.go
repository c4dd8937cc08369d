// Package election chooses the group's relay. It affects only speed: voters serve every relay, and
// a sender can relay for itself. journal/relay-selection.md states the rule.
package election

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxTermLength is the age at which a relay that may be beaten gets a challenger.
	maxTermLength = time.Minute
	// firstTermPeriod is the time in which members that start together request the same first term.
	firstTermPeriod = time.Hour
)

// Relays are the members that may relay for others. A field is local.NoMember if no member has that role.
type Relays struct {
	// Successor holds the lowest known ticket for the next term, once a candidate has announced one.
	Current, Successor, Previous int
}

// Ports are the other roles that an Election uses.
type Ports struct {
	Lottery Lottery
	// CanVote and MayDraw report whether this member can vote now, and whether it can also relay.
	CanVote, MayDraw func() bool
	// IsExposed reports whether member is known to be faulty.
	IsExposed func(member int) bool
	// AskWitnesses submits this member's oldest undelivered entries to random peers, or to all if asksAll, and returns them.
	AskWitnesses func(asksAll bool) []evidence.Entry
}

// Election decides when this member asks for another relay.
type Election struct {
	member  *local.Member
	ports   Ports
	terms   terms
	monitor monitor
	prober  prober
	backoff backoff
	lapses  lapses
	// term and relays are those that this member follows, since startedAt.
	term      uint64
	relays    Relays
	startedAt time.Duration
	// agreedAt is when a term above term got its certificate, or local.Never.
	agreedAt time.Duration
	// blockAt is when the relay sent its last block, or local.Never once that has a certificate.
	blockAt time.Duration
	// exposedAt is the first tick of this term at which the relay was exposed, or local.Never.
	exposedAt time.Duration
	// hasFailed is true while this member complains that the relay is slow, unreachable or exposed.
	hasFailed bool
	omissions

	// ChangeCount counts the terms that this member has started.
	ChangeCount uint64
}

// New returns an Election without a relay.
func New(member *local.Member, ports Ports) *Election {
	election := &Election{
		member: member, ports: ports, terms: newTerms(member, ports.Lottery, ports.MayDraw, ports.IsExposed),
		monitor:  newMonitor(member),
		prober:   prober{member: member, lastPeer: member.Self, starts: make([]probeStart, member.Roster.GetMemberCount())},
		relays:   Relays{Current: local.NoMember, Successor: local.NoMember, Previous: local.NoMember},
		agreedAt: local.Never, blockAt: local.Never, exposedAt: local.Never,
		omissions: omissions{fallbackAt: local.Never, senderChanges: make([]ratelimit.Bucket, member.Roster.GetMemberCount())},
		backoff:   backoff{member: member},
	}
	election.updateTimeout()
	return election
}

// GetRelays returns the result of the last Update.
func (e *Election) GetRelays() Relays { return e.relays }

// HandleTerm takes a peer's statement.
func (e *Election) HandleTerm(from int, statement *wire.Term) {
	if e.terms.handleStatement(from, statement); from == e.relays.Current {
		e.monitor.recordHeartbeat()
	}
}

// HandleComplaint takes a peer's verified complaint.
func (e *Election) HandleComplaint(complaint *wire.Complaint) { e.terms.handleComplaint(complaint) }

// HandleTermCertificate takes a verified certificate from any peer.
func (e *Election) HandleTermCertificate(certificate *wire.TermCertificate) {
	e.terms.handleCertificate(certificate)
}

// MeasureLinks probes this member's links, unless a recent result exists.
func (e *Election) MeasureLinks() { e.prober.requireResult() }

// HandleProbe takes a peer's probe.
func (e *Election) HandleProbe(from int, probe *wire.Probe) { e.prober.handleProbe(from, probe) }

// HandleProbeReply takes a peer's measurement of this member's link.
func (e *Election) HandleProbeReply(from int, reply *wire.ProbeReply) {
	e.prober.handleReply(from, reply)
	e.updateTimeout()
	if e.isOmissionDeferred && e.prober.hasResult() {
		if e.isOmissionDeferred = false; e.member.SpreadTime == 0 {
			e.ReportOmission()
		}
	}
}

// SendStatus tells peer this member's term, if it has one.
func (e *Election) SendStatus(peer int) {
	if e.terms.current > 0 {
		e.member.Send(peer, e.terms.buildStatus())
	}
}

// HandleBlock follows this member's vote on a block of relay, which then owes a certificate.
func (e *Election) HandleBlock(relay int) {
	if relay == e.relays.Current {
		e.monitor.startCycle()
		e.blockAt, e.monitor.hasSentBlock = e.member.Now.Counter, true
	}
}

// HandleCertificate follows a certificate from relay. If isConfirmationDue, relay owes another.
func (e *Election) HandleCertificate(relay int, isConfirmationDue bool) {
	if relay == e.relays.Current {
		e.monitor.finishCycle()
		if e.monitor.warmUpCount == 0 && e.monitor.cycleCount%warmUpCycleCount == 0 {
			e.backoff.recordCycles(e.monitor.getAllowance())
		}
		if e.blockAt = local.Never; isConfirmationDue {
			e.monitor.startCycle()
		}
		e.updateTimeout()
	}
}

// RecordStep ends the wait for one certificate of a small batch, if there is one, and starts the next if isWaiting.
func (e *Election) RecordStep(isWaiting bool) {
	e.hasAskedWitnesses = false
	if e.monitor.finishStep(); isWaiting {
		e.monitor.step.startedAt = e.member.Now.Counter
	}
}

// RecordLocalTime notes how long this member took to verify a block and to sync.
func (e *Election) RecordLocalTime(localTime time.Duration) { e.monitor.localTime = localTime }

// ExcusePause notes that this member did not run for length.
func (e *Election) ExcusePause(length time.Duration) { e.monitor.excusePause(length) }

// GetDeadline returns when Update is next due.
func (e *Election) GetDeadline() time.Duration {
	if e.IsTermEnding() {
		return e.computeHandoverTime()
	}
	deadline := e.getHeartbeatDeadline()
	if len(e.prober.pending) > 0 {
		return deadline
	}
	if e.terms.hasAsked() {
		return min(deadline, e.monitor.getStepDeadline())
	}
	return min(deadline, e.monitor.getCycleDeadline(), e.monitor.getStepDeadline())
}

func (e *Election) getHeartbeatDeadline() time.Duration {
	if e.relays.Current != e.member.Self || e.IsTermEnding() {
		return local.Never
	}
	return e.monitor.getHeartbeatDeadline()
}

// Tick runs the timers that need no deadline.
func (e *Election) Tick() {
	isRelayOnFastLinks := e.relays.Current == e.member.Self && e.member.SpreadTime == 0
	e.prober.isBehindBlock = isRelayOnFastLinks && e.monitor.cycle.startedAt <= e.prober.firstSentAt
	// While the cycles stay long, a probe mostly adds load. It stays necessary, since a faulty relay can keep them long.
	isStale := e.member.Now.Counter > e.prober.expiresAt+e.member.Roster.Limits.BlockLifetime
	// On slow links an overdue time round goes first.
	mayRenew := e.member.SpreadTime > 0 && !e.member.Now.IsRoundOverdue
	if mayRenew && (isStale || e.prober.isDoubtful || !e.monitor.hasLongCycle()) || len(e.prober.pending) > 0 {
		e.prober.requireResult()
	}
	// The relay chooses its route by the result, so it renews one that precedes a long cycle.
	if isRelayOnFastLinks && e.monitor.hasLongCycle() {
		e.prober.requireResult()
	}
	if e.member.Now.IsRoundOverdue && e.monitor.getProcessorLimit() > e.member.Timing.MinTimeout {
		// A congested relay pauses for the round, and a change on these hosts would delay that further.
		e.monitor.excusePause(e.member.Timing.TickInterval)
	}
	e.leaveExposedRelay()
	e.lapses.recordSample(e.member.Now)
	e.monitor.expireMeasurements()
	e.updateTimeout()
	if e.terms.renewComplaint(); !e.terms.hasAsked() && !e.IsTermEnding() {
		e.hasFailed, e.isOmitted = false, false
	}
	if e.terms.queryClaimant(); !e.terms.mayDraw() {
		return
	}
	switch relay := e.relays.Current; {
	case e.terms.current == 0:
		e.terms.requestFirstTerm()
	case e.IsTermEnding():
	case relay == local.NoMember || e.lapses.isRepeated() || e.member.Now.Counter-e.startedAt > maxTermLength && e.monitor.mayBeBeaten():
		e.terms.sendComplaint()
	default:
		e.complainForSenders()
	}
}

// leaveExposedRelay follows the next ticket if the complaints about an exposed relay have not ended the term.
// The members that had exposed it before the draw follow that ticket already, and have no cause to complain.
func (e *Election) leaveExposedRelay() {
	const timeoutCount = 2
	relay, now := e.relays.Current, e.member.Now.Counter
	if relay == local.NoMember || relay == e.member.Self || e.IsTermEnding() || !e.terms.isExposed(relay) {
		e.exposedAt = local.Never
	} else if e.exposedAt = min(e.exposedAt, now); now-e.exposedAt >= timeoutCount*e.member.RelayTimeout {
		e.exposedAt = local.Never
		e.terms.replaceWinner()
	}
}

// IsSteady reports whether the term has lasted for minTermLength, and its relay is not late with a certificate.
func (e *Election) IsSteady(minTermLength time.Duration) bool {
	now := e.member.Now.Counter
	return !e.IsTermEnding() && now-e.startedAt >= minTermLength && now-e.monitor.getAllowance() <= e.monitor.cycle.startedAt
}

// IsTermEnding reports whether a term has a certificate, and this member does not follow it yet.
func (e *Election) IsTermEnding() bool { return e.term != e.terms.current }

// computeHandoverTime returns when the new term starts. It waits for the tickets of the slower
// honest members, and for a certificate that is not overdue, so that no entry is in two blocks.
func (e *Election) computeHandoverTime() time.Duration {
	ticketTime := e.member.Timing.TickInterval / 4
	handoverAt := max(e.agreedAt, min(e.terms.askedAt+ticketTime, e.agreedAt)+ticketTime+2*e.member.Distance)
	if e.blockAt != local.Never && (e.relays.Current == e.member.Self || e.member.IsReachablePeer(e.relays.Current)) {
		handoverAt = max(handoverAt, min(e.blockAt, e.agreedAt)+2*max(e.member.CycleTime, e.monitor.getFloor()))
	}
	return handoverAt
}

// Update follows every input. It requests a term if the relay has failed, and reports whether the term or the relay is new.
func (e *Election) Update() (isNew bool) {
	if e.member.Now.Counter >= e.getHeartbeatDeadline() {
		e.monitor.recordHeartbeat()
		e.member.Send(local.AllPeers, e.terms.buildStatus())
	}
	e.judgeRelay()
	relay := getOwner(e.terms.winners[0])
	if e.IsTermEnding() {
		if e.agreedAt = min(e.agreedAt, e.member.Now.Counter); e.member.Now.Counter < e.computeHandoverTime() {
			e.relays.Successor = relay
			return false
		}
	}
	e.relays.Successor = getOwner(e.terms.winners[1])
	if isNew = relay != e.relays.Current || e.IsTermEnding(); relay != e.relays.Current {
		e.relays.Current, e.relays.Previous, e.blockAt, e.lapses.relayCount = relay, e.relays.Current, local.Never, 0
	}
	if e.IsTermEnding() {
		e.startTerm()
	}
	return isNew
}

func (e *Election) judgeRelay() {
	now, relay := e.member.Now.Counter, e.relays.Current
	if relay == local.NoMember || e.IsTermEnding() {
		return
	}
	isUnusable := relay != e.member.Self && (!e.member.IsReachablePeer(relay) || e.terms.isExposed(relay) || e.monitor.isRelaySilent())
	if e.member.IsRecovering() {
		e.WithdrawOmission()
	}
	if !e.terms.mayDraw() || e.member.IsRecovering() && !isUnusable {
		// A member that cannot vote, or is catching up, would blame the relay for its own state.
		e.monitor.cycle.startedAt = local.Never
		e.monitor.step.excuse(now, local.Never/2)
		return
	}
	isCycleLate := now >= e.monitor.getCycleDeadline()
	if isUnusable || isCycleLate && (e.hasFailed || e.prober.requireResult()) {
		e.hasFailed = true
		e.terms.sendComplaint()
	}
	if now >= e.monitor.getStepDeadline() {
		// All members see a late cycle, so that needs no witnesses.
		if e.monitor.step = (wait{startedAt: now}); !isCycleLate && !e.hasFailed {
			e.handleLateStep()
		}
	}
}

func (e *Election) startTerm() {
	wasFruitless := e.monitor.finishTerm(e.hasFailed)
	e.resetOmissions(wasFruitless)
	e.backoff.finishTerm(e.hasFailed, wasFruitless)
	e.term, e.startedAt, e.agreedAt = e.terms.current, e.member.Now.Counter, local.Never
	e.hasFailed = false
	e.ChangeCount++
	e.updateTimeout()
}

func (e *Election) updateTimeout() {
	e.backoff.updateCount()
	e.member.RelayTimeout = e.monitor.getBaseAllowance() + e.monitor.getLimit()
	e.member.StallTolerance = e.monitor.getTolerance()
}
