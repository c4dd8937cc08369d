// Package election chooses the group's relay. It affects only speed: voters serve every relay, and
// a sender can relay for itself. docs/architecture.md states the rule.
package election

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxTermLength is the age at which a relay that may be beaten gets a challenger.
	maxTermLength = time.Minute
	// A member is omitted if it has to fetch the relay's certificates more often than once in each
	// missedCertificateInterval, after missedCertificateBurst times.
	missedCertificateInterval, missedCertificateBurst = 200 * time.Millisecond, 4
	// firstTermPeriod is the time in which members that start together request the same first term.
	firstTermPeriod = time.Hour
)

// Relays are the members that may relay for others. A field is local.NoMember if no member has that role.
type Relays struct {
	// Successor holds the lowest known ticket for the next term, once some member has requested that term.
	Current, Successor, Previous int
}

// Ports are the other roles that an Election uses.
type Ports struct {
	Lottery Lottery
	// CanVote and MayDraw report whether this member can vote now, and whether it can also relay.
	CanVote, MayDraw func() bool
	// IsExposed reports whether member is known to be faulty.
	IsExposed func(member int) bool
}

// Election decides when this member asks for another relay, and when it supports the request of another.
type Election struct {
	member  *local.Member
	canVote func() bool
	terms   terms
	monitor monitor
	prober  prober
	claims  claimBudget
	backoff backoff
	// term and relays are those that this member follows, since startedAt.
	term      uint64
	relays    Relays
	startedAt time.Duration
	// agreedAt is when a quorum requested a term above term, or local.Never.
	agreedAt time.Duration
	// blockAt is when the relay sent its last block, or local.Never once that has a certificate.
	blockAt time.Duration
	// hasFailed is true if this member has found the relay slow, unreachable or exposed.
	hasFailed bool
	// isOmissionDeferred is true while a report waits for the result of a probe.
	isOmissionDeferred bool
	// omittedAt is when this member reported that it is omitted, or local.Never if it has been served since.
	omittedAt time.Duration

	missedCertificates ratelimit.Bucket

	// ChangeCount counts the terms that this member has started.
	ChangeCount uint64
}

// New returns an Election without a relay.
func New(member *local.Member, ports Ports) *Election {
	election := &Election{
		member: member, canVote: ports.CanVote, terms: newTerms(member, ports.Lottery, ports.MayDraw, ports.IsExposed),
		monitor:  newMonitor(member),
		prober:   prober{member: member, lastPeer: member.Self, starts: make([]probeStart, member.Roster.GetMemberCount())},
		relays:   Relays{Current: local.NoMember, Successor: local.NoMember, Previous: local.NoMember},
		agreedAt: local.Never, blockAt: local.Never, omittedAt: local.Never,
		claims: newClaimBudget(member.Roster), backoff: backoff{member: member},
	}
	election.updateTimeout()
	return election
}

// GetRelays returns the result of the last Update.
func (e *Election) GetRelays() Relays { return e.relays }

// HandleRequest takes a peer's request.
func (e *Election) HandleRequest(from int, request *wire.Term) {
	if request.Requested == 0 {
		e.RepeatRequest(from)
		return
	}
	e.terms.handleRequest(from, request)
	e.considerClaim(from)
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

// considerClaim requests the next term on behalf of member, if that claims to be omitted. On slow links every member seems to be.
func (e *Election) considerClaim(member int) {
	if !e.isClaiming(member) {
		return
	}
	e.claims.recordClaim(member)
	if e.member.SpreadTime == 0 && e.claims.maySupport(e.member.Now.Counter, member, e.isClaiming) {
		e.terms.requestTerm(e.term + 1)
	}
}

func (e *Election) isClaiming(member int) bool {
	request := &e.terms.requests[member]
	return request.IsOmitted && request.Requested == e.term+1 && !e.terms.isExposed(member)
}

// RepeatRequest sends peer this member's request, if it has one.
func (e *Election) RepeatRequest(peer int) {
	if own := *e.terms.getOwnRequest(); own.Requested > 0 {
		e.member.Send(peer, &own)
	}
}

// HandleDisconnection forgets peer's request. The peer repeats it on a new connection, unless it has restarted.
func (e *Election) HandleDisconnection(peer int) { e.terms.requests[peer] = wire.Term{} }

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

// HandleFetchedCertificate follows a certificate of relay that this member had to fetch from a peer.
func (e *Election) HandleFetchedCertificate(relay int) {
	const burst = missedCertificateBurst * missedCertificateInterval
	if relay == e.relays.Current && !e.missedCertificates.TryCharge(e.member.Now.Counter, missedCertificateInterval, burst) &&
		e.terms.mayDraw() {
		e.ReportOmission()
	}
}

// RecordStep ends the wait for one certificate of a small batch, if there is one, and starts the next if isWaiting.
func (e *Election) RecordStep(isWaiting bool) {
	if e.monitor.finishStep(); isWaiting {
		e.monitor.step.startedAt = e.member.Now.Counter
	}
}

// RecordLocalTime notes how long this member took to verify a block and to sync.
func (e *Election) RecordLocalTime(localTime time.Duration) { e.monitor.localTime = localTime }

// ExcusePause notes that this member did not run for length.
func (e *Election) ExcusePause(length time.Duration) {
	e.monitor.longestPause = max(e.monitor.longestPause, min(length, e.member.Timing.AnswerWindow/32))
	e.monitor.excusePause(length)
}

// ReportOmission asks for another relay on this member's own behalf. It does not depend on MayDraw, so that
// no peer can keep a sender from its fallback.
func (e *Election) ReportOmission() {
	if e.term > 0 && !e.IsTermEnding() && e.canVote() && !e.member.IsRecovering() {
		if e.isOmissionDeferred = !e.prober.requireResult(); e.isOmissionDeferred {
			return
		}
		e.omittedAt = min(e.omittedAt, e.member.Now.Counter)
		e.terms.sendComplaint(true)
	}
}

// WithdrawOmission follows a certificate of the relay for this member. A request cannot be withdrawn.
func (e *Election) WithdrawOmission() { e.omittedAt = local.Never }

// IsLeftOmitted reports whether the group has not followed this member's report of its omission. If the
// relay serves nobody or changes have not helped, the cause may be the network, to which further relays would add load.
func (e *Election) IsLeftOmitted() bool {
	now, timeout := e.member.Now.Counter, 2*e.member.RelayTimeout
	if now-e.monitor.lastCycleAt > timeout || e.member.BackoffCount > 1 {
		timeout += e.member.Roster.Limits.BlockLifetime
	}
	return now-timeout >= e.omittedAt
}

// GetDeadline returns when Update is next due.
func (e *Election) GetDeadline() time.Duration {
	if e.IsTermEnding() {
		return e.computeHandoverTime()
	}
	deadline := local.Never
	if len(e.prober.pending) > 0 {
		return deadline
	}
	if !e.terms.hasAsked() {
		deadline = e.monitor.getCycleDeadline()
	}
	if e.omittedAt == local.Never || !e.terms.hasAsked() {
		deadline = min(deadline, e.monitor.getStepDeadline())
	}
	return deadline
}

// Tick runs the timers that need no deadline.
func (e *Election) Tick() {
	// While the cycles stay long, a probe mostly adds load. It stays necessary, since a faulty relay can keep them long.
	isStale := e.member.Now.Counter > e.prober.expiresAt+e.member.Roster.Limits.BlockLifetime
	if e.member.SpreadTime > 0 && (isStale || e.prober.isRecovering || !e.monitor.hasLongCycle()) || len(e.prober.pending) > 0 {
		e.prober.requireResult()
	}
	// The relay chooses its route by the result, so it renews one that precedes a long cycle.
	if e.relays.Current == e.member.Self && e.member.SpreadTime == 0 && e.monitor.hasLongCycle() {
		e.prober.requireResult()
	}
	if e.member.Now.IsRoundOverdue && e.monitor.estimateChangeTime() > e.member.Timing.MinTimeout {
		// A congested relay pauses for the round, and a change on these hosts would delay that further.
		e.monitor.excusePause(e.member.Timing.TickInterval)
	}
	e.monitor.expireMeasurements()
	e.updateTimeout()
	if !e.terms.mayDraw() {
		return
	}
	e.terms.abandonLostTerm()
	switch relay := e.relays.Current; {
	case e.terms.current == 0:
		// Terms rise by one from a value that depends on the time, so no member can choose a key that wins them.
		e.terms.requestTerm((uint64(e.member.Now.Time.Earliest)/uint64(firstTermPeriod) + 1) << 24)
		e.terms.queryMissingRequest()
	case e.IsTermEnding():
	case relay == local.NoMember || e.member.Now.Counter-e.startedAt > maxTermLength && e.monitor.mayBeBeaten():
		e.terms.sendComplaint(false)
	}
	for member := range e.terms.requests {
		e.considerClaim(member)
	}
}

// IsSteady reports whether the term has lasted for minTermLength, and its relay is not late with a certificate.
func (e *Election) IsSteady(minTermLength time.Duration) bool {
	now := e.member.Now.Counter
	return !e.IsTermEnding() && now-e.startedAt >= minTermLength && now-e.monitor.getAllowance() <= e.monitor.cycle.startedAt
}

// IsTermEnding reports whether a quorum has requested a new term that this member does not follow yet.
func (e *Election) IsTermEnding() bool { return e.term != e.terms.current }

// computeHandoverTime returns when the new term starts. It waits for the tickets of the slower honest members, since
// among the first q the liars hold half, and for a certificate that is not overdue, so that no entry is in two blocks.
func (e *Election) computeHandoverTime() time.Duration {
	handoverAt := e.agreedAt
	if !e.terms.haveAllRequested() {
		handoverAt = max(handoverAt, min(e.terms.askedAt, e.agreedAt)+2*e.member.Distance+e.member.Timing.TickInterval/2)
	}
	if e.blockAt != local.Never && (e.relays.Current == e.member.Self || e.member.IsReachablePeer(e.relays.Current)) {
		handoverAt = max(handoverAt, min(e.blockAt, e.agreedAt)+2*max(e.member.CycleTime, e.monitor.getFloor()))
	}
	return handoverAt
}

// Update follows every input. It requests a term if the relay has failed, and reports whether the term or the relay is new.
func (e *Election) Update() (isNew bool) {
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
		e.relays.Current, e.relays.Previous, e.blockAt = relay, e.relays.Current, local.Never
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
	isUnusable := relay != e.member.Self && (!e.member.IsReachablePeer(relay) || e.terms.isExposed(relay))
	if e.member.IsRecovering() {
		e.WithdrawOmission()
	}
	if !e.terms.mayDraw() || e.member.IsRecovering() && !isUnusable {
		// A member that cannot vote, or is catching up, would blame the relay for its own state.
		e.monitor.cycle.startedAt = local.Never
		e.monitor.excusePause(local.Never / 2)
		return
	}
	if !e.hasFailed && (isUnusable || now >= e.monitor.getCycleDeadline() && e.prober.requireResult()) {
		e.hasFailed = true
		e.terms.sendComplaint(false)
	}
	if now >= e.monitor.getStepDeadline() {
		e.ReportOmission()
	}
}

func (e *Election) startTerm() {
	wasFruitless := e.monitor.finishTerm()
	if !wasFruitless {
		e.omittedAt = local.Never
	}
	e.backoff.finishTerm(e.hasFailed, wasFruitless)
	if e.term > 0 {
		e.claims.finishTerm(e.member.Now.Counter, e.hasFailed)
	}
	e.term, e.startedAt, e.agreedAt = e.terms.current, e.member.Now.Counter, local.Never
	e.hasFailed, e.isOmissionDeferred, e.missedCertificates = false, false, ratelimit.Bucket{}
	e.ChangeCount++
	e.updateTimeout()
}

func (e *Election) updateTimeout() {
	e.backoff.updateCount()
	e.member.RelayTimeout = e.monitor.getAllowance() + e.monitor.getLimit()
}
