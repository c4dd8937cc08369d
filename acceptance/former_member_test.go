package acceptance

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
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
		n.addConnectionFlags("subscribe", "--json", "--from", "now", "--count", "1", "--cursor-file", cursorPath)...)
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
