package acceptance

import (
	"fmt"
	"net/http"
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

// declareLosses restores the whole group from its present data directories.
func declareLosses(t *testing.T, c *cluster) {
	t.Helper()
	killNodes(c.nodes...)
	for _, n := range c.nodes {
		markRestored(t, n)
	}
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
}

func expectRefusedID(t *testing.T, sender *node, id, reason string) {
	t.Helper()
	if retry := sender.sendRequest("/v1/bulletins?timeout=4s", encodeJSON(object{"id": id, "body": "x"})); !retry.isRefusal() {
		t.Errorf("%v: expected a refusal while %s", retry, reason)
	}
}

func TestIDThatAMemberRestoresAfterALossHasOneRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	holder, sender := c.nodes[0], c.nodes[3]
	restored := loseEarliestLinks(t, c, sender)[0]
	killNodes(holder)
	backupPath := backUpData(t, holder)
	startNodes(t, holder)
	wipeNode(t, &cluster{}, holder)
	waitUntilReady(t, c.nodes...)
	expectRefusedID(t, sender, restored.ID, "no recovery has declared the loss")

	declareLosses(t, c)
	killNodes(holder)
	repeated := sender.publishBulletin(t, object{"id": restored.ID, "body": "x"}, http.StatusCreated)
	replaceData(t, holder, backupPath)
	startNodes(t, holder)
	waitUntilReady(t, holder)
	holder.waitForRecords(t, repeated)
	original := holder.sendRequest(fmt.Sprintf("/v1/bulletins/%s/%d", sender.name, restored.Sequence), "")
	checkEqual(t, "status of the record that the backup has", original.status, http.StatusGone)
}

func TestIDThatOneMemberStoresIsNotNewAfterALoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	holder, sender := c.nodes[0], c.nodes[3]
	retained := loseEarliestLinks(t, c, sender)
	kept := retained[0]
	declareLosses(t, c)
	retryWithoutHolder := func() {
		signalNodes(syscall.SIGSTOP, holder)
		defer signalNodes(syscall.SIGCONT, holder)
		// The sender may have fetched the record from the holder by now.
		if retry := sender.sendRequest("/v1/bulletins?timeout=4s", encodeJSON(object{"id": kept.ID, "body": "x"})); !retry.isRefusal() {
			checkEqual(t, "retry while the only holder is paused", decodeResponse[record](t, retry, http.StatusOK), kept)
		}
	}
	retryWithoutHolder()

	// The emptied sender is ready before it has fetched its own skipped links above the gap.
	wipeNode(t, &cluster{}, sender)
	waitUntilReady(t, c.nodes...)
	retryWithoutHolder()
	sender.waitForRecords(t, retained...)
	killNodes(holder)
	checkEqual(t, "retry of a retained id", sender.publishBulletin(t, object{"id": kept.ID, "body": "x"}, http.StatusOK), kept)
	sender.publishBulletin(t, object{"id": "lost0", "body": "x"}, http.StatusCreated)
}
