package acceptance

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// loseEarliestLinks wipes all nodes of c in turn, and returns the later bulletins of sender that only c.nodes[0] keeps.
func loseEarliestLinks(t *testing.T, c *cluster, sender *node) (kept []record) {
	t.Helper()
	holder := c.nodes[0]
	publishLinks(t, "lost", 100, sender)
	for index, wiped := range c.nodes {
		wipeNode(t, &cluster{nodes: c.nodes[index:]}, wiped, "--catch-up-limit", "1", "--fetch-history=false")
		waitUntilReady(t, c.nodes...)
		if wiped == holder {
			kept = publishLinks(t, "kept", 100, sender)
		}
	}
	holder.waitForRecords(t, kept[0])
	return kept
}

func TestIDThatAMemberRestoresAfterALossIsNotNew(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	holder, sender := c.nodes[0], c.nodes[3]
	restored := loseEarliestLinks(t, c, sender)[0]
	killNodes(holder)
	backupPath := backUpData(t, holder)
	startNodes(t, holder)
	wipeNode(t, &cluster{}, holder)
	waitUntilReady(t, c.nodes...)
	checkEqual(t, "sequence of a new id after the loss", publishLinks(t, "new", 1, sender)[0].Sequence, 201)

	killNodes(holder)
	replaceData(t, holder, backupPath)
	startNodes(t, holder)
	waitUntilReady(t, c.nodes...)
	holder.waitForRecords(t, restored)
	signalNodes(syscall.SIGSTOP, holder)
	retry := sender.sendRequest("/v1/bulletins?timeout=4s", encodeJSON(object{"id": restored.ID, "body": "x"}))
	signalNodes(syscall.SIGCONT, holder)
	if !retry.isRefusal() {
		t.Errorf("%v: expected a refusal while the member that has restored the id is paused", retry)
	}
	checkEqual(t, "sequence of a new id after the restore", publishLinks(t, "last", 1, sender)[0].Sequence, 202)
}

func TestIDThatOneMemberStoresIsNotNewAfterALoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	holder, sender := c.nodes[0], c.nodes[3]
	kept := loseEarliestLinks(t, c, sender)
	checkEqual(t, "sequence of a lost id", publishLinks(t, "lost", 1, sender)[0].Sequence, 201)

	killNodes(holder)
	retry := sender.sendRequest("/v1/bulletins?timeout=4s", encodeJSON(object{"id": kept[0].ID, "body": "x"}))
	if !retry.isRefusal() {
		t.Errorf("%v: expected a refusal while the only holder of the id is down", retry)
	}
	startNodes(t, holder)

	// The retries share their queries with the new ids.
	var retries sync.WaitGroup
	var isFinished atomic.Bool
	defer retries.Wait()
	defer isFinished.Store(true)
	for _, stored := range kept[:4] {
		retries.Go(func() {
			for !isFinished.Load() {
				if retry := sender.sendRequest("/v1/bulletins", encodeJSON(object{"id": stored.ID, "body": "x"})); !retry.isRefusal() {
					t.Errorf("%v: expected a refusal of an id that one member stores", retry)
					return
				}
			}
		})
	}
	checkEqual(t, "sequence of the last new id", publishLinks(t, "new", 5, sender)[4].Sequence, 206)
}
