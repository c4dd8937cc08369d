package acceptance

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
)

// replayRoster serves roster, and passes off the attestations of epoch 2 as those of any epoch.
func replayRoster(roster []byte) upstreamFault {
	return func(_ *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/roster" {
			_, _ = response.Write(roster)
			return true
		} else if strings.HasSuffix(request.URL.Path, "/attestation") {
			changeParameter(request, "epoch", func(string) string { return "2" })
		}
		return false
	}
}

func withholdClosedEpoch(u *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
	return request.URL.Query().Get("epoch") == "1" && withholdFirstSender(u, response, request)
}

func TestUpstreamCannotHideAnEpochOrARecovery(t *testing.T) {
	t.Parallel()
	for name, isRecovery := range map[string]bool{"epoch": false, "recovery": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 4)
			sender := c.nodes[0]
			var upstreams []*faultyUpstream
			var followers []*node
			for index, fault := range []upstreamFault{replayRoster(readFile(t, c.rosterPath)), withholdClosedEpoch} {
				combined := func(u *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
					return withholdClosedEpoch(u, response, request) || fault(u, response, request)
				}
				upstreams = append(upstreams, startFaultyUpstream(t, c.nodes[1], combined))
				followers = append(followers, startFollower(t, c, fmt.Sprint("follower-", index), upstreams[index].node))
				upstreams[index].startFault()
			}
			halt := sender.publishBulletin(t, object{"headers": object{"key": "XYZ"}, "body": "halt"}, http.StatusCreated)
			if isRecovery {
				c.nodes[1].waitForRecords(t, halt)
				restoreNodes(t, backUpNodes(t, c.nodes...), c.nodes...)
				startNodes(t, c.nodes...)
			} else {
				applyRoster(t, sender, signSuccessor(t, sender, listKeyDirectories(c.nodes...), "--window-bytes", "4194304"))
			}
			waitForEpoch(t, 2, c.nodes...)
			resume := c.nodes[2].publishBulletin(t, object{"headers": object{"key": "XYZ"}, "body": "resume"}, http.StatusCreated)
			page := decodeResponse[recordList](t, sender.waitForSuccess(t, "/v1/bulletins?order=time_desc&limit=1"), http.StatusOK)
			for index, n := range followers {
				for _, path := range []string{
					halt.getPath(), resume.getPath(), "/v1/bulletins?latest_per_key=true", "/v1/export", "/readyz",
					"/v1/bulletins?order=time_desc&page_token=" + page.NextPageToken,
				} {
					checkProblem(t, n.sendRequest(path, ""), http.StatusServiceUnavailable, "no_quorum", "catching_up")
				}
				checkEqual(t, "live", n.isLive(t.Context()), false)
				upstreams[index].isFaulty.Store(false)
				n.openStream(t, "from=start").checkRecords(t, "stream of "+n.name, halt, resume)
			}
		})
	}
}

func TestFollowerTakesNothingFromAnotherCluster(t *testing.T) {
	t.Parallel()
	c, other := startCluster(t, 4), startCluster(t, 4)
	applyRoster(t, other.nodes[0], signSuccessor(t, other.nodes[0], listKeyDirectories(other.nodes...), "--window-bytes", "4194304"))
	foreign := other.nodes[0].publishBulletin(t, object{"body": "foreign"}, http.StatusCreated)
	n := newFollower(t, c, "follower", other.nodes[0])
	startNodes(t, n)
	n.waitForProblem(t, "upstream_failed")
	checkEqual(t, "the status names the cause", strings.Contains(string(n.sendRequest("/v1/status", "").body), "another cluster"), true)
	checkProblem(t, n.sendRequest(foreign.getPath(), ""), http.StatusServiceUnavailable, "no_quorum", "catching_up")
}

// The standby has missed the primary's last bulletins, in an epoch that began after its own start.
func TestStaleStandbyReusesNoSequenceInALaterEpoch(t *testing.T) {
	t.Parallel()
	for name, isRecovery := range map[string]bool{"epoch": false, "recovery": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 4)
			primary := c.nodes[0]
			standby := newFollower(t, c, "standby", c.nodes[1:]...)
			standby.flags = []string{"--standby-for", primary.name}
			startNodes(t, standby)
			content := object{"id": "first epoch", "body": "x"}
			first := primary.publishBulletin(t, content, http.StatusCreated)
			standby.waitForRecords(t, first)
			if isRecovery {
				backupPaths := backUpNodes(t, c.nodes...)
				standby.waitForRecords(t, primary.publishBulletin(t, object{"id": "lost", "body": "x"}, http.StatusCreated))
				restoreNodes(t, backupPaths, c.nodes...)
				startNodes(t, c.nodes...)
			} else {
				applyRoster(t, primary, signSuccessor(t, primary, listKeyDirectories(c.nodes...), "--window-bytes", "4194304"))
			}
			waitForEpoch(t, 2, c.nodes...)
			standby.waitForRecords(t, primary.publishBulletin(t, object{"body": "copied"}, http.StatusCreated))
			killNodes(standby)
			missedContent := object{"id": "missed", "body": "x"}
			missed := primary.publishBulletin(t, missedContent, http.StatusCreated)
			killNodes(primary)

			requireNoError(t, os.WriteFile(standby.getPath("node.key"), readFile(t, primary.getPath("node.key")), 0o600))
			apiSetting, _, _ := strings.Cut(string(readFile(t, standby.getPath("config.toml"))), "\n")
			requireNoError(t, os.WriteFile(standby.getPath("config.toml"), []byte(apiSetting), 0o600))
			runCommand(t, 0, "roster", "set-address", standby.getPath("roster.json"), primary.name, formatAddress(findBasePort(t, 1)))
			standby.flags = []string{"--time-source", "ntp://" + primary.source.connection.LocalAddr().String()}
			startNodes(t, standby)
			checkEqual(t, "repeated id of the missed bulletin", standby.publishBulletin(t, missedContent, http.StatusOK), missed)
			checkEqual(t, "repeated id of epoch 1", standby.publishBulletin(t, content, http.StatusOK), first)
			next := standby.publishBulletin(t, object{"id": "lost", "body": "x"}, http.StatusCreated)
			checkEqual(t, "next sequence", next.Sequence, missed.Sequence+1)
			waitUntil(t, "the margin is whole", func() bool { return getFaultMargin(t, c.nodes[1]) == c.faultBound })
		})
	}
}

// The group restores old backups, and then newer ones. The upstream replays the first recovery, which has lost a retained bulletin.
func TestUpstreamCannotReplayARolledBackRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	oldPaths := backUpNodes(t, c.nodes...)
	halt := c.nodes[0].publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	c.nodes[1].waitForRecords(t, halt)
	newPaths := backUpNodes(t, c.nodes...)
	restoreGroup := func(backupPaths []string) {
		restoreNodes(t, backupPaths, c.nodes...)
		startNodes(t, c.nodes...)
		waitForEpoch(t, 2, c.nodes...)
	}
	var replay upstreamFault
	u := startFaultyUpstream(t, c.nodes[1], func(u *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		return replay(u, response, request)
	})
	witness := startFollower(t, c, "witness", u.node)
	restoreGroup(oldPaths)
	waitForEpoch(t, 2, witness)
	checkProblem(t, witness.sendUntilAccepted(t, halt.getPath(), ""), http.StatusGone, "not_stored")
	for feed := witness.openStream(t, "from=start"); len(feed.readLine(t).Progress.Lost) == 0; {
		t.Log("the follower has not yet reported the loss")
	}
	terminateNode(t, witness)
	replay = replayRoster(c.nodes[1].waitForSuccess(t, "/v1/roster").body)
	u.startFault()
	restoreGroup(newPaths)
	c.nodes[1].waitForRecords(t, halt)

	followers := []*node{witness, newFollower(t, c, "new", u.node)}
	startNodes(t, followers...)
	for _, n := range followers {
		n.waitForProblem(t, "upstream_failed")
		checkProblem(t, n.sendRequest(halt.getPath(), ""), http.StatusServiceUnavailable, "no_quorum", "catching_up")
		feed := n.openStream(t, "from=start")
		for range 3 {
			checkEqual(t, "count of senders with a loss at "+n.name, len(feed.readLine(t).Progress.Lost), 0)
		}
	}
	u.isFaulty.Store(false)
	for _, n := range followers {
		n.waitForRecords(t, halt)
	}
}
