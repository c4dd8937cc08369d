package acceptance

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
)

// waitForAction waits for a problem with code that names only member, and whose action contains text.
func (n *node) waitForAction(t *testing.T, code, member, text string) {
	t.Helper()
	waitUntil(t, n.name+" reports "+code+" with the action "+text, func() bool {
		status := decodeResponse[struct{ Problems []client.Diagnosis }](t, n.waitForSuccess(t, "/v1/status"), http.StatusOK)
		return slices.ContainsFunc(status.Problems, func(problem client.Diagnosis) bool {
			return problem.Code == code && slices.Equal(problem.Members, []string{member}) && strings.Contains(problem.Action, text)
		})
	})
}

func TestRestoredNodeNamesTheSettingThatEndsItsWaitForAnAbsentMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	restored, running := c.nodes[0], c.nodes[:3]
	first := restored.publishBulletin(t, object{"body": "first"}, http.StatusCreated)
	backupPaths := backUpNodes(t, restored)
	killNodes(c.nodes[3])
	second := restored.publishBulletin(t, object{"body": "second"}, http.StatusCreated)
	restoreNodes(t, backupPaths, restored)
	startNodes(t, restored)
	restored.waitForAction(t, "awaiting_backups", "node-3", `set restore_without = ["node-3"] and restart`)

	restored.flags = append(restored.flags, "--restore-without", "node-3")
	restoreNodes(t, backupPaths, restored)
	startNodes(t, restored)
	waitUntilReady(t, running...)
	restored.waitForRecords(t, first, second)
	if third := restored.publishBulletin(t, object{"body": "third"}, http.StatusCreated); third.Sequence != second.Sequence+1 {
		t.Errorf("the sequence is %d, expected %d without a gap", third.Sequence, second.Sequence+1)
	}
}
