package acceptance

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"
)

func TestProvenExportCoversACutoffAtItsEnd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	published, path := c.nodes[0].publishBulletin(t, object{"body": "halt"}, http.StatusCreated), filepath.Join(t.TempDir(), "day.export")
	cutoff := published.Interval.Latest.UTC().Format(time.RFC3339Nano)
	runCommand(t, 0, c.nodes[1].addConnectionFlags("export", "--prove-complete", "--to-time", cutoff, "--output", path)...)
	runCommand(t, 0, "verify", "--roster", c.rosterPath, "--require-complete", "--cutoff", cutoff, path)
}
