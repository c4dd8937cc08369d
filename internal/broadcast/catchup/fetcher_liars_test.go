package catchup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// fullReplyLinkCount links fill a reply of the largest size.
const fullReplyLinkCount = 256

// supplyFault returns how many of linkCount links a faulty peer supplies, and when. A negative count is silence.
type supplyFault func(random *rand.Rand, linkCount int, delay time.Duration) (int, time.Duration)

type pendingSupply struct {
	dueAt  time.Duration
	peer   int
	supply *wire.Supply
}

// measureCatchUp returns the simulated time in which a member of 61 fetches 60 full replies, of which each takes
// replyTime. The last 20 peers have fault, unless it is nil.
func measureCatchUp(t *testing.T, replyTime time.Duration, fault supplyFault) (elapsed time.Duration, fetchCount uint64) {
	t.Helper()
	const memberCount, firstFaulty, linkCount, step = 61, 41, 60 * fullReplyLinkCount, time.Millisecond
	f, chains, random := roletest.New(t, memberCount), newFakeChains(), rand.New(rand.NewPCG(1, 1))
	f.Member.CycleTime = 25 * time.Millisecond
	fetcher := NewFetcher(f.Member, f.Writes, chains, func(links []evidence.Delivery) bool {
		previous := chains.delivered[roletest.Sender]
		for _, link := range links {
			chains.delivered[roletest.Sender] = max(chains.delivered[roletest.Sender], link.Ready.Height)
		}
		return chains.delivered[roletest.Sender] > previous
	})
	batch := &evidence.Batch{}
	batch.Size = wire.MaxSupplyBytes / fullReplyLinkCount
	var pending []pendingSupply
	for ; chains.delivered[roletest.Sender] < linkCount && elapsed < 5*time.Minute; elapsed += step {
		f.AdvanceTime(step)
		if elapsed%(10*step) == 0 {
			fetcher.RecordClaim(1+random.IntN(memberCount-1), Claim{Heights: buildHeights(f, linkCount), IsDelivered: true})
			fetcher.Tick()
		}
		for _, fetch := range roletest.TakeSent[*wire.Fetch](f) {
			count, delay := fullReplyLinkCount>>fetch.Message.SizeShift, replyTime/8+(replyTime*7/8)>>fetch.Message.SizeShift
			if fetch.To >= firstFaulty && fault != nil {
				count, delay = fault(random, count, delay)
			}
			supply := &wire.Supply{Purpose: wire.PurposeCatchUp, HasMore: true}
			for index := range count {
				ready := &evidence.Ready{Height: fetch.Message.Heights[roletest.Sender] + 1 + uint64(index)}
				ready.Sender = roletest.Sender
				link := &evidence.Link{Ready: ready, Subject: batch}
				supply.Deliveries = append(supply.Deliveries, evidence.Delivery{Link: link})
			}
			if count >= 0 {
				pending = append(pending, pendingSupply{elapsed + delay, fetch.To, supply})
			}
		}
		pending = slices.DeleteFunc(pending, func(reply pendingSupply) bool {
			if reply.dueAt <= elapsed {
				fetcher.HandleSupply(reply.peer, reply.supply)
			}
			return reply.dueAt <= elapsed
		})
	}
	return elapsed, fetcher.FetchCount
}

func TestFaultySuppliersHardlySlowACatchUp(t *testing.T) {
	const roundTrip = 5 * time.Millisecond
	for _, replyTime := range []time.Duration{120 * time.Millisecond, 400 * time.Millisecond} {
		faultFree, _ := measureCatchUp(t, replyTime, nil)
		for name, fault := range map[string]supplyFault{
			"silent":        func(*rand.Rand, int, time.Duration) (int, time.Duration) { return -1, 0 },
			"one link":      func(*rand.Rand, int, time.Duration) (int, time.Duration) { return 1, roundTrip },
			"one late link": func(_ *rand.Rand, _ int, delay time.Duration) (int, time.Duration) { return 1, delay * 3 / 2 },
			"mixed": func(random *rand.Rand, _ int, _ time.Duration) (int, time.Duration) {
				return []int{-1, -1, 0, 1, 1}[random.IntN(5)], roundTrip
			},
		} {
			elapsed, _ := measureCatchUp(t, replyTime, fault)
			t.Logf("%s: %s, and %s without faults", name, elapsed, faultFree)
			if limit := faultFree * 115 / 100; elapsed > limit {
				t.Errorf("%s, with replies of %s: the catch-up takes %s, expected at most %s", name, replyTime, elapsed, limit)
			}
		}
	}
}
