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
	// The group can afford one change of relay in each changeInterval. While its debt is below
	// supportedChangeCount changes, one omitted member suffices for a change. Each change beyond
	// freeChangeCount doubles the allowance, up to maxBackoffCount times: changes do not help then.
	changeInterval                        = 3 * time.Second
	supportedChangeCount, freeChangeCount = 10, 14
	maxBackoffCount                       = 8
	// One member gets such support once in each supportInterval, after supportBurst times.
	supportInterval, supportBurst = 15 * time.Second, 5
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
	// MayDraw reports whether this member can relay now.
	MayDraw func() bool
	// IsExposed reports whether member is known to be faulty.
	IsExposed func(member int) bool
}

// Election decides when this member asks for another relay, and when it supports the request of another.
type Election struct {
	member  *local.Member
	terms   terms
	monitor monitor
	// term and relays are the state after the last call of Update.
	term   uint64
	relays Relays
	// omittedAt is when this member reported in this term that it is omitted, or local.Never.
	omittedAt time.Duration
	// fruitlessCount counts the terms in a row without a certificate.
	fruitlessCount int

	changes, missedCertificates ratelimit.Bucket
	// supports is indexed by member.
	supports []ratelimit.Bucket

	// ChangeCount counts the terms that this member has started.
	ChangeCount uint64
}

// New returns an Election without a relay.
func New(member *local.Member, ports Ports) *Election {
	election := &Election{
		member: member, terms: newTerms(member, ports.Lottery, ports.MayDraw, ports.IsExposed), monitor: newMonitor(member),
		relays:    Relays{Current: local.NoMember, Successor: local.NoMember, Previous: local.NoMember},
		omittedAt: local.Never, supports: make([]ratelimit.Bucket, member.Roster.GetMemberCount()),
	}
	election.updateTimeout()
	return election
}

// GetRelays returns the result of the last Update.
func (e *Election) GetRelays() Relays { return e.relays }

// HandleRequest takes a peer's request.
func (e *Election) HandleRequest(from int, request *wire.Term) {
	e.terms.handleRequest(from, request)
	e.considerSupport(from)
}

// considerSupport joins the request of an omitted member. Nobody can tell it from a liar
// that blames an honest relay, so the budgets bound how often either has its way.
func (e *Election) considerSupport(member int) {
	request, now := &e.terms.requests[member], e.member.Now.Counter
	if request.IsOmitted && request.Requested == e.terms.current+1 && !e.terms.hasRequested() && !e.terms.isExposed(member) &&
		e.changes.GetDebt(now) < supportedChangeCount*changeInterval &&
		e.supports[member].TryCharge(now, supportInterval, supportBurst*supportInterval) {
		e.terms.requestTerm(request.Requested, false)
	}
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
	}
}

// HandleCertificate follows a certificate from relay. If isConfirmationDue, relay owes another.
func (e *Election) HandleCertificate(relay int, isConfirmationDue bool) {
	if relay == e.relays.Current {
		e.monitor.finishCycle()
		if e.fruitlessCount = 0; isConfirmationDue {
			e.monitor.startCycle()
		}
		e.updateTimeout()
	}
}

// HandleFetchedCertificate follows a certificate of relay that this member had to fetch from a peer.
func (e *Election) HandleFetchedCertificate(relay int) {
	const burst = missedCertificateBurst * missedCertificateInterval
	if relay == e.relays.Current && !e.missedCertificates.TryCharge(e.member.Now.Counter, missedCertificateInterval, burst) {
		e.ReportOmission()
	}
}

// StartDeliveryWait follows the submission of a small batch. No other wait may be running.
func (e *Election) StartDeliveryWait() { e.monitor.delivery.startedAt = e.member.Now.Counter }

// FinishDeliveryWait follows the delivery or the abandonment of that batch.
func (e *Election) FinishDeliveryWait() { e.monitor.finishDelivery() }

// RecordLocalTime notes how long this member took to verify a block and to sync.
func (e *Election) RecordLocalTime(localTime time.Duration) { e.monitor.localTime = localTime }

// ExcusePause notes that this member did not run for length.
func (e *Election) ExcusePause(length time.Duration) { e.monitor.excusePause(length) }

// ReportOmission asks for another relay on this member's own behalf.
func (e *Election) ReportOmission() {
	if e.terms.current > 0 && e.terms.mayDraw() {
		e.omittedAt = min(e.omittedAt, e.member.Now.Counter)
		e.terms.requestTerm(e.terms.current+1, true)
	}
}

// IsLeftOmitted reports whether the group has not followed this member's report of its omission. If
// the relay serves nobody, the cause may be the network, to which further relays would add load.
func (e *Election) IsLeftOmitted() bool {
	now, timeout := e.member.Now.Counter, 2*e.member.RelayTimeout
	if now-e.monitor.lastCycleAt > timeout {
		timeout = max(timeout, e.member.Roster.Limits.BlockLifetime)
	}
	return now-timeout >= e.omittedAt
}

// GetDeadline returns when Update is next due.
func (e *Election) GetDeadline() time.Duration {
	deadline := local.Never
	if !e.terms.hasRequested() {
		deadline = e.monitor.getCycleDeadline()
	}
	if e.omittedAt == local.Never {
		deadline = min(deadline, e.monitor.getDeliveryDeadline())
	}
	return deadline
}

// Tick runs the timers that need no deadline.
func (e *Election) Tick() {
	e.monitor.expireReferences()
	e.updateTimeout()
	if !e.terms.mayDraw() {
		return
	}
	switch relay := e.relays.Current; {
	case e.terms.current == 0:
		// Terms rise by one from a value that depends on the time, so no member can choose a key that wins them.
		e.terms.requestTerm((uint64(e.member.Now.Time.Earliest)/uint64(firstTermPeriod)+1)<<24, false)
	case relay == local.NoMember:
		e.terms.requestTerm(e.terms.current+1, false)
	}
	for member := range e.supports {
		e.considerSupport(member)
	}
}

// Update follows every input. It requests a term if the relay has failed, and reports whether the term or the relay is new.
func (e *Election) Update() (isNew bool) {
	e.judgeRelay()
	relay := getOwner(e.terms.winners[0])
	e.relays.Successor = getOwner(e.terms.winners[1])
	if isNew = relay != e.relays.Current || e.term != e.terms.current; relay != e.relays.Current {
		e.relays.Current, e.relays.Previous = relay, e.relays.Current
	}
	if e.term != e.terms.current {
		e.startTerm()
	}
	return isNew
}

func (e *Election) judgeRelay() {
	now, relay := e.member.Now.Counter, e.relays.Current
	if relay == local.NoMember || e.term != e.terms.current {
		return
	}
	if !e.terms.mayDraw() {
		// A member that cannot vote, or is catching up, would blame the relay for its own state.
		e.monitor.cycle.startedAt = local.Never
		e.monitor.excusePause(local.Never / 2)
		return
	}
	if now >= e.monitor.getDeliveryDeadline() {
		e.ReportOmission()
	}
	isUnusable := relay != e.member.Self && (!e.member.IsReachablePeer(relay) || e.terms.isExposed(relay))
	if isUnusable || now >= e.monitor.getCycleDeadline() {
		e.terms.requestTerm(e.term+1, false)
	}
}

func (e *Election) startTerm() {
	if e.monitor.finishTerm() {
		e.fruitlessCount++
	}
	e.term, e.omittedAt, e.missedCertificates = e.terms.current, local.Never, ratelimit.Bucket{}
	e.changes.TryCharge(e.member.Now.Counter, changeInterval, (freeChangeCount+maxBackoffCount)*changeInterval)
	e.ChangeCount++
	e.updateTimeout()
}

func (e *Election) updateTimeout() {
	excessCount := int(e.changes.GetDebt(e.member.Now.Counter)/changeInterval) - freeChangeCount
	e.monitor.backoffCount = max(0, excessCount, e.fruitlessCount-1)
	e.member.RelayTimeout = e.monitor.getAllowance() + e.monitor.getLimit()
}
