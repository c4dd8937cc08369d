package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const initialLinkDeficit = 400

// buildSupplyAbove returns the linkCount links of roletest.Sender above height, each of 90 kB.
func buildSupplyAbove(height, linkCount uint64) *wire.Supply {
	supply := &wire.Supply{Purpose: wire.PurposeCatchUp, HasMore: true}
	for index := range linkCount {
		supply.Deliveries = append(supply.Deliveries, buildDelivery(roletest.Sender, height+1+index, 90_000))
	}
	return supply
}

// measureLinkDeficit returns how many links a member lacks after 100 simulated seconds in which a chain grows by 20 a second,
// or 0 once it has caught up. Honest peers send a full reply after one round trip, and faulty ones a quarter just before the
// retry timeout. If hasPushes, a faulty peer also sends each honest reply's links ahead of it.
func measureLinkDeficit(t *testing.T, hasPushes bool) uint64 {
	t.Helper()
	const roundTrip, faultyReplyTime, step = 90 * time.Millisecond, 250 * time.Millisecond, 10 * time.Millisecond
	f := newLargeFetcher(t)
	f.Member.Now.RoundTrip = roundTrip
	var replies []pendingSupply
	var head uint64
	for elapsed := time.Duration(0); elapsed < 100*time.Second; elapsed += step {
		if head = initialLinkDeficit + uint64(20*elapsed.Seconds()); f.delivered[roletest.Sender] >= head {
			return 0
		}
		f.AdvanceTime(step)
		replies = slices.DeleteFunc(replies, func(reply pendingSupply) bool {
			if reply.dueAt > elapsed {
				return false
			}
			f.HandleSupply(reply.peer, reply.supply)
			return true
		})
		f.claimBothChains(1, 61, head, 0)
		f.Tick()
		for _, fetch := range roletest.TakeSent[*wire.Fetch](f.Fixture) {
			height := fetch.Message.Heights[roletest.Sender]
			if fetch.To >= firstFaultyPeer {
				replies = append(replies, pendingSupply{elapsed + faultyReplyTime, fetch.To, buildSupplyAbove(height, 3)})
				continue
			}
			supply := buildSupplyAbove(height, 11)
			replies = append(replies, pendingSupply{elapsed + roundTrip, fetch.To, supply})
			if hasPushes {
				f.HandleSupply(firstFaultyPeer, supply)
			}
		}
	}
	return head - min(head, f.delivered[roletest.Sender])
}

func TestMemberCatchesUpIfFaultyPeersPushLinks(t *testing.T) {
	roletest.RequireEqual(t, "link deficit without pushes", measureLinkDeficit(t, false), 0)
	roletest.RequireEqual(t, "link deficit with pushes", measureLinkDeficit(t, true), 0)
}
