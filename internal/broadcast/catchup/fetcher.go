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
	// isProven is true if the peer's reply to the last Fetch was full and advanced a chain.
	isProven bool
	// sizeShift is that of the last Fetch.
	sizeShift uint8
	// replyTime is that of the peer's last reply with links, or 0.
	replyTime time.Duration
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
	// nextFetchAt is when another peer is asked if no reply has come.
	nextFetchAt time.Duration
	replyTime   time.Duration
	replySize   ReplySize
	bulkUntil   time.Duration
	// claimantCount is the number of peers whose claims this member had not reached at the last Tick.
	claimantCount int

	// FetchCount counts the requests.
	FetchCount uint64
}

// NewFetcher returns a Fetcher without claims. absorbLinks reports whether a link was certified or delivered.
func NewFetcher(member *local.Member, writes *commit.Queue, chains Chains, absorbLinks func([]evidence.Delivery) bool) *Fetcher {
	return &Fetcher{
		member: member, writes: writes, chains: chains, absorbLinks: absorbLinks, sources: make([]source, member.Roster.GetMemberCount()),
	}
}

// IsFetchingInBulk relies on the reply of one peer.
func (f *Fetcher) IsFetchingInBulk() bool { return f.member.Now.Counter < f.bulkUntil }

// IsBehindHonestPeer reports whether more than f peers claim links that this member lacks.
func (f *Fetcher) IsBehindHonestPeer() bool { return f.claimantCount > f.member.Roster.GetFaultBound() }

// RecordClaim keeps claim unless peer has an earlier one that this member has not reached. A claim of certified heights
// replaces one of delivered heights, because a rejoin needs the former, and the latter may need the rejoin.
func (f *Fetcher) RecordClaim(peer int, claim Claim) {
	source, now := &f.sources[peer], f.member.Now.Counter
	if now < source.ignoredUntil || hasReached(f.chains, claim) {
		return
	}
	if hasReached(f.chains, source.claim) {
		source.claim, source.claimedAt = claim, now
	} else if source.claim.IsDelivered && !claim.IsDelivered && !source.isFetching {
		source.claim = claim
	}
}

// HandleDisconnection discards what a restart of peer can make untrue.
func (f *Fetcher) HandleDisconnection(peer int) {
	f.sources[peer] = source{ignoredUntil: f.sources[peer].ignoredUntil}
}

// Tick expires requests and claims, and fetches if that is due.
func (f *Fetcher) Tick() {
	f.claimantCount = 0
	for peer := range f.sources {
		switch source := &f.sources[peer]; {
		case source.isFetching && f.member.Now.Counter-source.fetchedAt > fetchTimeout:
			source.isFetching, source.claim = false, Claim{}
		case hasReached(f.chains, source.claim):
			source.claim = Claim{}
		default:
			f.claimantCount++
		}
	}
	f.fetchLinks()
}

// getUsualLag returns by how much a member that gets every block can be behind another.
func (f *Fetcher) getUsualLag() time.Duration {
	return max(2*f.member.CycleTime, f.member.RelayTimeout/2) + 2*f.member.Now.RoundTrip
}

// fetchLinks asks a random peer whose claim is sealed, or older than the usual lag. It prefers the proven ones, since each
// faulty peer that it tries can cost the time of two replies.
func (f *Fetcher) fetchLinks() {
	member, now := f.member, f.member.Now.Counter
	if now < f.nextFetchAt || f.writes.GetUnsyncedBytes() > maxUnsyncedFetchBytes {
		return
	}
	isClaimant := func(peer int) bool {
		source := &f.sources[peer]
		isDue := source.claim.IsSealed || source.claimedAt <= now-f.getUsualLag()
		return !source.isFetching && isDue && !hasReached(f.chains, source.claim)
	}
	peer, found := member.PickPeer(func(peer int) bool {
		return f.sources[peer].isProven && f.sources[peer].fetchedAt <= now-provenPeerInterval && isClaimant(peer)
	})
	if !found {
		if peer, found = member.PickPeer(isClaimant); !found {
			return
		}
	}
	f.nextFetchAt = now + max(member.GetReplyTimeout()/2, 2*min(f.replyTime, f.computeHonestReplyTime()), member.CycleTime)
	f.replySize.RecordFetch()
	f.FetchCount++
	source := &f.sources[peer]
	heights := listHeights(f.chains, len(f.sources), false)
	for sender, height := range source.claim.Heights {
		if source.claim.IsDelivered && height <= heights[sender] && height > f.chains.GetDeliveredHeight(sender) {
			// Only the confirmation certificate is missing.
			heights[sender] = f.chains.GetDeliveredHeight(sender)
		}
	}
	fetch := f.replySize.LimitFetch(&wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: heights}, member.GetLinks())
	source.isFetching, source.fetchedAt, source.isProven, source.sizeShift = true, now, false, fetch.SizeShift
	member.Send(peer, fetch)
}

// computeHonestReplyTime returns the longest time that the last replies of f+1 peers have taken. Faulty peers
// can raise replyTime without limit while they alone supply links, but not this.
func (f *Fetcher) computeHonestReplyTime() time.Duration {
	replyTimes := make([]time.Duration, len(f.sources))
	for peer := range f.sources {
		replyTimes[peer] = f.sources[peer].replyTime
	}
	slices.Sort(replyTimes)
	return replyTimes[len(replyTimes)-1-f.member.Roster.GetFaultBound()]
}

// HandleSupply applies the links of supply. It reports whether supply was an awaited reply that advanced a chain.
func (f *Fetcher) HandleSupply(peer int, supply *wire.Supply) bool {
	hasAdvanced, source, now := f.absorbLinks(supply.Deliveries), &f.sources[peer], f.member.Now.Counter
	if !source.isFetching || supply.Purpose != wire.PurposeCatchUp {
		return false
	}
	source.isFetching = false
	f.replySize.unansweredCount = 0
	if len(supply.Deliveries) > 0 {
		source.replyTime = now - source.fetchedAt
	}
	switch minTimeout := f.member.Timing.MinTimeout; {
	case hasAdvanced:
		f.replySize.RecordReply(now-source.fetchedAt, f.getUsualLag(), minTimeout)
		// The bound keeps the peers that reply late on purpose from postponing the fetches from the others.
		f.replyTime = local.Smooth(f.replyTime, min(now-source.fetchedAt, 2*max(f.replyTime, minTimeout)))
		f.bulkUntil, f.nextFetchAt = 0, 0
		source.isProven = isFull(supply, source.sizeShift)
		if supply.HasMore {
			f.bulkUntil = now + bulkTime
		}
	case len(supply.Deliveries) == 0 && source.claimedAt <= source.fetchedAt && !hasReached(f.chains, source.claim):
		source.claim, source.ignoredUntil, f.nextFetchAt = Claim{}, now+falseClaimPenalty, 0
	default:
		// Another peer was faster, or this one sent old links. Its next announcement renews the claim.
		source.claim = Claim{}
	}
	f.fetchLinks()
	return hasAdvanced
}

// isFull reports whether the payloads and entries of supply take a quarter of the size that sizeShift allows.
// Certificates can take the rest.
func isFull(supply *wire.Supply, sizeShift uint8) bool {
	const entriesSize = 400
	size := chain.SumPayloadSizes(chain.UnwrapLinks(supply.Deliveries)) + entriesSize*int64(len(supply.Deliveries))
	return size >= int64(wire.MaxSupplyBytes>>sizeShift)/4
}
