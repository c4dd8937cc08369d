package catchup

import (
	"slices"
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

// Read asks the caller to answer a peer's Fetch from the disk, and on slow links to report the size of the reply.
type Read struct {
	Peer  int
	Fetch *wire.Fetch
}

// Supplier announces this member's delivered heights to one peer after another, and answers their fetches.
type Supplier struct {
	member *local.Member
	writes *commit.Queue
	chains Chains
	// Stored is chains, but has only the links on disk as delivered. The announcements also claim the held ones.
	Stored Chains
	// isVoting is true once the member has rejoined, so that its locked heights are evidence.
	isVoting func() bool
	// rotation is a random order of the members, in which they get announcements.
	rotation      []int
	rotationIndex int
	// dueCount announcements follow announcedAt at the short interval.
	dueCount                        int
	announcedAt, nextAnnouncementAt time.Duration
	// hasWaitingFetch is indexed by peer. It is true while a Fetch of that peer waits for a sync.
	hasWaitingFetch []bool
	// followers has at most one Fetch of each peer, which waits for a delivery. hasDelivered is true if there is one since the last Run.
	followers    []Read
	hasDelivered bool
	reads        []Read
	queue        fetchQueue
	// certifiedRates is indexed by peer.
	certifiedRates []ratelimit.Bucket
}

// NewSupplier returns a Supplier without waiting fetches.
func NewSupplier(member *local.Member, writes *commit.Queue, chains Chains, isVoting func() bool) *Supplier {
	memberCount := member.Roster.GetMemberCount()
	return &Supplier{
		member: member, writes: writes, chains: chains, Stored: chains, isVoting: isVoting, queue: newFetchQueue(member),
		rotation: member.Random.Perm(memberCount), hasWaitingFetch: make([]bool, memberCount),
		certifiedRates: make([]ratelimit.Bucket, memberCount),
	}
}

// HandleDelivery makes announcements due.
func (s *Supplier) HandleDelivery() { s.dueCount, s.hasDelivered = announcementsPerDelivery, true }

// HandleFollowFetch answers fetch at the next delivery that peer lacks. If this member isFollowing too,
// it answers at once, since two members could otherwise wait for each other.
func (s *Supplier) HandleFollowFetch(peer int, fetch *wire.Fetch, isFollowing bool) {
	s.followers = slices.DeleteFunc(s.followers, func(read Read) bool { return read.Peer == peer })
	switch {
	case isFollowing:
		s.member.Send(peer, &wire.Supply{Purpose: wire.PurposeFollow})
	case s.lacksDeliveredLinks(fetch):
		s.HandleFetch(peer, fetch)
	default:
		s.followers = append(s.followers, Read{Peer: peer, Fetch: fetch})
	}
}

// Run follows every input.
func (s *Supplier) Run() {
	if s.hasDelivered {
		s.followers = slices.DeleteFunc(s.followers, func(read Read) bool {
			isDue := s.lacksDeliveredLinks(read.Fetch)
			if isDue {
				s.HandleFetch(read.Peer, read.Fetch)
			}
			return isDue
		})
	}
	s.hasDelivered = false
}

// Tick answers the fetches for which the uplink has capacity, and sends the announcements that are due to the next reachable peers.
func (s *Supplier) Tick() {
	s.serveFetches()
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

// HandleFetch answers fetch once the uplink has capacity, unless peer sends another before.
func (s *Supplier) HandleFetch(peer int, fetch *wire.Fetch) {
	s.queue.addFetch(peer, fetch)
	s.serveFetches()
}

// HandleAnnouncement omits from the reply to a waiting Fetch what peer has got from others meanwhile.
func (s *Supplier) HandleAnnouncement(peer int, announcement *wire.Heads) {
	s.queue.raiseHeights(peer, announcement.Heights)
}

// HandleReadReply corrects the charge for read, whose reply has byteCount bytes.
func (s *Supplier) HandleReadReply(read Read, byteCount int) {
	s.queue.chargeBytes(read.Peer, int64(byteCount)-getSizeLimit(read.Fetch))
}

func getSizeLimit(fetch *wire.Fetch) int64 { return wire.MaxSupplyBytes >> fetch.SizeShift }

func (s *Supplier) serveFetches() {
	for read, found := s.queue.takeFetch(); found; read, found = s.queue.takeFetch() {
		s.serveFetch(read)
	}
}

// serveFetch has the reply read once the disk holds everything that this member has announced.
// At most one Fetch of a peer waits for that, so a stalled disk accumulates none.
func (s *Supplier) serveFetch(read Read) {
	if s.hasWaitingFetch[read.Peer] {
		return
	}
	if !s.lacksDeliveredLinks(read.Fetch) {
		s.supplyCertified(read.Peer, read.Fetch)
		return
	}
	if read.Fetch.Purpose == wire.PurposeCatchUp {
		s.pushLocks(read.Peer, read.Fetch)
	}
	s.hasWaitingFetch[read.Peer] = true
	s.queue.chargeBytes(read.Peer, getSizeLimit(read.Fetch))
	s.writes.RunAfterSync(func() {
		s.hasWaitingFetch[read.Peer] = false
		s.reads = append(s.reads, read)
	})
}

func (s *Supplier) lacksDeliveredLinks(fetch *wire.Fetch) bool {
	for sender, height := range fetch.Heights {
		if height < s.Stored.GetDeliveredHeight(sender) {
			return true
		}
	}
	return false
}

// supplyCertified answers fetch with held links and locks. A peer above its rate gets no reply, and asks another member.
func (s *Supplier) supplyCertified(peer int, fetch *wire.Fetch) {
	if supply := s.tryBuildSupply(peer, fetch); supply != nil {
		s.member.Send(peer, supply)
	}
}

// pushLocks adds the locks that a reply from the disk omits. Under load a peer always lacks some delivered link.
func (s *Supplier) pushLocks(peer int, fetch *wire.Fetch) {
	heights := slices.Clone(fetch.Heights)
	for sender, height := range heights {
		if height < s.chains.GetDeliveredHeight(sender) {
			heights[sender] = wire.SkipSender
		}
	}
	supply := s.tryBuildSupply(peer, &wire.Fetch{Purpose: wire.PurposePush, SizeShift: fetch.SizeShift, Heights: heights})
	if supply != nil && len(supply.Locks) > 0 {
		s.member.Send(peer, supply)
	}
}

// tryBuildSupply returns nil if peer is above its rate.
func (s *Supplier) tryBuildSupply(peer int, fetch *wire.Fetch) *wire.Supply {
	rate, now := &s.certifiedRates[peer], s.member.Now.Counter
	if rate.GetDebt(now) > certifiedBurst {
		return nil
	}
	supply, size := &wire.Supply{Purpose: fetch.Purpose}, int64(0)
	for sender, height := range fetch.Heights {
		for _, link := range s.Stored.GetCertified(sender) {
			if link.Ready.Height <= height || supply.HasMore {
				continue
			}
			if link.Ready.Height <= s.chains.GetDeliveredHeight(sender) {
				supply.Deliveries = append(supply.Deliveries, link)
			} else {
				supply.Locks = append(supply.Locks, link)
			}
			size += chain.EstimateSize(link)
			supply.HasMore = link.Certificate != nil && size > getSizeLimit(fetch)/2
		}
	}
	rate.Charge(now, ratelimit.ComputeCost(size*int64(len(s.certifiedRates)), certifiedBytesPerSecond))
	s.queue.chargeBytes(peer, size)
	return supply
}

// TakeReads returns and clears the fetches that the disk must answer.
func (s *Supplier) TakeReads() []Read {
	reads := s.reads
	s.reads = nil
	return reads
}
