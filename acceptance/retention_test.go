package acceptance

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func enableRetention(t *testing.T, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		runCommand(t, 0, "archive", "init", n.getPath("archive"))
		n.flags = append(n.flags, "--archive-dir", n.getPath("archive"), "--archive-period", "1s", "--local-retention", "1s")
	}
}

func listMatches(t *testing.T, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	requireNoError(t, err)
	return paths
}

func listArchiveFiles(t *testing.T, n *node) []string {
	t.Helper()
	return listMatches(t, n.getPath("archive/*/*/*.export"))
}

// waitUntilMoved waits until only archive files have n's bulletins.
func waitUntilMoved(t *testing.T, n *node) {
	t.Helper()
	waitUntil(t, n.name+" has removed its local bulletins", func() bool {
		return len(listMatches(t, n.getPath("data/archive-*")))+len(listMatches(t, n.getPath("data/*/archive-*"))) == 0 &&
			len(listArchiveFiles(t, n)) > 0
	})
}

// waitUntilArchived waits until an archive file of n has published. Right after its delivery a bulletin
// may be only in the write-ahead log, where waitUntilMoved does not see it.
func waitUntilArchived(t *testing.T, c *cluster, n *node, published record) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("an archive file of %s has %s", n.name, published.getPath()), func() bool {
		return slices.ContainsFunc(listArchiveFiles(t, n), func(path string) bool {
			_, output, _ := captureCommand(t, "verify", "--roster", c.rosterPath, "--list", "--json", path)
			return strings.Contains(output, published.Digest)
		})
	})
}

// publishLinks publishes count bulletins with ids at each of senders, each in a link of its own.
func publishLinks(t *testing.T, prefix string, count int, senders ...*node) (records []record) {
	t.Helper()
	for index := range count {
		for _, n := range senders {
			result := n.sendUntilAccepted(t, "/v1/bulletins", encodeJSON(object{"id": fmt.Sprint(prefix, index), "body": "x"}))
			var published record
			requireNoError(t, json.Unmarshal(result.body, &published))
			records = append(records, published)
		}
	}
	return records
}

// checkFullHistory requires that n serves exactly expected: one by one, as a stream, as a search and as a complete export.
func checkFullHistory(t *testing.T, c *cluster, n *node, expected []record) {
	t.Helper()
	n.waitForRecords(t, expected...)
	runCommand(t, 0, "verify", "--roster", c.rosterPath, saveProof(t, n, expected[0]))
	streamed, _ := n.openStream(t, "from=start").readRecords(t, len(expected))
	lastSequences := map[string]int{}
	for _, actual := range streamed {
		lastSequences[actual.Sender]++
		checkEqual(t, "streamed sequence of "+actual.Sender, actual.Sequence, lastSequences[actual.Sender])
	}
	found := decodeResponse[recordList](
		t,
		n.waitForSuccess(t, "/v1/bulletins?sender="+expected[0].Sender+"&id="+expected[0].ID),
		http.StatusOK,
	)
	checkEqual(t, "search by id", found.Bulletins, expected[:1])
	checkEqual(t, "exported bulletins", exportAndVerify(t, c, n).BulletinCount, len(expected))
}

func TestRetentionSurvivesCrashesAndAWipe(t *testing.T) {
	t.Parallel()
	c := initCluster(t, 4)
	enableRetention(t, c.nodes...)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	n, records := c.nodes[0], publishLinks(t, "first", 5, c.nodes...)
	_, cursors := n.openStream(t, "from=start").readRecords(t, len(records))
	// The kills fall at different points of the node's work in each second.
	for round := range 5 {
		for end := time.Now().Add(time.Second + time.Duration(round)*3*time.Millisecond); time.Now().Before(end); {
			records = append(records, publishLinks(t, fmt.Sprint(len(records), "-"), 1, c.nodes[1:]...)...)
		}
		killNodes(n)
		startNodes(t, n)
	}
	waitUntilReady(t, n)
	for _, member := range c.nodes {
		member.waitForRecords(t, records[len(records)-3:]...)
		waitUntilMoved(t, member)
	}
	checkFullHistory(t, c, n, records)
	n.openStream(t, formatCursorQuery(cursors[0])).readRecords(t, len(records)-1)
	checkEqual(t, "retry of a moved id", n.publishBulletin(t, object{"id": "first0", "body": "x"}, http.StatusOK), records[0])
	archivedCount := 0
	for _, path := range listArchiveFiles(t, n) {
		var summary struct{ Export exportReport }
		requireNoError(t, json.Unmarshal([]byte(runCommand(t, 0, "verify", "--roster", c.rosterPath, "--json", path)), &summary))
		archivedCount += summary.Export.BulletinCount
	}
	checkEqual(t, "bulletins in the archive files", archivedCount, len(records))

	// The peers have these bulletins only in their archive directories.
	killNodes(n)
	replaceData(t, n, "")
	startNodes(t, n)
	waitUntilReady(t, n)
	waitUntilMoved(t, n)
	checkFullHistory(t, c, n, records)
}

func TestLostArchiveFilesAreNamedAndRestored(t *testing.T) {
	t.Parallel()
	c := initCluster(t, 4)
	n := c.nodes[0]
	enableRetention(t, n)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	var records []record
	waitUntil(t, "there are three archive files", func() bool {
		records = append(records, publishLinks(t, fmt.Sprint(len(records), "-"), 1, n)...)
		return len(listArchiveFiles(t, n)) >= 3
	})
	waitUntilArchived(t, c, n, records[len(records)-1])
	waitUntilMoved(t, n)
	killNodes(c.nodes...)
	paths := listArchiveFiles(t, n)
	damaged := readFile(t, paths[len(paths)-1])
	damaged[len(damaged)/2] ^= 1
	requireNoError(t, os.WriteFile(paths[len(paths)-1], damaged, 0o600))
	requireNoError(t, os.Remove(paths[1]))
	runCommand(t, 1, "verify", "--roster", c.rosterPath, paths[len(paths)-1])
	requireNoError(t, os.Rename(n.getPath("archive"), n.getPath("unmounted")))
	startNodes(t, n)
	checkRefusal := func(missing record, expected string) {
		t.Helper()
		result := n.sendRequest(missing.getPath(), "")
		checkProblem(t, result, http.StatusServiceUnavailable, "storage_unavailable")
		checkEqual(t, fmt.Sprintf("%v names %s", result, expected), strings.Contains(string(result.body), expected), true)
		n.waitForProblem(t, "archive_unavailable")
	}
	checkRefusal(records[0], "mount or restore it")
	requireNoError(t, os.Rename(n.getPath("unmounted"), n.getPath("archive")))
	checkRefusal(records[len(records)-1], paths[len(paths)-1])

	startNodes(t, c.nodes[1:]...)
	for _, published := range records {
		n.waitForSuccess(t, published.getPath())
	}
	checkFullHistory(t, c, n, records)
	for _, path := range listArchiveFiles(t, n) {
		runCommand(t, 0, "verify", "--roster", c.rosterPath, path)
	}
	waitUntil(t, "the problem has ended", func() bool { return !strings.Contains(fmt.Sprint(n.getEpochStatus(t)), "archive_unavailable") })
}

// waitForFetchedHistory precedes a search of all bulletins, since a node that starts from a checkpoint is ready without them.
func waitForFetchedHistory(t *testing.T, n *node) {
	t.Helper()
	waitUntil(t, n.name+" has fetched its history", func() bool { return getUnfetchedCount(t, n) == 0 })
}

func getUnfetchedCount(t *testing.T, n *node) int {
	t.Helper()
	type status struct {
		Storage struct {
			UnfetchedCount int `json:"unfetched_count"`
		}
	}
	return decodeResponse[status](t, n.sendRequest("/v1/status", ""), http.StatusOK).Storage.UnfetchedCount
}

// restartAfter restarts all nodes with sources that are later by duration.
func restartAfter(t *testing.T, c *cluster, duration time.Duration) {
	t.Helper()
	killNodes(c.nodes...)
	for _, n := range c.nodes {
		n.source.offset.Add(int64(duration))
		// The counters do not advance with the sources, so the stored time would expose a jump.
		requireNoError(t, os.RemoveAll(n.getPath("data/time-state")))
	}
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
}

// wipeNode restarts n on an empty data directory, once every member has a current checkpoint.
func wipeNode(t *testing.T, c *cluster, n *node, flags ...string) {
	t.Helper()
	for _, member := range c.nodes {
		member.waitForSuccess(t, "/v1/export?prove_complete=true&withhold_bodies=true")
	}
	killNodes(n)
	replaceData(t, n, "")
	n.flags = append(n.flags, flags...)
	startNodes(t, n)
}

func TestWipedNodeStartsFromACheckpoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, peer := c.nodes[0], c.nodes[1]
	old := publishLinks(t, "old", 100, n, peer)
	restartAfter(t, c, 3*time.Hour)
	recent := publishLinks(t, "recent", 100, n, peer)
	restartAfter(t, c, 23*time.Hour)
	wipeNode(t, c, n, "--catch-up-limit", "100", "--fetch-history=false")
	waitUntil(t, "the node has its checkpoint", func() bool { return getUnfetchedCount(t, n) > 0 })
	killNodes(n)
	startNodes(t, n)
	waitUntilReady(t, n)

	checkEqual(t, "retry of an id after 23 hours", n.publishBulletin(t, object{"id": "recent0", "body": "x"}, http.StatusOK), recent[0])
	checkEqual(t, "retry of an id after 26 hours", n.publishBulletin(t, object{"id": "old0", "body": "x"}, http.StatusOK), old[0])
	latest := publishLinks(t, "latest", 1, n, peer)
	checkEqual(t, "next sequence", latest[0].Sequence, 201)
	n.waitForRecords(t, latest...)
	for _, path := range []string{
		old[1].getPath(), recent[1].getPath() + "/proof", "/v1/bulletins?topic=a", "/v1/export", "/v1/stream?from=start",
	} {
		checkProblem(t, n.sendRequest(path, ""), http.StatusGone, "not_stored")
	}
	n.openStream(t, "after=node-0:200,node-1:200").checkRecords(t, "the stream above the checkpoint", latest...)
	partial := n.waitForSuccess(t, "/v1/bulletins?allow_stale=true")
	checkEqual(t, "a stale search is marked", strings.Contains(string(partial.body), `"may_be_partial":true`), true)
	n.waitForProblem(t, "history_incomplete")

	killNodes(n)
	n.flags = append(n.flags, "--fetch-history=true")
	enableRetention(t, n)
	killNodes(c.nodes[2])
	startNodes(t, n)
	checkProblem(t, n.sendRequest(old[1].getPath(), ""), http.StatusServiceUnavailable, "catching_up")
	n.waitForSuccess(t, old[1].getPath())
	killNodes(n)
	startNodes(t, n)
	waitUntil(t, "the node has fetched everything", func() bool { return getUnfetchedCount(t, n) == 0 })
	waitUntilReady(t, n)
	waitUntilMoved(t, n)
	checkFullHistory(t, c, n, slices.Concat(old, recent, latest))
}

func TestWipedNodeSkipsAndFetchesAClosedEpoch(t *testing.T) {
	t.Parallel()
	c := initCluster(t, 4)
	enableRetention(t, c.nodes...)
	startNodes(t, c.nodes...)
	n, peer := c.nodes[0], c.nodes[1]
	old := publishLinks(t, "old", 100, n, peer)
	restartAfter(t, c, 26*time.Hour)
	recent := publishLinks(t, "recent", 80, n)
	applyRoster(t, peer, signSuccessor(t, peer, listKeyDirectories(c.nodes...), "--max-stamp-width", "20s"))
	waitForEpoch(t, 2, c.nodes...)
	latest := publishLinks(t, "latest", 100, n, peer)
	wipeNode(t, c, n, "--catch-up-limit", "100", "--fetch-history=false")
	waitForEpoch(t, 2, n)
	for _, skipped := range []record{old[1], old[3], latest[1]} {
		checkProblem(t, n.sendRequest(skipped.getPath(), ""), http.StatusGone, "not_stored")
	}
	checkEqual(t, "retry of an id of epoch 1", n.publishBulletin(t, object{"id": "recent0", "body": "x"}, http.StatusOK), recent[0])
	checkEqual(t, "retry of an id after 26 hours", n.publishBulletin(t, object{"id": "old0", "body": "x"}, http.StatusOK), old[0])

	killNodes(n)
	n.flags = append(n.flags, "--fetch-history=true")
	startNodes(t, n)
	waitUntil(t, "the node has fetched everything", func() bool { return getUnfetchedCount(t, n) == 0 })
	waitUntilReady(t, n)
	checkFullHistory(t, c, n, slices.Concat(old, recent, latest))
	waitUntilMoved(t, peer)
	checkBothVerifiers(t, c.rosterPath, listMatches(t, peer.getPath("archive/epoch-2-*/*/*.export"))[0])
}

func TestRandomFaultsKeepPromisesWithRetention(t *testing.T) {
	t.Parallel()
	c, seed := initCluster(t, 4), cmp.Or(*faultSeed, rand.Uint64())
	t.Logf("repeat this schedule with -seed %d", seed)
	for _, n := range c.nodes {
		n.flags = append(n.flags, "--catch-up-limit", "1")
	}
	enableRetention(t, c.nodes...)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	runRandomFaults(t, c, rand.New(rand.NewPCG(seed, 0)))
}

func TestWipedBusySenderKeepsItsIDsWithoutFetchingThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, items := c.nodes[0], []object{}
	for index := range 1500 {
		items = append(items, object{"id": fmt.Sprint("item", index), "body": "x"})
	}
	publishItems := func() []record {
		var list recordList
		requireNoError(t, json.Unmarshal(n.sendUntilAccepted(t, "/v1/bulletins/batch", encodeJSON(object{"bulletins": items})).body, &list))
		return list.Bulletins
	}
	batch, recent := publishItems(), publishLinks(t, "recent", 100, n)
	publishLinks(t, "other", 100, c.nodes[1])
	wipeNode(t, c, n, "--catch-up-limit", "100", "--fetch-history=false")
	waitUntilReady(t, n)
	unblockFetch := blockOlderStore(t, n)
	checkProblem(t, n.sendRequest(recent[0].getPath(), ""), http.StatusGone, "not_stored")

	// Two peers are f+1.
	killNodes(c.nodes[3])
	checkEqual(t, "retry of an id", n.publishBulletin(t, object{"id": "recent0", "body": "x"}, http.StatusOK), recent[0])
	checkProblem(t, n.sendRequest("/v1/bulletins", `{"id": "recent1", "body": "y"}`), http.StatusConflict, "id_conflict")
	items = append(items, object{"id": "other0", "body": "x"})
	retried := publishItems()
	checkEqual(t, "retry of a batch", retried[:len(batch)], batch)
	checkEqual(t, "sequence of another member's id", retried[len(batch)].Sequence, len(batch)+len(recent)+1)

	// A peer that has skipped the same links cannot vouch for an id.
	startNodes(t, c.nodes[3])
	waitUntilReady(t, c.nodes...)
	wipeNode(t, &cluster{nodes: c.nodes[1:]}, c.nodes[2], "--catch-up-limit", "100", "--fetch-history=false")
	waitUntilReady(t, c.nodes...)
	killNodes(c.nodes[3])
	waitUntil(t, "the node refuses an id", func() bool {
		result := n.sendRequest("/v1/bulletins?timeout=2s", `{"id": "recent2", "body": "x"}`)
		checkEqual(t, fmt.Sprint("refusal in ", result), result.isRefusal(), true)
		return strings.Contains(string(result.body), "whether the ids are new")
	})
	n.publishBulletin(t, object{"body": "without an id"}, http.StatusCreated)

	// It fetches its own links from the one peer that has them, and then needs no peer to vouch for the id that it has refused.
	unblockFetch()
	waitUntil(t, "the node accepts an id", func() bool {
		return n.sendRequest("/v1/bulletins?timeout=2s", `{"id": "new", "body": "x"}`).status/100 == 2
	})
	checkEqual(t, "retry from its own links", n.publishBulletin(t, object{"id": "recent2", "body": "x"}, http.StatusOK), recent[2])
}

// blockOlderStore restarts n with a file in place of the directory of its skipped links.
func blockOlderStore(t *testing.T, n *node) (unblock func()) {
	t.Helper()
	killNodes(n)
	path := listMatches(t, n.getPath("data/older-*"))[0]
	requireNoError(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)))
	startNodes(t, n)
	waitUntilReady(t, n)
	return func() { requireNoError(t, os.Remove(path)) }
}

func TestIDsOfHistoryThatEveryMemberLacksCountAsNew(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n := c.nodes[3]
	publishLinks(t, "lost", 100, n)
	for index, wiped := range c.nodes {
		wipeNode(t, &cluster{nodes: c.nodes[index:]}, wiped, "--catch-up-limit", "1", "--fetch-history=false")
		waitUntilReady(t, c.nodes...)
	}
	expectRefusedID(t, n, "lost0", "no recovery has declared the loss")
	killNodes(c.nodes[0])
	expectRefusedID(t, n, "lost1", "a member that may have restored the id is down")
	checkEqual(t, "sequence without an id in the outage", n.publishBulletin(t, object{"body": "x"}, http.StatusCreated).Sequence, 101)
	startNodes(t, c.nodes[0])
	waitUntilReady(t, c.nodes...)
	declareLosses(t, c)
	for _, id := range []string{"lost0", "new"} {
		n.publishBulletin(t, object{"id": id, "body": "x"}, http.StatusCreated)
	}
}

func TestWipedNodeSkipsAHistoryOfFewLargeBulletins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, peer := c.nodes[0], c.nodes[1]
	publishLargeBulletins := func() (records []record) {
		for range 10 {
			records = append(records, peer.publishBulletin(t, object{"body": strings.Repeat("x", 64<<10)}, http.StatusCreated))
		}
		return records
	}
	closed := publishLargeBulletins()
	applyRoster(t, peer, signSuccessor(t, peer, listKeyDirectories(c.nodes...), "--max-stamp-width", "20s"))
	waitForEpoch(t, 2, c.nodes...)
	current := publishLargeBulletins()
	wipeNode(t, c, n, "--catch-up-limit", "1000", "--fetch-history=false")
	waitForEpoch(t, 2, n)
	for _, records := range [][]record{closed, current} {
		n.waitForRecords(t, records[len(records)-1])
		checkProblem(t, n.sendRequest(records[0].getPath(), ""), http.StatusGone, "not_stored")
	}
}
