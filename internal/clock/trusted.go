package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// trustedTime is what the adopted rounds prove.
type trustedTime struct {
	// If hasEstimate, estimate is the intersection of all adopted rounds and of their narrowing.
	// It outlives MaxRoundAge, as the reference for suspect sources and a bad counter.
	estimate    Estimate
	hasEstimate bool
	// round is the adopted round with the greatest nonceAt, or nil.
	round   *evidence.Round
	nonceAt time.Duration
	// leapAt is the midnight for which f+1 sources announced a leap second, or 0.
	leapAt evidence.Time
	// isBeforeArchive is true if the newest round, or n-f readings of a failed one, ended before the time floor.
	isBeforeArchive bool
}

// View is an immutable snapshot from which trusted time is computed at the moment of use.
type View struct {
	// Round is the newest round, or nil if the node serves no time.
	Round *evidence.Round
	// NonceAt is at most the counter value at the instant of Round.
	NonceAt time.Duration

	estimate  Estimate
	drift     Drift
	expiresAt time.Duration
	leapAt    evidence.Time
	// refusal is the reason to give without a Round, or after expiresAt.
	refusal error
}

func (v *View) hasRound(now time.Duration) bool { return v.Round != nil && now <= v.expiresAt }

// ComputeAnswer returns the trusted time at the counter value now, or an error that wraps ErrUnavailable.
func (v *View) ComputeAnswer(now time.Duration) (Answer, error) {
	if !v.hasRound(now) {
		return Answer{}, v.refusal
	}
	interval := v.estimate.Project(now, v.drift)
	if reachesLeap(interval, v.leapAt) {
		return Answer{}, ErrLeapSecond
	}
	return Answer{Interval: interval, Round: v.Round}, nil
}

// GetView returns the current snapshot. Views are comparable.
func (n *Node) GetView() View {
	maxAge := n.config.MaxRoundAge
	view := View{
		Round: n.trusted.round, NonceAt: n.trusted.nonceAt, estimate: n.trusted.estimate, drift: n.config.Drift,
		expiresAt: n.trusted.nonceAt + maxAge - n.config.Drift.computeError(maxAge), leapAt: n.trusted.leapAt, refusal: ErrNoRound,
	}
	switch {
	case n.probation.isActive:
		view.Round, view.refusal = nil, ErrBadCounter
	case !n.hasQuorum():
		view.refusal = ErrNoQuorum
		if n.source.isSuspect {
			// The counter may have stopped, and no round can show whether it did.
			view.Round = nil
		}
	case n.trusted.isBeforeArchive:
		view.refusal = ErrBeforeArchive
	}
	return view
}

// adoptRound takes time from a delivered round whose instant session brackets.
func (n *Node) adoptRound(round *evidence.Round, session *session, now time.Duration) {
	n.assessReadings(round.Readings, round.Interval, VerdictDisagrees, session, now)
	if n.trusted.isBeforeArchive = round.Interval.Latest < session.floor; n.trusted.isBeforeArchive || n.isInLeap(now) {
		return
	}
	estimate := NewEstimate(round.Interval, session.nonceAt, session.pathAt)
	if !n.tightenTime(estimate, now) {
		return
	}
	if n.trusted.round == nil || session.nonceAt >= n.trusted.nonceAt {
		n.trusted.round, n.trusted.nonceAt = round, session.nonceAt
		n.recordAnchors(round, now)
	}
	n.probation.recordRound(estimate.Project(now, n.config.Drift).GetWidth(), now)
	n.scheduleAfterRound(round.Opener, session.nonceAt, now)
	n.recordLeapAnnouncements(round)
	n.narrowTime(now)
	n.source.isLatched = n.source.isLatched && n.computeSourceGap(now) > 0
	n.judgeSource(now)
}

// tightenTime intersects trusted time with estimate. With at most f faulty sources both contain the
// true time, so a contradiction proves a bad counter: the node then drops both, and returns false.
func (n *Node) tightenTime(estimate Estimate, now time.Duration) bool {
	isConsistent := estimate.isConsistent(now, n.config.Drift)
	if isConsistent && n.trusted.hasEstimate {
		estimate, isConsistent = n.trusted.estimate.intersectEstimate(estimate, now, n.config.Drift)
	}
	if !isConsistent {
		n.counters.CounterFaults++
		n.probation.startPeriod(n.config.MaxRoundAge, now)
		n.dropTimeState(now)
		// The other members have time, so the leader's next round is only one roundInterval away.
		n.schedule.openAt += n.timing.takeoverAge
		return false
	}
	n.trusted.estimate, n.trusted.hasEstimate = estimate, true
	return true
}

// getTimeWidth returns the width of trusted time, or 0 without a round.
func (n *Node) getTimeWidth(now time.Duration) time.Duration {
	if n.trusted.round == nil {
		return 0
	}
	return n.trusted.estimate.Project(now, n.config.Drift).GetWidth()
}
