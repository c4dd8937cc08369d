package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// keepExtendingChain has the peers other than the relay lock and confirm one link after another, and discards
// each confirmation certificate. It repeats a step whose blocks get no quorum within stepTimeout.
func (c *concealer) keepExtendingChain() {
	const stepTimeout = 2 * time.Second
	var batch evidence.Entry
	var startedAt time.Duration
	var startStep func()
	startStep = func() {
		relay := c.getRelayHost().member
		voters := slices.DeleteFunc(listMembers(c.roster), func(member int) bool { return member == c.member || member == relay })
		if batch == nil {
			batch = c.signBatch(c.getHead(), c.getTrueTime(), []byte("halt"))
		}
		startedAt, c.leadTime = c.elapsed, 0
		c.echoSubject(batch, voters, func() {
			tip := c.links[len(c.links)-1]
			batch = nil
			items := buildConfirmation(tip.Link, c.roster.ComputeRound(&tip.Certificate.BlockHeader))
			c.relayBlock(c.getTrueTime(), items, voters, func(*evidence.Certificate) { startStep() })
		})
	}
	c.followDeliveries()
	startStep()
	c.scheduleRepeatedly(lagStep, func() bool {
		if c.elapsed > startedAt+stepTimeout {
			startStep()
		}
		return true
	})
}

// measureSlowDisks returns how long an honest member of four is not current in a minute of load, if a sync takes up to maxSyncTime.
// The fourth member is a faulty sender, which is idle unless isChainExtended.
func measureSlowDisks(t *testing.T, maxSyncTime time.Duration, isChainExtended bool) (behindTime time.Duration) {
	t.Helper()
	const memberCount, minLinkCount = 4, 30
	settings := buildHealthySettings(memberCount)
	settings.roster, settings.maxSupplyLength = testroster.NewGroup(memberCount).Roster, 1000
	s := newSimulation(settings, rand.New(rand.NewPCG(*firstSeed, 0)), nil)
	s.startHosts()
	s.runFor(2 * referenceLifetime)
	honest, faulty := s.listNextRelays(memberCount - 1)
	s.requireDelivery(t, faulty, 10*time.Second)
	s.maxSyncTime = maxSyncTime
	s.publishRepeatedly(honest, 4, 10*time.Second)
	corruptHosts(faulty, indexSet{}, behaviors{})
	attacker := addConcealer(faulty[0])
	if isChainExtended {
		attacker.keepExtendingChain()
	}
	behindTime = s.measureBehindTime(honest, time.Minute)
	if isChainExtended && len(attacker.links) < minLinkCount {
		t.Fatalf("%s has %d certified links, expected at least %d", attacker, len(attacker.links), minLinkCount)
	}
	return behindTime
}

// A poll waits for the delivery of each reported lock. For an abandoned lock, that takes more syncs than fit the maximal lag.
func TestMembersWithSlowDisksStayLiveWhileASenderHidesConfirmations(t *testing.T) {
	t.Parallel()
	const shortSyncTime, longSyncTime = 100 * time.Millisecond, 380 * time.Millisecond
	if behindTime := measureSlowDisks(t, shortSyncTime, true); behindTime > 0 {
		t.Fatalf("with syncs of up to %s an honest member is not current for %s, expected 0s", shortSyncTime, behindTime)
	}
	if behindTime := measureSlowDisks(t, longSyncTime, false); behindTime > 0 {
		t.Fatalf("beside an idle sender an honest member is not current for %s, expected 0s", behindTime)
	}
	var violation error
	if behindTime := measureSlowDisks(t, longSyncTime, true); behindTime > 0 {
		violation = fmt.Errorf("with syncs of up to %s an honest member is not current for %s, expected 0s", longSyncTime, behindTime)
	}
	knownbug.ExpectFailure(t, "F797", violation)
}
