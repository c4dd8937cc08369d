package acceptance

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
)

// publishLargeBulletins publishes count bulletins at n, of which a frame holds 4.
func publishLargeBulletins(t *testing.T, n *node, count int) (records []record) {
	t.Helper()
	for range count {
		records = append(records, n.publishBulletin(t, object{"body": strings.Repeat("x", 250<<10)}, http.StatusCreated))
	}
	return records
}

// hideEndorsements makes the reader trace its links.
func hideEndorsements(request *http.Request) {
	request.URL.Path = strings.Replace(request.URL.Path, "/endorsement", "/unknown", 1)
}

func stallEntries(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
	isTrace := strings.HasSuffix(request.URL.Path, "/entries")
	if isTrace {
		<-request.Context().Done()
	}
	return isTrace
}

// No trace advances, as with an endless epoch in a slow bucket. One of the four members is down.
func TestReadersCatchUpByEndorsementsWithoutATrace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	options := client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}
	expected := publishLargeBulletins(t, c.nodes[0], 9)
	applyRoster(t, c.nodes[0], signSuccessor(t, c.nodes[0], listKeyDirectories(c.nodes...), "--window-bytes", "4194304"))
	waitForEpoch(t, 2, c.nodes...)
	expected = append(expected, publishLargeBulletins(t, c.nodes[2], 9)...)
	killNodes(c.nodes[3])
	source := c.nodes[1]
	for _, name := range []string{"follower", "downstream"} {
		stalling := startFaultyUpstream(t, source, stallEntries)
		stalling.startFault()
		openGoFeed(t, options, stalling.node).checkRecords(t, expected...)
		source = startFollower(t, c, name, stalling.node)
		source.waitForRecords(t, expected...)
	}
}

// The upstream has the group endorse its genuine link at the height of the discarded one.
func TestEndorsementOfAnotherLinkProvesNoDiscardedBranch(t *testing.T) {
	t.Parallel()
	c, _, frame := discardFirstRun(t, nil)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	records := publishLargeBulletins(t, c.nodes[0], 2)
	genuine, err := newGoClient(t, c.nodes[0]).GetRecord(t.Context(), c.nodes[0].name, 1)
	requireNoError(t, err)
	stamps := fmt.Sprintf("%d,,,", int64(genuine.Interval.Latest))
	c.nodes[1].waitForSuccess(t, "/v1/evidence/endorsement?epoch=1&heights=2,,,&nonce="+strings.Repeat("0", 64)+"&stamps="+stamps)
	forging := startFaultyUpstream(t, c.nodes[1], func(_ *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		changeParameter(request, "stamps", func(string) string { return stamps })
		isForged := strings.HasSuffix(request.URL.Path, "/links")
		if isForged {
			_, _ = response.Write(frame)
		}
		return isForged
	})
	forging.startFault()
	openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, forging.node, c.nodes[0]).checkRecords(t, records...)
}

// The upstream answers as one of the fourth release does, which a rolling upgrade leaves running.
func TestReadersCatchUpFromAnUpstreamWithoutReadyEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	expected := publishLargeBulletins(t, c.nodes[0], 13)
	expected = append(expected, publishInOrder(t, c.nodes[1], object{"body": "halt"}))
	released := startFaultyUpstream(t, c.nodes[1], func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
		request.URL.Path = strings.Replace(request.URL.Path, "/entries", "/unknown", 1)
		hideEndorsements(request)
		return false
	})
	released.startFault()
	openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, released.node).checkRecords(t, expected...)
	startFollower(t, c, "follower", released.node).waitForRecords(t, expected...)
}

// A turn of the honest node has two replies of 3 ready entries, so the trace takes several. The faulty one claims the newest link's height.
func TestFalseHeightDropsNoTraceOfAVerifiedFeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	records := publishLargeBulletins(t, c.nodes[0], 14)
	var replyCount, laterCount atomic.Int32
	honest := startFaultyUpstream(t, c.nodes[1], func(_ *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		if hideEndorsements(request); strings.HasSuffix(request.URL.Path, "/attestation") {
			replyCount.Store(0)
		} else if last, isTrace := strings.CutSuffix(request.URL.Query().Get("last"), ",0,0,0"); isTrace {
			height, _ := strconv.Atoi(last)
			changeParameter(request, "first", func(string) string { return fmt.Sprintf("%d,0,0,0", max(height-2, 1)) })
			replyCount.Add(1)
		}
		if replyCount.Load() > 2 && strings.HasPrefix(request.URL.Path, "/v1/evidence/") {
			response.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		return false
	})
	faulty := startFaultyUpstream(t, c.nodes[0], func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/attestation") &&
			c.nodes[0].sendRequest("/v1/bulletins", `{"body":"later"}`).status == http.StatusCreated {
			laterCount.Add(1)
		}
		hideEndorsements(request)
		changeParameter(request, "sequences", func(string) string { return fmt.Sprintf("%d,,,", len(records)+int(laterCount.Load())) })
		return false
	})
	honest.startFault()
	faulty.startFault()
	options := client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}
	options.Position.After = client.Sequences{"node-0": 1}
	openGoFeed(t, options, honest.node, faulty.node).checkRecords(t, records[1])
}
