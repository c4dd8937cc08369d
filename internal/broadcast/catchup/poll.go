package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// A peer is asked every pollIntervalPercent of the maximal lag.
	pollIntervalPercent = 40
	// demandInterval is the time in which demands may cause one request, after a burst of two for each peer.
	demandInterval = 5 * time.Millisecond
	// A busy host spreads a demand's requests over busyDemandTickCount ticks, so that few are in flight once a round is overdue.
	busyDemandTickCount = 10
)

// ComputeMaxLag returns how long a member of roster can lack a link while it counts as current.
func ComputeMaxLag(roster *evidence.Roster) time.Duration { return roster.ComputeMaxLag() }

// getRepeatInterval returns the time after which a peer is asked again whether it still holds the locks that it has reported.
func getRepeatInterval(roster *evidence.Roster) time.Duration { return ComputeMaxLag(roster) / 8 }

// Poll keeps asking the peers for their locked heights. A peer is reached once this member's disk has delivered all of its
// reply. f+1 honest members keep each delivered link locked, so with q-1 reached peers the disk has whatever any honest member
// had delivered when the requests left. The honest peers are at least q-1, so that needs no reply of a faulty one.
// A reported lock may be outranked instead, so a request is repeated for the links that the peer has held since the first.
// An announcement counts as the reply to a request of the time that it states, so a small group seldom sends one.
// After UseCollectors, the member sends requests to all peers only while the collectors fail.
type Poll struct {
	collectedPoll
	member      *local.Member
	chains      Chains
	recordClaim func(peer int, claim Claim)
	// order is a random order of the members, and peers is indexed by member.
	order []int
	peers []peerPoll
	// storedHeights is indexed by sender. It has the delivered heights on disk.
	storedHeights []uint64
	currentUntil  time.Duration
	// resumedAt is at least the true time of the first Tick after the last outage, or 0 before it.
	resumedAt evidence.Time
	// All peers are asked while completeThrough is below demandedThrough.
	completeThrough, demandedThrough evidence.Time
	// A faulty peer is reached at once, and so is asked for each demand. The repetitions therefore have a rate of their own.
	demandRate, repeatRate ratelimit.Bucket
	// These are the indexes in order at which the next requests start. A faulty peer can be
	// due at every tick, so a fixed start would let the first few take all requests.
	nextDemandIndex, nextPeriodicIndex, nextRepeatIndex int
}

type peerPoll struct {
	// latest is the latest request, and reached the latest whose reply the disk has reached.
	latest, reached request
	// heights is the reply to latest until the disk has reached it, or nil.
	heights []uint64
	// isLocked is true once this member has locked heights.
	isLocked bool
	// repeatAt is when latest is repeated, if the disk has not reached heights.
	repeatAt time.Duration
}

type request struct {
	// expiresAt is the counter at the request plus the maximal lag, or 0.
	expiresAt time.Duration
	// sentAt is at most the true time of the request, and lockedBy at least.
	sentAt, lockedBy evidence.Time
}

func (p *peerPoll) isPending() bool { return p.latest.expiresAt > p.reached.expiresAt }

// NewPoll returns a Poll of a member whose disk has all delivered links of chains. It passes unreached replies to recordClaim.
func NewPoll(member *local.Member, chains Chains, recordClaim func(peer int, claim Claim)) *Poll {
	memberCount := member.Roster.GetMemberCount()
	return &Poll{
		member: member, chains: chains, recordClaim: recordClaim, order: member.Random.Perm(memberCount),
		peers: make([]peerPoll, memberCount), storedHeights: listHeights(chains, memberCount, true),
	}
}

// GetCurrentUntil returns the counter value before which the member is known to lag by less than ComputeMaxLag.
// It is a deadline and not a flag, so that it also expires in a process that is paused or starved.
func (p *Poll) GetCurrentUntil() time.Duration { return p.currentUntil }

// GetCompleteThrough returns a time by which the disk has every link that any honest member had delivered, or 0.
func (p *Poll) GetCompleteThrough() evidence.Time { return p.completeThrough }

// DemandCompleteness makes the member poll the group until GetCompleteThrough has reached through.
func (p *Poll) DemandCompleteness(through evidence.Time) {
	p.demandedThrough = max(p.demandedThrough, through)
}

// computeNonce differs for each request to one peer, so that a delayed reply cannot count for a later request.
func (p *Poll) computeNonce(poll *peerPoll) uint64 {
	return p.member.ProcessID + uint64(poll.latest.expiresAt)
}

// HandleRequest requires that the member has rejoined.
func (p *Poll) HandleRequest(peer int, request *wire.ProgressRequest) {
	p.member.Send(peer, &wire.Progress{Nonce: request.Nonce, Heights: p.listLockedHeights(request.LockedBy)})
}

func (p *Poll) listLockedHeights(lockedBy evidence.Time) []uint64 {
	heights := make([]uint64, len(p.peers))
	for sender := range heights {
		heights[sender] = p.chains.GetLockedHead(sender, lockedBy).Height
	}
	return heights
}

// HandleReply records peer's heights, together with those of this member, which is the q-th of the poll.
func (p *Poll) HandleReply(peer int, progress *wire.Progress) {
	if progress.Nonce == 0 && p.collector != nil {
		p.recordClaim(peer, Claim{Heights: progress.Heights})
	} else if poll := &p.peers[peer]; poll.isPending() && progress.Nonce == p.computeNonce(poll) {
		p.recordHeights(poll, func(sender int) uint64 { return progress.Heights[sender] })
	}
}

// HandleAnnouncement takes announcement in place of a reply, unless it is too old to prevent the next request.
func (p *Poll) HandleAnnouncement(peer int, announcement *wire.Heads) {
	poll, now, maxLag := &p.peers[peer], p.member.Now, ComputeMaxLag(p.member.Roster)
	if poll.heights != nil || !now.HasTime || p.resumedAt == 0 || announcement.SentAt < p.resumedAt {
		return
	}
	age := time.Duration(max(0, now.Time.Latest-announcement.SentAt))
	implied := request{expiresAt: now.Counter - age + maxLag, sentAt: min(announcement.SentAt, now.Time.Earliest)}
	implied.lockedBy = min(announcement.SentAt, now.Time.Latest)
	if implied.expiresAt > max(poll.latest.expiresAt, poll.reached.expiresAt) && age+announcementPeriod < maxLag*pollIntervalPercent/100 {
		poll.latest = implied
		p.recordHeights(poll, func(sender int) uint64 { return announcement.Heights[sender] + announcement.CertifiedCounts[sender] })
	}
}

// recordHeights keeps the lower heights of an earlier reply to the same request. A later one includes
// the deliveries since then, which a member that lags by more than the repeat interval would never reach.
func (p *Poll) recordHeights(poll *peerPoll, getPeerHeight func(sender int) uint64) {
	earlier := poll.heights
	poll.heights, poll.isLocked = p.listLockedHeights(poll.latest.lockedBy), false
	poll.repeatAt = p.member.Now.Counter + p.getRepeatDelay()
	for sender, height := range poll.heights {
		if poll.heights[sender] = max(height, getPeerHeight(sender)); earlier != nil {
			poll.heights[sender] = min(poll.heights[sender], earlier[sender])
		}
	}
}

// HandleDisconnection makes a new request to peer due. What its earlier replies proved stays true.
func (p *Poll) HandleDisconnection(peer int) {
	p.peers[peer] = peerPoll{reached: p.peers[peer].reached}
}

// HandleSync records deliveries that are on disk now.
func (p *Poll) HandleSync(deliveries []evidence.Delivery) {
	for _, delivery := range deliveries {
		p.storedHeights[delivery.Ready.Sender] = delivery.Ready.Height
	}
}

// Reset follows an outage. Only later requests count, so the member is not current while it lacks a link of that outage.
func (p *Poll) Reset() {
	for peer := range p.peers {
		// What a reply proved about the time of its request stays true, so a lapse does not restart the requests for a demand.
		p.peers[peer] = peerPoll{reached: request{sentAt: p.peers[peer].reached.sentAt}}
	}
	p.currentUntil, p.resumedAt, p.requests, p.directAt = 0, 0, nil, 0
}

func (p *Poll) hasStored(heights []uint64) bool {
	for sender, height := range heights {
		if height > p.storedHeights[sender] {
			return false
		}
	}
	return true
}

// Tick requires that the member can vote.
func (p *Poll) Tick() {
	p.resumedAt = cmp.Or(p.resumedAt, p.member.Now.Time.Latest)
	if !p.member.Roster.IsLargeGroup() {
		p.DemandCompleteness(p.resumedAt) // The first poll then takes one round trip.
	}
	for peer := range p.peers {
		switch poll := &p.peers[peer]; {
		case poll.heights == nil:
		case p.hasStored(poll.heights):
			poll.reached, poll.heights = poll.latest, nil
		case !poll.isLocked:
			poll.isLocked = hasReached(p.chains, Claim{Heights: poll.heights})
			p.recordClaim(peer, Claim{Heights: poll.heights})
		}
	}
	p.countReachedPeers()
	switch asksAllPeers := p.collector == nil || p.tickCollectors(); {
	case p.member.IsYieldingToRound():
	case asksAllPeers:
		p.sendDemandedRequests()
		p.sendPeriodicRequests(len(p.peers))
		p.repeatRequests()
	case p.isFetchingInBulk():
		// A large group's announcements name one supplier a second, and each serves only its share.
		p.sendPeriodicRequests(0)
	}
}

func (p *Poll) countReachedPeers() {
	times, expiries := make([]evidence.Time, len(p.peers)), make([]time.Duration, len(p.peers))
	for peer := range p.peers {
		times[peer], expiries[peer] = p.peers[peer].reached.sentAt, p.peers[peer].reached.expiresAt
	}
	times[p.member.Self], expiries[p.member.Self] = p.member.Now.Time.Earliest, local.Never
	slices.Sort(times)
	slices.Sort(expiries)
	quorumIndex := len(p.peers) - p.member.Roster.GetQuorumSize()
	p.completeThrough, p.currentUntil = max(p.completeThrough, times[quorumIndex]), expiries[quorumIndex]
}

func (p *Poll) sendDemandedRequests() {
	now, burst := p.member.Now, 2*time.Duration(len(p.peers))*demandInterval
	if p.completeThrough >= p.demandedThrough || now.Time.Earliest < p.demandedThrough {
		return
	}
	maxCount := len(p.order)
	if now.IsHostBusy {
		maxCount /= busyDemandTickCount
	}
	p.sendRequestsInTurn(&p.nextDemandIndex, maxCount, func(poll *peerPoll) bool {
		isAwaited := poll.isPending() && now.Counter < poll.latest.expiresAt
		return !isAwaited && poll.reached.sentAt < p.demandedThrough && p.demandRate.TryCharge(now.Counter, demandInterval, burst)
	})
}

// sendPeriodicRequests asks a few of the peers that are due, and enough to ask peerCount in half of the poll interval.
func (p *Poll) sendPeriodicRequests(peerCount int) {
	now, maxLag := p.member.Now.Counter, ComputeMaxLag(p.member.Roster)
	interval := maxLag * pollIntervalPercent / 100
	maxCount := max(4, int(2*time.Duration(peerCount)*p.member.Timing.TickInterval/interval))
	p.sendRequestsInTurn(&p.nextPeriodicIndex, maxCount, func(poll *peerPoll) bool {
		dueAt := poll.latest.expiresAt
		if !poll.isPending() {
			dueAt -= maxLag - interval
		}
		return now >= dueAt
	})
}

// sendRequestsInTurn asks up to maxCount reachable peers for which isDue holds. It starts at nextIndex, and advances that.
func (p *Poll) sendRequestsInTurn(nextIndex *int, maxCount int, isDue func(poll *peerPoll) bool) {
	for offset, firstIndex := 0, *nextIndex; offset < len(p.order) && maxCount > 0; offset++ {
		index := (firstIndex + offset) % len(p.order)
		if peer := p.order[index]; p.member.IsReachablePeer(peer) && isDue(&p.peers[peer]) {
			p.sendRequest(peer)
			*nextIndex, maxCount = index+1, maxCount-1
		}
	}
}

func (p *Poll) newRequest() request {
	now := p.member.Now
	return request{expiresAt: now.Counter + ComputeMaxLag(p.member.Roster), sentAt: now.Time.Earliest, lockedBy: now.Time.Latest}
}

func (p *Poll) sendRequest(peer int) {
	p.peers[peer].latest, p.peers[peer].heights = p.newRequest(), nil
	p.sendLatestRequest(peer)
}

func (p *Poll) sendLatestRequest(peer int) {
	poll := &p.peers[peer]
	p.member.Send(peer, &wire.ProgressRequest{Nonce: p.computeNonce(poll), LockedBy: poll.latest.lockedBy})
}

// getRepeatDelay allows for the steps of a delivery on a host like this one. A repetition helps only against an outranked lock.
func (p *Poll) getRepeatDelay() time.Duration {
	const stepCount = 16
	return max(getRepeatInterval(p.member.Roster), min(stepCount*p.member.Load.GetHostDelay(), ComputeMaxLag(p.member.Roster)/2))
}

// repeatRequests asks again the peers whose replies the disk has not reached for some time.
func (p *Poll) repeatRequests() {
	now, burst := p.member.Now.Counter, 2*time.Duration(len(p.peers))*demandInterval
	for offset, firstIndex := 0, p.nextRepeatIndex; offset < len(p.order); offset++ {
		index := (firstIndex + offset) % len(p.order)
		if poll := &p.peers[p.order[index]]; poll.heights != nil && now >= poll.repeatAt {
			if !p.repeatRate.TryCharge(now, 2*demandInterval, burst) {
				return
			}
			poll.repeatAt, p.nextRepeatIndex = now+p.getRepeatDelay(), index+1
			p.sendLatestRequest(p.order[index])
		}
	}
}
