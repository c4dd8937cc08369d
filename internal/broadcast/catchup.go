package broadcast

import (
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// announcementsPerDelivery is the number of peers that a node tells of its last delivery at once.
	announcementsPerDelivery = 8
	// idleAnnouncementInterval is the period of head announcements when nothing is delivered.
	idleAnnouncementInterval = 250 * time.Millisecond
	// falseClaimPenalty is how long a peer's claims are ignored after it failed to back one.
	falseClaimPenalty = 10 * time.Second
	// fetchTimeout is how long a peer has to reply. Other peers are asked much sooner.
	fetchTimeout = 5 * time.Second
	// maxUnsyncedFetchBytes pauses catch-up while the disk lags.
	maxUnsyncedFetchBytes = 8 << 20
	// behindTime is how long a node counts as fetching in bulk after a reply that left more to fetch.
	behindTime = time.Second
)

// claim is a peer's statement of its certified heights, or of its delivered ones.
type claim struct {
	heights     []uint64
	isDelivered bool
}

// source is what a node knows about one peer as a source of deliveries.
type source struct {
	// claim is the peer's oldest claim that this node had not reached, or zero.
	claim     claim
	claimedAt time.Duration
	// fetchedAt is when the outstanding Fetch left, if isFetching.
	isFetching   bool
	fetchedAt    time.Duration
	ignoredUntil time.Duration
}

// catchUp gives totality. Nodes announce their heads to rotating peers, and a node that
// stays behind a claim fetches from the claimant. Only certificates move a head.
type catchUp struct {
	// sources is indexed by peer.
	sources []source
	// hasWaitingFetch is indexed by peer. It is true while a Fetch of that peer waits for a sync.
	hasWaitingFetch []bool
	// rotation is a random order of the members, in which they get announcements.
	rotation      []int
	rotationIndex int
	// dueAnnouncementCount announcements follow at the maintenance interval, and later ones at nextAnnouncementAt.
	dueAnnouncementCount int
	nextAnnouncementAt   time.Duration
	// nextFetchAt is when another peer is asked if no reply has come.
	nextFetchAt time.Duration
	replyTime   smoothedDuration
	replySize   replySize
	behindUntil time.Duration
	// lagsHonestSender is true if the reply that set behindUntil delivered links of more than f senders.
	lagsHonestSender bool
}

func newCatchUp(memberCount int, random rand.Source) catchUp {
	return catchUp{
		sources:         make([]source, memberCount),
		hasWaitingFetch: make([]bool, memberCount),
		rotation:        rand.New(random).Perm(memberCount),
	}
}

// isFetchingInBulk relies on the claim of one peer.
func (e *Engine) isFetchingInBulk() bool { return e.now.Counter < e.catchUp.behindUntil }

// countAdvancedStreams returns the number of senders whose head is above heights.
func (e *Engine) countAdvancedStreams(heights []uint64) (count int) {
	for sender, height := range heights {
		if e.streams[sender].head.Height > height {
			count++
		}
	}
	return count
}

func (e *Engine) getHeights() []uint64 {
	heights := make([]uint64, len(e.streams))
	for sender, stream := range e.streams {
		heights[sender] = stream.head.Height
	}
	return heights
}

func (e *Engine) hasReached(heights []uint64) bool {
	for sender, height := range heights {
		if height > e.streams[sender].head.Height {
			return false
		}
	}
	return true
}

func (e *Engine) getDeliveredHeights() []uint64 {
	heights := make([]uint64, len(e.streams))
	for sender, stream := range e.streams {
		heights[sender] = stream.getDeliveredHeight()
	}
	return heights
}

func (e *Engine) hasReachedClaim(claim claim) bool {
	for sender, height := range claim.heights {
		if stream := e.streams[sender]; height > stream.head.Height || claim.isDelivered && height > stream.getDeliveredHeight() {
			return false
		}
	}
	return true
}

// recordClaim lets a claim of certified heights replace one of delivered heights. A link from before the confirmation
// rule cannot be delivered here until the node votes, which requires those certified heights.
func (e *Engine) recordClaim(peer int, added claim) {
	source := &e.catchUp.sources[peer]
	isFree := e.hasReachedClaim(source.claim) || source.claim.isDelivered && !added.isDelivered && !e.IsRejoined()
	if e.now.Counter >= source.ignoredUntil && isFree && !e.hasReachedClaim(added) {
		source.claim, source.claimedAt = added, e.now.Counter
	}
}

// forgetPeer discards what a restart of peer can make untrue.
func (e *Engine) forgetPeer(peer int) {
	e.catchUp.sources[peer] = source{ignoredUntil: e.catchUp.sources[peer].ignoredUntil}
	e.lag.cancelRequest(peer)
}

func (e *Engine) maintainCatchUp() {
	catchUp := &e.catchUp
	if catchUp.dueAnnouncementCount > 0 || e.now.Counter >= catchUp.nextAnnouncementAt {
		catchUp.dueAnnouncementCount = max(0, catchUp.dueAnnouncementCount-1)
		catchUp.nextAnnouncementAt = e.now.Counter + idleAnnouncementInterval
		e.announceHeads()
	}
	for peer := range catchUp.sources {
		switch source := &catchUp.sources[peer]; {
		case source.isFetching && e.now.Counter-source.fetchedAt > fetchTimeout:
			source.isFetching, source.claim = false, claim{}
		case e.hasReachedClaim(source.claim):
			source.claim = claim{}
		}
	}
	e.fetchDeliveries()
}

// announceHeads sends the heads to the next reachable peer of the rotation, so every peer gets its turn.
func (e *Engine) announceHeads() {
	if peer, found := e.takeNextPeer(&e.catchUp.rotationIndex); found {
		e.send(peer, &wire.Heads{Heights: e.getDeliveredHeights()})
	}
}

// takeNextPeer advances index to the next reachable peer of the rotation, and returns that peer.
func (e *Engine) takeNextPeer(index *int) (peer int, found bool) {
	rotation := e.catchUp.rotation
	for range rotation {
		*index = (*index + 1) % len(rotation)
		if peer := rotation[*index]; peer != e.self && e.reachable[peer] {
			return peer, true
		}
	}
	return 0, false
}

// fetchDeliveries asks a random peer whose claim is older than a certificate's usual delay.
func (e *Engine) fetchDeliveries() {
	catchUp := &e.catchUp
	if e.now.Counter < catchUp.nextFetchAt || e.GetUnsyncedBytes() > maxUnsyncedFetchBytes || e.bandwidth.isMeasuring() {
		return
	}
	claimedBefore := e.now.Counter - e.getExpectedLatency()
	peer, found := e.pickPeer(func(peer int) bool {
		source := &catchUp.sources[peer]
		return !source.isFetching && source.claimedAt <= claimedBefore && !e.hasReachedClaim(source.claim)
	})
	if found {
		timeout := max(e.timing.minTimeout/2, 2*catchUp.replyTime.mean, e.estimateSpreadTime(bulkBatchSize))
		catchUp.nextFetchAt = e.now.Counter + timeout
		catchUp.replySize.recordFetch()
		e.sendFetch(peer, e.selectFetchPurpose())
	}
}

func (e *Engine) sendFetch(peer int, purpose wire.Purpose) {
	source := &e.catchUp.sources[peer]
	source.isFetching, source.fetchedAt = true, e.now.Counter
	e.counters.Fetches++
	heights := e.getHeights()
	for sender, height := range source.claim.heights {
		if source.claim.isDelivered && height <= heights[sender] {
			// Only the confirmation certificate is missing.
			heights[sender] = e.streams[sender].getDeliveredHeight()
		}
	}
	e.send(peer, &wire.Fetch{Purpose: purpose, SizeShift: e.catchUp.replySize.shift, Heights: heights})
}

// handleFetch has the reply read once the disk holds everything that this node has announced.
// A peer has at most one waiting Fetch, so a stalled disk accumulates none.
func (e *Engine) handleFetch(peer int, fetch *wire.Fetch) {
	if fetch.Purpose == wire.PurposeSubscribe {
		e.addSubscriber(peer)
	}
	if e.catchUp.hasWaitingFetch[peer] || e.supplyCertified(peer, fetch) {
		return
	}
	e.catchUp.hasWaitingFetch[peer] = true
	e.runAfterSync(func() {
		e.catchUp.hasWaitingFetch[peer] = false
		e.output.Reads = append(e.output.Reads, Read{Peer: peer, Fetch: fetch})
	})
}

// supplyCertified answers fetch with certified links, and reports whether it did. It does if peer has all delivered ones.
func (e *Engine) supplyCertified(peer int, fetch *wire.Fetch) bool {
	supply, size := &wire.Supply{Purpose: fetch.Purpose}, int64(0)
	for sender, stream := range e.streams {
		if fetch.Heights[sender] < stream.getDeliveredHeight() {
			return false
		}
		for _, link := range stream.certified {
			if link.Ready.Height <= fetch.Heights[sender] || supply.HasMore {
				continue
			}
			supply.Deliveries = append(supply.Deliveries, link)
			size += getPayloadSize(link.Subject) + 2*int64(link.Echo.EstimateSize())
			supply.HasMore = link.Certificate != nil && size > wire.MaxSupplyBytes>>(fetch.SizeShift+1)
		}
	}
	e.send(peer, supply)
	return true
}

func (e *Engine) handleSupply(peer int, supply *wire.Supply) {
	var heightsBefore []uint64
	if supply.HasMore {
		heightsBefore = e.getHeights()
	}
	hasDelivered := e.absorbLinks(supply.Deliveries)
	e.observeSupply(peer, supply, hasDelivered)
	catchUp := &e.catchUp
	source := &catchUp.sources[peer]
	if !source.isFetching || supply.Purpose == wire.PurposePush || supply.Purpose == wire.PurposeRepair {
		return
	}
	source.isFetching = false
	e.adaptReplySize(e.now.Counter-source.fetchedAt, hasDelivered)
	switch {
	case hasDelivered:
		// The bound keeps the peers that reply late on purpose from postponing the fetches from the others.
		maxSample := 2 * max(catchUp.replyTime.mean, e.timing.minTimeout)
		catchUp.replyTime.addSample(min(e.now.Counter-source.fetchedAt, maxSample))
		catchUp.behindUntil, catchUp.nextFetchAt = 0, 0
		if supply.HasMore {
			catchUp.behindUntil = e.now.Counter + behindTime
			catchUp.lagsHonestSender = e.countAdvancedStreams(heightsBefore) > e.roster.GetFaultBound()
		}
	case len(supply.Deliveries) == 0 && source.claimedAt <= source.fetchedAt && !e.hasReachedClaim(source.claim):
		source.claim = claim{}
		source.ignoredUntil = e.now.Counter + falseClaimPenalty
		catchUp.nextFetchAt = 0
	default:
		// Another peer was faster, or this one sent old links. Its next announcement renews the claim.
		source.claim = claim{}
	}
	e.fetchDeliveries()
	if hasDelivered {
		// A pass takes up to n² steps, so the other replies leave it to the next tick.
		e.advanceRejoin()
	}
}
