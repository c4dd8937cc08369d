package acceptance

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/upstream"
)

// addMembers starts a new host for each of names, and waits until all nodes are in epoch 2.
func addMembers(t *testing.T, c *cluster, names ...string) (added []*node) {
	t.Helper()
	var flags []string
	for _, name := range names {
		n := newHost(t, name, "keygen", "--name", name, "--legal-name", name+" plc")
		added, flags = append(added, n), append(flags, "--add", n.getPath("member.json"))
	}
	nodes := slices.Concat(c.nodes, added)
	successor := signSuccessor(t, c.nodes[0], listKeyDirectories(nodes...), flags...)
	for _, n := range added {
		n.installRoster(t, successor)
	}
	startNodes(t, added...)
	applyRoster(t, c.nodes[0], successor)
	waitForEpoch(t, 2, nodes...)
	return added
}

func TestRunningReadersCrossARestoreThatUndoesTheAdditionOfAMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	backupPaths := backUpNodes(t, c.nodes...)
	follower := startFollower(t, c, "follower", c.nodes[1])
	feed := openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, c.nodes...)
	added := addMembers(t, c, "elm")[0]
	lost := added.publishBulletin(t, object{"body": "lost"}, http.StatusCreated)
	feed.checkRecords(t, lost)
	follower.waitForRecords(t, lost)
	killNodes(added)
	removeRosterCopies(t, c.nodes...)
	restoreNodes(t, backupPaths, c.nodes...)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	next := c.nodes[0].publishBulletin(t, object{"body": "after the restore"}, http.StatusCreated)
	feed.acceptLoss(t, added)
	feed.checkRecords(t, next)
	waitUntil(t, "the follower has next", func() bool { return follower.sendRequest(next.getPath(), "").status == http.StatusOK })
}

func TestSubscribeRefusesAMisspelledSenderAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	published := c.nodes[0].publishBulletin(t, object{"body": "before the restore"}, http.StatusCreated)
	for _, n := range c.nodes {
		n.waitForRecords(t, published)
	}
	restoreNodes(t, backUpNodes(t, c.nodes...), c.nodes...)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	for _, flags := range [][]string{nil, {"--roster", c.rosterPath}} {
		arguments := c.nodes[0].addConnectionFlags("subscribe", "--count", "1", "--after", "noed-0:1")
		exitCode, stdout, stderr := captureCommand(t, append(arguments, flags...)...)
		if exitCode == 0 || stdout != "" || !strings.Contains(stderr, `"noed-0" is in no roster`) {
			t.Errorf("flags %q: exit code %d and output %q, expected an error for noed-0: %s", flags, exitCode, stdout, stderr)
		}
	}
}

// Of 6 members, the 3 signers of the restored group could be a faulty one and two that are cut off.
func TestVerifiedFeedEndsAtARollbackThatTooFewKeysProve(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	backupPaths := backUpNodes(t, c.nodes...)
	feed := openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, c.nodes...)
	added := addMembers(t, c, "elm", "fir")
	feed.checkRecords(t, added[0].publishBulletin(t, object{"body": "lost"}, http.StatusCreated))
	killNodes(added...)
	removeRosterCopies(t, c.nodes...)
	restoreNodes(t, backupPaths, c.nodes...)
	startNodes(t, c.nodes...)
	if actual, err := feed.readRecord(); !errors.Is(err, upstream.ErrUnprovenRollback) {
		t.Errorf("the feed returns %v and error %v, expected %v", actual, err, upstream.ErrUnprovenRollback)
	}
}

// The honest upstream returns when the stalling one's timeout has doubled three times.
func TestReturnOfAnUpstreamEndsTheTurnOfAStallingOne(t *testing.T) {
	t.Parallel()
	const shift = 3
	for _, reader := range []string{"follower", "feed"} {
		t.Run(reader, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 4)
			roster, stallDurations := parseRoster(t, c.rosterPath), make(chan time.Duration, 1)
			refuse := func(_ *faultyUpstream, response http.ResponseWriter, _ *http.Request) bool {
				response.WriteHeader(http.StatusBadGateway)
				return true
			}
			honest := startFaultyUpstream(t, c.nodes[1], refuse)
			var stallCount atomic.Int32
			stall := func(u *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
				if request.URL.Path != "/v1/roster" {
					return refuse(u, response, request)
				}
				startTime, isLong := time.Now(), stallCount.Add(1) == shift+1
				if isLong {
					honest.isFaulty.Store(false)
				}
				if <-request.Context().Done(); isLong {
					stallDurations <- time.Since(startTime)
				}
				return true
			}
			stalling := startFaultyUpstream(t, c.nodes[2], stall)
			stalling.startFault()
			if reader == "follower" {
				startFollower(t, c, "follower", honest.node, stalling.node)
				honest.startFault()
				waitUntil(t, "the long turn has ended", func() bool { return len(stallDurations) > 0 })
			} else {
				feed := openGoFeed(t, client.SubscribeOptions{Roster: roster}, honest.node, stalling.node)
				feed.waitForLive(t, true)
				honest.startFault()
				_, err := feed.readUntil(func(client.Event) bool { return len(stallDurations) > 0 })
				requireNoError(t, err)
			}
			if actual, timeout := <-stallDurations, roster.Roster.ComputeMaxLag()<<shift; actual > timeout*9/10 {
				t.Errorf("the stalling upstream's turn has lasted %s, expected its end before the timeout of %s", actual, timeout)
			}
		})
	}
}

func TestVerifiedFeedDownloadsALaterEpochOverASlowLink(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	roster := parseRoster(t, c.rosterPath)
	applyRoster(t, c.nodes[0], signSuccessor(t, c.nodes[0], listKeyDirectories(c.nodes...), "--window-bytes", "4194304"))
	waitForEpoch(t, 2, c.nodes...)
	published := c.nodes[0].publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	slow := startFaultyUpstream(t, c.nodes[1], func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/roster") {
			time.Sleep(roster.Roster.ComputeMaxLag() * 3 / 2)
		}
		return false
	})
	slow.startFault()
	openGoFeed(t, client.SubscribeOptions{Roster: roster}, slow.node).checkRecords(t, published)
}

// A position of a discarded branch has another link at its height. Its checksum then decides, as without the link.
func TestVerifiedFeedComparesTheChecksumIfItsSavedLinkIsRefuted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender, options := c.nodes[0], client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}
	feed := openGoFeed(t, options, sender)
	feed.checkRecords(t, sender.publishBulletin(t, object{"body": "halt"}, http.StatusCreated))
	resume := func(checksumMask uint64) goFeed {
		options.Position = feed.GetPosition()
		link, checksum := options.Position.Links[sender.name], options.Position.Checksums[sender.name]
		checkEqual(t, "sequence of the saved link", link.Sequence, 1)
		link.Digest[0] ^= 1
		checksum.Checksum ^= checksumMask
		options.Position.Links[sender.name], options.Position.Checksums[sender.name] = link, checksum
		return openGoFeed(t, options, sender)
	}
	checkRefusal := func() {
		if actual, err := resume(1).readRecord(); !client.HasCode(err, client.CodePositionInvalid) {
			t.Errorf("the feed returns %v and error %v, expected %s", actual, err, client.CodePositionInvalid)
		}
	}
	checkRefusal()
	next := sender.publishBulletin(t, object{"body": "resume"}, http.StatusCreated)
	checkRefusal()
	resume(0).checkRecords(t, next)
}
