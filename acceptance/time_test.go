package acceptance

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
)

type round struct {
	ID string
	interval
	Readings []struct {
		interval
		Member, Signature string
		Counted           bool
	}
}

type timeAnswer struct {
	interval
	Round round
}

// recomputeRound applies the documented rule by brute force, and returns the highest coverage of any point too.
func recomputeRound(r round, faultBound int) (result interval, maxCoverage int) {
	var counted []interval
	var endpoints, covered []time.Time
	for _, reading := range r.Readings {
		if reading.Counted {
			counted, endpoints = append(counted, reading.interval), append(endpoints, reading.Earliest.Time, reading.Latest.Time)
		}
	}
	for _, point := range endpoints {
		coverage := len(slices.DeleteFunc(slices.Clone(counted), func(i interval) bool { return !i.overlapsRange(point, point) }))
		maxCoverage = max(maxCoverage, coverage)
		if coverage >= len(counted)-faultBound {
			covered = append(covered, point)
		}
	}
	if len(covered) == 0 {
		return interval{}, maxCoverage
	}
	return interval{
		timestamp{slices.MinFunc(covered, time.Time.Compare)}, timestamp{slices.MaxFunc(covered, time.Time.Compare)},
	}, maxCoverage
}

// checkFreshTime checks one fresh answer of each node, and the round behind it.
func checkFreshTime(t *testing.T, c *cluster, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		result := n.sendUntilAccepted(t, "/v1/time?fresh=true", "")
		answer := decodeResponse[timeAnswer](t, result, http.StatusOK)
		if !answer.overlapsRange(result.sendTime, result.receiveTime) || !answer.Round.overlapsRange(result.sendTime, result.receiveTime) {
			t.Errorf("%v: expected the interval and its round to overlap [%v, %v]", result, result.sendTime, result.receiveTime)
		}
		detail := decodeResponse[round](t, n.sendRequest("/v1/time/rounds/"+url.PathEscape(answer.Round.ID), ""), http.StatusOK)
		expected, maxCoverage := recomputeRound(detail, c.faultBound)
		checkEqual(t, "round of /v1/time", answer.Round.interval, expected)
		checkEqual(t, "round of /v1/time/rounds", detail.interval, expected)
		checkEqual(t, "some point has n-f readings", maxCoverage >= len(c.nodes)-c.faultBound, true)
	}
}

// checkRefusalAfter requires that requests sent later than delay from now are refused.
func checkRefusalAfter(t *testing.T, delay time.Duration, nodes ...*node) {
	t.Helper()
	for deadline := getTrueTime().Add(delay); getTrueTime().Before(deadline); time.Sleep(10 * time.Millisecond) {
		result := nodes[0].sendRequest("/v1/time", "")
		if result.status == http.StatusOK &&
			!decodeResponse[timeAnswer](t, result, http.StatusOK).overlapsRange(result.sendTime, result.receiveTime) {
			t.Fatalf("%v: true time is in [%v, %v]", result, result.sendTime, result.receiveTime)
		}
	}
	for _, n := range nodes {
		checkProblem(t, n.sendRequest("/v1/time", ""), http.StatusServiceUnavailable, "time_unavailable")
		checkProblem(t, n.sendRequest("/v1/bulletins", `{"body":"refused"}`),
			http.StatusServiceUnavailable, "no_quorum", "time_unavailable")
		checkEqual(t, "/readyz status", n.sendRequest("/readyz", "").status, http.StatusServiceUnavailable)
	}
}

func TestTimeIsCorrectOrRefusedWhenSourcesFail(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	checkFreshTime(t, c, c.nodes...)
	for _, offset := range []time.Duration{700 * time.Microsecond, 24 * time.Hour} {
		c.nodes[0].source.offset.Store(int64(offset))
		c.nodes[1].source.offset.Store(int64(offset))
		time.Sleep(2 * pollInterval)
		checkFreshTime(t, c, c.nodes...)
	}
	waitUntil(t, "two bad sources use the fault margin", func() bool { return getFaultMargin(t, c.nodes[6]) == 0 })
	sendTime := getTrueTime()
	published := c.nodes[0].publishBulletin(t, object{"body": "x"}, http.StatusCreated)
	checkEqual(t, "overlap with the request", published.Interval.overlapsRange(sendTime, getTrueTime()), true)

	c.nodes[2].source.isSilent.Store(true)
	checkRefusalAfter(t, maxRoundAge+2*pollInterval, c.nodes...)
	c.nodes[2].source.isSilent.Store(false)
	waitUntilReady(t, c.nodes...)
	for _, offset := range []time.Duration{-time.Hour, 0} {
		for _, n := range c.nodes {
			n.source.offset.Store(int64(offset))
		}
		if offset != 0 {
			checkRefusalAfter(t, maxRoundAge+2*pollInterval, c.nodes...)
		}
	}
	checkFreshTime(t, c, c.nodes...)
	waitUntil(t, "the fault margin is restored", func() bool { return getFaultMargin(t, c.nodes[6]) == 2 })
}

func TestArchiveFromTheFutureNeedsOperatorOverride(t *testing.T) {
	t.Parallel()
	c := initCluster(t, 4)
	restartWithOffset := func(offset time.Duration, flags ...string) {
		killNodes(c.nodes...)
		for _, n := range c.nodes {
			n.source.offset.Store(int64(offset))
			n.flags = append(n.flags, flags...)
		}
		startNodes(t, c.nodes...)
	}
	restartWithOffset(24 * time.Hour)
	future := publishAlternately(t, c, 1)
	restartWithOffset(0)
	checkRefusalAfter(t, maxRoundAge, c.nodes...)

	restartWithOffset(0, "--ignore-archived-time")
	checkRefusalAfter(t, maxRoundAge, c.nodes...)
	for _, n := range c.nodes {
		runCommand(t, 0, "time", "reset", "--config", n.getPath("config.toml"))
	}
	sendTime := getTrueTime()
	published := c.nodes[0].publishBulletin(t, object{"body": "x"}, http.StatusCreated)
	checkEqual(t, "overlap with the request", published.Interval.overlapsRange(sendTime, getTrueTime()), true)
	c.nodes[1].waitForRecords(t, future[0], published)
	checkEqual(t, "the log names the setting",
		strings.Contains(string(readFile(t, c.nodes[0].directory+".log")), "ignore_archived_time disables"), true)
}

// A repair of sources that were wrong from the start looks like a jump of all of them.
func TestCommonJumpIsRefusedUntilTimeReset(t *testing.T) {
	t.Parallel()
	c := initCluster(t, 4)
	setOffsets := func(offset time.Duration) {
		for _, n := range c.nodes {
			n.source.offset.Store(int64(offset))
		}
	}
	setOffsets(-time.Hour)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	setOffsets(0)
	killNodes(c.nodes...)
	startNodes(t, c.nodes...)
	checkRefusalAfter(t, 2*maxRoundAge, c.nodes...)

	checkProblem(t, c.nodes[0].sendRequest("/v1/time/reset", `{"all":true}`), http.StatusBadRequest, "invalid_request")
	for _, n := range c.nodes {
		runCommand(t, 0, "time", "reset", "--config", n.getPath("config.toml"))
	}
	killNodes(c.nodes[:2]...)
	startNodes(t, c.nodes[:2]...)
	waitUntilReady(t, c.nodes...)
	checkFreshTime(t, c, c.nodes...)
}

func TestRoundStaysAvailableForOneMinute(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n := c.nodes[0]
	first := n.sendUntilAccepted(t, "/v1/time", "")
	path := "/v1/time/rounds/" + url.PathEscape(decodeResponse[timeAnswer](t, first, http.StatusOK).Round.ID)
	for ; ; time.Sleep(20 * time.Millisecond) {
		n.sendRequest("/v1/time?fresh=true", "") // later rounds must not displace the first
		result := n.sendRequest(path, "")
		if result.receiveTime.Sub(first.sendTime) >= time.Minute {
			return
		}
		decodeResponse[round](t, result, http.StatusOK)
	}
}

func TestRefusalStartsWithinMaxRoundAgeOfQuorumLoss(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 5, 7} {
		t.Run(fmt.Sprint(nodeCount, "-nodes"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, nodeCount)
			n, isolated := c.nodes[nodeCount-1], c.nodes[nodeCount-c.quorumSize]
			feed := n.openStream(t, "from=now")
			waitUntil(t, "fault_margin is f", func() bool { return getFaultMargin(t, n) == c.faultBound })
			killNodes(c.nodes[:nodeCount-c.quorumSize]...)
			feed.checkRecords(t, "record of an exact quorum", n.publishBulletin(t, object{"body": "x"}, http.StatusCreated))
			waitUntil(t, "fault_margin is 0", func() bool { return getFaultMargin(t, n) == 0 })

			isolated.link.isStalled.Store(true)
			checkRefusalAfter(t, maxRoundAge, c.nodes[nodeCount-c.quorumSize:]...)
			checkEqual(t, "live", *n.openStream(t, "from=now").readLine(t).Progress.Live, false)
			checkProblem(t, n.sendRequest("/v1/bulletins/"+n.name+"/2", ""), http.StatusServiceUnavailable, "no_quorum", "catching_up")
			checkProblem(t, n.sendRequest("/v1/bulletins/"+n.name+"/2?allow_stale=true", ""), http.StatusNotFound, "not_delivered")
			waitUntil(t, "the refusal is no_quorum", func() bool {
				return n.sendRequest("/v1/bulletins", `{"body":"refused"}`).code == "no_quorum"
			})

			isolated.link.isStalled.Store(false)
			checkFreshTime(t, c, n, isolated)
			feed.checkRecords(t, "record after the refusals", n.publishBulletin(t, object{"body": "y"}, http.StatusCreated))
		})
	}
}
