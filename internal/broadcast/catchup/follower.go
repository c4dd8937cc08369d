package catchup

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// minLeaderCount peers are enough for the reference load, of which each serves only its share.
	minLeaderCount = 6
	// Two thirds of the peers can be faulty or omitted too. So a member tries firstTrialCount at once, but at most once
	// in firstTrialInterval, since a false claim can cause that. Then it tries trialCount with each delivery.
	firstTrialCount, firstTrialInterval, trialCount = 12, time.Second, 3
)

// leader is what a member knows about one peer as the receiver of a waiting Fetch.
type leader struct {
	// hasLed is true if the peer's last reply had links, and no ordinary Fetch had to replace it.
	hasLed bool
	// askedAt is when the waiting Fetch left, if isAsked. A peer that has failed stays asked for fetchTimeout.
	askedAt time.Duration
	isAsked bool
}

// Follower keeps a member that the relay omits one hop behind the others. While replies arrive before the blocks
// with their links, it keeps a Fetch waiting at a peer for that peer's next delivery. The Fetcher repairs what that misses.
type Follower struct {
	fetcher *Fetcher
	// leaders is indexed by peer.
	leaders []leader
	// isLive reports whether the member votes, and is not fetching in bulk.
	isLive func() bool
	// repairedAt is when an ordinary reply last delivered a link, and servedAt when a certificate of a relay did.
	repairedAt, servedAt time.Duration
	nextTrialAt          time.Duration
	// suppliedCount counts the links that replies have delivered since servedAt. isAbsorbing is true during a reply.
	suppliedCount int
	isAbsorbing   bool
}

// NewFollower returns a Follower that shares fetcher's estimates of the peers' budgets.
func NewFollower(fetcher *Fetcher, isLive func() bool) *Follower {
	return &Follower{fetcher: fetcher, isLive: isLive, leaders: make([]leader, len(fetcher.sources))}
}

// HandleDelivery follows the confirmation of each link.
func (f *Follower) HandleDelivery() {
	if f.suppliedCount++; !f.isAbsorbing {
		f.suppliedCount, f.servedAt = 0, f.fetcher.member.Now.Counter
	}
}

// IsFollowing reports whether the last delivery has come from a peer.
func (f *Follower) IsFollowing() bool { return f.suppliedCount > 0 }

// HandleSupply calls Fetcher.HandleSupply, and returns its result.
func (f *Follower) HandleSupply(peer int, supply *wire.Supply) (hasAdvanced bool) {
	source, now, previousCount := &f.leaders[peer], f.fetcher.member.Now.Counter, f.suppliedCount
	f.isAbsorbing = true
	hasAdvanced = f.fetcher.HandleSupply(peer, supply)
	f.isAbsorbing = false
	isDue := f.suppliedCount > previousCount
	switch {
	case supply.Purpose == wire.PurposeCatchUp && isDue:
		f.repairedAt = now
	case supply.Purpose == wire.PurposeFollow && source.isAsked:
		f.fetcher.chargeShare(peer, max(MinReplyCharge, estimateReplySize(supply.Deliveries)))
		// An empty reply comes from a peer that follows others itself.
		isDue = isDue || source.hasLed && len(supply.Deliveries) == 0
		source.hasLed = len(supply.Deliveries) > 0 && source.askedAt >= f.repairedAt
		source.isAsked = !source.hasLed
	default:
		isDue = false
	}
	if isDue && !supply.HasMore && now-f.servedAt >= f.fetcher.getUsualLag() && f.isLive() {
		f.sendFetches(trialCount)
	}
	return hasAdvanced
}

// Tick follows Fetcher.Tick. It starts to follow if the member has to fetch, and the relay's certificates have just ceased.
func (f *Follower) Tick() {
	now := f.fetcher.member.Now.Counter
	hasCeased := now-f.servedAt >= f.fetcher.getUsualLag() && now-f.servedAt < firstTrialInterval
	if hasCeased && f.fetcher.roundStartedAt != local.Never && now >= f.nextTrialAt && f.isLive() {
		f.nextTrialAt = now + firstTrialInterval
		f.sendFetches(firstTrialCount)
	}
}

// sendFetches asks one peer that has led. While those are few, it also tries trialCount others.
func (f *Follower) sendFetches(trialCount int) {
	fetcher, member, now := f.fetcher, f.fetcher.member, f.fetcher.member.Now.Counter
	if member.GetLinks().ByteTime > 0 || fetcher.writes.GetUnsyncedBytes() > maxUnsyncedFetchBytes {
		return
	}
	var proven, untried []int
	for _, peer := range member.Random.Perm(len(f.leaders)) {
		source := &f.leaders[peer]
		if !member.IsReachablePeer(peer) || source.isAsked && now < source.askedAt+fetchTimeout ||
			fetcher.sources[peer].share.GetDelay(now, SupplyBurst/2) > 0 {
			continue
		}
		if source.hasLed && !source.isAsked {
			proven = append(proven, peer)
		} else {
			untried = append(untried, peer)
		}
	}
	peers := proven[:min(1, len(proven))]
	if len(proven) < min(minLeaderCount, member.Roster.GetFaultBound()) {
		peers = append(peers, untried[:min(trialCount, len(untried))]...)
	}
	heights := listHeights(fetcher.chains, len(f.leaders), true)
	for sender, height := range heights {
		heights[sender] = fetcher.GetFetchHeight(sender, height)
	}
	for _, peer := range peers {
		f.leaders[peer] = leader{hasLed: f.leaders[peer].hasLed && !f.leaders[peer].isAsked, askedAt: now, isAsked: true}
		member.Send(peer, fetcher.replySize.LimitFetch(&wire.Fetch{Purpose: wire.PurposeFollow, Heights: heights}, member.GetLinks()))
	}
}
