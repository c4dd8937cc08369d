package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// outages each start one of the lagging node, and return the function that ends it.
var outages = map[string]func(g *lagGroup) (endOutage func()){
	"crash": func(g *lagGroup) func() {
		g.lagging.crash()
		return g.lagging.start
	},
	"partition": func(g *lagGroup) func() {
		g.partitionHosts(buildSet(g.lagging.member), false)
		return g.healPartitions
	},
	"wipe":    func(g *lagGroup) func() { return g.prepareRestart(newDisk(g.roster)) },
	"restore": func(g *lagGroup) func() { return g.prepareRestart(g.lagging.disk.clone()) },
}

func (g *lagGroup) prepareRestart(replacement *disk) (restart func()) {
	return func() {
		g.lagging.replaceDisk(replacement)
		g.lagging.start()
	}
}

// supplyAttacks each change a valid reply so that it hides the position of victim's links.
var supplyAttacks = map[string]func(links []evidence.Delivery, victim int) []evidence.Delivery{
	"none": func(links []evidence.Delivery, _ int) []evidence.Delivery { return links },
	"omit sender": func(links []evidence.Delivery, victim int) []evidence.Delivery {
		return slices.DeleteFunc(links, func(link evidence.Delivery) bool { return link.Ready.Sender == victim })
	},
	"strip certificates": func(links []evidence.Delivery, victim int) []evidence.Delivery {
		links = slices.DeleteFunc(links, func(link evidence.Delivery) bool { return link.Ready.Sender != victim })
		for index := range len(links) - 1 {
			links[index].Certificate = nil
		}
		return links
	},
}

// checkOrder judges each write. The missed history exceeds what a node holds back, and the load continues during the catch-up.
func TestCatchUpDeliversAHaltBeforeItsCorrection(t *testing.T) {
	for outageName, startOutage := range outages {
		for attackName, attack := range supplyAttacks {
			for _, falseHeight := range []uint64{0, 1 << 40} {
				t.Run(fmt.Sprintf("%s/%s/false height %d", outageName, attackName, falseHeight), func(t *testing.T) {
					t.Parallel()
					g := startLagGroup(t, 7)
					if err := g.catchViolation(func() {
						endOutage := startOutage(g)
						g.publishHaltAndBacklog()
						g.filterInput(falseHeight, func(*host, wire.Message) bool { return false })
						endOutage()
						g.supplyMissedLinks(attack)
						g.requireCatchUp()
					}); err != nil {
						t.Fatal(err)
					}
				})
			}
		}
	}
}

func (g *lagGroup) publishHaltAndBacklog() {
	const bodySize = 128 << 10
	g.quietSender.publish([]byte("halt"))
	g.runFor(time.Second)
	for size := 0; size < linkorder.MaxSize+wire.MaxSupplyBytes; g.runFor(lagStep / 2) {
		if g.busySender.publish(make([]byte, bodySize)) {
			size += bodySize
		}
	}
	g.quietSender.publish([]byte("close"))
	g.runFor(time.Second)
}

// supplyMissedLinks sends a faulty peer's links before any honest peer is asked.
func (g *lagGroup) supplyMissedLinks(attack func([]evidence.Delivery, int) []evidence.Delivery) {
	var heights []uint64
	for _, head := range g.lagging.disk.heads {
		heights = append(heights, head.Height)
	}
	missed, _ := g.hosts[g.faulty[0]].disk.readDeliveries(heights, wire.MaxSupplyLinkCount)
	g.lagging.process.receiveMessage(g.faulty[0], &wire.Supply{Deliveries: attack(missed, g.quietSender.member)})
}

func (g *lagGroup) requireCatchUp() {
	g.t.Helper()
	for startedAt := g.elapsed; !g.lagging.isCurrent(); g.runFor(lagStep) {
		if heldBytes := g.lagging.process.engine.GetHeldBytes(); heldBytes > linkorder.MaxSize+evidence.MaxPayloadSize {
			g.t.Fatalf("the node holds back %d bytes, expected at most one link above %d", heldBytes, linkorder.MaxSize)
		} else if g.elapsed-startedAt > 4*g.maxLag {
			g.t.Fatalf("the node is not current after %s", g.elapsed-startedAt)
		}
		g.hosts[g.faulty[1]].publish([]byte("quote"))
	}
	g.runFor(g.maxLag)
	g.requireStored(g.busySender.disk.heads)
}
