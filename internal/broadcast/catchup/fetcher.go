package catchup

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// falseClaimPenalty is how long a peer's claims are ignored after it failed to back one.
	falseClaimPenalty = 10 * time.Second
	// fetchTimeout is how long a peer has to reply. Other peers are asked much sooner.
	fetchTimeout = 5 * time.Second
	// maxUnsyncedFetchBytes pauses catch-up while the disk lags.
	maxUnsyncedFetchBytes = 8 << 20
	// bulkTime is how long a member counts as fetching in bulk after a reply that left more to fetch.
	bulkTime = time.Second
	// provenPeerInterval is the time in which a peer's budget for this member earns one reply of the largest size.
	provenPeerInterval = time.Second
	// One of fairFetchPeriod consecutive fetches goes to the claimant that has waited longest. If it is
	// always a silent one, which costs the time of two replies, a catch-up takes about an eighth longer.
	fairFetchPeriod = 16
)

// source is what a member knows about one peer as a source of links.
type source struct {
	// claim is the peer's oldest claim that this member had not reached, or zero.
	claim     Claim
	claimedAt time.Duration
	// fetchedAt is when the outstanding Fetch left, if isFetching.
	isFetching   bool
	fetchedAt    time.Duration
	ignoredUntil time.Duration
	// isProven is true if the peer's reply to the last Fetch was full of commonly claimed links, and took at most provenPeerInterval.
	isProven bool
	// sizeShift is that of the last Fetch.
	sizeShift uint8
	// replyTime is that of the peer's last reply with links, or 0. It is outdated once this member has reached fetchedClaim.
	// A missing reply does not count, since faulty peers can make an honest one drop a Fetch.
	replyTime time.Duration
	// fetchedClaim is the claim that caused the last Fetch.
	fetchedClaim Claim
	// hasSkippedSender is true if the last Fetch omitted a sender, so that an empty reply refutes no claim.
	hasSkippedSender bool
}

// Fetcher asks a claimant for links while this member stays behind its claim. Only certificates move a head.
type Fetcher struct {
	member *local.Member
	writes *commit.Queue
	chains Chains
	// absorbLinks applies verified links, and reports whether one was certified or delivered.
	absorbLinks func([]evidence.Delivery) bool
	// sources is indexed by peer.
	sources []source
	// lastFetchAt is when the last Fetch left. While isAwaitingReply, no other peer is asked before the retry timeout.
	lastFetchAt     time.Duration
	isAwaitingReply bool
	// unansweredCount is the number of consecutive fetches without a reply that went to a probably honest peer.
	unansweredCount int
	// replyTime rises at once to that of a reply that advances a chain, and falls gradually.
	replyTime time.Duration
	replySize ReplySize
	bulkUntil time.Duration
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
		GetFetchHeight: func(_ int, height uint64) uint64 { return height },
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
	source, now := &f.sources[peer], f.member.Now.Counter
	if now < source.ignoredUntil || f.hasReached(claim) {
		return
	}
	if isFetchable := f.isFetchable(claim); f.hasReached(source.claim) || isFetchable && !f.isFetchable(source.claim) {
		source.claim, source.claimedAt = claim, now
	} else if isFetchable && source.claim.IsDelivered && !claim.IsDelivered && !source.isFetching {
		source.claim = claim
	}
}

// HandleDisconnection discards what a restart of peer can make untrue.
func (f *Fetcher) HandleDisconnection(peer int) {
	f.sources[peer] = source{ignoredUntil: f.sources[peer].ignoredUntil}
}

// Tick expires requests and claims, and fetches if that is due.
func (f *Fetcher) Tick() {
	f.limitOutdatedReplyTimes()
	f.claimantCount = 0
	for peer := range f.sources {
		switch source := &f.sources[peer]; {
		case source.isFetching && f.member.Now.Counter-source.fetchedAt > fetchTimeout:
			source.isFetching, source.claim = false, Claim{}
		case f.hasReached(source.claim):
			source.claim = Claim{}
		default:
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

// hasDueClaim reports whether peer has an unreached claim that is sealed, or older than the usual lag.
func (f *Fetcher) hasDueClaim(peer int) bool {
	source := &f.sources[peer]
	isDue := source.claim.IsSealed || source.claimedAt <= f.member.Now.Counter-f.getUsualLag()
	return isDue && f.isFetchable(source.claim)
}

func (f *Fetcher) countDueClaims() (claimCount int) {
	for peer := range f.sources {
		if f.hasDueClaim(peer) {
			claimCount++
		}
	}
	return claimCount
}

func (f *Fetcher) canFetchFrom(peer int) bool {
	return !f.sources[peer].isFetching && f.hasDueClaim(peer)
}

// pickPreferredPeer usually returns a random proven claimant, since each faulty peer that is asked can cost the time of two replies.
// Invariant: a reachable peer whose claim stays due is asked within fairFetchPeriod fetches for each member.
func (f *Fetcher) pickPreferredPeer() (peer int, found bool) {
	if (f.FetchCount+1)%fairFetchPeriod == 0 {
		return f.findLongestWaitingPeer()
	}
	return f.member.PickPeer(func(peer int) bool {
		return f.sources[peer].isProven && f.sources[peer].fetchedAt <= f.member.Now.Counter-provenPeerInterval && f.canFetchFrom(peer)
	})
}

// findLongestWaitingPeer measures from a peer's claim or its last Fetch, whichever is later,
// so that neither a new claim nor a reconnection gains priority.
func (f *Fetcher) findLongestWaitingPeer() (peer int, found bool) {
	earliest := local.Never
	for candidate := range f.sources {
		waitingSince := max(f.sources[candidate].claimedAt, f.sources[candidate].fetchedAt)
		if waitingSince < earliest && f.member.IsReachablePeer(candidate) && f.canFetchFrom(candidate) {
			peer, found, earliest = candidate, true, waitingSince
		}
	}
	return peer, found
}

// fetchLinks asks a peer whose claim is due: a preferred one, or else a random one.
func (f *Fetcher) fetchLinks() {
	member, now := f.member, f.member.Now.Counter
	if f.isAwaitingReply && now < f.lastFetchAt+f.computeRetryTimeout() || f.writes.GetUnsyncedBytes() > maxUnsyncedFetchBytes {
		return
	}
	peer, found := f.pickPreferredPeer()
	if !found {
		if peer, found = member.PickPeer(f.canFetchFrom); !found {
			return
		}
		// Faulty peers could otherwise cause a long backoff, as the only claimants or the only proven ones.
		if f.unansweredCount++; f.countDueClaims() <= 2*member.Roster.GetFaultBound() {
			f.unansweredCount = 0
		}
	}
	f.lastFetchAt, f.isAwaitingReply = now, true
	f.replySize.RecordFetch()
	f.FetchCount++
	source := &f.sources[peer]
	heights := listHeights(f.chains, len(f.sources), false)
	for sender, height := range source.claim.Heights {
		// The peer's links need not continue this member's locks. In a three-phase epoch they do, and a reply might only repeat those.
		if height > getHeight(f.chains, sender, source.claim.IsDelivered) && (member.Roster.IsTwoPhase() || height <= heights[sender]) {
			heights[sender] = f.chains.GetDeliveredHeight(sender)
		}
	}
	for sender, height := range heights {
		heights[sender] = f.GetFetchHeight(sender, height)
	}
	fetch := f.replySize.LimitFetch(&wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: heights}, member.GetLinks())
	source.isFetching, source.fetchedAt, source.isProven, source.sizeShift = true, now, false, fetch.SizeShift
	source.fetchedClaim, source.hasSkippedSender = source.claim, slices.Contains(heights, wire.SkipSender)
	member.Send(peer, fetch)
}

// computeRetryTimeout returns the time after the last Fetch at which another peer is asked for the same links. On a slow
// downlink each copy delays the others, so the least timeout doubles with each retry.
func (f *Fetcher) computeRetryTimeout() time.Duration {
	backoff := local.ComputeBackoff(f.member.GetReplyTimeout()/2, max(0, f.unansweredCount-1), fetchTimeout)
	return max(backoff, min(2*min(f.replyTime, f.computeHonestReplyTime()), fetchTimeout), f.member.CycleTime)
}

// computeHonestReplyTime returns the longest time that the last replies of f+1 peers have taken.
// Faulty peers can raise replyTime without limit while they alone supply links, but not this.
func (f *Fetcher) computeHonestReplyTime() time.Duration {
	replyTimes := make([]time.Duration, len(f.sources))
	for peer := range f.sources {
		replyTimes[peer] = f.sources[peer].replyTime
	}
	slices.Sort(replyTimes)
	return replyTimes[len(replyTimes)-1-f.member.Roster.GetFaultBound()]
}

// limitOutdatedReplyTimes keeps a retry timeout that rests on them below half of the maximal lag. Otherwise one late
// honest reply would let a faulty peer, whose false claim is always due first, delay every later Fetch beyond that.
func (f *Fetcher) limitOutdatedReplyTimes() {
	limit := ComputeMaxLag(f.member.Roster) / 6
	// A member that stays behind under load reaches old claims, and needs up to renewalTime for the replies of f+1 peers.
	renewalTime := time.Duration(f.member.Roster.GetFaultBound()+1) * fetchTimeout
	for peer := range f.sources {
		source := &f.sources[peer]
		isRecent := f.IsBehindHonestPeer() && f.member.Now.Counter-source.fetchedAt <= renewalTime
		if source.replyTime > limit && !isRecent && f.hasReached(source.fetchedClaim) {
			source.replyTime = limit
		}
	}
}

// lowerOutdatedReplyTimes moves the longer ones towards replyTime, since their peers may never be asked again.
func (f *Fetcher) lowerOutdatedReplyTimes(replyTime time.Duration) {
	for peer := range f.sources {
		if source := &f.sources[peer]; source.replyTime > replyTime && f.hasReached(source.fetchedClaim) {
			source.replyTime = local.Smooth(source.replyTime, replyTime)
		}
	}
}

// HandleSupply applies the links of supply. It reports whether supply was an awaited reply that advanced a chain.
func (f *Fetcher) HandleSupply(peer int, supply *wire.Supply) bool {
	previousHeights := listHeights(f.chains, len(f.sources), false)
	links := slices.Concat(supply.Deliveries, supply.Locks)
	hasAdvanced, source, now := f.absorbLinks(links), &f.sources[peer], f.member.Now.Counter
	if supply.Purpose != wire.PurposeCatchUp {
		return false
	}
	if len(links) > 0 {
		// On a slow downlink the Fetch can have expired.
		source.replyTime = now - source.fetchedAt
	}
	if !source.isFetching {
		return false
	}
	source.isFetching = false
	f.replySize.unansweredCount = 0
	if hasAdvanced || source.fetchedAt == f.lastFetchAt {
		f.unansweredCount = 0
	}
	switch minTimeout := f.member.Timing.MinTimeout; {
	case hasAdvanced:
		f.replySize.RecordReply(now-source.fetchedAt, f.getUsualLag(), minTimeout)
		f.replyTime = max(now-source.fetchedAt, local.Smooth(f.replyTime, now-source.fetchedAt))
		f.lowerOutdatedReplyTimes(source.replyTime)
		f.bulkUntil, f.isAwaitingReply = 0, false
		claimedLinks := f.filterCommonlyClaimed(links, previousHeights)
		// Otherwise only late peers might be asked, and no other would renew its part of computeHonestReplyTime.
		source.isProven = isFull(claimedLinks, source.sizeShift) && source.replyTime <= provenPeerInterval
		if supply.HasMore {
			f.bulkUntil = now + bulkTime
		}
	case len(links) == 0 && !source.hasSkippedSender && source.claimedAt <= source.fetchedAt && !f.hasReached(source.claim):
		penalty := falseClaimPenalty
		if !source.claim.IsDelivered {
			// An honest peer's lock may have been outranked.
			penalty = getRepeatInterval(f.member.Roster)
		}
		source.claim, source.ignoredUntil, f.isAwaitingReply = Claim{}, now+penalty, false
	default:
		// Another peer was faster, or this one sent old links. Its next announcement renews the claim.
		source.claim = Claim{}
	}
	f.fetchLinks()
	return hasAdvanced
}

// filterCommonlyClaimed returns the commonly claimed links of deliveries by which the chains have grown from heights, each once.
// It modifies heights. Faulty peers can supply other links without end, while they omit those that the honest peers claim.
func (f *Fetcher) filterCommonlyClaimed(deliveries []evidence.Delivery, heights []uint64) (links []*evidence.Link) {
	for _, delivery := range deliveries {
		sender, height := delivery.Ready.Sender, delivery.Ready.Height
		if heights[sender] < height && height <= f.chains.GetHead(sender).Height && f.isCommonlyClaimed(sender, height) {
			heights[sender], links = height, append(links, delivery.Link)
		}
	}
	return links
}

// isCommonlyClaimed reports whether more than f, and more than half, of the recorded claims include height of sender.
// A claim stays unchanged while it is fetchable, so it includes a finite number of links.
func (f *Fetcher) isCommonlyClaimed(sender int, height uint64) bool {
	claimCount, includingCount := 0, 0
	for peer := range f.sources {
		if heights := f.sources[peer].claim.Heights; sender < len(heights) {
			if claimCount++; heights[sender] >= height {
				includingCount++
			}
		}
	}
	return includingCount > max(f.member.Roster.GetFaultBound(), claimCount/2)
}

// isFull reports whether the payloads and entries of links take a quarter of the size that sizeShift allows.
// Certificates can take the rest.
func isFull(links []*evidence.Link, sizeShift uint8) bool {
	const entriesSize = 400
	return chain.SumPayloadSizes(links)+entriesSize*int64(len(links)) >= int64(wire.MaxSupplyBytes>>sizeShift)/4
}
