//go:build !race

package sim

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

var (
	largeMemberCount = flag.Int("members", 0, "the group size of TestLargeGroup, in place of its default cases")
	largeFaultyCount = flag.Int("faulty", 0, "the number of faulty members, with -members")
	loadDuration     = flag.Duration("load", time.Second, "the simulated duration of TestLargeGroup's measured load")
)

// The load of a large group. The rate and the mean body size are those of the reference load.
const (
	bulletinsPerMillisecond, bodySize = 3, 600
	warmUpTime                        = time.Second / 2
)

// largeGroup runs a cold start, a measured load, and host faults under load, with the roster's default limits.
type largeGroup struct {
	*simulation
	t *testing.T
	// senders are the honest senders, busiest first, and queuedCounts their bulletins that are in no batch yet.
	senders      []*host
	queuedCounts []int
	// observeBulletin, if not nil, is called with the index in senders of each new bulletin.
	observeBulletin func(sender int)
}

func TestLargeGroup(t *testing.T) {
	cases := [][2]int{{61, 0}, {61, 20}, {301, 100}}
	if *largeMemberCount > 0 {
		cases = [][2]int{{*largeMemberCount, *largeFaultyCount}}
	}
	for _, counts := range cases {
		memberCount, faultyCount := counts[0], counts[1]
		t.Run(fmt.Sprintf("%d members, %d faulty, seed %d", memberCount, faultyCount, *firstSeed), func(t *testing.T) {
			t.Parallel()
			if maxMemberCount := maxHostCount - maxFloodingMemberCount; memberCount < 4 || memberCount > maxMemberCount {
				t.Fatalf("-members is %d, expected 4 to %d", memberCount, maxMemberCount)
			}
			roster := testroster.NewGroup(memberCount).Roster
			if faultyCount > roster.GetFaultBound() {
				t.Fatalf("-faulty is %d, expected at most %d", faultyCount, roster.GetFaultBound())
			}
			settings := settings{
				roster: roster, maxDelay: time.Millisecond, maxSyncTime: 2 * time.Millisecond, maxSupplyLength: 1000,
			}
			group := &largeGroup{simulation: newSimulation(settings, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t: t}
			if err := group.catchViolation(func() { group.runPhases(faultyCount) }); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func (g *largeGroup) runPhases(faultyCount int) {
	if faultyCount > 0 {
		g.adversary.corruptMembers(faultyCount)
	}
	g.senders = slices.DeleteFunc(g.listHonestHosts(), func(h *host) bool {
		return !g.adversary.isHonestSender(h.member)
	})
	g.random.Shuffle(len(g.senders), func(i, j int) { g.senders[i], g.senders[j] = g.senders[j], g.senders[i] })
	g.queuedCounts = make([]int, len(g.senders))

	g.measurePhase("cold start", g.startGroup)
	g.generateZipfLoad()
	g.runFor(warmUpTime)
	g.measurePhase("load", func() { g.runFor(*loadDuration) })
	g.measurePhase("host faults", func() {
		g.hosts[g.senders[0].process.engine.GetRelays().Current].crash()
		g.senders[0].crash()
		g.senders[1].injectWipe()
		g.runFor(warmUpTime)
		g.repairEnvironment()
		g.requireConvergence()
	})
	for _, honest := range g.listHonestHosts() {
		g.checker.checkStreams(honest.process, g.roster.GetMemberCount())
	}
}

// startGroup starts the hosts within one second, and runs until every honest sender can publish.
func (g *largeGroup) startGroup() {
	for _, started := range g.hosts {
		g.schedule(g.drawDuration(time.Second), nil, started.start)
	}
	isClosed := func(h *host) bool { return h.process == nil || h.process.engine.GetWindow().Incarnation == 0 }
	if !g.runUntil(convergenceTimeout, func() bool { return !slices.ContainsFunc(g.senders, isClosed) }) {
		closed := g.senders[slices.IndexFunc(g.senders, isClosed)]
		g.failf("convergence", "%s cannot publish within %s of the cold start", closed, convergenceTimeout)
	}
}

// waitUntilCurrent precedes a measurement of latency. A member that has just started holds its deliveries back.
func (g *largeGroup) waitUntilCurrent() {
	g.runUntil(time.Second, func() bool { return !slices.ContainsFunc(g.hosts, func(h *host) bool { return !h.isCurrent() }) })
}

// generateZipfLoad queues bulletins until the repair, and batches them by the window, as package node does.
func (g *largeGroup) generateZipfLoad() {
	zipf, body := rand.NewZipf(g.random, 1.001, 1, uint64(len(g.senders)-1)), make([]byte, bodySize)
	publishQueue := func(index int) {
		count := min(g.queuedCounts[index], max(1, g.senders[index].process.engine.GetWindow().TargetSize/(2*bodySize)))
		if count > 0 && g.senders[index].publish(slices.Repeat([][]byte{body}, count)...) {
			g.queuedCounts[index] -= count
		}
	}
	for index, sender := range g.senders {
		sender.publishBeforeVote = func() { publishQueue(index) }
	}
	g.scheduleRepeatedly(time.Millisecond, func() bool {
		for range bulletinsPerMillisecond {
			sender := int(zipf.Uint64())
			if g.queuedCounts[sender]++; g.observeBulletin != nil {
				g.observeBulletin(sender)
			}
		}
		for index, queuedCount := range g.queuedCounts {
			if sender := g.senders[index]; queuedCount > 0 && sender.process != nil &&
				queuedCount*bodySize >= sender.process.engine.GetWindow().MinSize {
				publishQueue(index)
			}
		}
		return !g.isRepaired
	})
}

// countDeliveredBulletins returns how many bulletins of honest senders the least busy one has stored.
func (g *largeGroup) countDeliveredBulletins() (count uint64) {
	for _, sender := range g.senders {
		count += g.senders[len(g.senders)-1].disk.heads[sender.member].LastSequence
	}
	return count
}

type traffic struct {
	messageCount, byteCount float64
}

func (t *traffic) addMessage(size int) {
	t.messageCount++
	t.byteCount += float64(size)
}

// measurePhase calls run, and logs its traffic: in total, and for each bulletin that was delivered meanwhile.
func (g *largeGroup) measurePhase(name string, run func()) {
	var (
		total, honest traffic
		last          wire.Message
		encoded       []byte
	)
	byType := map[string]*traffic{}
	var current *traffic
	g.observeTraffic = func(from *host, message wire.Message) {
		if message != last {
			last, encoded = message, wire.Append(encoded[:0], message)
			typeName := strings.TrimPrefix(fmt.Sprintf("%T", message), "*wire.")
			if byType[typeName] == nil {
				byType[typeName] = &traffic{}
			}
			current = byType[typeName]
		}
		current.addMessage(len(encoded))
		if total.addMessage(len(encoded)); from.isHonest() {
			honest.addMessage(len(encoded))
		}
	}
	startedAt, countAtStart := g.elapsed, g.countDeliveredBulletins()
	defer func() {
		g.observeTraffic = nil
		bulletinCount := float64(g.countDeliveredBulletins() - countAtStart)
		g.t.Logf("%s: %.1f simulated seconds, %.0f bulletins, %.0f messages, %.0f MB",
			name, (g.elapsed - startedAt).Seconds(), bulletinCount, total.messageCount, total.byteCount/1e6)
		if bulletinCount > 0 {
			g.t.Logf("  a bulletin: %.1f messages and %.0f kB, of which honest nodes send %.1f and %.0f kB",
				total.messageCount/bulletinCount, total.byteCount/bulletinCount/1e3,
				honest.messageCount/bulletinCount, honest.byteCount/bulletinCount/1e3)
		}
		var parts []string
		for _, typeName := range slices.Sorted(maps.Keys(byType)) {
			part := byType[typeName]
			parts = append(parts, fmt.Sprintf("%s %.0f (%.0f MB)", typeName, part.messageCount, part.byteCount/1e6))
		}
		g.t.Logf("  %s", strings.Join(parts, ", "))
	}()
	run()
}
