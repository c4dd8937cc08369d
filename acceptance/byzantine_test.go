package acceptance

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
)

var previousProgram = flag.String("previous-quorate", "",
	"binary of the previous release, from whose data TestByzantineMembersKeepPromises upgrades")

const (
	// faultyMarker is in each body that package faultymember sends.
	faultyMarker = " faulty "
	// repairDelay is the documented time for which a repaired source counts among the f.
	repairDelay = maxRoundAge + 2*pollInterval
)

// byzantineRun moves Byzantine members through a group, while other faults use the rest of the fault bound.
type byzantineRun struct {
	faultInjector
	faultyProgram string
	// successor is the roster of epoch, or empty in epoch 1.
	epoch     int
	successor string
	// visitor is nil, or a further member that each odd epoch lacks. Its name changes the indexes of the others.
	visitor *node
}

func TestByzantineMembersKeepPromises(t *testing.T) {
	t.Parallel()
	nodeCounts := []int{8}
	if *faultNodeCount > 0 {
		nodeCounts = []int{*faultNodeCount}
	} else if *faultCount > defaultFaultCount {
		nodeCounts = []int{4, 5, 6, 7, 8}
	}
	requireNoError(t, buildBinary())
	faultyProgram := buildFaultyMember(t)
	for _, nodeCount := range nodeCounts {
		t.Run(fmt.Sprint(nodeCount, "-nodes"), func(t *testing.T) {
			t.Parallel()
			run := &byzantineRun{faultyProgram: faultyProgram, epoch: 1}
			run.random, run.backups = newFaultRandom(t, nodeCount), map[*node]string{}
			run.cluster = initClusterWith(t, cmp.Or(*previousProgram, binaryPath), nodeCount)
			run.runFaults(t)
		})
	}
}

func buildFaultyMember(t *testing.T) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "faultymember")
	if output, err := exec.Command("go", "build", "-o", path, "./faultymember").CombinedOutput(); err != nil {
		t.Fatalf("build faultymember: %v\n%s", err, output)
	}
	return path
}

// The group is idle, since under load a node that trusted one peer would mostly refuse too.
func TestIdleNodeTakesNoAbsenceFromAByzantinePeerAlone(t *testing.T) {
	t.Parallel()
	c := initCluster(t, 4)
	victim, sender, byzantine := c.nodes[0], c.nodes[1], c.nodes[3]
	byzantine.program, byzantine.isByzantine = buildFaultyMember(t), true
	startNodes(t, c.nodes...)
	for range 4 {
		waitUntilReady(t, c.nodes[:3]...)
		victim.link.solePeer.Store(byzantine.link)
		published := sender.publishBulletin(t, object{"body": newBody()}, http.StatusCreated)
		if result := victim.sendRequest(published.getPath(), ""); result.status != http.StatusOK && !result.isRefusal() {
			t.Errorf("%v, expected the record or a refusal", result)
		}
		victim.link.solePeer.Store(nil)
		victim.waitForRecords(t, published)
	}
}

func (r *byzantineRun) runFaults(t *testing.T) {
	t.Helper()
	c, publishDelay := r.cluster, 15*time.Millisecond*time.Duration(len(r.cluster.nodes))
	r.history = newHistory()
	if *previousProgram != "" {
		r.runPreviousRelease(t, publishDelay)
	}
	for _, n := range c.nodes {
		n.program, n.flags = "", append(n.flags, "--catch-up-limit", "1")
	}
	enableRetention(t, c.nodes[0])
	startNodes(t, c.nodes...)
	w := startWorkloadWith(t, c, r.history, publishDelay)
	defer w.reportViolations(t)
	defer signalNodes(syscall.SIGCONT, c.nodes...)
	for _, n := range c.nodes {
		w.publishers.Go(func() { runDeadlinePublisher(w.publishContext, w.history, n) })
	}
	// Only at 3f+1 members does a further one leave the checks of rounds and lag valid.
	if len(c.nodes) == 3*c.faultBound+1 {
		r.visitor, r.hasUnproxiedMember = newHost(t, visitorName, "keygen", "--name", visitorName, "--legal-name", "Elm plc"), true
		r.visitor.flags = []string{"--catch-up-limit", "1"}
		w.startClients(r.visitor, publishDelay)
	}
	waitUntilReady(t, c.nodes...)
	for step := range *faultCount {
		if step == 0 {
			r.moveFaults(t, c.nodes[len(c.nodes)-1:])
		} else if step > 1 && r.random.IntN(3) == 0 {
			candidates := [][]*node{c.nodes, r.listEquivocators()}[r.random.IntN(2)]
			r.moveFaults(t, shuffleItems(r.random, candidates)[:r.random.IntN(c.faultBound+1)])
		}
		time.Sleep(repairDelay + r.drawDuration(time.Second))
		if step%5 == 0 {
			r.startClosing(t)
		}
		r.injectStepFault(t, step)
		r.waitUntilRecovered(t, r.listHonestNodes())
	}
	w.stopPublishers()
	w.waitForTotality(t, r.listHonestNodes()...)
	r.moveFaults(t, nil)
	w.checkFinalRecords(t)
}

// injectStepFault favors the faults that Byzantine members can exploit, which are rare among random ones.
func (r *byzantineRun) injectStepFault(t *testing.T, step int) {
	t.Helper()
	honest, byzantine := r.listHonestNodes(), r.listByzantineNodes()
	switch {
	case step%2 == 1 && len(byzantine) < r.cluster.faultBound:
		kind := []string{"wipe", "kill-and-wipe", "restore"}[step/2%3]
		t.Logf("%s %s", formatTime(getTrueTime()), kind)
		r.injectNodeFault(t, kind, r.drawDuration(time.Second))
	case step%4 == 2 && len(byzantine) > 0:
		victim := honest[r.random.IntN(len(honest))]
		t.Logf("%s %s reaches only %s", formatTime(getTrueTime()), victim.name, byzantine[0].name)
		victim.link.solePeer.Store(byzantine[0].link)
		defer victim.link.solePeer.Store(nil)
		time.Sleep(maxRoundAge + r.drawDuration(maxRoundAge))
	default:
		r.injectFault(t)
	}
}

func (r *byzantineRun) listByzantineNodes() []*node {
	return slices.DeleteFunc(slices.Clone(r.cluster.nodes), func(n *node) bool { return !n.isByzantine })
}

// runPreviousRelease publishes at the previous release, and kills it under load.
func (r *byzantineRun) runPreviousRelease(t *testing.T, publishDelay time.Duration) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var publishers sync.WaitGroup
	defer publishers.Wait()
	defer cancel()
	startNodes(t, r.cluster.nodes...)
	waitUntilReady(t, r.cluster.nodes...)
	for _, n := range r.cluster.nodes {
		publishers.Go(func() { runPublisher(ctx, r.history, n, publishDelay/8) })
	}
	time.Sleep(3 * time.Second)
	killNodes(r.cluster.nodes...)
}

// listEquivocators returns the members that equivocate while they are Byzantine.
func (r *byzantineRun) listEquivocators() []*node {
	return r.cluster.nodes[len(r.cluster.nodes)-r.cluster.faultBound:]
}

// moveFaults makes the Byzantine members honest, and once they have recovered, makes nodes Byzantine.
func (r *byzantineRun) moveFaults(t *testing.T, nodes []*node) {
	t.Helper()
	c, repaired := r.cluster, r.listByzantineNodes()
	killNodes(repaired...)
	for _, n := range repaired {
		n.program, n.isByzantine = "", false
		n.flags = slices.DeleteFunc(n.flags, func(flag string) bool { return flag == "--equivocate" })
		n.source.offset.Store(0)
		if r.random.IntN(2) == 0 {
			replaceData(t, n, "")
		}
	}
	startNodes(t, repaired...)
	r.waitUntilRecovered(t, c.nodes)
	time.Sleep(repairDelay)
	killNodes(nodes...)
	for _, n := range nodes {
		if n.program, n.isByzantine = r.faultyProgram, true; slices.Contains(r.listEquivocators(), n) {
			n.flags = append(n.flags, "--equivocate")
			n.hasEquivocated.Store(true)
		}
		n.source.offset.Store(int64(r.drawDuration(2*time.Second)-time.Second) >> r.random.IntN(12))
		t.Logf("%s %s turns Byzantine", formatTime(getTrueTime()), n.name)
	}
	startNodes(t, nodes...)
}

// startClosing returns once an honest member may have sealed the epoch, so that the next fault hits the closing.
func (r *byzantineRun) startClosing(t *testing.T) {
	t.Helper()
	n := r.listHonestNodes()[0]
	signers, changeFlags := listKeyDirectories(r.cluster.nodes...), []string{"--max-stamp-width", strconv.Itoa(30-r.epoch%2) + "s"}
	isVisitorAdded := r.visitor != nil && r.epoch%2 == 1
	if isVisitorAdded {
		killNodes(r.visitor)
		keys := filepath.Join(t.TempDir(), "keys")
		runCommand(t, 0, "roster", "new-key", "--from", r.visitor.directory, "--dir", keys)
		requireNoError(t, os.WriteFile(r.visitor.getPath("node.key"), readFile(t, keys+"/node.key"), 0o600))
		signers, changeFlags = append(signers, keys), []string{"--add", keys + "/member.json"}
	} else if r.visitor != nil {
		changeFlags = []string{"--remove", r.visitor.name}
	}
	successor := signSuccessor(t, n, signers, changeFlags...)
	if isVisitorAdded {
		r.visitor.installRoster(t, successor)
		if r.random.IntN(2) == 0 {
			replaceData(t, r.visitor, "")
		}
		startNodes(t, r.visitor)
	}
	r.epoch++
	t.Logf("%s %s applies epoch %d", formatTime(getTrueTime()), n.name, r.epoch)
	r.successor = string(readFile(t, successor))
	n.sendUntilAccepted(t, "/v1/roster?timeout=1ms", r.successor)
	time.Sleep(r.drawDuration(500 * time.Millisecond))
}

// waitUntilRecovered returns once none of nodes counts among the f for a loss of data.
func (r *byzantineRun) waitUntilRecovered(t *testing.T, nodes []*node) {
	t.Helper()
	// The fault may have removed the only seal.
	waitUntil(t, "the group adopts the roster", func() bool {
		return r.successor == "" || nodes[0].sendRequest("/v1/roster?timeout=5s", r.successor).status == http.StatusOK
	})
	waitForEpoch(t, r.epoch, nodes...)
	if r.visitor != nil && r.epoch%2 == 0 {
		nodes = append(slices.Clone(nodes), r.visitor)
		waitForEpoch(t, r.epoch, r.visitor)
	}
	for _, n := range nodes {
		waitForFetchedHistory(t, n)
	}
}

// checkFinalRecords requires that every node has every record, and exports it.
func (w *workload) checkFinalRecords(t *testing.T) {
	t.Helper()
	c := w.cluster
	for _, last := range w.publishLastBulletins(t, c.nodes) {
		w.addRecord(last)
	}
	w.waitForTotality(t, c.nodes...)
	for _, n := range c.nodes {
		waitForFetchedHistory(t, n)
		expected, isListed := w.listObservations(), map[reference]bool{}
		for _, listed := range queryRecords(t, n, "limit=1000") {
			w.addRecord(listed)
			isListed[listed.reference] = true
		}
		if index := slices.IndexFunc(expected, func(o observation) bool { return !isListed[o.record.reference] }); index >= 0 {
			w.addViolation("totality: %s does not list %v", n.name, expected[index].record)
		}
	}
	export := pickItem(c.nodes).sendUntilAccepted(t, "/v1/export?prove_complete=true", "")
	checkBothVerifiers(t, c.rosterPath, writeTemporaryFile(t, export.body))
}
