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
	// In a large group, a prefix of the member's random order of peers suffices to be current, if its reached peers exceed the
	// others by sampleMargin. If at most a third of all peers are reached, one exists with a probability of at most 2^-sampleMargin.
	sampleMargin = 20
	// spareMargin is polled beyond sampleMargin, so that a few failures need no larger sample.
	spareMargin = 4
	// A peer is asked every pollIntervalPercent of the maximal lag. Further peers are asked
	// once the sample's replies are older than widenSamplePercent of it.
	pollIntervalPercent, widenSamplePercent = 40, 65
	// demandInterval is the time in which demands may cause one request, after a burst of two for each peer.
	demandInterval = 5 * time.Millisecond
	// A busy host spreads a demand's requests over busyDemandTickCount ticks, so that few are in flight once a round is overdue.
	busyDemandTickCount = 10
)

// ComputeMaxLag returns how long a member of roster can lack a link while it counts as current.
func ComputeMaxLag(roster *evidence.Roster) time.Duration {
	if roster.IsLargeGroup() {
		return min(time.Duration(roster.GetMemberCount())*40*time.Millisecond, 10*time.Second)
	}
	return 2500 * time.Millisecond
}

// Poll keeps asking the peers for their certified heights. A peer is reached once this member's disk has delivered all of its
// reply. A quorum has certified each delivered link, so with q-1 reached peers the disk has whatever any honest member
// had delivered when the requests left. The honest peers are at least q-1, so that needs no reply of a faulty one.
// An announcement counts as the reply to a request of the time that it states, so a small group seldom sends one.
type Poll struct {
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
	// Until widenAt, the first sample after an outage has as long to reply as any later one. It is 0 before its requests.
	widenAt time.Duration
	// All peers are asked while completeThrough is below demandedThrough.
	completeThrough, demandedThrough evidence.Time
	demandRate                       ratelimit.Bucket
	// nextDemandIndex and nextPeriodicIndex are the indexes in order at which the next requests start. A faulty peer can be
	// due at every tick, so a fixed start would let the first few take all requests.
	nextDemandIndex, nextPeriodicIndex int
}

type peerPoll struct {
	// latest is the latest request, and reached the latest whose reply the disk has reached.
	latest, reached request
	// heights is the reply to latest until the disk has reached it, or nil.
	heights []uint64
	// isCertified is true once this member has certified heights. No other peer's reply could then be reached sooner.
	isCertified bool
}

type request struct {
	// expiresAt is the counter at the request plus the maximal lag, or 0.
	expiresAt time.Duration
	// sentAt is at most the true time of the request.
	sentAt evidence.Time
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

// DemandCompleteness makes the member ask all peers until GetCompleteThrough has reached through.
func (p *Poll) DemandCompleteness(through evidence.Time) {
	p.demandedThrough = max(p.demandedThrough, through)
}

// computeNonce differs for each request to one peer, so that a delayed reply cannot count for a later request.
func (p *Poll) computeNonce(poll *peerPoll) uint64 {
	return p.member.ProcessID + uint64(poll.latest.expiresAt)
}

// HandleRequest requires that the member has rejoined.
func (p *Poll) HandleRequest(peer int, request *wire.ProgressRequest) {
	p.member.Send(peer, &wire.Progress{Nonce: request.Nonce, Heights: listHeights(p.chains, len(p.peers), false)})
}

// HandleReply records peer's heights, together with those of this member, which is the q-th of the poll.
func (p *Poll) HandleReply(peer int, progress *wire.Progress) {
	if poll := &p.peers[peer]; poll.isPending() && progress.Nonce == p.computeNonce(poll) {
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
	if implied.expiresAt > max(poll.latest.expiresAt, poll.reached.expiresAt) && age+announcementPeriod < maxLag*pollIntervalPercent/100 {
		poll.latest = implied
		p.recordHeights(poll, func(sender int) uint64 { return announcement.Heights[sender] + announcement.CertifiedCounts[sender] })
	}
}

func (p *Poll) recordHeights(poll *peerPoll, getPeerHeight func(sender int) uint64) {
	poll.heights, poll.isCertified = listHeights(p.chains, len(p.peers), false), false
	for sender, height := range poll.heights {
		poll.heights[sender] = max(height, getPeerHeight(sender))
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
	p.currentUntil, p.resumedAt, p.widenAt = 0, 0, 0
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
	times := make([]evidence.Time, len(p.peers))
	for peer := range p.peers {
		switch poll := &p.peers[peer]; {
		case poll.heights == nil:
		case p.hasStored(poll.heights):
			poll.reached, poll.heights = poll.latest, nil
		case !poll.isCertified:
			poll.isCertified = hasReached(p.chains, Claim{Heights: poll.heights})
			p.recordClaim(peer, Claim{Heights: poll.heights})
		}
		times[peer] = p.peers[peer].reached.sentAt
	}
	times[p.member.Self] = p.member.Now.Time.Earliest
	slices.Sort(times)
	p.completeThrough = max(p.completeThrough, times[len(times)-p.member.Roster.GetQuorumSize()])
	// A longer prefix can stay sufficient for longer than the shortest one.
	for p.currentUntil != local.Never {
		_, expiresAt := p.findSample(max(p.currentUntil, p.member.Now.Counter), sampleMargin, false)
		if expiresAt == 0 {
			break
		}
		p.currentUntil = expiresAt
	}
	p.sendDemandedRequests()
	p.sendPeriodicRequests()
}

// findSample returns the shortest prefix of the order that has enough reached peers whose requests are valid
// at validAt, and the first expiry among those. If there is none, it returns the whole order and 0.
// If countsCertified, a reply that waits only for this member's deliveries counts too, and only the prefix is meaningful.
func (p *Poll) findSample(validAt time.Duration, margin int, countsCertified bool) (sample []int, expiresAt time.Duration) {
	roster, reachedCount, otherCount := p.member.Roster, 0, 0
	expiresAt = local.Never
	for index, peer := range p.order {
		if poll := &p.peers[peer]; poll.reached.expiresAt > validAt || countsCertified && poll.heights != nil && poll.isCertified {
			reachedCount++
			expiresAt = min(expiresAt, poll.reached.expiresAt)
		} else if peer != p.member.Self {
			otherCount++
		}
		if reachedCount >= roster.GetQuorumSize()-1 || roster.IsLargeGroup() && reachedCount-otherCount >= margin {
			return p.order[:index+1], expiresAt
		}
	}
	return p.order, 0
}

func (p *Poll) sendDemandedRequests() {
	now, burst := p.member.Now, 2*time.Duration(len(p.peers))*demandInterval
	if p.completeThrough >= p.demandedThrough || now.Time.Earliest < p.demandedThrough || p.member.IsYieldingToRound() {
		return
	}
	maxCount := len(p.order)
	if now.IsHostBusy {
		maxCount /= busyDemandTickCount
	}
	p.sendRequestsInTurn(p.order, &p.nextDemandIndex, maxCount, func(poll *peerPoll) bool {
		isAwaited := poll.isPending() && now.Counter < poll.latest.expiresAt
		return !isAwaited && poll.reached.sentAt < p.demandedThrough && p.demandRate.TryCharge(now.Counter, demandInterval, burst)
	})
}

// sendPeriodicRequests asks the peers of the sample that are due. The limit for one call spreads the
// requests over time, and bounds their rate: 200 a second in a small group, and 64 from 200 members on.
func (p *Poll) sendPeriodicRequests() {
	now, maxLag, sample := p.member.Now.Counter, ComputeMaxLag(p.member.Roster), p.order
	if p.member.Roster.IsLargeGroup() {
		sample, _ = p.findSample(now+maxLag-maxLag*widenSamplePercent/100, sampleMargin+spareMargin, true)
		if p.widenAt = cmp.Or(p.widenAt, now+maxLag*(widenSamplePercent-pollIntervalPercent)/100); now < p.widenAt {
			sample = p.order[:min(len(sample), sampleMargin+spareMargin+1)]
		}
	}
	p.sendRequestsInTurn(sample, &p.nextPeriodicIndex, max(4, len(p.peers)/50), func(poll *peerPoll) bool {
		dueAt := poll.latest.expiresAt
		if !poll.isPending() {
			dueAt -= maxLag - maxLag*pollIntervalPercent/100
		}
		return now >= dueAt
	})
}

// sendRequestsInTurn asks up to maxCount reachable members of peers for which isDue holds. It starts at nextIndex, and advances that.
func (p *Poll) sendRequestsInTurn(peers []int, nextIndex *int, maxCount int, isDue func(poll *peerPoll) bool) {
	for offset, firstIndex := 0, *nextIndex; offset < len(peers) && maxCount > 0; offset++ {
		index := (firstIndex + offset) % len(peers)
		if peer := peers[index]; p.member.IsReachablePeer(peer) && isDue(&p.peers[peer]) {
			p.sendRequest(peer)
			*nextIndex, maxCount = index+1, maxCount-1
		}
	}
}

func (p *Poll) sendRequest(peer int) {
	poll, now := &p.peers[peer], p.member.Now
	poll.latest = request{expiresAt: now.Counter + ComputeMaxLag(p.member.Roster), sentAt: now.Time.Earliest}
	poll.heights = nil
	p.member.Send(peer, &wire.ProgressRequest{Nonce: p.computeNonce(poll)})
}
