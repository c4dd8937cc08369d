package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/fanout"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// bandwidthSampleCount consecutive peers must agree before a link counts as slow, or as fast again.
	bandwidthSampleCount = 3
	// After maxAwaitedProbeCount probes in a row without a report, a node no longer waits for the result.
	maxAwaitedProbeCount = 5
	// probeShareDivisor bounds the share of a slow link that the probes use, once it has been slow for a while.
	probeShareDivisor = 16
	// slowStartRoundTripCount is the number of round trips in which an idle TCP connection sends a probe.
	slowStartRoundTripCount = 3
)

// bandwidth estimates the speed of this node's uplink. A late certificate does not tell a faulty relay, which
// needs retries at once, from a slow network, which they would congest. So a node that sees a delay first sends
// packet pairs to peers in a private random order. The relay has no part in that, and cannot excuse its delays.
type bandwidth struct {
	// byteTime is the time to send one byte, or 0 if the link is too fast to matter.
	byteTime time.Duration
	// slowSince is when byteTime last rose from 0.
	slowSince time.Duration
	// samples are the latest measurements of byteTime, oldest first.
	samples [bandwidthSampleCount]time.Duration
	// awaited are the latest probes after that of the last sample, oldest first.
	// Faulty peers can therefore not save their reports to send them in a row.
	awaited []sentProbe
	// rotationIndex is the last probed peer's index in catchUp.rotation. If isPeerKept, that peer has promptly
	// reported a fast link and gets the next probe too. On a fast network a node thus leaves the faulty peers for good.
	rotationIndex int
	isPeerKept    bool
	// nextProbeAt is 0 before the first probe.
	nextProbeAt time.Duration
	// pairStartedAt is indexed by peer: when the first message of its unanswered pair arrived, or never.
	pairStartedAt []time.Duration
}

type sentProbe struct {
	peer   int
	nonce  uint64
	sentAt time.Duration
}

func newBandwidth(memberCount int) bandwidth {
	return bandwidth{pairStartedAt: slices.Repeat([]time.Duration{never}, memberCount)}
}

func (b *bandwidth) getLastSample() time.Duration { return b.samples[bandwidthSampleCount-1] }

// isContradicted reports whether the last sample and the estimate differ in whether the link is slow.
func (b *bandwidth) isContradicted() bool { return (b.getLastSample() > 0) != (b.byteTime > 0) }

// isMeasuring reports whether a link that counts as fast is being measured. The node adds no load meanwhile.
func (b *bandwidth) isMeasuring() bool {
	return b.byteTime == 0 && len(b.awaited) <= maxAwaitedProbeCount && (len(b.awaited) > 0 || b.isContradicted())
}

// isProvenFast reports whether the link has been measured, and counts as fast.
func (b *bandwidth) isProvenFast() bool { return b.nextProbeAt > 0 && b.byteTime == 0 }

// addSample updates byteTime. Other traffic can only delay a probe, so byteTime falls at once and rises slowly.
func (b *bandwidth) addSample(sample time.Duration) {
	copy(b.samples[:], b.samples[1:])
	b.samples[bandwidthSampleCount-1] = sample
	if fastest := slices.Min(b.samples[:]); fastest > 0 && b.byteTime > 0 {
		b.byteTime = min(fastest, b.byteTime*9/8)
	} else if fastest > 0 || slices.Max(b.samples[:]) == 0 {
		b.byteTime = fastest
	}
}

// GetUplink returns what this node knows about its bandwidth.
func (e *Engine) GetUplink() fanout.Uplink {
	return fanout.Uplink{ByteTime: e.bandwidth.byteTime, IsMeasuring: e.bandwidth.isMeasuring()}
}

func (e *Engine) isUplinkSlow() bool { return e.bandwidth.byteTime > 0 }

// estimateSpreadTime returns the time in which size bytes of a block reach all members, over links like this node's.
func (e *Engine) estimateSpreadTime(size int) time.Duration {
	return e.GetUplink().EstimateSpreadTime(len(e.streams), size)
}

// estimateSpreadBytes is the inverse of estimateSpreadTime. It requires a slow uplink.
func (e *Engine) estimateSpreadBytes(duration time.Duration) int64 {
	return int64(duration / e.estimateSpreadTime(1))
}

// getProbeDelay returns the time without a certificate after which a node measures its link.
func (e *Engine) getProbeDelay() time.Duration {
	return max(e.timing.minTimeout/2, 2*e.getExpectedLatency())
}

// maintainBandwidth probes while the link is slow or may be so, and once after the rejoin to find an honest peer.
// A large group does not measure: its busy processors delay a probe by more than a slow link does.
func (e *Engine) maintainBandwidth() {
	state := &e.bandwidth
	if e.roster.IsLargeGroup() || !e.rejoin.isComplete || e.now.Counter < state.nextProbeAt {
		return
	}
	if state.nextProbeAt == 0 || !e.GetUplink().IsFast() || e.hasDelay() {
		e.sendBandwidthProbe()
	}
}

// hasDelay reports whether a batch or a block of this node is about to be late, or a relay has just failed.
func (e *Engine) hasDelay() bool {
	lateBefore := e.now.Counter - e.getProbeDelay()
	isProposalLate := func(p *proposal) bool { return p.getOutstandingEntry() != nil && p.submittedAt < lateBefore }
	isBlockLate := func(t *tally) bool { return len(t.votes) < e.roster.GetQuorumSize() && t.sentAt < lateBefore }
	return slices.ContainsFunc(e.sender.proposals, isProposalLate) ||
		slices.ContainsFunc(e.relay.tallies, isBlockLate) ||
		e.terms.shortTermCount > 0 && e.terms.startedAt > lateBefore
}

func (e *Engine) sendBandwidthProbe() {
	state := &e.bandwidth
	peer, found := e.catchUp.rotation[state.rotationIndex], true
	if !state.isPeerKept || !e.reachable[peer] {
		peer, found = e.takeNextPeer(&state.rotationIndex)
	}
	if !found {
		return
	}
	// A slow link needs bandwidthSampleCount probes anyway, so the backoff starts after those.
	timeout := e.timing.maintenanceInterval + (slowStartRoundTripCount+1)*e.relay.distance +
		2*wire.ProbePaddingSize*max(state.byteTime, state.getLastSample())
	backoffCount := max(0, len(state.awaited)+2-bandwidthSampleCount)
	if e.terms.relay == e.self {
		// Its probes compete with a block that must arrive before it expires.
		backoffCount *= 3
	}
	state.nextProbeAt = e.now.Counter + computeBackoff(timeout, 2*backoffCount, max(timeout, maxRetryInterval))
	probe := sentProbe{peer: peer, nonce: e.random.Uint64(), sentAt: e.now.Counter}
	state.awaited = append(state.awaited[max(0, len(state.awaited)-maxAwaitedProbeCount):], probe)
	state.isPeerKept = false
	e.send(peer, &wire.BandwidthProbe{})
	e.send(peer, &wire.BandwidthProbe{IsPadded: true, Nonce: probe.nonce})
}

func (e *Engine) handleBandwidthProbe(peer int, probe *wire.BandwidthProbe) {
	startedAt := &e.bandwidth.pairStartedAt[peer]
	if !probe.IsPadded {
		*startedAt = e.now.Counter
	} else if *startedAt <= e.now.Counter {
		e.send(peer, &wire.BandwidthReport{Nonce: probe.Nonce, Dispersion: e.now.Counter - *startedAt})
		*startedAt = never
	}
}

func (e *Engine) handleBandwidthReport(peer int, report *wire.BandwidthReport) {
	state, wasSlow := &e.bandwidth, e.isUplinkSlow()
	index := slices.IndexFunc(state.awaited, func(p sentProbe) bool { return p.peer == peer && p.nonce == report.Nonce })
	if index < 0 {
		return
	}
	elapsed := e.now.Counter - state.awaited[index].sentAt
	state.awaited = state.awaited[index+1:]
	// A busy peer delays both messages of a pair, and only a slow link separates them.
	sample := time.Duration(0)
	if e.isTransferSlow(min(elapsed, report.Dispersion)) {
		sample = min(elapsed-e.relay.distance, time.Second) / wire.ProbePaddingSize
	}
	if state.addSample(sample); e.isUplinkSlow() && !wasSlow {
		e.adaptToSlowUplink()
	}
	switch {
	case state.isContradicted() && len(state.awaited) > 0:
		state.nextProbeAt = min(state.nextProbeAt, e.now.Counter+elapsed)
	case state.isContradicted():
		e.sendBandwidthProbe()
	case e.isUplinkSlow():
		// The intervals start at 0, so an honest peer soon corrects three faulty ones.
		interval := min(e.now.Counter-state.slowSince, probeShareDivisor*wire.ProbePaddingSize*state.byteTime)
		state.nextProbeAt = e.now.Counter + min(interval, maxRetryInterval)
	default:
		state.isPeerKept = len(state.awaited) == 0 && !e.isTransferSlow(elapsed)
		state.awaited, state.nextProbeAt = nil, e.now.Counter+4*e.getProbeDelay()
	}
}

// isTransferSlow reports whether a probe's duration exceeds what TCP's slow start and the processors explain.
func (e *Engine) isTransferSlow(duration time.Duration) bool {
	return duration >= slowStartRoundTripCount*e.relay.distance+2*e.timing.gatherTimeout
}

// adaptToSlowUplink lowers the limits that would take seconds to follow a steep drop. It also ends
// the use of side relays that the drop has caused, since each of them sends n copies of a block.
func (e *Engine) adaptToSlowUplink() {
	e.bandwidth.slowSince = e.now.Counter
	shareBytes := e.estimateSpreadBytes(e.getTargetDelay()) / int64(len(e.streams))
	e.sender.congestion.windowBytes = max(min(e.sender.congestion.windowBytes, shareBytes), minWindowBytes)
	e.fitBlocksToUplink()
	if e.terms.relay != e.self {
		e.discardSubmissions()
	}
	e.returnToGroupRelay()
}
