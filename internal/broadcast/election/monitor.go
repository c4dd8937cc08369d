package election

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

const (
	// A cycle may take floorFactor times this member's own round trips and work. Where no relay achieves that, it may
	// take tolerancePercent of the lower median of the references: the mean cycles of the last referenceCount terms.
	floorFactor, tolerancePercent, referenceCount = 2, 125, 4
	// The references hold only for a similar load, so they end after maxIdleTime without a cycle.
	maxIdleTime = time.Second
	// waitsPerCycle is the number of this member's longest waits for a processor and for its disk that one cycle may contain.
	waitsPerCycle = 3
	// cyclesPerStep bounds the number of cycles from an entry's submission to its certificate.
	cyclesPerStep = 3
	// A new relay works off its predecessor's backlog. Its first warmUpCycleCount cycles may each take one limit longer.
	warmUpCycleCount = 4
	// A relay may use a tolerance in full for one in cyclesPerStall cycles.
	cyclesPerStall = 4
	// minTolerance is about the cost of a change in a small group. Below it, the faulty members
	// would end honest terms with a quarter of the others, whenever a needed voter waits for its disk. A new relay has its warm-up instead.
	minTolerance = 30 * time.Millisecond
	// minStallShare replaces it for the mean cycle. That waits for the slowest honest host, while the least busy ones complain first.
	minStallShare = 12 * time.Millisecond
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

// excuse removes up to length from the running wait.
func (w *wait) excuse(now, length time.Duration) {
	if w.isRunning() {
		w.startedAt = min(w.startedAt+length, now)
	}
}

// computeDeadline returns when the running wait passes maxLength, or the excess passes maxExcess.
func (w *wait) computeDeadline(allowance, maxLength, maxExcess time.Duration) time.Duration {
	if !w.isRunning() {
		return local.Never
	}
	return w.startedAt + min(allowance+maxExcess-w.excess, maxLength)
}

// monitor times the relay of the current term, and compares it with its predecessors.
type monitor struct {
	member *local.Member
	// cycle runs from a block or a certificate of the relay to the certificate that it owes. All members see the same cycles.
	// step runs from one certificate of a batch of this member, or from its submission, to the next.
	cycle, step wait
	flight      flight
	// cycleSum and cycleCount are those of the current term, after its warm-up.
	cycleSum, cycleCount time.Duration
	// lastCycleAt is when the last cycle ended, and lastLongCycleAt the last long one.
	lastCycleAt, lastLongCycleAt time.Duration
	// longCycleLength is the length of the cycle that ended at lastLongCycleAt.
	longCycleLength time.Duration
	// references are the mean cycles of the last terms, newest first. A missing one is zero.
	references [referenceCount]time.Duration
	// localTime is the recent time that this member takes to verify a block and to sync.
	localTime time.Duration
	// warmUpCount is the number of cycles for which the relay still counts as new.
	warmUpCount int
	// hasSentBlock is true once the relay has sent a block in this term.
	hasSentBlock bool
	// heartbeat runs from the last status of the relay, which shows that it runs.
	heartbeat wait
	// silence runs while this member is recovering, from its first wait after the relay's last message.
	silence wait
	stalls  stallHistory
}

func newMonitor(member *local.Member) monitor {
	stopped := wait{startedAt: local.Never}
	return monitor{member: member, cycle: stopped, step: stopped, silence: stopped, stalls: stallHistory{member: member}}
}

// getFloor returns the part of a cycle for which no relay is to blame. A vote waits until
// the earliest bound of trusted time has passed a stamp that covers the latest bounds, so a wide interval delays it.
func (m *monitor) getFloor() time.Duration {
	linkTime := max(m.member.SpreadTime, min(m.member.Load.GetBlockDelay(), m.member.Timing.MinSpreadTime))
	floor := 2*m.member.Now.RoundTrip + m.localTime + linkTime
	if limits := m.member.Roster.Limits; m.member.Now.HasTime {
		floor += min(max(0, m.member.Now.Time.GetWidth()-limits.StampWindow/2), limits.BlockLifetime)
	}
	return max(floor, m.member.Timing.MinCycleTime)
}

// getTolerance returns the time by which one cycle of a relay that sends heartbeats may exceed the usual one, if that is above
// getStallLimit. A shorter stall does not justify a change: those have not helped, or one would cost a large group more.
func (m *monitor) getTolerance() time.Duration {
	return max(m.stalls.getTolerance(), cyclesPerStall*m.member.Timing.SizeDelay+m.getTransferTime())
}

// getTransferTime returns the time in which links of 1 Gbit/s carry the recent blocks through the tree of a large group.
// After each delay the blocks are larger, and a new relay would need as long for them.
func (m *monitor) getTransferTime() time.Duration {
	const byteTime, maxBlockBytes = 300 * time.Nanosecond, 2 << 20
	if !m.member.Roster.IsLargeGroup() {
		return 0
	}
	return time.Duration(min(m.member.Load.BlockBytes, maxBlockBytes)) * byteTime
}

// getAllowance returns the time that a cycle may take.
func (m *monitor) getAllowance() time.Duration {
	stallShare := max(m.member.Timing.SizeDelay, m.stalls.getTolerance()/cyclesPerStall, minStallShare)
	return max(m.getBaseAllowance(), m.getFloor()+m.getTransferTime()+stallShare)
}

// getBaseAllowance is getAllowance without the tolerance.
func (m *monitor) getBaseAllowance() time.Duration {
	// One term may be a liar's, which can be slow, or the fastest if the liars vote in no other.
	means := m.references
	slices.Sort(means[:])
	// The relay waits for a processor twice, and so does the block on its way to a vote.
	hostDelay := max(4*m.member.Load.ProcessorDelay, m.getProcessorLimit()) + m.member.Load.SyncTime
	return m.applyBackoff(max(floorFactor*m.getFloor(), hostDelay, means[(referenceCount-1)/2]*tolerancePercent/100))
}

func (m *monitor) applyBackoff(base time.Duration) time.Duration {
	return local.ComputeBackoff(base, m.member.BackoffCount, m.member.Roster.Limits.BlockLifetime)
}

// mayBeBeaten reports whether the relay has been busy, and another could be clearly faster. In a large group a change stalls
// delivery for seconds, so the gain must be greater.
func (m *monitor) mayBeBeaten() bool {
	return m.cycleCount >= 100 && m.cycleSum/m.cycleCount > m.getFloor()*tolerancePercent/100+m.member.Timing.SizeDelay
}

// getStallLimit returns the time by which one cycle may exceed the usual one.
func (m *monitor) getStallLimit() time.Duration {
	return max(m.applyBackoff(m.member.Timing.MinTimeout/4), m.getBaseAllowance(), m.getHostLimit(), m.member.Timing.SizeDelay)
}

// getBacklogLimit is getStallLimit for a cycle that follows a change of relay.
func (m *monitor) getBacklogLimit() time.Duration {
	return max(m.applyBackoff(m.member.Timing.MinTimeout/2), m.getStallLimit())
}

// getLimit is getStallLimit for the waits that span several cycles. In a large group those must outweigh
// the cost of a change, after which the relay's first blocks miss their stamps and its tree needs repairs.
func (m *monitor) getLimit() time.Duration {
	const pairTime = 2 * time.Microsecond
	memberCount := time.Duration(m.member.Roster.GetMemberCount())
	return max(m.getBacklogLimit(), min(memberCount*memberCount*pairTime, m.member.Roster.Limits.BlockLifetime/4))
}

// getProcessorLimit returns the stall that processors as busy as this member's explain. The longer they make work wait, the larger the
// blocks are, and the more waits each takes. A needless change causes the next, and takes up to 2n messages at each member.
func (m *monitor) getProcessorLimit() time.Duration {
	const delayPerWait, maxWaitCount, membersPerWait = 2 * time.Millisecond, 16, 25
	delay := m.member.Load.ProcessorDelay
	waitCount := min(max(waitsPerCycle, delay/delayPerWait), maxWaitCount)
	waitCount = max(waitCount, time.Duration(m.member.Roster.GetMemberCount()/membersPerWait))
	return min(waitCount*delay, m.member.Roster.Limits.BlockLifetime/2)
}

func (m *monitor) getHostLimit() time.Duration {
	return m.getProcessorLimit() + waitsPerCycle*m.member.Load.SyncTime
}

// getLongCycleTime returns the length from which a cycle suggests slow links.
func (m *monitor) getLongCycleTime() time.Duration {
	return max(2*m.member.Timing.MinTimeout, m.getHostLimit())
}

// getMaxExcess returns the sum of excesses at which the relay has failed. One long cycle leaves half of it.
func (m *monitor) getMaxExcess() time.Duration { return 2 * m.getLimit() }

// getWarmUpTime returns the time that a cycle gets for the backlog. An honest relay needs none of it to send its first block.
func (m *monitor) getWarmUpTime() time.Duration {
	if m.warmUpCount == 0 || !m.hasSentBlock {
		return 0
	}
	return m.getBacklogLimit()
}

// getCycleAllowance is at least a StampWindow, since on a fast network the votes wait that long for the end of a stamp.
func (m *monitor) getCycleAllowance() time.Duration {
	return max(m.getAllowance(), m.member.Roster.Limits.StampWindow) + m.getWarmUpTime()
}

// getUsualCycle returns the length of the recent cycles, whatever their allowance.
func (m *monitor) getUsualCycle() time.Duration {
	return max(m.member.CycleTime, m.getFloor()<<m.member.BackoffCount, m.member.Load.GetHostDelay())
}

func (m *monitor) getStepAllowance() time.Duration {
	return cyclesPerStep*m.getUsualCycle() + 2*m.member.Distance + 2*m.getWarmUpTime()
}

// getCycleDeadline also bounds a single cycle by the usual one, so a relay that stops fails sooner than one that is slow at times.
func (m *monitor) getCycleDeadline() time.Duration {
	usualTime, stallLimit, tolerance := m.getUsualCycle()+m.getWarmUpTime(), m.getStallLimit(), m.getTolerance()
	if m.warmUpCount == 0 {
		tolerance = max(tolerance, minTolerance)
	}
	stallLimit = max(stallLimit, min(tolerance, stallLimit+max(0, m.heartbeat.startedAt-m.cycle.startedAt)))
	return m.cycle.computeDeadline(m.getCycleAllowance(), usualTime+stallLimit, max(m.getMaxExcess(), 2*tolerance))
}

// getHeartbeatDeadline returns when this member, as the relay, must show the others that it runs, to keep their tolerance.
func (m *monitor) getHeartbeatDeadline() time.Duration {
	// The other members may have less busy hosts, and so the least limit.
	stallLimit, usualTime := max(m.member.Timing.MinTimeout/4, m.member.Timing.SizeDelay), m.member.CycleTime
	sentAt, tolerance := max(m.cycle.startedAt, m.heartbeat.startedAt), max(m.getTolerance(), minTolerance)
	switch {
	case m.member.IsRecovering():
		return m.heartbeat.startedAt + m.getSilenceLimit()/4
	case !m.cycle.isRunning() || m.member.GetLinks().GetMinByteTime() > 0:
		return local.Never
	case tolerance == minTolerance && sentAt == m.cycle.startedAt:
		return sentAt + usualTime + stallLimit/2
	case tolerance > minTolerance && sentAt-m.cycle.startedAt < usualTime+m.getWarmUpTime()+tolerance:
		// A member can wait for most of one cycle and the transfer of the next block.
		return sentAt + (min(usualTime, stallLimit)+stallLimit)/2
	}
	return local.Never
}

// getSilenceLimit returns how long a recovering member waits for any message of the relay.
func (m *monitor) getSilenceLimit() time.Duration {
	return max(m.member.Roster.Limits.BlockLifetime/4, m.getStallLimit())
}

// isRelaySilent takes the place of all deadlines while this member is recovering. That explains any delay, but not the lack of heartbeats.
func (m *monitor) isRelaySilent() bool {
	now := m.member.Now
	if !m.member.IsRecovering() || !now.HasTime || now.IsRoundOverdue {
		m.silence.startedAt = local.Never
	} else if m.cycle.isRunning() || m.step.isRunning() {
		m.silence.startedAt = min(m.silence.startedAt, now.Counter)
	}
	return m.silence.isRunning() && now.Counter-m.silence.startedAt >= m.getSilenceLimit()
}

// getStepDeadline counts cycles: a long one adds only the usual length to the step, since all members judge the rest.
func (m *monitor) getStepDeadline() time.Duration {
	deadline := m.step.computeDeadline(m.getFlightAllowance(), local.Never, m.getMaxExcess())
	if m.cycle.isRunning() && deadline > m.cycle.startedAt+m.getUsualCycle() {
		return max(deadline, m.getCycleDeadline())
	}
	return deadline
}

// hasLongCycle reports whether a long cycle is running or has just ended.
func (m *monitor) hasLongCycle() bool {
	return m.hasRecentLongCycle() || m.member.Now.Counter-m.getLongCycleTime() > m.cycle.startedAt
}

func (m *monitor) hasRecentLongCycle() bool {
	return m.member.Now.Counter-m.lastLongCycleAt < m.member.Timing.AnswerWindow/4
}

// getPeakCycle returns the value for Member.PeakCycleTime.
func (m *monitor) getPeakCycle() (length time.Duration) {
	if m.hasRecentLongCycle() {
		length = m.longCycleLength
	}
	if m.cycle.isRunning() {
		length = max(length, m.member.Now.Counter-m.cycle.startedAt)
	}
	return length
}

func (m *monitor) recordHeartbeat() {
	m.heartbeat.startedAt, m.silence.startedAt = m.member.Now.Counter, local.Never
}

func (m *monitor) startCycle() {
	m.cycle.startedAt, m.silence.startedAt = min(m.cycle.startedAt, m.member.Now.Counter), local.Never
}

func (m *monitor) finishCycle() {
	m.lastCycleAt, m.silence.startedAt = m.member.Now.Counter, local.Never
	if !m.cycle.isRunning() {
		return
	}
	length := m.cycle.finish(m.lastCycleAt, m.getCycleAllowance())
	m.stalls.recordCycle(length)
	m.step.excuse(m.lastCycleAt, max(0, length-m.getUsualCycle()))
	if length > m.getLongCycleTime() {
		m.lastLongCycleAt, m.longCycleLength = m.lastCycleAt, length
	}
	m.member.CycleTime = local.Smooth(m.member.CycleTime, min(length, 2*m.getAllowance()))
	if m.warmUpCount > 0 {
		m.warmUpCount--
	} else {
		m.cycleSum, m.cycleCount = m.cycleSum+length, m.cycleCount+1
	}
}

func (m *monitor) finishStep() {
	if m.step.isRunning() {
		m.step.finish(m.member.Now.Counter, m.getFlightAllowance())
	}
}

// excusePause removes a time in which this member did not run from its waits.
func (m *monitor) excusePause(length time.Duration) {
	m.cycle.excuse(m.member.Now.Counter, length)
	m.heartbeat.excuse(m.member.Now.Counter, length)
	m.silence.excuse(m.member.Now.Counter, length)
	m.step.excuse(m.member.Now.Counter, length)
}

// finishTerm turns the term's cycles into a reference, and starts the next term without excess.
// It reports whether the relay owed a certificate and sent none in its whole term.
func (m *monitor) finishTerm(hasFailed bool) (wasFruitless bool) {
	// The complaints of others can end a stalled term before this member's deadline.
	runningTime := max(0, m.member.Now.Counter-m.cycle.startedAt)
	m.stalls.finishTerm(hasFailed || runningTime > m.getUsualCycle()+m.getStallLimit()/2, runningTime)
	wasFruitless = m.warmUpCount == warmUpCycleCount && (m.cycle.isRunning() || m.step.isRunning())
	if m.cycleCount > 0 {
		copy(m.references[1:], m.references[:])
		m.references[0] = m.cycleSum / m.cycleCount
	}
	m.cycleSum, m.cycleCount, m.cycle.excess, m.step.excess = 0, 0, 0, 0
	m.warmUpCount, m.hasSentBlock, m.silence.startedAt = warmUpCycleCount, false, local.Never
	m.excusePause(local.Never / 2)
	return wasFruitless
}

func (m *monitor) expireMeasurements() {
	m.member.PeakCycleTime = m.getPeakCycle()
	if !m.cycle.isRunning() && m.member.Now.Counter-m.lastCycleAt > maxIdleTime {
		clear(m.references[:])
		m.cycleSum, m.cycleCount, m.cycle.excess = 0, 0, 0
	}
}
