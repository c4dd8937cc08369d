package acceptance

import (
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const allFaultKinds = "kill,kill-relay,terminate,pause,wipe,restore,kill-and-wipe,damage,unwritable,lie," +
	"stall,reset,mute,partition,throttle,slow-catch-up"

type faultInjector struct {
	cluster *cluster
	history *history
	random  *rand.Rand
	backups map[*node]string
	// hasUnproxiedMember is true if a member outside cluster can bridge a partition.
	hasUnproxiedMember bool
}

func (f *faultInjector) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(limit)))
}

func shuffleItems[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func (f *faultInjector) listHonestNodes() []*node {
	return slices.DeleteFunc(slices.Clone(f.cluster.nodes), func(n *node) bool { return n.isByzantine })
}

// injectFault applies one fault and undoes it. Faults that lose data or falsify time affect f nodes, less the Byzantine ones.
// The others affect any number, since they may cost only availability.
func (f *faultInjector) injectFault(t *testing.T) {
	t.Helper()
	kinds := strings.Split(*faultKinds, ",")
	kind, duration := kinds[f.random.IntN(len(kinds))], f.drawDuration(f.cluster.maxRoundAge*3/2)
	t.Logf("%s %s for %v", formatTime(getTrueTime()), kind, duration)
	links := shuffleItems(f.random, f.cluster.links)
	minority, subset := links[:1+f.random.IntN((len(links)-1)/3)], links[:1+f.random.IntN(len(links))]
	switch kind {
	case "stall", "reset", "mute":
		for _, link := range subset {
			state := map[string]*atomic.Bool{"stall": &link.isStalled, "reset": &link.isReset, "mute": &link.isMuted}[kind]
			state.Store(true)
			defer state.Store(false)
		}
		time.Sleep(duration)
	case "partition":
		f.partitionLinks(subset[:(len(subset)+1)/2], f.cluster.maxRoundAge+duration)
	case "slow-catch-up":
		f.partitionLinks(minority, f.cluster.maxRoundAge+duration)
		fallthrough
	case "throttle":
		for _, link := range minority {
			link.bytesPerSecond.Store(100_000 << f.random.IntN(7))
			defer link.bytesPerSecond.Store(0)
		}
		time.Sleep(f.cluster.maxRoundAge + 2*duration)
	default:
		f.injectNodeFault(t, kind, duration)
	}
}

// partitionLinks separates links from the others for duration, and records the isolation of each side without a quorum.
func (f *faultInjector) partitionLinks(links []*linkState, duration time.Duration) {
	for _, link := range links {
		link.partitionSide.Store(1)
		defer link.partitionSide.Store(0)
	}
	var sides [2][]*node
	for _, n := range f.cluster.nodes {
		side := n.link.partitionSide.Load()
		sides[side] = append(sides[side], n)
	}
	startTime := getTrueTime()
	time.Sleep(duration)
	for _, nodes := range sides {
		if len(nodes) < f.cluster.quorumSize && !f.hasUnproxiedMember {
			f.history.addIsolation(isolation{nodes, startTime, getTrueTime()})
		}
	}
}

func (f *faultInjector) injectNodeFault(t *testing.T, kind string, duration time.Duration) {
	t.Helper()
	nodes := shuffleItems(f.random, f.listHonestNodes())
	minority, subset := nodes[:f.cluster.faultBound-(len(f.cluster.nodes)-len(nodes))], nodes[:1+f.random.IntN(len(nodes))]
	t.Logf("first node %s, subset size %d", nodes[0].name, len(subset))
	switch kind {
	case "kill":
		killNodes(subset...)
	case "kill-relay":
		status := decodeResponse[nodeStatus](t, nodes[0].sendUntilAccepted(t, "/v1/status", ""), http.StatusOK)
		killNodes(f.cluster.getNode(status.Relay))
	case "terminate":
		for _, n := range subset {
			terminateNode(t, n)
		}
	case "pause":
		signalNodes(syscall.SIGSTOP, subset...)
		defer signalNodes(syscall.SIGCONT, subset...)
	case "kill-and-wipe":
		killNodes(subset...)
		fallthrough
	case "wipe":
		killNodes(minority...)
		for _, n := range minority {
			replaceData(t, n, "")
		}
	case "restore":
		f.restoreNodes(t, minority)
	case "damage":
		killNodes(minority...)
		for _, n := range minority {
			damageData(t, n, f.random.Uint64())
		}
	case "unwritable":
		for _, n := range subset {
			setFileSizeLimit(t, n, 0)
			defer setFileSizeLimit(t, n, math.MaxUint64)
		}
	case "lie":
		for _, n := range minority {
			defer n.source.offset.Store(n.source.offset.Swap(int64(duration-1500*time.Millisecond) >> f.random.IntN(12)))
		}
	default:
		t.Fatalf("-fault-kinds has %q, expected items of %s", kind, allFaultKinds)
	}
	time.Sleep(duration)
	f.restartNodes(t, slices.DeleteFunc(slices.Clone(f.cluster.nodes), func(n *node) bool { return n.process != nil }))
}

func (f *faultInjector) restartNodes(t *testing.T, nodes []*node) {
	t.Helper()
	startNodes(t, nodes...)
	if f.random.IntN(3) == 0 { // crash again, often during the rejoin
		time.Sleep(f.drawDuration(f.cluster.maxRoundAge * 5 / 4))
		killNodes(nodes...)
		startNodes(t, nodes...)
	}
	for _, n := range nodes {
		if n.isDamaged.Load() {
			waitUntilRepaired(t, n)
		}
	}
}

// restoreNodes kills nodes and restores the first backup of each, which it takes now if there is none.
func (f *faultInjector) restoreNodes(t *testing.T, nodes []*node) {
	t.Helper()
	for _, n := range nodes {
		if f.backups[n] == "" {
			killNodes(n)
			f.backups[n] = backUpData(t, n)
			startNodes(t, n)
		}
	}
	waitUntilReady(t, nodes...)
	time.Sleep(f.drawDuration(time.Second))
	killNodes(nodes...)
	for _, n := range nodes {
		replaceData(t, n, f.backups[n])
	}
}
