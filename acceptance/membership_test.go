package acceptance

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestSubscriptionFromNowSkipsTheRecordsOfARemovedMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	n, removed := c.nodes[0], c.nodes[4]
	n.waitForRecords(t, removed.publishBulletin(t, object{"body": "old halt"}, http.StatusCreated))
	applyRoster(t, n, signSuccessor(t, n, listKeyDirectories(c.nodes[:4]...), "--remove", removed.name))
	waitForEpoch(t, 2, c.nodes[:4]...)

	var output strings.Builder
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	command := newCommand(t.Context(), t,
		n.addConnectionFlags("subscribe", "--json", "--from", "now", "--count", "1", "--allow-loss", "--cursor-file", cursorPath)...)
	command.Stdout, command.SysProcAttr = &output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(t, command.Start())
	waitUntil(t, "the command has a position", func() bool {
		_, err := os.Stat(cursorPath)
		return err == nil
	})
	expected := n.publishBulletin(t, object{"body": "new halt"}, http.StatusCreated)
	requireNoError(t, command.Wait())
	var printed record
	requireNoError(t, json.Unmarshal([]byte(output.String()), &printed))
	checkEqual(t, "first record", printed, expected)
}

func TestNodeThatMissedAnEpochDoesNotDenyAnAddedMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	added := newHost(t, "elm", "keygen", "--name", "elm", "--legal-name", "Elm plc")
	behind, others := c.nodes[3], append(slices.Clone(c.nodes[:3]), added)
	successor := signSuccessor(t, others[0], listKeyDirectories(others...), "--add", added.getPath("member.json"))
	killNodes(behind)
	added.installRoster(t, successor)
	startNodes(t, added)
	applyRoster(t, others[0], successor)
	waitForEpoch(t, 2, others...)
	published := added.publishBulletin(t, object{"body": "halt"}, http.StatusCreated)

	const item = `{"body": "resume", "refs": [{"sender": "NAME", "sequence": 1}]}`
	requests := []struct {
		path, body string
		// finalStatus is the answer for a name that no roster has.
		finalStatus int
	}{
		{"/v1/bulletins/NAME/1", "", http.StatusNotFound},
		{"/v1/bulletins/NAME/1/proof", "", http.StatusNotFound},
		{"/v1/bulletins?sender=NAME", "", http.StatusBadRequest},
		{"/v1/export?sender=NAME", "", http.StatusBadRequest},
		{"/v1/stream?after=NAME:1", "", http.StatusBadRequest},
		{"/v1/bulletins", item, http.StatusBadRequest},
		{"/v1/bulletins/batch", `{"bulletins": [` + item + `]}`, http.StatusBadRequest},
	}
	killNodes(others...)
	startNodes(t, behind)
	for _, request := range requests {
		result := behind.sendRequest(strings.ReplaceAll(request.path, "NAME", "elm"), strings.ReplaceAll(request.body, "NAME", "elm"))
		checkEqual(t, "status of "+request.path+" without a quorum", result.status, http.StatusServiceUnavailable)
	}
	startNodes(t, others...)
	behind.waitForRecords(t, published)
	for _, request := range requests {
		checkEqual(t, "status of "+request.path, behind.sendUntilAccepted(t, request.path, request.body).status, request.finalStatus)
	}
}
