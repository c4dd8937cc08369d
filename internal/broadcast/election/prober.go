package election

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// confirmationCount is the number of slow results in a row after which one prompt reply no longer refutes them.
const confirmationCount = 4

// prober measures this member's links to other peers, since a slow network and a slow relay cause the same delays. It sends a short
// and a padded message, and the peer reports the time between them. A busy peer delays both, and only a slow link separates them.
type prober struct {
	member *local.Member
	// pending has the nonces of the probes since the last result.
	pending []uint64
	// firstSentAt and sentAt are the times of the first and the last of those, and expiresAt that at which the last result ends.
	firstSentAt, sentAt, expiresAt time.Duration
	// lastPeer sent the first prompt reply since the last slow result, or is this member.
	// Every first probe asks it, so on fast links an honest one stays, and refutes the faulty ones for good.
	lastPeer int
	// isDoubtful is true if the links count as slow, but that is unconfirmed, or the last result was below half of the estimate.
	isDoubtful bool
	// slowCount counts the results since the links count as slow.
	slowCount int
	// isBehindBlock is true while this member relays, and its pending probes follow a block without a certificate.
	// Another probe would only lengthen the backlog of its uplink.
	isBehindBlock bool
	// starts is indexed by peer, and has that peer's last short message.
	starts []probeStart
}

type probeStart struct {
	nonce      uint64
	receivedAt time.Duration
}

func (p *prober) hasResult() bool { return p.member.Now.Counter < p.expiresAt }

// requireResult reports whether a recent result exists. If none does, it sends a probe, and repeats that with backoff.
func (p *prober) requireResult() bool {
	member := p.member
	delay := local.ComputeBackoff(member.Timing.MinTimeout, max(0, 3*len(p.pending)-2), member.Timing.AnswerWindow)
	if !p.hasResult() && (len(p.pending) == 0 || !p.isBehindBlock && member.Now.Counter >= p.sentAt+delay) {
		p.sendProbe()
	}
	return p.hasResult()
}

// sendProbe asks lastPeer, or else a random one. A first suspicion pauses the sender, so it asks another too. The first reply decides.
func (p *prober) sendProbe() {
	member, nonce, peerCount := p.member, p.member.Random.Uint64(), 1
	messages := []wire.Message{&wire.Probe{Nonce: uint64(uint32(nonce))}, &wire.Probe{Nonce: nonce, IsPadded: true}}
	if p.sentAt = member.Now.Counter; len(p.pending) == 0 {
		if p.firstSentAt = p.sentAt; member.SpreadTime == 0 {
			member.ProbingUntil = p.sentAt + member.Timing.AnswerWindow/4 + 4*member.Load.ProcessorDelay
			peerCount++
		}
		if member.IsReachablePeer(p.lastPeer) {
			member.Send(p.lastPeer, messages[0])
			member.Send(p.lastPeer, messages[1])
			peerCount--
		}
	}
	member.SendToRandomPeers(peerCount, messages...)
	p.pending = append(p.pending[max(0, len(p.pending)-maxBackoffCount):], nonce)
}

// getNoise returns the part of a gap that may be a wait for a processor. On an idle host that is far below the longest wait.
func (p *prober) getNoise() time.Duration {
	delay := p.member.Load.ProcessorDelay
	return max(delay/8, delay-p.member.Timing.TickInterval/2)
}

func (p *prober) handleProbe(from int, probe *wire.Probe) {
	now, start := p.member.Now.Counter, &p.starts[from]
	if !probe.IsPadded {
		*start = probeStart{nonce: probe.Nonce, receivedAt: now}
	} else if uint32(start.nonce) == uint32(probe.Nonce) {
		p.member.Send(from, &wire.ProbeReply{Nonce: probe.Nonce, Gap: max(0, now-start.receivedAt-p.getNoise())})
	}
}

func (p *prober) handleReply(from int, reply *wire.ProbeReply) {
	member := p.member
	if !slices.Contains(p.pending, reply.Nonce) {
		return
	}
	// A peer cannot claim more than the time since the probe. TCP's slow start takes up to two round trips of that.
	transferTime := min(max(0, reply.Gap), member.Now.Counter-p.firstSentAt) - 2*member.Distance - p.getNoise()
	// A shaper passes a burst at once, so a probe may show only a part of the time that its bytes take under load.
	const burstFactor = 3
	member.Load.LinkDelay = min(max(0, burstFactor*local.SpreadCopyCount*transferTime), member.Timing.MinSpreadTime)
	// Links near the threshold give results on both sides of it, so slow ones count as fast only far below it.
	threshold := member.Timing.MinSpreadTime
	if member.SpreadTime > 0 {
		threshold /= 4
	}
	// A busy peer can handle both messages at once, so one result only halves an earlier one.
	isFarBelow := local.SpreadCopyCount*transferTime < member.SpreadTime/2
	member.SpreadTime = min(max(local.SpreadCopyCount*transferTime, member.SpreadTime/2), member.Roster.Limits.BlockLifetime)
	// Any peer can feign a slow link by waiting, but none can reply before it has the padding.
	replyTime := member.Now.Counter - p.sentAt - 2*member.Distance - p.getNoise()
	isPrompt := reply.Nonce == p.pending[len(p.pending)-1] && local.SpreadCopyCount*replyTime <= member.Timing.MinSpreadTime/2
	if p.slowCount++; member.SpreadTime <= threshold || isPrompt && p.slowCount <= confirmationCount {
		member.SpreadTime, p.slowCount = 0, 0
	}
	if member.ProbingUntil = 0; member.SpreadTime > 0 && !isPrompt {
		p.lastPeer = member.Self
	} else if !member.IsReachablePeer(p.lastPeer) || len(p.pending) > 1 {
		p.lastPeer = from
	}
	p.pending, p.expiresAt = nil, member.Now.Counter+max(member.SpreadTime, 4*member.Timing.MinTimeout)
	// Shards leave at the estimated rate, so the cycles cannot show that the links are fast again. Further results must.
	if p.isDoubtful = member.SpreadTime > 0 && (isFarBelow || p.slowCount < confirmationCount); p.isDoubtful {
		p.expiresAt = member.Now.Counter + member.Timing.MinTimeout
	}
}
