package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// knownTime is the part of trustedTime that belongs to no roster. It is never served, and only causes refusals.
type knownTime struct {
	// envelope is the intersection of all adopted rounds and of their narrowing. It exposes a wrong
	// source or counter. It would keep a lie after its repair. Until it is set, floor applies.
	envelope envelope
	floor    advancingFloor
	// checkpoints has earlier values of envelope, from outside holdover.
	checkpoints []checkpoint
	leapState
	// isDisputed is true if, since the last adopted round, one missed the envelope and the source did not blame the counter.
	isDisputed bool
}

// trustedTime is what the adopted rounds prove.
type trustedTime struct {
	knownTime
	// rounds has the estimate of each adopted round for roundLifetime.
	rounds window
	served servedTime
	// round is the adopted round with the greatest nonceAt, or nil.
	round   *evidence.Round
	nonceAt time.Duration
	// isBeforeArchive is true if the newest round, or n-f readings of a failed one, ended before the time floor.
	isBeforeArchive bool
}

// servedTime has the estimates from which answers are computed.
type servedTime struct {
	// narrowed combines the rounds, anchors and pongs that are valid until narrowedUntil.
	narrowed      Estimate
	narrowedUntil time.Duration
	// newestRound is the estimate of the newest round alone. It applies after narrowedUntil, which a stalled node reaches.
	newestRound Estimate
}

func (s *servedTime) computeInterval(now time.Duration, drift Drift) evidence.Interval {
	if now <= s.narrowedUntil {
		return s.narrowed.Project(now, drift)
	}
	return s.newestRound.Project(now, drift)
}

// View is an immutable snapshot from which trusted time is computed at the moment of use.
type View struct {
	// Round is the newest round, or nil if the node serves no time.
	Round *evidence.Round
	// NonceAt is at most the counter value at the instant of Round.
	NonceAt time.Duration

	served    servedTime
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
	interval := v.served.computeInterval(now, v.drift)
	if reachesLeap(interval, v.leapAt) {
		return Answer{}, ErrLeapSecond
	}
	return Answer{Interval: interval, Round: v.Round}, nil
}

// GetView returns the current snapshot. Views are comparable.
func (n *Node) GetView() View {
	view := View{
		Round: n.trusted.round, NonceAt: n.trusted.nonceAt, served: n.trusted.served, drift: n.config.Drift,
		expiresAt: n.trusted.nonceAt + n.timing.roundLifetime, leapAt: n.trusted.leapAt, refusal: ErrNoRound,
	}
	switch {
	case n.hasBadCounter(n.load.lastInputAt):
		view.Round, view.refusal = nil, ErrBadCounter
	case !n.hasQuorum():
		view.refusal = ErrNoQuorum
	case n.trusted.isBeforeArchive:
		view.refusal = ErrBeforeArchive
	case n.trusted.isDisputed:
		view.refusal = ErrDisputed
	}
	return view
}

// adoptRound takes time from a delivered round whose instant session brackets.
func (n *Node) adoptRound(round *evidence.Round, session *session, now time.Duration) {
	estimate := NewEstimate(round.Interval, session.nonceAt, session.pathAt)
	isBeforeArchive := round.Interval.Latest < session.floor
	n.recordAnchorCounters(round, session, now)
	if n.trusted.isDisputed && n.refutesEnvelope(round.Readings, round.Interval, session) {
		// Only the current source decides, and not an earlier precise sample or estimate.
		n.trusted.isDisputed, n.comparison.estimate = false, Estimate{}
	}
	if isBeforeArchive || !n.isInLeap(now) && n.disputesEstimate(estimate, now) {
		n.assessAgainstEnvelope(round.Bundle, session, now)
		n.recordDispute()
		n.trusted.isBeforeArchive = isBeforeArchive
		return
	}
	n.assessReadings(round.Readings, round.Interval, VerdictDisagrees, session, now)
	if n.trusted.isBeforeArchive = false; n.isInLeap(now) {
		return
	}
	n.recordLies(round)
	if n.trusted.leapRange > 0 {
		n.trusted.checkpoints = nil
	}
	n.addToEnvelope(estimate, now)
	n.trusted.isDisputed = false
	n.recordLeapAnnouncements(round)
	expiresAt := session.nonceAt + n.timing.roundLifetime
	n.trusted.rounds.addEstimate(estimate, expiresAt, now, &n.config)
	if n.config.ObserveRound != nil && now <= expiresAt {
		n.config.ObserveRound(round, session.nonceAt)
	}
	if n.trusted.round == nil || session.nonceAt >= n.trusted.nonceAt {
		n.trusted.round, n.trusted.nonceAt, n.trusted.served.newestRound = round, session.nonceAt, estimate
		n.recordAnchors(round, expiresAt, now)
	}
	n.scheduleAfterRound(round.Opener, session.nonceAt, now)
	n.updateServedTime(now)
	if n.updateSuspectState(now); !n.holdover.isActive {
		newest := checkpoint{interval: n.trusted.envelope.getEstimate().Project(now, n.config.Drift), at: now}
		n.trusted.checkpoints = appendCheckpoint(n.trusted.checkpoints, newest)
	}
}

// updateServedTime combines the evidence that outlasts the next tick. It never extends the life of a round.
func (n *Node) updateServedTime(now time.Duration) {
	if n.trusted.round == nil {
		return
	}
	validUntil := max(now, n.nextTickAt) + n.timing.tickInterval/2
	estimate, hasRounds := n.trusted.rounds.computeIntersection(validUntil, now, n.config.Drift)
	if !hasRounds {
		return
	}
	if !n.hasBadCounter(now) && !n.isInLeap(now) {
		if narrowed, isNarrowed := n.computeNarrowedTime(estimate, validUntil, now); isNarrowed {
			if n.disputesEstimate(narrowed, now) {
				n.recordDispute()
				return
			}
			if !n.addToEnvelope(narrowed, now) {
				return
			}
			estimate, _ = estimate.intersectEstimate(narrowed, now, n.config.Drift)
		}
	}
	if n.holdover.blamesCounter && n.holdover.isOnProbation(now) && n.hasRecentSample(now) {
		// The counter may still have a rate error that the centers do not show. The sample is newer than the rounds.
		estimate = estimate.computeHull(n.getSourceEstimate(now), now, n.config.Drift)
	}
	n.trusted.served.narrowed, n.trusted.served.narrowedUntil = estimate, validUntil
}

// recordDispute stops the service at once, because the counter may be what is wrong.
func (n *Node) recordDispute() {
	n.dropRounds()
	n.trusted.isDisputed, n.trusted.floor.isViolated = true, true
}

// dropRounds ends the service until the node adopts a round.
func (n *Node) dropRounds() { n.trusted = trustedTime{knownTime: n.trusted.knownTime} }

// isRoundOlder reports whether the newest round may be older than age, or there is none.
func (n *Node) isRoundOlder(age, now time.Duration) bool {
	return n.trusted.round == nil || now-n.trusted.nonceAt > age
}

// getTimeWidth returns the width of trusted time, or 0 without a round.
func (n *Node) getTimeWidth(now time.Duration) time.Duration {
	if n.trusted.round == nil {
		return 0
	}
	return n.trusted.served.computeInterval(now, n.config.Drift).GetWidth()
}
