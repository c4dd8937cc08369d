package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// measureOmittedLinks returns for how long a member that a faulty sender omits is not current.
// All f faulty members claim false heights, and answer its fetches late with an old link. Before that, one honest reply takes stallTime.
func measureOmittedLinks(t *testing.T, seed uint64, stallTime time.Duration) (behindTime time.Duration) {
	t.Helper()
	const memberCount, linkCount, linkInterval, falseHeight = 13, 4, 6 * time.Second, 1 << 30
	const faultyReplyTime, deliveryTime = 500 * time.Millisecond, 20 * time.Millisecond
	settings := buildHealthySettings(memberCount)
	settings.roster = getRoster(memberCount, referenceLifetime)
	s := newSimulation(settings, rand.New(rand.NewPCG(seed, 0)), nil)
	s.startHosts()
	s.runFor(5 * referenceLifetime)
	honest, faulty := s.listNextRelays(memberCount - s.roster.GetFaultBound())
	corruptHosts(faulty, indexSet{}, behaviors{})
	attacker, relay, victim := addConcealer(faulty[0]), honest[0], honest[1]
	// The relay would forward the links to victim.
	voters := slices.DeleteFunc(listMembers(s.roster), func(member int) bool { return member == victim.member || member == relay.member })
	sendAfter := func(delay time.Duration, from int, message wire.Message) {
		s.schedule(delay, victim, func() { victim.process.receiveMessage(from, message) })
	}

	hasStalled := false
	s.dropsMessage = func(from *host, to int, message wire.Message) bool {
		supply, isSupply := message.(*wire.Supply)
		if !isSupply || supply.Purpose != wire.PurposeCatchUp || len(supply.Deliveries) == 0 || to != victim.member || hasStalled {
			return false
		}
		if hasStalled = from.isHonest(); hasStalled {
			sendAfter(stallTime, from.member, supply)
		}
		return true
	}
	attacker.deliverOpening(voters)
	if s.runFor(linkInterval); !hasStalled {
		t.Fatal("no honest peer has supplied the first omitted link")
	}

	falseHeads := &wire.Heads{Heights: slices.Repeat([]uint64{falseHeight}, memberCount), CertifiedCounts: make([]uint64, memberCount)}
	supply := buildPush(s.roster, attacker.links[0])
	supply.Purpose = wire.PurposeCatchUp
	var faultyReplyAt time.Duration
	s.dropsMessage = func(from *host, to int, message wire.Message) bool {
		if from == victim && !s.hosts[to].isHonest() && message.GetKind() == wire.KindFetch {
			faultyReplyAt = s.elapsed + faultyReplyTime
			sendAfter(faultyReplyTime, to, supply)
			sendAfter(faultyReplyTime+time.Millisecond, to, falseHeads)
		}
		return !from.isHonest() && to == victim.member
	}
	waitForFaultyFetch := func() {
		if previousAt := faultyReplyAt; !s.runUntil(linkInterval, func() bool { return faultyReplyAt > previousAt }) {
			t.Fatalf("no fetch from a faulty peer in %s, expected one for its false claim", linkInterval)
		}
	}
	for _, h := range faulty {
		sendAfter(0, h.member, falseHeads)
	}
	// The retry timeout also needs one late reply that advances a chain. A single attempt does not always produce one.
	for range 3 {
		waitForFaultyFetch()
		s.runFor(faultyReplyAt - deliveryTime - s.elapsed)
		attacker.deliverOpening(voters)
		s.runFor(deliveryTime * 3 / 4)
		supply.Deliveries = buildPush(s.roster, attacker.links[len(attacker.links)-1]).Deliveries
		s.runFor(linkInterval)
	}

	firstHeight := victim.disk.heads[attacker.member].Height
	for range linkCount {
		waitForFaultyFetch()
		attacker.deliverOpening(voters)
		for range linkInterval / lagStep {
			if s.runFor(lagStep); !victim.isCurrent() {
				behindTime += lagStep
			}
		}
	}
	if height := victim.disk.heads[attacker.member].Height; height != firstHeight+linkCount {
		t.Fatalf("the omitted member has height %d of the faulty sender, expected %d", height, firstHeight+linkCount)
	}
	return behindTime
}

var omissionSeedCount = flag.Uint64("omission-seed-count", 16, "the number of seeds of TestOmittedMemberStaysLiveAfterOneLateHonestReply")

// The member picks its peers at random, so only some seeds have many faulty ones in a row.
func TestOmittedMemberStaysLiveAfterOneLateHonestReply(t *testing.T) {
	t.Parallel()
	for seed := range *omissionSeedCount {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			for _, stallTime := range []time.Duration{0, 4 * time.Second} {
				if behindTime := measureOmittedLinks(t, seed, stallTime); behindTime > 0 {
					t.Errorf("after an honest reply of %s the member is not current for %s, expected 0s", stallTime, behindTime)
				}
			}
		})
	}
}
