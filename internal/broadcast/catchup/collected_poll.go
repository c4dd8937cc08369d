package catchup

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// All members ask a collector at the start of each period of collectionPeriodPercent of the maximal lag, so they share its work.
	collectionPeriodPercent = 30
	// A member without a certificate asks a further collector after each 1/collectorRetryDivisor of the maximal lag.
	collectorRetryDivisor = 16
)

// collectedPoll is the part of a Poll that asks a collector in place of every peer. A certificate with the nonce of a
// request counts as every peer's reply to it. Neither a clock nor the collector is trusted for that.
type collectedPoll struct {
	// collector is nil if the member only asks its peers.
	collector *collector
	// requests are in ascending order of time.
	requests []*collectedRequest
	// lastSlot is that of the last request, and retryAt the counter value at which the next collector is asked.
	lastSlot int64
	retryAt  time.Duration
	// directAt is the counter value from which the member asks every peer too. It is 0 while no certificate is needed.
	directAt time.Duration
	// isFetchingInBulk is that of the Fetcher.
	isFetchingInBulk func() bool
	// nextLockClaimAt is when the overdue locks are next claimed.
	nextLockClaimAt time.Duration
}

type collectedRequest struct {
	request
	nonce     uint64
	collector int
	// certificate is the collector's reply, or nil. It is verified once the disk has its heights, and only if it is still needed.
	certificate *wire.PollCertificate
	isVerifying bool
}

// UseCollectors precedes all inputs. It makes the member ask every peer only if the collectors fail.
func (p *Poll) UseCollectors(isFetchingInBulk func() bool) {
	p.collector, p.isFetchingInBulk = newCollector(p.member, p.chains, p.handleCertificate), isFetchingInBulk
}

// HandleCollection takes a message of a collected poll. It requires that the member can vote.
func (p *Poll) HandleCollection(peer int, message wire.Message) {
	if p.collector == nil {
		return
	}
	switch message := message.(type) {
	case *wire.PollRequest:
		p.collector.handleRequest(peer, message)
	case *wire.PollProposal:
		p.collector.handleProposal(peer, message)
	case *wire.PollSignature:
		p.collector.handleSignature(peer, message)
	case *wire.PollCertificate:
		p.handleCertificate(peer, message)
	}
}

// computeNeededTime returns the least request.sentAt that meets the period and the demands.
func (p *Poll) computeNeededTime() evidence.Time {
	now, period := p.member.Now.Time.Earliest, evidence.Time(ComputeMaxLag(p.member.Roster)*collectionPeriodPercent/100)
	if p.demandedThrough > now {
		return now - now%period
	}
	return max(now-now%period, p.demandedThrough)
}

// needsCertificate also consults the counter, in case trusted time has stepped back.
func (p *Poll) needsCertificate() bool {
	return p.completeThrough < p.computeNeededTime() || p.member.Now.Counter >= p.currentUntil-ComputeMaxLag(p.member.Roster)/2
}

// tickCollectors reports whether the member must also ask every peer. That helps only against faulty collectors. It cannot succeed
// while the member lacks links or has an overdue lock, as all members have after a stall, so either restarts the timeout.
func (p *Poll) tickCollectors() (hasFailed bool) {
	member, now, maxLag := p.member, p.member.Now.Counter, ComputeMaxLag(p.member.Roster)
	p.requests = slices.DeleteFunc(p.requests, func(old *collectedRequest) bool { return now >= old.expiresAt })
	p.collector.tick()
	p.claimOverdueLocks()
	if !p.needsCertificate() {
		p.directAt = 0
		return false
	}
	if p.directAt == 0 || p.isFetchingInBulk() {
		// A busy host delays the collections, and the requests to all peers would delay them further.
		if p.directAt = now + maxLag*pollIntervalPercent/100; member.Now.IsHostBusy {
			p.directAt = now + 2*maxLag
		}
	}
	p.verifyCertificate()
	p.askCollector()
	return now >= p.directAt
}

func (p *Poll) askCollector() {
	member, now, slot := p.member, p.member.Now.Counter, getSlot(p.member)
	isAwaited := len(p.requests) > 0 && p.requests[len(p.requests)-1].sentAt >= p.computeNeededTime() && now < p.retryAt
	if isAwaited || slot == p.lastSlot {
		return
	}
	asked := &collectedRequest{request: p.newRequest(), nonce: member.Random.Uint64(), collector: drawCollector(member, slot)}
	switch {
	case asked.collector == member.Self:
		p.collector.handleRequest(member.Self, &wire.PollRequest{Nonce: asked.nonce})
	case member.IsReachablePeer(asked.collector):
		member.Send(asked.collector, &wire.PollRequest{Nonce: asked.nonce})
	default:
		return
	}
	p.requests, p.lastSlot, p.retryAt = append(p.requests, asked), slot, now+ComputeMaxLag(member.Roster)/collectorRetryDivisor
}

// handleCertificate keeps the first certificate for a request to collector. Its heights are a bare claim until it is verified.
func (p *Poll) handleCertificate(collector int, certificate *wire.PollCertificate) {
	for _, asked := range p.requests {
		if asked.collector == collector && asked.certificate == nil && slices.Contains(certificate.Nonces, asked.nonce) {
			asked.certificate = certificate
			p.recordClaim(collector, Claim{Heights: certificate.Heights, IsDelivered: true})
			p.verifyCertificate()
		}
	}
}

// verifyCertificate starts on the newest certificate whose heights are on disk, unless a verification is in progress.
func (p *Poll) verifyCertificate() {
	if !p.needsCertificate() || slices.ContainsFunc(p.requests, func(asked *collectedRequest) bool { return asked.isVerifying }) {
		return
	}
	for _, asked := range slices.Backward(p.requests) {
		if certificate := asked.certificate; certificate != nil && p.hasStored(certificate.Heights) {
			asked.isVerifying = true
			p.verifyLater(certificate, func(isValid bool) { p.handleVerdict(asked, isValid) })
			return
		}
	}
}

func (p *Poll) verifyLater(certificate *wire.PollCertificate, handleVerdict func(isValid bool)) {
	message := wire.BuildPollMessage(p.member.Roster, wire.NewPollProposal(certificate.Nonces, certificate.Heights).ComputeDigest())
	p.member.VerifyLater(message, certificate.Signatures, func(invalidMembers []int) { handleVerdict(len(invalidMembers) == 0) })
}

// findCertificateAfter returns the unverified certificate of a request after the counter value since, or nil and since.
func (p *Poll) findCertificateAfter(since time.Duration) (_ *wire.PollCertificate, requestedAt time.Duration) {
	for _, asked := range p.requests {
		if requestedAt = asked.expiresAt - ComputeMaxLag(p.member.Roster); asked.certificate != nil && requestedAt > since {
			return asked.certificate, requestedAt
		}
	}
	return nil, since
}

func (p *Poll) handleVerdict(asked *collectedRequest, isValid bool) {
	switch index := slices.Index(p.requests, asked); {
	case index < 0: // The request has expired, or precedes an outage.
	case !isValid:
		p.requests = slices.Delete(p.requests, index, index+1)
	default:
		p.requests, p.directAt = p.requests[index+1:], 0
		for peer := range p.peers {
			if poll := &p.peers[peer]; poll.latest.expiresAt <= asked.expiresAt {
				*poll = peerPoll{latest: asked.request, reached: asked.request}
			} else if poll.reached.expiresAt < asked.expiresAt {
				poll.reached = asked.request
			}
		}
		p.countReachedPeers()
	}
}

// claimOverdueLocks tells a sample of the peers of the locks that keep this member from signing. They fetch those,
// and are then enough holders for the timer of one Finisher to expire soon.
func (p *Poll) claimOverdueLocks() {
	now, interval := p.member.Now, getRepeatInterval(p.member.Roster)
	if now.Counter < p.nextLockClaimAt || p.member.IsYieldingToRound() {
		return
	}
	if p.member.Now.IsHostBusy {
		// Every lock is that old there, and the claims of all members would take a sixth of a shared host.
		interval = max(interval, p.member.GetFinishingTimeout(), 2*p.member.CycleTime)
	}
	heights := p.listLockedHeights(now.Time.Earliest.Add(-interval))
	if !hasReached(p.chains, Claim{Heights: heights, IsDelivered: true}) {
		p.nextLockClaimAt, p.directAt = now.Counter+interval, 0
		p.member.SendToRandomPeers(computeFinisherSpread(len(p.peers)), &wire.Progress{Heights: heights})
	}
}
