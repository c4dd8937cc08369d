package election

import (
	"cmp"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

const (
	// A relay may take tolerancePercent of the best mean cycle of the last referenceCount terms. A missing
	// reference counts as untriedPercent of this member's own round trips and work, which no relay can beat.
	tolerancePercent, referenceCount, untriedPercent = 125, 4, 160
	// A reference holds only for a similar load: it ends after maxReferenceAge, or after maxIdleTime without a cycle.
	maxReferenceAge, maxIdleTime = referenceCount * maxTermLength, time.Second
	// cyclesPerDelivery bounds the cycles from a small batch to its delivery under an honest relay.
	cyclesPerDelivery = 6
)

// wait sums the time by which successive waits exceed their allowance. Shorter waits repay it.
type wait struct {
	// startedAt is local.Never between two waits.
	startedAt, excess time.Duration
}

func (w *wait) isRunning() bool { return w.startedAt != local.Never }

// finish ends the running wait, and returns its length.
func (w *wait) finish(now, allowance time.Duration) time.Duration {
	length := now - w.startedAt
	w.startedAt, w.excess = local.Never, max(0, w.excess+length-allowance)
	return length
}

// computeDeadline returns when the excess passes limit.
func (w *wait) computeDeadline(allowance, limit time.Duration) time.Duration {
	if !w.isRunning() {
		return local.Never
	}
	return w.startedAt + allowance + limit - w.excess
}

// reference is the mean cycle of a finished term.
type reference struct {
	meanCycle, endedAt time.Duration
}

// monitor times the relay of the current term, and compares it with its predecessors.
type monitor struct {
	member *local.Member
	// cycle runs from a block or a certificate of the relay to the certificate that it owes. All members see the same cycles.
	// delivery runs from a small batch of this member to its delivery.
	cycle, delivery wait
	// cycleSum and cycleCount are those of the current term.
	cycleSum, cycleCount time.Duration
	lastCycleAt          time.Duration
	// references are those of the last terms, newest first. A missing one is zero.
	references [referenceCount]reference
	// localTime is the recent time that this member takes to verify a block and to sync.
	localTime time.Duration
	// backoffCount doubles the allowance that many times.
	backoffCount int
}

func newMonitor(member *local.Member) monitor {
	return monitor{member: member, cycle: wait{startedAt: local.Never}, delivery: wait{startedAt: local.Never}}
}

// getFloor returns the part of a cycle for which no relay is to blame.
func (m *monitor) getFloor() time.Duration {
	return m.member.Now.RoundTrip*3/2 + m.localTime + m.member.Timing.MinCycleTime
}

// getAllowance returns the time that a cycle may take.
func (m *monitor) getAllowance() time.Duration {
	floor, best := m.getFloor(), local.Never
	for _, reference := range m.references {
		best = min(best, cmp.Or(reference.meanCycle, floor*untriedPercent/100))
	}
	return local.ComputeBackoff(max(floor, best)*tolerancePercent/100, m.backoffCount, m.member.Roster.Limits.BlockLifetime)
}

// mayBeBeaten reports whether the relay has been busy, and another could be clearly faster.
func (m *monitor) mayBeBeaten() bool {
	return m.cycleCount >= 100 && m.cycleSum/m.cycleCount > m.getFloor()*tolerancePercent/100
}

// getLimit returns the excess at which the relay is slow.
func (m *monitor) getLimit() time.Duration {
	lifetime := m.member.Roster.Limits.BlockLifetime
	return min(max(local.ComputeBackoff(m.member.Timing.MinTimeout/2, m.backoffCount, lifetime), 2*m.getAllowance()), lifetime)
}

func (m *monitor) getCycleDeadline() time.Duration {
	return m.cycle.computeDeadline(m.getAllowance(), m.getLimit())
}

func (m *monitor) getDeliveryDeadline() time.Duration {
	return m.delivery.computeDeadline(cyclesPerDelivery*m.getAllowance(), m.getLimit())
}

func (m *monitor) startCycle() { m.cycle.startedAt = min(m.cycle.startedAt, m.member.Now.Counter) }

func (m *monitor) finishCycle() {
	m.lastCycleAt = m.member.Now.Counter
	if m.cycle.isRunning() {
		allowance := m.getAllowance()
		length := m.cycle.finish(m.lastCycleAt, allowance)
		m.cycleSum, m.cycleCount = m.cycleSum+length, m.cycleCount+1
		m.member.CycleTime = local.Smooth(m.member.CycleTime, min(length, 2*allowance))
	}
}

func (m *monitor) finishDelivery() {
	if m.delivery.isRunning() {
		m.delivery.finish(m.member.Now.Counter, cyclesPerDelivery*m.getAllowance())
	}
}

// excusePause removes a time in which this member did not run from its waits.
func (m *monitor) excusePause(length time.Duration) {
	for _, running := range [...]*wait{&m.cycle, &m.delivery} {
		if running.isRunning() {
			running.startedAt = min(running.startedAt+length, m.member.Now.Counter)
		}
	}
}

// finishTerm turns the term's cycles into a reference, and starts the next term without excess.
// It reports whether the relay owed a certificate and sent none in its whole term.
func (m *monitor) finishTerm() (wasFruitless bool) {
	now := m.member.Now.Counter
	wasFruitless = m.cycleCount == 0 && (m.cycle.isRunning() || m.delivery.isRunning())
	if m.cycle.isRunning() && m.cycleCount == 0 {
		m.cycleSum, m.cycleCount = max(now-m.cycle.startedAt, m.getAllowance()), 1
	}
	if m.cycleCount > 0 {
		copy(m.references[1:], m.references[:])
		m.references[0] = reference{meanCycle: m.cycleSum / m.cycleCount, endedAt: now}
	}
	m.cycleSum, m.cycleCount, m.cycle.excess, m.delivery.excess = 0, 0, 0, 0
	m.excusePause(local.Never / 2)
	return wasFruitless
}

func (m *monitor) expireReferences() {
	now := m.member.Now.Counter
	isIdle := !m.cycle.isRunning() && now-m.lastCycleAt > maxIdleTime
	for index := range m.references {
		if isIdle || now-m.references[index].endedAt > maxReferenceAge {
			m.references[index] = reference{}
		}
	}
	if isIdle {
		m.cycleSum, m.cycleCount, m.cycle.excess = 0, 0, 0
	}
}
