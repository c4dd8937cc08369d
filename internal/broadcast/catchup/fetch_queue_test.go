package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// An uplink with slowSpreadTime carries 1 MB/s, and so uplinkBytes in supplyDuration.
const (
	slowSpreadTime = local.SpreadCopyCount * wire.ProbePaddingSize * time.Microsecond
	supplyDuration = 60 * time.Second
	uplinkBytes    = int(supplyDuration / time.Microsecond)
)

type slowSupplier struct {
	*roletest.Fixture
	*Supplier
}

func newSlowSupplier(t *testing.T, memberCount int) slowSupplier {
	t.Helper()
	f, chains, supplier := newTestedSupplier(t, memberCount)
	f.Member.SpreadTime, chains.delivered[roletest.Sender] = slowSpreadTime, 100
	return slowSupplier{f, supplier}
}

func (s slowSupplier) sendFetch(peer int) {
	s.HandleFetch(peer, &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: buildHeights(s.Fixture, 0)})
}

// measureSuppliedBytes has each peer of replySizes fetch again after each reply. It returns the bytes for each peer, and their sum.
func (s slowSupplier) measureSuppliedBytes(replySizes map[int]int) (byteCounts map[int]int, totalBytes int) {
	byteCounts = map[int]int{}
	for peer := range s.Member.Roster.GetMemberCount() {
		if replySizes[peer] > 0 {
			s.sendFetch(peer)
		}
	}
	s.RunTicks(supplyDuration, func() {
		s.Tick()
		for _, read := range s.TakeReads() {
			s.HandleReadReply(read, replySizes[read.Peer])
			byteCounts[read.Peer] += replySizes[read.Peer]
			totalBytes += replySizes[read.Peer]
			s.sendFetch(read.Peer)
		}
	})
	return byteCounts, totalBytes
}

func TestSinglePeerGetsAThirdOfASlowUplinkAtAnyReplySize(t *testing.T) {
	for _, replySize := range []int{32 << 10, 256 << 10, 1 << 20} {
		_, totalBytes := newSlowSupplier(t, 13).measureSuppliedBytes(map[int]int{1: replySize})
		roletest.RequireBetween(t, "supplied bytes", totalBytes, uplinkBytes/4, uplinkBytes*2/5)
	}
}

func TestPeersWithOversizedRepliesGetOnlyTheirShareOfASlowUplink(t *testing.T) {
	const honestPeer, honestSize, faultySize = 5, 256 << 10, 1 << 20
	replySizes := map[int]int{1: faultySize, 2: faultySize, 3: faultySize, 4: faultySize, honestPeer: honestSize}
	byteCounts, totalBytes := newSlowSupplier(t, 13).measureSuppliedBytes(replySizes)
	// Each peer's last reply is still unpaid.
	roletest.RequireBetween(t, "supplied bytes", totalBytes, uplinkBytes/4, uplinkBytes/3+4*faultySize+honestSize)
	roletest.RequireBetween(t, "bytes for the honest peer", byteCounts[honestPeer], uplinkBytes/3/len(replySizes)/2, uplinkBytes/3)
}

func TestSimultaneousFetchesOnSlowLinksAreAnsweredInTurnWithLimitedSize(t *testing.T) {
	s := newSlowSupplier(t, 7)
	for peer := range 6 {
		s.sendFetch(peer + 1)
	}
	for peer := range 6 {
		reads := s.TakeReads()
		roletest.RequireEqual(t, "count of reads", len(reads), 1)
		roletest.RequireEqual(t, "peer", reads[0].Peer, peer+1)
		roletest.RequireEqual(t, "size limit", getSizeLimit(reads[0].Fetch), 256<<10)
		s.AdvanceTime(peakDivisor*(256<<10)*time.Microsecond - time.Millisecond)
		s.Tick()
		roletest.RequireElements(t, "reads before the uplink has capacity", s.TakeReads())
		s.AdvanceTime(time.Millisecond)
		s.Tick()
	}
}

func TestFetchWaitsForTheMeasurementAndFastLinksHaveNoLimit(t *testing.T) {
	s := newSlowSupplier(t, 7)
	s.sendFetch(1)
	s.TakeReads()
	s.Member.SpreadTime, s.Member.ProbingUntil = 0, s.Member.Now.Counter+time.Second
	s.sendFetch(1)
	s.sendFetch(2)
	roletest.RequireElements(t, "reads while the links are suspect", s.TakeReads())
	s.Member.ProbingUntil = 0
	s.Tick()
	reads := s.TakeReads()
	roletest.RequireEqual(t, "count of reads", len(reads), 2)
	roletest.RequireEqual(t, "size shift", reads[0].Fetch.SizeShift, 0)
}

func TestWaitingFetchOmitsAnnouncedLinks(t *testing.T) {
	s := newSlowSupplier(t, 7)
	s.sendFetch(2)
	s.TakeReads()
	s.sendFetch(1)
	s.HandleAnnouncement(1, &wire.Heads{Heights: buildHeights(s.Fixture, 40)})
	s.RunTicks(time.Second, s.Tick)
	roletest.RequireElements(t, "heights", s.TakeReads()[0].Fetch.Heights, buildHeights(s.Fixture, 40)...)
}

func TestFirstFetchWaitsWhileTheLinksAreSuspect(t *testing.T) {
	s := newSlowSupplier(t, 7)
	s.Member.SpreadTime, s.Member.ProbingUntil = 0, s.Member.Now.Counter+time.Second
	s.sendFetch(1)
	roletest.RequireElements(t, "reads while the links are suspect", s.TakeReads())
	s.Member.ProbingUntil = 0
	s.Tick()
	roletest.RequireEqual(t, "count of reads", len(s.TakeReads()), 1)
}

func TestLaterFetchOfAPeerReplacesItsWaitingOne(t *testing.T) {
	const lastHeight = 50
	s := newSlowSupplier(t, 7)
	s.sendFetch(2)
	s.TakeReads()
	for height := range uint64(lastHeight) {
		s.HandleFetch(1, &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: buildHeights(s.Fixture, height+1)})
	}
	s.RunTicks(supplyDuration, s.Tick)
	reads := s.TakeReads()
	roletest.RequireEqual(t, "count of reads", len(reads), 1)
	roletest.RequireElements(t, "heights", reads[0].Fetch.Heights, buildHeights(s.Fixture, lastHeight)...)
}

func TestRepliesWithCertifiedLinksTakeAThirdOfASlowUplink(t *testing.T) {
	const bodySize = 250_000
	f, chains, supplier := newTestedSupplier(t, 7)
	f.Member.SpreadTime, chains.delivered[roletest.Sender] = slowSpreadTime, 1
	chains.certified[roletest.Sender] = f.CertifyChain(f.BuildBatchLinks(f.BuildOpeningLink(roletest.Sender, 1, nil), 1, bodySize)...)
	f.RunTicks(supplyDuration, func() {
		supplier.HandleFetch(roletest.Other, &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: buildHeights(f, 1)})
	})
	roletest.RequireBetween(t, "supplied bytes", len(roletest.TakeSent[*wire.Supply](f))*bodySize, uplinkBytes/4, uplinkBytes*2/5)
}
