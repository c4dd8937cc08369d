package acceptance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// workload runs the publishers, subscribers and probes of one cluster, and collects their history.
type workload struct {
	*history
	cluster                         *cluster
	deadlines                       *deliveryDeadlines
	subscribers                     map[*node]*subscriber
	commandSubscribers              []*commandSubscriber
	publishers, readers             sync.WaitGroup
	cancelPublishers, cancelReaders context.CancelFunc
	// publishContext ends with stopPublishers, and readContext with reportViolations.
	publishContext, readContext context.Context
}

func pickItem[T any](items []T) T { return items[rand.IntN(len(items))] }

// sleepRandomly sleeps for up to maxDelay, and returns false once ctx has ended.
func sleepRandomly(ctx context.Context, maxDelay time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(rand.N(maxDelay)):
	}
	return ctx.Err() == nil
}

// startWorkload starts the clients. The caller must defer reportViolations.
func startWorkload(t *testing.T, c *cluster, maxPublishDelay time.Duration) *workload {
	t.Helper()
	return startWorkloadWith(t, c, newHistory(), maxPublishDelay)
}

// startWorkloadWith is startWorkload that continues h.
func startWorkloadWith(t *testing.T, c *cluster, h *history, maxPublishDelay time.Duration) *workload {
	t.Helper()
	publishContext, cancelPublishers := context.WithCancel(t.Context())
	ctx, cancelReaders := context.WithCancel(t.Context())
	w := &workload{
		history: h, cluster: c, deadlines: newDeliveryDeadlines(c), subscribers: map[*node]*subscriber{},
		cancelPublishers: cancelPublishers, cancelReaders: cancelReaders, publishContext: publishContext, readContext: ctx,
	}
	for _, n := range c.nodes {
		w.startClients(n, maxPublishDelay)
	}
	proofPath, exportPath := filepath.Join(t.TempDir(), "proof.json"), filepath.Join(t.TempDir(), "export")
	w.startLoop(2*c.maxRoundAge, func() { w.probeExport(t, exportPath) })
	w.startLoop(time.Second, func() { w.probeProof(t, proofPath) })
	w.startLoop(400*time.Millisecond, w.probeID)
	topicBySignal := map[syscall.Signal]string{syscall.SIGTERM: "", syscall.SIGKILL: "", syscall.SIGINT: "h"}
	for stopSignal, topic := range topicBySignal {
		s := newCommandSubscriber(t, stopSignal, topic)
		w.commandSubscribers = append(w.commandSubscribers, s)
		w.startLoop(400*time.Millisecond, func() { s.followNodes(ctx, t, w.history, pickItem(c.nodes)) })
	}
	verified := newCommandSubscriber(t, syscall.SIGTERM, "")
	verified.rosterPath, w.commandSubscribers = c.rosterPath, append(w.commandSubscribers, verified)
	w.startLoop(400*time.Millisecond, func() { verified.followNodes(ctx, t, w.history, pickItem(c.nodes), pickItem(c.nodes)) })
	return w
}

func (w *workload) startLoop(maxDelay time.Duration, runStep func()) {
	w.readers.Go(func() {
		for sleepRandomly(w.readContext, maxDelay) {
			runStep()
		}
	})
}

// startClients starts the publishers, the subscriber and the probes of n.
func (w *workload) startClients(n *node, maxPublishDelay time.Duration) {
	c, s := w.cluster, newSubscriber()
	probeDelay, groupProbeDelay := c.maxRoundAge/50, time.Duration(len(c.nodes))*c.maxRoundAge/8
	w.subscribers[n] = s
	for range 2 {
		w.publishers.Go(func() { runPublisher(w.publishContext, w.history, n, maxPublishDelay) })
	}
	w.startLoop(probeDelay, func() { s.followStream(w.readContext, w, n) })
	w.startLoop(probeDelay, func() { w.probeTime(n, false) })
	w.startLoop(probeDelay, func() { w.probeRecord(n) })
	w.startLoop(2*probeDelay, func() { w.probeDurability(n) })
	w.startLoop(probeDelay*3/2, func() { w.probeStaleness(w.readContext, n) })
	w.startLoop(groupProbeDelay, func() { w.probeTime(n, true) })
	w.startLoop(groupProbeDelay, func() { w.probeSearch(n, s) })
}

func (w *workload) stopPublishers() {
	w.cancelPublishers()
	w.publishers.Wait()
}

func (w *workload) waitForTotality(t *testing.T, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		waitUntil(t, n.name+" streams every observed record", func() bool { return w.isReceivedBy(w.subscribers[n]) })
	}
}

// publishLastBulletins publishes at nodes concurrently, with a topic that every subscriber receives.
func (w *workload) publishLastBulletins(t *testing.T, nodes []*node) (records []record) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	results := make([]response, len(nodes))
	for index, n := range nodes {
		w.publishers.Go(func() {
			for isRefused := true; isRefused && sleepRandomly(ctx, 100*time.Millisecond); {
				body := newBody()
				results[index] = n.sendRequest("/v1/bulletins?timeout=80s", encodeJSON(object{"body": body, "topic": "h"}))
				w.addAttempt(results[index], body)
				isRefused = results[index].isRefusal()
			}
		})
	}
	w.publishers.Wait()
	for _, result := range results {
		records = append(records, decodeResponse[record](t, result, http.StatusCreated))
	}
	return records
}

// checkFinalState requires that all nodes run, and that the publishers have stopped.
func (w *workload) checkFinalState(t *testing.T) {
	t.Helper()
	c, recordCount := w.cluster, 0
	// Each sender's last bulletin follows all that it accepted before, so every subscriber must reach it.
	for _, last := range w.publishLastBulletins(t, c.nodes) {
		w.addRecord(last)
		recordCount += last.Sequence
	}
	w.waitForTotality(t, c.nodes...)
	for _, s := range w.commandSubscribers {
		waitUntil(t, fmt.Sprint(s, " prints every last bulletin"), func() bool { return w.isReceivedBy(s.subscriber) })
	}
	const maxExportCount = 7 // the subscribers have already compared every node's records
	for _, index := range rand.Perm(len(c.nodes))[:min(len(c.nodes), maxExportCount)] {
		n, exportPath := c.nodes[index], filepath.Join(t.TempDir(), "export")
		waitForFetchedHistory(t, n)
		records := queryRecords(t, n, "limit=1000")
		checkEqual(t, "record count of "+n.name, len(records), recordCount)
		for _, listed := range records {
			w.addRecord(listed)
		}
		for _, kindFlag := range []string{"--sync-log=false", "--sync-log"} {
			runCommand(t, 0, "export", kindFlag, "--url", n.url, "--token-file", n.getPath("api-token"), "--output", exportPath)
			runCommand(t, 0, "verify", "--roster", c.rosterPath, exportPath)
		}
	}
	for _, n := range c.nodes {
		waitUntil(t, n.name+" accuses no member", func() bool { return getFaultMargin(t, n) == c.faultBound })
	}
}

// reportViolations stops all clients, checks the history, and reports the first violations of each rule.
func (w *workload) reportViolations(t *testing.T) {
	t.Helper()
	w.cancelReaders()
	w.stopPublishers()
	w.readers.Wait()
	w.checkRecords()
	w.checkIsolations()
	for _, s := range w.commandSubscribers {
		s.checkOmissions(w.history)
	}
	t.Logf("%d records, %d rounds, %d isolations, answers %v",
		len(w.observations), len(w.rounds), len(w.isolations), w.answerCounts)
	countByRule := map[string]int{}
	for _, violation := range w.violations {
		rule, _, _ := strings.Cut(violation, ":")
		if countByRule[rule]++; countByRule[rule] <= 5 {
			t.Error(violation)
		}
	}
	if len(countByRule) > 0 {
		t.Errorf("violation counts: %v", countByRule)
	}
}
