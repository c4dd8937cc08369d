package acceptance

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Opening entries precede each sender's first bulletin of an epoch, and follow the last one of a sender that has restarted.
func TestOneExportProvesAPeriodAcrossEpochs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	restarted, exporter := c.nodes[0], c.nodes[1]
	first := restarted.publishBulletin(t, object{"body": "first epoch"}, http.StatusCreated)
	killNodes(restarted)
	startNodes(t, restarted)
	waitUntilReady(t, c.nodes...)
	applyRoster(t, exporter, signSuccessor(t, exporter, listKeyDirectories(c.nodes...), "--window-bytes", "4194304"))
	waitForEpoch(t, 2, c.nodes...)
	waitUntilReady(t, c.nodes...)
	last, path := exporter.publishBulletin(t, object{"body": "second epoch"}, http.StatusCreated), filepath.Join(t.TempDir(), "all.export")
	runCommand(t, 0, exporter.addConnectionFlags("export", "--prove-complete", "--output", path)...)
	output := runCommand(t, 0, "verify", "--roster", c.rosterPath, "--require-complete", "--list", "--json", path,
		"--from-time", first.Interval.Earliest.Add(-time.Hour).Format(time.RFC3339Nano),
		"--to-time", last.Interval.Earliest.Format(time.RFC3339Nano))
	checkEqual(t, "the output has both digests", strings.Contains(output, first.Digest) && strings.Contains(output, last.Digest), true)
}
