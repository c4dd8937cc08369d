package sim

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// maxDriftPPM bounds the rate error of a correct counter. It is the most that package broadcast allows.
	maxDriftPPM = 10_000
	// maxSourceError bounds each side of a correct interval of a source or of the oracle.
	maxSourceError = 2 * time.Millisecond
)

// hostClock is a host's counter and time source.
type hostClock struct {
	// The counter is counterOffset + elapsed * counterRate.
	counterOffset time.Duration
	counterRate   float64
	suspendCount  uint64
	// hasFaultySource makes the member count among the f. Only then is sourceOffset not 0.
	hasFaultySource bool
	sourceOffset    time.Duration
	// Until degradedUntil the source is silent or, if degradedError > 0, has that error bound.
	degradedUntil, degradedError time.Duration
	// addedError widens each side of the source's interval.
	addedError time.Duration
}

func (s *simulation) drawHostClock() hostClock {
	const maxRateError = 0.999 * maxDriftPPM / 1e6
	return hostClock{counterOffset: s.drawDuration(time.Hour), counterRate: 1 + drawElement(s.random, -maxRateError, 0, maxRateError)}
}

func (h *host) readCounter() time.Duration {
	return h.clock.counterOffset + time.Duration(float64(h.elapsed)*h.clock.counterRate)
}

// computeDelay returns the true time until the counter has reached deadline.
func (h *host) computeDelay(deadline time.Duration) time.Duration {
	// The constant covers rounding, and makes a timer that fires at once still take time.
	return time.Duration(float64(max(0, min(deadline-h.readCounter(), time.Hour)))/h.clock.counterRate) + time.Microsecond
}

// readSource returns the source's interval, and false while the source is silent.
func (h *host) readSource() (evidence.Interval, bool) {
	center, errorBound := h.getTrueTime().Add(h.clock.sourceOffset), maxSourceError
	if h.elapsed < h.clock.degradedUntil {
		errorBound = h.clock.degradedError
	}
	return evidence.Interval{
		Earliest: center.Add(-h.drawDuration(errorBound) - h.clock.addedError),
		Latest:   center.Add(h.drawDuration(errorBound) + h.clock.addedError),
	}, errorBound > 0
}

// readTrustedTime returns the clock protocol's time, or else uses the host's source as an oracle.
func (p *process) readTrustedTime() (interval evidence.Interval, hasTime bool) {
	if p.timekeeper != nil {
		interval, hasTime = p.timekeeper.readTime()
	} else {
		interval, hasTime = p.readSource()
	}
	if p.defect == servesStaleTime {
		interval.Latest = interval.Earliest
	}
	if now := p.getTrueTime(); hasTime && p.isHonest() && (now < interval.Earliest || now > interval.Latest) {
		p.failf("true time", "%s serves %v at %s", p.host, interval, now)
	}
	return interval, hasTime
}

// corruptClock gives a faulty member a false source, or a counter that is outside its drift bound.
func (h *host) corruptClock() {
	if h.drawChance(2) {
		h.injectFalseSource()
	} else {
		h.clock.counterRate = drawElement(h.random, 0.5, 0.96, 1.04, 2)
	}
}

func (h *host) injectFalseSource() {
	h.clock.hasFaultySource = true
	h.clock.sourceOffset = drawElement(h.random, maxSourceError, 4*maxSourceError, time.Second, 24*time.Hour) *
		drawElement[time.Duration](h.random, -1, 1)
	h.logf("%s has a source that is off by %s", h, h.clock.sourceOffset)
}

// injectClockFault silences or widens the source. Under the clock protocol it may also falsify it.
func (h *host) injectClockFault() {
	if h.runsClockProtocol && h.canBecomeFaulty() && h.drawChance(2) {
		h.injectFalseSource()
		return
	}
	h.clock.degradedUntil, h.clock.degradedError = h.elapsed+h.drawLongDelay(), drawElement(h.random, 0, h.drawLongDelay())
	h.logf("%s has a source with error bound %s (0s: silent) until %s", h, h.clock.degradedError, h.clock.degradedUntil)
}

func (h *host) repairClock() { h.clock.sourceOffset, h.clock.degradedUntil = 0, 0 }
