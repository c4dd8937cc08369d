package acceptance

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
)

// The halt is published when the subscriber gives up on the first node, so it follows the start of the subscription.
func TestFromNowSkipsNothingWhileTheFirstNodeIsSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n := c.nodes[0]
	for _, options := range []client.SubscribeOptions{{FromNow: true}, {FromNow: true, Roster: parseRoster(t, c.rosterPath)}} {
		var hasTimedOut atomic.Bool
		silent := startFaultyUpstream(t, n, func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
			<-request.Context().Done()
			hasTimedOut.Store(true)
			return true
		})
		isPublished := make(chan struct{})
		fallback := startFaultyUpstream(t, n, func(*faultyUpstream, http.ResponseWriter, *http.Request) bool {
			time.Sleep(100 * time.Millisecond) // The first node's handler learns of the timeout meanwhile.
			if hasTimedOut.Load() {
				<-isPublished
			}
			return false
		})
		silent.startFault()
		fallback.startFault()
		options.Fallbacks = []*client.Client{newGoClient(t, &node{url: fallback.url, token: n.token})}
		first := newGoClient(t, &node{url: silent.url, token: n.token})
		var subscription *client.Subscription
		subscribed := make(chan error, 1)
		go func() {
			var err error
			subscription, err = first.Subscribe(t.Context(), options)
			subscribed <- err
		}()
		waitUntil(t, "the request to the first node has ended", hasTimedOut.Load)
		halt := n.publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
		close(isPublished)
		requireNoError(t, <-subscribed)
		checkEqual(t, "the position precedes the halt", subscription.GetPosition().After[halt.Sender] < uint64(halt.Sequence), true)
		subscription.Close()
	}
}

func TestRelativeStartOfAFeedExcludesTheWaitForANode(t *testing.T) {
	t.Parallel()
	const delay = 4 * time.Second
	n := startCluster(t, 1).nodes[0]
	n.publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	var requestTime atomic.Pointer[time.Time]
	slow := startFaultyUpstream(t, n, func(*faultyUpstream, http.ResponseWriter, *http.Request) bool {
		if requestTime.CompareAndSwap(nil, new(getTrueTime())) {
			time.Sleep(delay)
		}
		return false
	})
	slow.startFault()
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	runCommand(t, 0, "subscribe", "--url", slow.url, "--token-file", n.getPath("api-token"), "--from-time", "-10m", "--count", "1",
		"--cursor-file", cursorPath, "--allow-loss")
	if now := readFromTime(t, cursorPath).Add(10 * time.Minute); now.Sub(*requestTime.Load()) > delay/2 {
		t.Errorf("the relative time counts from %s, expected about %s", now, requestTime.Load())
	}
}

// The group's time differs from the host's clock, and a follower serves no time.
func TestRelativeStartOfAFeedCountsFromAFallbackWithTrustedTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	member := c.nodes[0]
	member.publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	follower := startFollower(t, c, "follower", member)
	cursorPath, startTime := filepath.Join(t.TempDir(), "cursor"), getTrueTime()
	runCommand(t, 0, member.addConnectionFlags(follower.addConnectionFlags(
		"subscribe", "--from-time", "-10m", "--count", "1", "--cursor-file", cursorPath, "--allow-loss")...)...)
	if now := readFromTime(t, cursorPath).Add(10 * time.Minute); now.Sub(startTime).Abs() > time.Minute {
		t.Errorf("the relative time counts from %s, expected about %s", now, startTime)
	}
}

func readFromTime(t *testing.T, cursorPath string) time.Time {
	t.Helper()
	var saved struct {
		FromTime time.Time `json:"from_time"`
	}
	requireNoError(t, json.Unmarshal(readFile(t, cursorPath), &saved))
	return saved.FromTime
}
