package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func newTestedSupplier(t *testing.T, memberCount int) (*roletest.Fixture, *fakeChains, *Supplier) {
	t.Helper()
	f, chains := roletest.New(t, memberCount), newFakeChains()
	return f, chains, NewSupplier(f.Member, f.Writes, chains, func() bool { return true })
}

func TestSupplierAnnouncesDeliveredHeightsToEveryReachablePeerInTurn(t *testing.T) {
	f, chains, supplier := newTestedSupplier(t, 7)
	chains.delivered[roletest.Sender], chains.certified[roletest.Sender] = 5, make([]evidence.Delivery, 1)
	f.Member.SetReachable(roletest.Other, false)
	f.RunTicks(10*time.Second, supplier.Tick)
	sent := roletest.TakeSent[*wire.Heads](f)
	roletest.RequireBetween(t, "count of idle announcements", len(sent), 10, 100)
	roletest.RequireElements(t, "heights", sent[0].Message.Heights, buildHeights(f, 5)...)

	for range 5 {
		supplier.HandleDelivery()
		f.RunTicks(f.Member.Timing.MinTimeout, supplier.Tick)
	}
	var receivers []int
	for _, announcement := range roletest.TakeSent[*wire.Heads](f) {
		receivers = append(receivers, announcement.To)
	}
	roletest.RequireElements(t, "receivers after a delivery", slices.Sorted(slices.Values(receivers)), 1, 2, 4, 5, 6)
	f.RunTicks(10*time.Second, supplier.Tick)
	roletest.RequireBetween(t, "count of later announcements", len(roletest.TakeSent[*wire.Heads](f)), 10, 100)
}

func TestSmallGroupTellsEveryPeerItsLockedHeightsOnceAPeriod(t *testing.T) {
	const memberCount, periodCount = 61, 15
	f, chains, supplier := newTestedSupplier(t, memberCount)
	chains.delivered[roletest.Sender], chains.certified[roletest.Sender] = 5, make([]evidence.Delivery, 2)
	f.RunTicks(periodCount*announcementPeriod, func() {
		supplier.HandleDelivery()
		supplier.Tick()
	})
	counts := make([]int, memberCount)
	for _, announcement := range roletest.TakeSent[*wire.Heads](f) {
		counts[announcement.To]++
		roletest.RequireElements(t, "certified counts", announcement.Message.CertifiedCounts, buildHeights(f, 2)...)
	}
	for _, count := range counts[1:] {
		roletest.RequireBetween(t, "announcements to one peer", count, periodCount-1, periodCount+1)
	}
}

func TestAnnouncementHasNoTimeBeforeTheRejoinOrWithoutTrustedTime(t *testing.T) {
	for _, isVoting := range []bool{false, true} {
		f := roletest.New(t, 4)
		f.Member.Now.HasTime = !isVoting
		NewSupplier(f.Member, f.Writes, newFakeChains(), func() bool { return isVoting }).Tick()
		roletest.RequireEqual(t, "SentAt", roletest.TakeSent[*wire.Heads](f)[0].Message.SentAt, 0)
	}
}

func TestFetchIsReadAfterTheSyncAndAStalledSyncAccumulatesNone(t *testing.T) {
	f, chains, supplier := newTestedSupplier(t, 4)
	chains.delivered[roletest.Sender] = 1
	fetch := &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: buildHeights(f, 0)}
	f.Writes.EditWrite(0)
	for range 1000 {
		supplier.HandleFetch(roletest.Other, fetch)
	}
	roletest.RequireElements(t, "reads before the sync", supplier.TakeReads())
	f.SyncWrite()
	supplier.HandleFetch(roletest.Other, fetch)
	read := Read{Peer: roletest.Other, Fetch: fetch}
	roletest.RequireElements(t, "reads", supplier.TakeReads(), read, read)
	roletest.RequireElements(t, "further reads", supplier.TakeReads())
}

func TestLocksAreSuppliedUpToACertificate(t *testing.T) {
	f, chains, supplier := newTestedSupplier(t, 4)
	links := f.BuildBatchLinks(f.BuildOpeningLink(roletest.Sender, 1, nil), 5, wire.MaxSupplyBytes>>wire.MaxSizeShift)
	chains.delivered[roletest.Sender] = 1
	chains.certified[roletest.Sender] = slices.Concat(f.CertifyChain(links[:3]...), f.CertifyChain(links[3:]...))
	fetch := func(sizeShift uint8) *wire.Supply {
		supplier.HandleFetch(roletest.Other, &wire.Fetch{Purpose: wire.PurposeCatchUp, SizeShift: sizeShift, Heights: buildHeights(f, 2)})
		return roletest.RequireSent[*wire.Supply](f, 1)[0].Message
	}
	full, short := fetch(0), fetch(wire.MaxSizeShift)
	roletest.RequireLinks(t, "links of a full reply", full.Locks, links[1:]...)
	roletest.RequireLinks(t, "links of a short reply", short.Locks, links[1:3]...)
	roletest.RequireElements(t, "values of HasMore", []bool{full.HasMore, short.HasMore}, false, true)
	roletest.RequireElements(t, "reads", supplier.TakeReads())
}

func TestHeldLinksAreSuppliedAsDeliveriesAndLocksApart(t *testing.T) {
	f, chains, supplier := newTestedSupplier(t, 4)
	links, stored := f.BuildOpeningLinks(roletest.Sender, nil, 2), newFakeChains()
	chains.delivered[roletest.Sender], chains.certified[roletest.Sender] = 1, f.CertifyChain(links[1])
	stored.certified[roletest.Sender], supplier.Stored = append(f.ConfirmChain(links[0]), chains.certified[roletest.Sender]...), stored
	supplier.HandleFetch(roletest.Other, &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: buildHeights(f, 0)})
	supply := roletest.RequireSent[*wire.Supply](f, 1)[0].Message
	roletest.RequireLinks(t, "deliveries", supply.Deliveries, links[0])
	roletest.RequireLinks(t, "locks", supply.Locks, links[1])
}

func TestLocksArePushedBesideACatchUpReplyFromTheDisk(t *testing.T) {
	f, chains, supplier := newTestedSupplier(t, 4)
	hidden := f.BuildOpeningLink(roletest.Other, 1, nil)
	chains.delivered[roletest.Sender], chains.certified[roletest.Other] = 1, f.CertifyChain(hidden)
	chains.certified[roletest.Sender] = f.CertifyChain(f.BuildOpeningLinks(roletest.Sender, nil, 2)[1])
	supplier.HandleFetch(roletest.Relay, &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: buildHeights(f, 0)})
	push := roletest.RequireSent[*wire.Supply](f, 1)[0].Message
	roletest.RequireEqual(t, "purpose", push.Purpose, wire.PurposePush)
	roletest.RequireLinks(t, "locks", push.Locks, hidden)
	roletest.RequireEqual(t, "read count", len(supplier.TakeReads()), 1)
}
