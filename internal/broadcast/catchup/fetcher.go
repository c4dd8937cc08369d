package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// fetchTimeout is the time after which a peer that has not replied may be asked again. It also bounds the backoff.
	fetchTimeout = 5 * time.Second
	// maxUnsyncedFetchBytes pauses catch-up while the disk lags.
	maxUnsyncedFetchBytes = 8 << 20
	// bulkTime is how long a member counts as fetching in bulk after a reply that left more to fetch.
	bulkTime = time.Second
	// One of fairFetchPeriod consecutive fetches goes to the claimant that has waited longest, whatever its rate.
	fairFetchPeriod = 16
)

// A peer serves all members together SupplyBytesPerSecond from its disk, in bursts of SupplyBurst.
// A member that makes progress gets an equal share, and at least one of MaxShareCount.
const (
	SupplyBytesPerSecond = 64 << 20
	SupplyBurst          = 2 * time.Second
	MaxShareCount        = 64
	// MinReplyCharge is the least size at which a reply is charged, for the seek that it takes.
	MinReplyCharge = 16 << 10
)

// source is what a member knows about one peer as a source of links.
type source struct {
	// claim is the peer's oldest claim that this member had not reached. It stays after that, until the next one.
	claim     Claim
	claimedAt time.Duration
	// isAhead is true from the record of claim until the member has reached it, or a Fetch for it has failed.
	isAhead bool
	// heights has those that this member had delivered at the last Fetch, until its reply, and is then nil.
	heights   []uint64
	fetchedAt time.Duration
	// isRefetch is true if the last Fetch asked for delivered links too, whose certificates the order across senders needs.
	isRefetch bool
	// isFetching is true until the reply to the last Fetch, or its timeout.
	isFetching bool
	// rate is that of the useful bytes in the last reply, per second since its Fetch.
	rate float64
	// hasFailed is true if the last Fetch that has ended brought no requested link.
	hasFailed bool
	// hasSupplied is true once a reply has brought one.
	hasSupplied bool
	// share estimates the peer's budget for this member, beyond which the peer delays its reply.
	share ratelimit.Bucket
}

// Fetcher asks for links while this member stays behind a claim. Only certificates move a head.
// It awaits one Fetch at a time, from the claimant with the highest rate, and repeats a late one at a random claimant.
// A round is a Fetch and its repetitions.
type Fetcher struct {
	member *local.Member
	writes *commit.Queue
	chains Chains
	// absorbLinks applies verified links, and reports whether one was certified or delivered.
	absorbLinks func([]evidence.Delivery) bool
	// sources is indexed by peer.
	sources []source
	// roundStartedAt is local.Never unless a Fetch is awaited. lastPeer has the newest one.
	roundStartedAt time.Duration
	lastPeer       int
	timer          retryTimer
	replySize      ReplySize
	bulkUntil      time.Duration
	// isFollowing is true while the replies arrive before the blocks with their links, as if the relay omitted this member.
	isFollowing bool
	// claimantCount is the number of peers whose claims this member had not reached at the last Tick.
	claimantCount int

	// GetFetchHeight is that of a linkorder.Queue. The default returns height.
	GetFetchHeight func(sender int, height uint64) uint64
	// FetchCount counts the requests.
	FetchCount uint64
}

// NewFetcher returns a Fetcher without claims. absorbLinks reports whether a link was certified or delivered.
func NewFetcher(member *local.Member, writes *commit.Queue, chains Chains, absorbLinks func([]evidence.Delivery) bool) *Fetcher {
	return &Fetcher{
		member: member, writes: writes, chains: chains, absorbLinks: absorbLinks, sources: make([]source, member.Roster.GetMemberCount()),
		roundStartedAt: local.Never, timer: retryTimer{member: member}, GetFetchHeight: func(_ int, height uint64) uint64 { return height },
	}
}

// hasReached reports whether claim has no link that this member needs.
func (f *Fetcher) hasReached(claim Claim) bool {
	return hasReached(f.chains, claim) && !f.isFetchable(claim)
}

// isFetchable reports whether claim has a link that a Fetch would now ask for.
func (f *Fetcher) isFetchable(claim Claim) bool {
	for sender, height := range claim.Heights {
		if height > f.GetFetchHeight(sender, getHeight(f.chains, sender, claim.IsDelivered)) {
			return true
		}
	}
	return false
}

// IsFetchingInBulk relies on the reply of one peer.
func (f *Fetcher) IsFetchingInBulk() bool { return f.member.Now.Counter < f.bulkUntil }

// IsBehindHonestPeer reports whether more than f peers claim links that this member lacks.
func (f *Fetcher) IsBehindHonestPeer() bool { return f.claimantCount > f.member.Roster.GetFaultBound() }

// RecordClaim keeps claim unless peer has an earlier one that this member has not reached. A claim of locked heights
// replaces one of delivered heights, because a rejoin needs the former, and the latter may need the rejoin.
// A fetchable claim has priority over one that is not: a sender can stay skipped until a link of the former has arrived.
func (f *Fetcher) RecordClaim(peer int, claim Claim) {
	source := &f.sources[peer]
	if f.hasReached(claim) {
		return
	}
	if isFetchable := f.isFetchable(claim); !source.isAhead || f.hasReached(source.claim) || isFetchable && !f.isFetchable(source.claim) {
		source.claim, source.claimedAt, source.isAhead = claim, f.member.Now.Counter, true
		if f.isFollowing && claim.IsDelivered && !source.hasFailed {
			f.fetchLinks()
		}
	} else if isFetchable && source.claim.IsDelivered && !claim.IsDelivered && !source.isFetching {
		source.claim = claim
	}
}

// HandleDisconnection discards what a restart of peer can make untrue. A reconnection does not excuse a missing reply.
func (f *Fetcher) HandleDisconnection(peer int) {
	previous := &f.sources[peer]
	*previous = source{fetchedAt: previous.fetchedAt, hasFailed: previous.hasFailed || previous.isFetching}
}

// Tick expires requests and claims, and fetches if that is due.
func (f *Fetcher) Tick() {
	timeout := max(fetchTimeout, 2*f.timer.computeTimeout())
	f.claimantCount = 0
	for peer := range f.sources {
		source := &f.sources[peer]
		if source.isFetching && f.member.Now.Counter-source.fetchedAt > timeout {
			source.isFetching, source.isAhead, source.hasFailed, source.rate = false, false, true, 0
		}
		if source.isAhead = source.isAhead && !f.hasReached(source.claim); source.isAhead {
			f.claimantCount++
		}
	}
	f.fetchLinks()
}

// getUsualLag returns by how much a member that gets every block can be behind another.
func (f *Fetcher) getUsualLag() time.Duration {
	margin := f.member.RelayTimeout / 2
	if f.member.SpreadTime > 0 {
		// RelayTimeout then allows for large blocks, even if none is in transit. A member that
		// a sender omits stays current only if this wait and a fetch fit half of the maximal lag.
		margin = min(margin, max(2*f.member.PeakCycleTime, ComputeMaxLag(f.member.Roster)/8))
	}
	return max(2*f.member.CycleTime, margin) + 2*f.member.Now.RoundTrip
}

// hasDueClaim reports whether peer has an unreached claim that no block is expected to meet any more.
func (f *Fetcher) hasDueClaim(peer int) bool {
	source := &f.sources[peer]
	isDue := source.claim.IsSealed || f.isFollowing && source.claim.IsDelivered && !source.hasFailed ||
		source.claimedAt <= f.member.Now.Counter-f.getUsualLag()
	return source.isAhead && isDue && f.isFetchable(source.claim)
}

// areMostClaimantsHonest reports whether over 2f peers have a due claim or an unanswered Fetch, behind which their claims can be queued.
func (f *Fetcher) areMostClaimantsHonest() bool {
	count := 0
	for peer := range f.sources {
		if f.hasDueClaim(peer) || !f.sources[peer].isAhead && f.sources[peer].heights != nil && f.isFetchable(f.sources[peer].claim) {
			count++
		}
	}
	return count > 2*f.member.Roster.GetFaultBound()
}

// listCandidates returns, in random order, the peers that may be asked now.
func (f *Fetcher) listCandidates() (peers []int) {
	for peer := range f.sources {
		source := &f.sources[peer]
		if !source.isFetching && f.member.IsReachablePeer(peer) && f.hasDueClaim(peer) &&
			source.share.GetDelay(f.member.Now.Counter, SupplyBurst) == 0 {
			peers = append(peers, peer)
		}
	}
	f.member.Random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers
}

// fetchLinks starts a round, or repeats its late Fetch. A peer that has failed delays only the others that have.
func (f *Fetcher) fetchLinks() {
	last, now, timeout := &f.sources[f.lastPeer], f.member.Now.Counter, f.timer.computeTimeout()
	isRecent := now < last.fetchedAt+timeout && f.FetchCount > 0
	isAwaited := f.roundStartedAt != local.Never && last.isFetching && !last.hasFailed
	if isAwaited && isRecent || f.writes.GetUnsyncedBytes() > maxUnsyncedFetchBytes {
		return
	}
	candidates := f.listCandidates()
	if isRecent && last.hasFailed {
		candidates = slices.DeleteFunc(candidates, func(peer int) bool { return f.sources[peer].hasFailed })
	}
	if len(candidates) == 0 {
		return
	}
	isLate := f.roundStartedAt != local.Never && last.isFetching && !isRecent && f.isFetchable(last.claim)
	switch {
	case !f.areMostClaimantsHonest():
		// Faulty peers could otherwise cause a long backoff.
		f.timer.backoff = 0
	case isLate:
		f.timer.backoff = min(max(2*f.timer.backoff, f.member.GetReplyTimeout()), fetchTimeout)
	}
	if isLate && isAwaited && last.fetchedAt == f.roundStartedAt && f.IsBehindHonestPeer() {
		f.timer.rate /= 2
	}
	f.sendFetch(f.selectPeer(candidates, isLate && isAwaited))
}

// selectPeer repeats a Fetch at a random peer, since all faulty ones can have the highest rates. Among slow
// and unknown peers it takes turns, so that it finds the fast ones, and a refetch soon has the replies of f+1.
// Invariant: a reachable peer whose claim stays due is asked within fairFetchPeriod fetches for each member.
func (f *Fetcher) selectPeer(candidates []int, isRepeated bool) int {
	const slowDivisor = 4
	getRank := func(peer int) float64 {
		switch source := &f.sources[peer]; {
		case (f.FetchCount+1)%fairFetchPeriod == 0:
			return -max(source.claimedAt, source.fetchedAt).Seconds()
		case source.hasFailed:
			return -1
		case isRepeated || source.rate < f.timer.rate/slowDivisor:
			return 0
		default:
			return source.rate
		}
	}
	return slices.MaxFunc(candidates, func(a, b int) int {
		if order := cmp.Compare(getRank(a), getRank(b)); order != 0 || isRepeated {
			return order
		}
		return cmp.Compare(f.sources[b].fetchedAt, f.sources[a].fetchedAt)
	})
}

func (f *Fetcher) sendFetch(peer int) {
	member, source := f.member, &f.sources[peer]
	heights := listHeights(f.chains, len(f.sources), false)
	for sender, height := range source.claim.Heights {
		// The peer's links need not continue this member's locks. In a three-phase epoch they do, and a reply might only repeat those.
		if height > getHeight(f.chains, sender, source.claim.IsDelivered) && (member.Roster.IsTwoPhase() || height <= heights[sender]) {
			heights[sender] = f.chains.GetDeliveredHeight(sender)
		}
	}
	source.heights, source.fetchedAt = listHeights(f.chains, len(f.sources), true), member.Now.Counter
	source.isFetching, source.isRefetch = true, false
	for sender, height := range heights {
		heights[sender] = f.GetFetchHeight(sender, height)
		source.isRefetch = source.isRefetch || heights[sender] < source.heights[sender]
	}
	f.roundStartedAt, f.lastPeer = min(f.roundStartedAt, member.Now.Counter), peer
	f.FetchCount++
	if !source.hasFailed {
		f.replySize.RecordFetch()
	}
	member.Send(peer, f.replySize.LimitFetch(&wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: heights}, member.GetLinks()))
}

// HandleSupply applies the links of supply. It reports whether supply was the reply to a Fetch, and advanced a chain.
func (f *Fetcher) HandleSupply(peer int, supply *wire.Supply) bool {
	links, previousHeights := slices.Concat(supply.Deliveries, supply.Locks), listHeights(f.chains, len(f.sources), true)
	hasAdvanced, source, now := f.absorbLinks(links), &f.sources[peer], f.member.Now.Counter
	if supply.Purpose != wire.PurposeCatchUp || source.heights == nil {
		return false
	}
	if !source.hasFailed || hasAdvanced {
		f.isFollowing = hasAdvanced
	}
	heights := source.heights
	source.heights, source.isFetching = nil, false
	size, hasRequestedLink := f.measureReply(links, heights)
	source.hasFailed = !hasRequestedLink && !hasAdvanced && (!source.isRefetch || len(links) == 0)
	source.hasSupplied = source.hasSupplied || !source.hasFailed
	source.rate = float64(size) / max(now-source.fetchedAt, time.Millisecond).Seconds()
	f.chargeShare(peer, estimateReplySize(links))
	// A peer can pad a late reply with all that has been delivered since the Fetch.
	newSize, _ := f.measureReply(links, previousHeights)
	f.timer.recordReply(newSize, source.rate)
	if f.replySize.unansweredCount = 0; hasAdvanced {
		f.replySize.RecordReply(now-source.fetchedAt, f.getUsualLag(), f.member.Timing.MinTimeout)
		if f.bulkUntil = 0; supply.HasMore {
			f.bulkUntil = now + bulkTime
		}
	} else if source.claimedAt <= source.fetchedAt && size == 0 {
		source.isAhead = false // Its next announcement renews the claim.
	}
	if !source.hasFailed && source.fetchedAt >= f.roundStartedAt {
		if f.roundStartedAt = local.Never; size > 0 {
			f.timer.backoff = 0
		}
	}
	f.fetchLinks()
	return hasAdvanced
}

// chargeShare takes the size of the whole reply, as the peer does. A Fetch beyond the peer's budget would cost a timeout.
func (f *Fetcher) chargeShare(peer int, size int64) {
	cost := ratelimit.ComputeCost(size*int64(min(len(f.sources), MaxShareCount)), SupplyBytesPerSecond)
	f.sources[peer].share.Charge(f.member.Now.Counter, cost)
}

// measureReply returns the size of the useful links of a reply, and modifies heights. They are those above heights that this
// member has delivered, from any peer, and that are commonly claimed. Faulty peers can supply others without end.
func (f *Fetcher) measureReply(links []evidence.Delivery, heights []uint64) (size int64, hasRequestedLink bool) {
	var useful []evidence.Delivery
	for _, link := range links {
		sender, height := link.Ready.Sender, link.Ready.Height
		if height <= heights[sender] || height > f.chains.GetDeliveredHeight(sender) {
			continue
		}
		if heights[sender], hasRequestedLink = height, true; f.isCommonlyClaimed(sender, height) {
			useful = append(useful, link)
		}
	}
	return estimateReplySize(useful), hasRequestedLink
}

// isCommonlyClaimed reports whether more than f claims include height of sender, and fewer unreached ones omit it.
// A claim stays unchanged while it is fetchable, so it includes a finite number of links. A peer whose first reply is missing
// does not count, so a slow reply is useful only if an honest peer has replied too, or could have been asked.
func (f *Fetcher) isCommonlyClaimed(sender int, height uint64) bool {
	includingCount, omittingCount := 0, 0
	for peer := range f.sources {
		switch source := &f.sources[peer]; {
		case source.heights != nil && !source.hasSupplied:
		case sender < len(source.claim.Heights) && source.claim.Heights[sender] >= height:
			includingCount++
		case source.isAhead:
			omittingCount++
		}
	}
	return includingCount > max(f.member.Roster.GetFaultBound(), omittingCount)
}

// estimateReplySize counts a certificate that several links share once.
func estimateReplySize(links []evidence.Delivery) (size int64) {
	const entriesSize = 400
	isCounted := map[*evidence.Certificate]bool{nil: true}
	for _, link := range links {
		size += entriesSize + chain.GetPayloadSize(link.Subject)
		for _, certificate := range [...]*evidence.Certificate{link.Echo, link.Certificate} {
			if !isCounted[certificate] {
				size, isCounted[certificate] = size+int64(certificate.EstimateSize()), true
			}
		}
	}
	return size
}
