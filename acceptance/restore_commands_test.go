package acceptance

import (
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// runRestoreCommands runs those of the runbook for the stopped node n and its directory "backup". No command can replace data_dir itself.
func runRestoreCommands(t *testing.T, n *node) error {
	t.Helper()
	page, err := os.ReadFile("../docs/operations.md")
	requireNoError(t, err)
	commands := regexp.MustCompile("(?s)## Restore a backup\n.*?```sh\n(.*?)\nquorate status").FindSubmatch(page)[1]
	script := strings.NewReplacer("/backup/quorate", n.getPath("backup"), "/var/lib/quorate", n.getPath("data")).Replace(string(commands))
	before, err := os.Stat(n.getPath("data"))
	requireNoError(t, err)
	runErr := exec.Command("sh", "-c", "systemctl() { :; }; chown() { :; }\n"+script).Run()
	after, err := os.Stat(n.getPath("data"))
	requireNoError(t, err)
	checkEqual(t, "data_dir is the same directory, as a mount point must be", os.SameFile(before, after), true)
	return runErr
}

func TestRestoreCommandsKeepTheLastCopiesAndStopAtAnError(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1).nodes[0]
	record := n.publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	terminateNode(t, n)
	checkEqual(t, "the commands fail without a backup", runRestoreCommands(t, n) != nil, true)
	lastCopies := []string{"data/audit/day.jsonl", "data/unretained/epoch.export"}
	for _, name := range []string{"data/audit", "data/unretained"} {
		requireNoError(t, os.MkdirAll(n.getPath(name), 0o700))
	}
	requireNoError(t, os.WriteFile(n.getPath(lastCopies[0]), []byte("early"), 0o600))
	requireNoError(t, exec.Command("cp", "-a", n.getPath("data"), n.getPath("backup")).Run())
	for _, name := range lastCopies {
		requireNoError(t, os.WriteFile(n.getPath(name), []byte("early and late"), 0o600))
	}
	// A download sets the backup's file times. The file system's snapshot of data_dir must neither move nor count as a nested backup.
	requireNoError(t, os.Chtimes(n.getPath("backup/audit/day.jsonl"), time.Time{}, time.Now().Add(time.Hour)))
	requireNoError(t, exec.Command("cp", "-a", n.getPath("backup"), n.getPath("data/.snapshot")).Run())
	requireNoError(t, runRestoreCommands(t, n))
	checkEqual(t, "the snapshot's file", string(readFile(t, n.getPath("data/.snapshot/audit/day.jsonl"))), "early")
	startNodes(t, n)
	n.waitForRecords(t, record)
	for _, name := range lastCopies {
		content, err := os.ReadFile(n.getPath(name))
		requireNoError(t, err)
		checkEqual(t, name, string(content), "early and late")
	}
}

func TestNodeRefusesABackupInASubdirectory(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1).nodes[0]
	n.publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	terminateNode(t, n)
	requireNoError(t, os.Rename(n.getPath("data"), n.getPath("backup")))
	requireNoError(t, os.MkdirAll(n.getPath("data/lib"), 0o700))
	requireNoError(t, os.Rename(n.getPath("backup"), n.getPath("data/lib/quorate")))
	requireNoError(t, os.WriteFile(n.getPath("data/ORIGIN"), []byte("restored\n"), 0o600))
	checkCommandError(t, 2, "has another data directory at "+n.getPath("data/lib/quorate"), "node", "--config", n.getPath("config.toml"))
}
