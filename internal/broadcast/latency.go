package broadcast

import (
	"math/bits"
	"time"
)

const (
	// A new relay that issues certificates may be warmUpFactor times slower for timing.warmUpTime.
	warmUpFactor = 4
	// busyFactor extends the timeout of a relay that still sends blocks or certificates.
	busyFactor = 2
	// warmUpCertificateCount blocks clear any backlog, so an entry that they omit is not late because of one.
	warmUpCertificateCount = 6
	// slowSampleLimit is the excess of slow over fast certificates at which a relay is slow.
	slowSampleLimit = 8
)

// getExpectedLatency estimates the time from a submission to its certificate at an honest
// relay. It derives from direct pings and probes, the local disk and a bounded share of the local
// processor, so a relay cannot raise it by being slow.
func (e *Engine) getExpectedLatency() time.Duration {
	verifyTime := max(e.verifyTime.mean, e.now.VerifyTime)
	return 2*e.now.RoundTrip + 2*e.writes.latency.mean + 3*verifyTime + 2*e.timing.gatherTimeout +
		e.timing.transferTime + e.estimateSpreadTime(2*maxTargetSize)
}

// RecordVerifyTime notes that verifying a block took elapsed, and would take cost on an idle
// processor. It discounts costly blocks, with which a faulty relay could excuse its delays.
func (e *Engine) RecordVerifyTime(elapsed, cost time.Duration) {
	maxCost := 2 * e.timing.gatherTimeout
	e.verifyTime.addPeakSample(e.limitSample(time.Duration(float64(elapsed) * min(1, float64(maxCost)/float64(cost)))))
}

// limitSample bounds a local duration that enters getExpectedLatency. It may span a pause
// of the process, and would then postpone the catch-up in proportion to that pause.
func (e *Engine) limitSample(sample time.Duration) time.Duration {
	return min(sample, e.roster.Limits.BlockLifetime)
}

// extendTolerance doubles limit for each short term beyond those that faulty relays explain.
// By then an honest relay has failed too, so the cause is load, which changing relays only adds to.
func (e *Engine) extendTolerance(limit time.Duration) time.Duration {
	const maxFactor = 16
	return computeBackoff(limit, e.countUnexplainedTerms(), maxFactor*limit)
}

func (e *Engine) countUnexplainedTerms() int {
	explainedCount := bits.Len(uint(e.roster.GetFaultBound()))
	if e.roster.IsLargeGroup() {
		// The first honest relay must not fail: it has a backlog of seconds, and a tree to repair.
		explainedCount -= 2
		if e.terms.isStandbyTerm() {
			explainedCount = 0
		}
	}
	return max(0, e.terms.shortTermCount-explainedCount)
}

// isGroupFailing reports whether the group has just changed its relay, or has done so more often than faulty
// relays explain. All senders are then late together, and if each relayed for itself they would congest every link.
func (e *Engine) isGroupFailing() bool {
	isRecent := e.terms.shortTermCount > 0 && e.now.Counter-e.terms.startedAt < e.timing.warmUpTime
	return isRecent || e.countUnexplainedTerms() > 0
}

// getSlowLatency returns the latency above which a certificate of the group's relay is slow.
func (e *Engine) getSlowLatency() time.Duration {
	return e.extendTolerance(e.getExpectedLatency() * e.timing.slowPercent / 100)
}

// getBaseTimeout returns the part of getTimeout that no relay can raise.
func (e *Engine) getBaseTimeout() time.Duration {
	return max(e.timing.minTimeout, 3*e.getExpectedLatency())
}

// getTimeout returns the time after which a certificate or a reply is late.
func (e *Engine) getTimeout() time.Duration {
	// The observed latency counts only as far as it is tolerated, since a faulty relay can raise it.
	observed := min(e.terms.latency.mean, e.getSlowLatency())
	estimate := max(e.extendTolerance(e.timing.minTimeout), e.getBaseTimeout(), 2*observed)
	// One slow sync can inflate the means, but no block gathers votes for longer than its lifetime.
	return min(estimate, 2*e.roster.Limits.BlockLifetime)
}

// getTimeoutFactor returns how many timeouts a sender allows the group's relay. Replacing a relay that is
// busy would only pass a longer backlog to a colder one, so only a silent relay gets a single timeout.
// On slow links a sender can wait long for its turn.
func (e *Engine) getTimeoutFactor(timeout time.Duration) time.Duration {
	terms := &e.terms
	isNew := terms.certificateCount < warmUpCertificateCount && e.now.Counter-terms.startedAt < e.timing.warmUpTime
	switch {
	case terms.activeAt <= terms.startedAt || e.now.Counter-terms.activeAt > busyFactor*timeout:
		return 1
	case isNew && terms.certificateCount > 0, e.isUplinkSlow():
		return warmUpFactor
	}
	return busyFactor
}

// recordLatency judges a relay by a certificate for one of this node's entries.
func (e *Engine) recordLatency(relay int, latency time.Duration) {
	terms := &e.terms
	terms.latency.addSample(latency)
	switch relay {
	case terms.relay:
		if e.now.Counter-terms.startedAt < e.timing.warmUpTime {
			latency /= warmUpFactor
		}
		// A large group tries the standby first, which may be faulty too.
		isSlow := countSlowSample(&terms.slowSampleCount, latency > e.getSlowLatency())
		if isSlow && (!e.roster.IsLargeGroup() || terms.slowSampleCount >= 2*slowSampleLimit) {
			e.requestNextTerm()
		}
	case e.side.relay:
		e.judgeSideRelay(latency)
	}
}

// isRelaySlow reports whether the group's relay is slow, and this node has not yet asked for another.
func (e *Engine) isRelaySlow() bool {
	return e.terms.slowSampleCount >= slowSampleLimit && e.getHighestOwnTerm() <= e.terms.current
}

// countSlowSample updates the excess of slow over fast samples, and reports whether a slow one has reached the limit.
func countSlowSample(count *int, isSlow bool) bool {
	if isSlow {
		*count++
	} else {
		*count = max(0, *count-1)
	}
	return isSlow && *count >= slowSampleLimit
}
