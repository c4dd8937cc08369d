package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// lagGroup is a group under a light load, in which one node is made to lag.
type lagGroup struct {
	*simulation
	t                                *testing.T
	lagging, busySender, quietSender *host
	// faulty are f members other than those and the relay.
	faulty []int
	maxLag time.Duration
	// history has the heads on the busy sender's disk after each lagStep.
	history [][]evidence.Head
}

const lagStep = 100 * time.Millisecond

func startLagGroup(t *testing.T, memberCount int) *lagGroup {
	t.Helper()
	s := newSimulation(buildHealthySettings(memberCount), rand.New(rand.NewPCG(0, 0)), nil)
	s.startHosts()
	s.runFor(3 * time.Second)
	ranking := listMembers(s.roster)
	return &lagGroup{
		simulation: s, t: t, maxLag: broadcast.ComputeMaxLag(s.roster), faulty: ranking[4:][:s.roster.GetFaultBound()],
		lagging: s.hosts[ranking[1]], busySender: s.hosts[ranking[2]], quietSender: s.hosts[ranking[3]],
	}
}

// runLoad fails if the lagging node is current without a link that the busy sender had stored maxLag
// and one lagStep earlier. It returns for how long the node was not current.
func (g *lagGroup) runLoad(duration time.Duration) (behindTime time.Duration) {
	g.t.Helper()
	for range duration / lagStep {
		g.busySender.publish([]byte("halt"))
		g.runFor(lagStep)
		if index := len(g.history) - 2 - int(g.maxLag/lagStep); !g.lagging.isCurrent() {
			behindTime += lagStep
		} else if index >= 0 {
			g.requireStored(g.history[index])
		}
		g.history = append(g.history, slices.Clone(g.busySender.disk.heads))
	}
	return behindTime
}

func (g *lagGroup) requireStored(heads []evidence.Head) {
	g.t.Helper()
	for sender, head := range heads {
		if height := g.lagging.disk.heads[sender].Height; height < head.Height {
			g.t.Fatalf("the node is current at %s with height %d of sender %d, expected at least %d",
				g.elapsed, height, sender, head.Height)
		}
	}
}

// filterInput drops the messages to the lagging node for which isDropped holds.
// The faulty members answer its polls with falseHeight for every sender.
func (g *lagGroup) filterInput(falseHeight uint64, isDropped func(from *host, message wire.Message) bool) {
	g.dropsMessage = func(from *host, to int, message wire.Message) bool {
		if to != g.lagging.member {
			return false
		}
		if progress, isProgress := message.(*wire.Progress); isProgress && slices.Contains(g.faulty, from.member) {
			progress.Heights = slices.Repeat([]uint64{falseHeight}, len(g.hosts))
		}
		if heads, isHeads := message.(*wire.Heads); isHeads && slices.Contains(g.faulty, from.member) {
			heads.Heights, heads.CertifiedCounts = slices.Repeat([]uint64{falseHeight}, len(g.hosts)), make([]uint64, len(g.hosts))
		}
		return isDropped(from, message)
	}
}

func (g *lagGroup) dropKinds(kinds ...wire.Kind) {
	g.filterInput(0, func(_ *host, message wire.Message) bool { return slices.Contains(kinds, message.GetKind()) })
}

func (g *lagGroup) omitDeliveries() {
	g.dropKinds(wire.KindBlock, wire.KindCertificate, wire.KindSupply)
}

// omitOneLink leaves the node with every later link of the busy sender, so a sum of heights would hide the gap.
func (g *lagGroup) omitOneLink() {
	g.omitDeliveries()
	g.quietSender.publish([]byte("halt"))
	g.runFor(5 * lagStep)
	g.dropKinds(wire.KindSupply)
}

// delayInput delays each message to the lagging node by getDelay().
func (g *lagGroup) delayInput(falseHeight uint64, getDelay func() time.Duration) {
	g.filterInput(falseHeight, func(from *host, message wire.Message) bool {
		g.schedule(getDelay(), g.lagging, func() { g.lagging.process.receiveMessage(from.member, message) })
		return true
	})
}

func (g *lagGroup) slowDownlink() {
	startedAt := g.elapsed
	g.delayInput(0, func() time.Duration { return 2 * (g.elapsed - startedAt) })
}

// stallCatchUp lets the node fetch the links of a partition, but no later ones.
func (g *lagGroup) stallCatchUp() {
	g.partitionHosts(buildSet(g.lagging.member), false)
	g.runLoad(g.maxLag)
	g.healPartitions()
	g.omitDeliveries()
	g.runLoad(2 * g.maxLag)
	lastHeight := g.busySender.disk.heads[g.busySender.member].Height - uint64(3*g.maxLag/2/lagStep)
	g.filterInput(0, func(_ *host, message wire.Message) bool {
		hasFetched := g.lagging.disk.heads[g.busySender.member].Height >= lastHeight
		return message.GetKind() == wire.KindBlock || message.GetKind() == wire.KindSupply && hasFetched
	})
}

func (g *lagGroup) pauseNode() { g.lagging.pause(2 * g.maxLag) }

func runAtBothSizes(t *testing.T, name string, run func(*testing.T, *lagGroup)) {
	t.Helper()
	for _, memberCount := range []int{7, evidence.MaxSmallGroupSize + 1} {
		t.Run(fmt.Sprintf("%s, %d members", name, memberCount), func(t *testing.T) {
			t.Parallel()
			run(t, startLagGroup(t, memberCount))
		})
	}
}

func TestCurrentNodeLagsByLessThanMaxLag(t *testing.T) {
	for name, injectFault := range map[string]func(*lagGroup){
		"omitted deliveries": (*lagGroup).omitDeliveries,
		"one omitted link":   (*lagGroup).omitOneLink,
		"slow downlink":      (*lagGroup).slowDownlink,
		"stalled catch-up":   (*lagGroup).stallCatchUp,
		"pause":              (*lagGroup).pauseNode,
	} {
		runAtBothSizes(t, name, func(t *testing.T, g *lagGroup) {
			t.Helper()
			injectFault(g)
			if g.runLoad(2*g.maxLag) == 0 {
				t.Fatal("the node stays current, expected the fault to make it lag")
			}
			g.dropsMessage = nil
			for deadline := g.elapsed + convergenceTimeout; !g.lagging.isCurrent(); g.runLoad(lagStep) {
				if g.elapsed > deadline {
					t.Fatal("the node is not current after the fault has ended")
				}
			}
		})
	}
}

func TestNodeStaysCurrentDespiteFaultyPeers(t *testing.T) {
	for name, injectFault := range map[string]func(*lagGroup){
		"no replies": func(g *lagGroup) {
			g.filterInput(0, func(from *host, _ wire.Message) bool { return slices.Contains(g.faulty, from.member) })
		},
		"false heights and a busy node": func(g *lagGroup) {
			g.delayInput(math.MaxUint64, func() time.Duration { return 500 * time.Millisecond })
		},
	} {
		runAtBothSizes(t, name, func(t *testing.T, g *lagGroup) {
			t.Helper()
			injectFault(g)
			if behindTime := g.runLoad(3 * g.maxLag); behindTime != 0 {
				t.Fatalf("the node is not current for %s, expected 0s", behindTime)
			}
		})
	}
}

func TestNodeIsCurrentOnlyWithTheDeliveriesOfItsOutage(t *testing.T) {
	runAtBothSizes(t, "short partition", func(t *testing.T, g *lagGroup) {
		t.Helper()
		g.partitionHosts(buildSet(g.lagging.member), false)
		g.runLoad(g.maxLag / 5)
		// Exactly a quorum remains.
		for _, member := range listMembers(g.roster)[g.roster.GetQuorumSize():] {
			g.hosts[member].crash()
		}
		g.healPartitions()
		for deadline := g.elapsed + 5*time.Second; !g.lagging.isCurrent(); g.runFor(time.Millisecond) {
			if g.elapsed > deadline {
				t.Fatal("the node is not current 5s after the partition")
			}
		}
		g.requireStored(g.history[len(g.history)-1])
	})
}
