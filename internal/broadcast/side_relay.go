package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A sender that the group's relay has failed twice sends it no probe for a time between
// these values, since a relay that serves a probe and then fails again costs it a timeout.
const minSideRelayTime, maxSideRelayTime = 2 * time.Second, time.Minute

// sideRelay serves a sender while the group's relay does not. A relay can fail f honest senders
// without being replaced, and the voters cannot afford separate blocks for each. So they all turn
// to the standby. A sender that it fails too relays for itself, and then joins the member closest
// in rank to the standby whose certificates it sees. It returns once the group's relay has certified
// a probe: a copy of a proposal that the side relay gets too.
type sideRelay struct {
	isActive bool
	relay    int
	// probesStartAt is when the probes may start, and nextProbeAt when the next one is due.
	probesStartAt, nextProbeAt time.Duration
	// probeCount counts the probes in this term, and probeDigest is that of the last one.
	probeCount  int
	probeDigest evidence.Digest
	// periodCount counts the recent periods, of which the last ended at leftAt.
	periodCount int
	leftAt      time.Duration
	// joined lists the other members that were relay in this term, and failed those of them that it gave up.
	// The sender never joins one twice, so each faulty member can delay it only once.
	joined, failed  []int
	slowSampleCount int
}

func (e *Engine) getOwnRelay() int {
	if e.side.isActive {
		return e.side.relay
	}
	return e.terms.relay
}

func (e *Engine) hasRecentSidePeriod() bool {
	return e.side.periodCount > 0 && e.now.Counter < e.side.leftAt+maxSideRelayTime
}

// isSolicited reports whether this node may have submitted its entries to relay, and still relies on it.
func (e *Engine) isSolicited(relay int) bool {
	isJoined := slices.Contains(e.side.joined, relay) && !slices.Contains(e.side.failed, relay)
	return relay == e.self || relay == e.terms.relay || isJoined
}

// handleLateRelay starts a period away from the group's relay, or gives up the side relay of the current one.
func (e *Engine) handleLateRelay() {
	side := &e.side
	if side.isActive {
		e.leaveSideRelay()
		return
	}
	if e.now.Counter > side.leftAt+maxSideRelayTime {
		*side = sideRelay{relay: e.self}
	}
	side.isActive, side.probeCount, side.probeDigest = true, 0, evidence.Digest{}
	if side.periodCount > 0 {
		side.probesStartAt = e.now.Counter + computeBackoff(minSideRelayTime, side.periodCount-1, maxSideRelayTime)
	}
	side.periodCount++
	e.considerSideRelay(e.terms.getStandby())
}

// probeGroupRelay sends the group's relay a copy of subject if a probe is due. A relay that ignores
// several probes counts as late, since the side relay hides that from the sender's timeouts.
func (e *Engine) probeGroupRelay(subject evidence.Entry) {
	const ignoredProbeCount = 4
	side := &e.side
	if !side.isActive || e.now.Counter < max(side.probesStartAt, side.nextProbeAt) {
		return
	}
	if side.probeCount >= ignoredProbeCount {
		e.requestNextTerm()
	}
	side.probeCount++
	side.probeDigest = subject.GetHeader().Digest
	side.nextProbeAt = e.now.Counter + e.getTimeout()
	if side.relay != e.terms.relay {
		e.submitEntries(e.terms.relay, []evidence.Entry{subject})
	}
}

// observeSideCertificate ends a side period if the group's relay has certified the probe, even after the side
// relay did. In a large group, a certificate of the standby instead makes the sender prefer the standby's term.
// If f+1 senders do, the standby becomes the relay with its queue and its tree, and no second handover follows.
func (e *Engine) observeSideCertificate(certificate *evidence.Certificate) {
	switch {
	case !e.side.isActive:
	case certificate.Relay == e.terms.relay:
		index := slices.Index(certificate.Entries, e.side.probeDigest)
		if index >= 0 && e.roster.CertifiesIndex(certificate, index) {
			e.returnToGroupRelay()
		}
	case certificate.Relay == e.terms.getStandby() && e.roster.IsLargeGroup():
		e.preferStandby()
	}
}

// returnToGroupRelay ends a period with a side relay.
func (e *Engine) returnToGroupRelay() {
	if side := &e.side; side.isActive {
		side.isActive, side.leftAt = false, e.now.Counter
		e.resubmitProposals(e.terms.relay)
	}
}

// shortenSidePeriod follows a change of term. The standby, and a sender that another member serves, only probe
// the new relay, since the next ranks may be faulty too. Any other sender that relays for itself turns to it at once.
func (e *Engine) shortenSidePeriod() {
	side := &e.side
	if side.isActive && (side.relay != e.self || e.self == e.terms.getStandby()) {
		side.probesStartAt, side.nextProbeAt = 0, 0
		side.probeCount, side.periodCount = 0, 1
	} else {
		*side = sideRelay{relay: e.self}
	}
}

func (e *Engine) leaveSideRelay() {
	if side := &e.side; side.relay != e.self {
		side.failed = append(side.failed, side.relay)
		side.relay = e.self
		side.slowSampleCount = 0
	}
}

// considerSideRelay joins relay if its rank is closer to the standby than that of the side relay.
func (e *Engine) considerSideRelay(relay int) {
	side := &e.side
	if e.side.isActive && relay != e.terms.relay && e.reachable[relay] && !slices.Contains(side.joined, relay) &&
		e.terms.getStandbyDistance(relay) < e.terms.getStandbyDistance(side.relay) {
		side.joined, side.relay = append(side.joined, relay), relay
	}
}

// judgeSideRelay allows a side relay more time than the group's, since it sends fewer blocks.
func (e *Engine) judgeSideRelay(latency time.Duration) {
	limit := 2 * sideRelayFactor * e.getExpectedLatency()
	if countSlowSample(&e.side.slowSampleCount, latency > max(limit, e.getSelfRelayDelay(e.getTimeout()))) {
		e.leaveSideRelay()
	}
}
