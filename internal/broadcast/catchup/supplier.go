package catchup

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// A member tells announcementsPerDelivery peers of its last delivery, one in each MinTimeout.
	announcementsPerDelivery = 4
	// maxAnnouncementInterval bounds the time between two announcements when nothing is delivered.
	maxAnnouncementInterval = 250 * time.Millisecond
	// announcementPeriod is the time in which a member of a small group tells every peer. Its
	// announcements then replace the requests of the lag poll, and the heartbeats of the transport.
	announcementPeriod = 2 * time.Second / 3
	// certifiedBytesPerSecond is the rate at which all peers together get undelivered links, in equal parts.
	// Those replies are encoded in turn with the votes. certifiedBurst is the debt up to which a peer gets another.
	certifiedBytesPerSecond, certifiedBurst = 32 << 20, time.Second
)

// Read asks the caller to answer a peer's Fetch from the disk.
type Read struct {
	Peer  int
	Fetch *wire.Fetch
}

// Supplier announces this member's delivered heights to one peer after another, and answers their fetches.
type Supplier struct {
	member *local.Member
	writes *commit.Queue
	chains Chains
	// isVoting is true once the member has rejoined, so that its certified heights are evidence.
	isVoting func() bool
	// rotation is a random order of the members, in which they get announcements.
	rotation      []int
	rotationIndex int
	// dueCount announcements follow announcedAt at the short interval.
	dueCount                        int
	announcedAt, nextAnnouncementAt time.Duration
	// hasWaitingFetch is indexed by peer. It is true while a Fetch of that peer waits for a sync.
	hasWaitingFetch []bool
	reads           []Read
	// On slow links no fetch is served before nextReplyAt, and none of a peer before its element of nextPeerReplyAt.
	nextReplyAt     time.Duration
	nextPeerReplyAt []time.Duration
	// certifiedRates is indexed by peer.
	certifiedRates []ratelimit.Bucket
}

// NewSupplier returns a Supplier without waiting fetches.
func NewSupplier(member *local.Member, writes *commit.Queue, chains Chains, isVoting func() bool) *Supplier {
	memberCount := member.Roster.GetMemberCount()
	return &Supplier{
		member: member, writes: writes, chains: chains, isVoting: isVoting, nextPeerReplyAt: make([]time.Duration, memberCount),
		rotation: member.Random.Perm(memberCount), hasWaitingFetch: make([]bool, memberCount),
		certifiedRates: make([]ratelimit.Bucket, memberCount),
	}
}

// HandleDelivery makes announcements due.
func (s *Supplier) HandleDelivery() { s.dueCount = announcementsPerDelivery }

// Tick sends the announcements that are due to the next reachable peers.
func (s *Supplier) Tick() {
	member, now := s.member, s.member.Now.Counter
	peerCount := member.GetReachableCount() - 1
	if peerCount == 0 {
		return
	}
	interval := max(member.Timing.MinTimeout, maxAnnouncementInterval)
	if !member.Roster.IsLargeGroup() {
		interval = min(interval, announcementPeriod/time.Duration(peerCount))
	}
	if s.dueCount > 0 {
		s.nextAnnouncementAt = min(s.nextAnnouncementAt, s.announcedAt+member.Timing.MinTimeout)
	}
	if now < s.nextAnnouncementAt {
		return
	}
	announcement := s.buildAnnouncement()
	// A late tick sends the announcements that it missed, but a pause causes no burst.
	s.nextAnnouncementAt = max(s.nextAnnouncementAt, now-announcementPeriod/4)
	for s.nextAnnouncementAt <= now {
		s.rotationIndex = (s.rotationIndex + 1) % len(s.rotation)
		if peer := s.rotation[s.rotationIndex]; member.IsReachablePeer(peer) {
			member.Send(peer, announcement)
			s.dueCount, s.announcedAt, s.nextAnnouncementAt = max(0, s.dueCount-1), now, s.nextAnnouncementAt+interval
		}
	}
}

func (s *Supplier) buildAnnouncement() *wire.Heads {
	announcement := &wire.Heads{Heights: listHeights(s.chains, len(s.rotation), true)}
	// The poll of a large group counts only its own sample.
	if s.isVoting() && s.member.Now.HasTime && !s.member.Roster.IsLargeGroup() {
		announcement.SentAt, announcement.CertifiedCounts = s.member.Now.Time.Earliest, listHeights(s.chains, len(s.rotation), false)
		for sender, height := range announcement.Heights {
			announcement.CertifiedCounts[sender] -= height
		}
	}
	return announcement
}

// HandleFetch has the reply read once the disk holds everything that this member has announced.
// A peer has at most one waiting Fetch, so a stalled disk accumulates none.
func (s *Supplier) HandleFetch(peer int, fetch *wire.Fetch) {
	if !s.admitFetch(peer) || s.hasWaitingFetch[peer] {
		return
	}
	if !s.lacksDeliveredLinks(fetch) {
		s.supplyCertified(peer, fetch)
		return
	}
	s.hasWaitingFetch[peer] = true
	s.writes.RunAfterSync(func() {
		s.hasWaitingFetch[peer] = false
		s.reads = append(s.reads, Read{Peer: peer, Fetch: fetch})
	})
}

// admitFetch reports whether the links have room for a reply to peer. Slow ones carry one in each SpreadTime,
// since all members that miss a block ask the same few. Each peer gets at most an n-th of those replies.
func (s *Supplier) admitFetch(peer int) bool {
	now, interval := s.member.Now.Counter, s.member.SpreadTime
	if s.member.GetLinks().IsSuspect || interval > 0 && now < max(s.nextReplyAt, s.nextPeerReplyAt[peer]) {
		return false
	}
	s.nextReplyAt, s.nextPeerReplyAt[peer] = now+interval, now+interval*time.Duration(len(s.nextPeerReplyAt))
	return true
}

func (s *Supplier) lacksDeliveredLinks(fetch *wire.Fetch) bool {
	for sender, height := range fetch.Heights {
		if height < s.chains.GetDeliveredHeight(sender) {
			return true
		}
	}
	return false
}

// supplyCertified answers fetch with certified links. A peer above its rate gets no reply, and asks another member.
func (s *Supplier) supplyCertified(peer int, fetch *wire.Fetch) {
	rate, now := &s.certifiedRates[peer], s.member.Now.Counter
	if rate.GetDebt(now) > certifiedBurst {
		return
	}
	supply, size := &wire.Supply{Purpose: fetch.Purpose}, int64(0)
	for sender, height := range fetch.Heights {
		for _, link := range s.chains.GetCertified(sender) {
			if link.Ready.Height > height && !supply.HasMore {
				supply.Deliveries = append(supply.Deliveries, link)
				size += chain.EstimateSize(link)
				supply.HasMore = link.Certificate != nil && size > int64(wire.MaxSupplyBytes>>fetch.SizeShift)/2
			}
		}
	}
	rate.Charge(now, ratelimit.ComputeCost(size*int64(len(s.certifiedRates)), certifiedBytesPerSecond))
	s.member.Send(peer, supply)
}

// TakeReads returns and clears the fetches that the disk must answer.
func (s *Supplier) TakeReads() []Read {
	reads := s.reads
	s.reads = nil
	return reads
}
