package acceptance

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"syscall"
	"testing"
	"time"
)

const defaultFaultCount = 3

var (
	faultSeed      = flag.Uint64("seed", 0, "seed of the fault schedule; 0 draws a new one")
	faultCount     = flag.Int("fault-count", defaultFaultCount, "faults in each run of the tests that keep promises")
	faultKinds     = flag.String("fault-kinds", allFaultKinds, "comma-separated kinds of fault to draw from")
	faultNodeCount = flag.Int("nodes", 0, "group size of the tests that keep promises; 0 runs several")
)

func TestRandomFaultsKeepPromises(t *testing.T) {
	t.Parallel()
	nodeCounts := []int{4, 5, 7}
	if *faultNodeCount > 0 {
		nodeCounts = []int{*faultNodeCount}
	}
	for _, nodeCount := range nodeCounts {
		t.Run(fmt.Sprint(nodeCount, "-nodes"), func(t *testing.T) {
			t.Parallel()
			random := newFaultRandom(t, nodeCount)
			runRandomFaults(t, startCluster(t, nodeCount), random)
		})
	}
}

func newFaultRandom(t *testing.T, nodeCount int) *rand.Rand {
	t.Helper()
	seed := cmp.Or(*faultSeed, rand.Uint64())
	t.Logf("repeat this schedule with -seed %d", seed)
	return rand.New(rand.NewPCG(seed, uint64(nodeCount)))
}

// In each pairing every node reaches exactly a quorum, and no relay reaches all nodes.
func TestEveryNodeWithQuorumDeliversAcrossBrokenLinks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	for pairing := 1; pairing <= 3; pairing++ {
		for index, n := range c.nodes {
			n.link.mutedPeer.Store(c.nodes[index^pairing].link)
		}
		for _, sender := range c.nodes {
			published := sender.publishBulletin(t, object{"body": "x"}, http.StatusCreated)
			for _, n := range c.nodes {
				n.waitForRecords(t, published)
			}
		}
		checkFreshTime(t, c, c.nodes...)
	}
}

func runRandomFaults(t *testing.T, c *cluster, random *rand.Rand) {
	t.Helper()
	w := startWorkload(t, c, 60*time.Millisecond*time.Duration(max(1, len(c.nodes)/4)))
	defer w.reportViolations(t)
	defer signalNodes(syscall.SIGCONT, c.nodes...)
	injector := faultInjector{cluster: c, history: w.history, random: random, backups: map[*node]string{}}
	for range *faultCount {
		time.Sleep(injector.drawDuration(time.Second))
		injector.injectFault(t)
		waitUntilReady(t, c.nodes...) // a node that lost data counts as faulty until it is ready
	}

	// What any node delivered must reach the others without further traffic, and without f members.
	time.Sleep(injector.drawDuration(time.Second))
	first := random.IntN(len(c.nodes) - c.faultBound + 1)
	killed := c.nodes[first : first+c.faultBound]
	killNodes(killed...)
	w.stopPublishers()
	w.waitForTotality(t, c.nodes[:first]...)
	w.waitForTotality(t, c.nodes[first+c.faultBound:]...)
	startNodes(t, killed...)
	w.checkFinalState(t)
}
