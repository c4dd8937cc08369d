package catchup

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// A member tells announcementsPerDelivery peers of its last delivery, one in each MinTimeout.
	announcementsPerDelivery = 4
	// idleAnnouncementInterval is the period of announcements when nothing is delivered.
	idleAnnouncementInterval = 250 * time.Millisecond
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
	// rotation is a random order of the members, in which they get announcements.
	rotation      []int
	rotationIndex int
	// dueCount announcements follow announcedAt at the short interval.
	dueCount    int
	announcedAt time.Duration
	// hasWaitingFetch is indexed by peer. It is true while a Fetch of that peer waits for a sync.
	hasWaitingFetch []bool
	reads           []Read
}

// NewSupplier returns a Supplier without waiting fetches.
func NewSupplier(member *local.Member, writes *commit.Queue, chains Chains) *Supplier {
	memberCount := member.Roster.GetMemberCount()
	return &Supplier{
		member: member, writes: writes, chains: chains,
		rotation: member.Random.Perm(memberCount), hasWaitingFetch: make([]bool, memberCount),
	}
}

// HandleDelivery makes announcements due.
func (s *Supplier) HandleDelivery() { s.dueCount = announcementsPerDelivery }

// Tick sends the announcement that is due to the next reachable peer.
func (s *Supplier) Tick() {
	interval := s.member.Timing.MinTimeout
	if s.dueCount == 0 {
		interval = max(interval, idleAnnouncementInterval)
	}
	if s.member.Now.Counter < s.announcedAt+interval {
		return
	}
	s.dueCount, s.announcedAt = max(0, s.dueCount-1), s.member.Now.Counter
	for range s.rotation {
		s.rotationIndex = (s.rotationIndex + 1) % len(s.rotation)
		if peer := s.rotation[s.rotationIndex]; s.member.IsReachablePeer(peer) {
			s.member.Send(peer, &wire.Heads{Heights: listHeights(s.chains, len(s.rotation), true)})
			return
		}
	}
}

// HandleFetch has the reply read once the disk holds everything that this member has announced.
// A peer has at most one waiting Fetch, so a stalled disk accumulates none.
func (s *Supplier) HandleFetch(peer int, fetch *wire.Fetch) {
	if s.hasWaitingFetch[peer] || s.trySupplyCertified(peer, fetch) {
		return
	}
	s.hasWaitingFetch[peer] = true
	s.writes.RunAfterSync(func() {
		s.hasWaitingFetch[peer] = false
		s.reads = append(s.reads, Read{Peer: peer, Fetch: fetch})
	})
}

// trySupplyCertified answers fetch with certified links if peer has all delivered ones, and reports whether it did.
func (s *Supplier) trySupplyCertified(peer int, fetch *wire.Fetch) bool {
	supply, remainingSize := &wire.Supply{Purpose: fetch.Purpose}, int64(wire.MaxSupplyBytes>>fetch.SizeShift)/2
	for sender, height := range fetch.Heights {
		if height < s.chains.GetDeliveredHeight(sender) {
			return false
		}
		for _, link := range s.chains.GetCertified(sender) {
			if link.Ready.Height > height && !supply.HasMore {
				supply.Deliveries = append(supply.Deliveries, link)
				remainingSize -= chain.EstimateSize(link)
				supply.HasMore = link.Certificate != nil && remainingSize < 0
			}
		}
	}
	s.member.Send(peer, supply)
	return true
}

// TakeReads returns and clears the fetches that the disk must answer.
func (s *Supplier) TakeReads() []Read {
	reads := s.reads
	s.reads = nil
	return reads
}
