package acceptance

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// exportReport is part of the output of `quorate verify --json`.
type exportReport struct {
	Proven *struct {
		After       *timestamp
		DeliveredBy timestamp `json:"delivered_by"`
		ReleasedBy  timestamp `json:"released_by"`
	} `json:"proven_complete"`
	BulletinCount int `json:"bulletin_count"`
}

// exportAndVerify exports from n with flags, and requires that the file proves itself complete.
func exportAndVerify(t *testing.T, c *cluster, n *node, flags ...string) exportReport {
	t.Helper()
	path := filepath.Join(t.TempDir(), "export")
	waitUntil(t, n.name+" is live and exports", func() bool {
		exitCode, _, stderr := captureCommand(
			t,
			append([]string{"export", "--config", n.getPath("config.toml"), "--output", path}, flags...)...)
		if exitCode != 0 {
			t.Log(stderr)
		}
		return exitCode == 0
	})
	var summary struct{ Export exportReport }
	requireNoError(
		t,
		json.Unmarshal([]byte(runCommand(t, 0, "verify", "--roster", c.rosterPath, "--require-complete", "--json", path)), &summary),
	)
	return summary.Export
}

func TestExportProvesItsCompletenessUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	killNodes(c.nodes[:c.faultBound]...)
	var publishers sync.WaitGroup
	isDone := make(chan struct{})
	defer publishers.Wait()
	defer close(isDone)
	for _, n := range c.nodes[3:] {
		publishers.Go(func() {
			for {
				select {
				case <-isDone:
					return
				default:
					n.sendRequest("/v1/bulletins", `{"body":"load"}`)
				}
			}
		})
	}
	for _, exporter := range c.nodes[c.faultBound:] {
		c.nodes[2].publishBulletin(t, object{"body": "x"}, http.StatusCreated)
		requestTime := getTrueTime()
		if proven := exportAndVerify(t, c, exporter).Proven; proven.After != nil || proven.DeliveredBy.Before(requestTime) {
			t.Errorf("%s proves %+v, expected all bulletins through %s", exporter.name, proven, formatTime(requestTime))
		}
	}
	path := filepath.Join(t.TempDir(), "export")
	requireNoError(t, os.WriteFile(path, c.nodes[3].waitForSuccess(t, "/v1/export?sender=node-3").body, 0o600))
	runCommand(t, 0, "verify", "--roster", c.rosterPath, path)
	runCommand(t, 1, "verify", "--roster", c.rosterPath, "--require-complete", path)
}

func TestStoredCheckpointsProveAPastRangeAfterARestartAndAWipe(t *testing.T) {
	t.Parallel()
	c := initCluster(t, 4)
	// The sources reach a whole minute, and so the next checkpoint, 20 s from now.
	offset := time.Minute - getTrueTime().Sub(getTrueTime().Truncate(time.Minute)) + 40*time.Second
	for _, n := range c.nodes {
		n.source.offset.Add(int64(offset))
	}
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	n := c.nodes[0]
	n.publishBulletin(t, object{"body": "before"}, http.StatusCreated)
	// An export without a quorum's help ends at the last stored checkpoint.
	waitForStoredCheckpoint := func(after time.Time) (deliveredBy time.Time) {
		waitUntil(t, "a later checkpoint is stored", func() bool {
			reply, err := n.openRequest(t.Context(), "/v1/export?allow_stale=true", "")
			requireNoError(t, err)
			defer reply.Body.Close()
			_, _ = io.Copy(io.Discard, reply.Body) // Only the header matters.
			deliveredBy, _ = time.Parse(timeLayout, reply.Header.Get("Quorate-Proven-Through"))
			n.publishBulletin(t, object{"body": "filler"}, http.StatusCreated)
			return deliveredBy.After(after)
		})
		return deliveredBy
	}
	const checkpointWidth = 5 * time.Second
	start := waitForStoredCheckpoint(time.Time{}).Add(checkpointWidth)
	end := waitForStoredCheckpoint(start.Add(checkpointWidth)).Add(-checkpointWidth)
	total := n.publishBulletin(t, object{"body": "after"}, http.StatusCreated).Sequence
	maxCount := total - 2
	for _, isWiped := range []bool{false, true} {
		if killNodes(n); isWiped {
			replaceData(t, n, "")
			maxCount++ // An empty node may collect its own checkpoint of the last minute, which covers the last bulletin.
		}
		startNodes(t, n)
		waitUntilReady(t, n)

		report := exportAndVerify(t, c, n,
			"--from-time", start.Format(timeLayout), "--to-time", end.Format(timeLayout), "--prove-complete")
		if proven := report.Proven; proven.After == nil || proven.After.After(start) || proven.ReleasedBy.Before(end) ||
			report.BulletinCount > maxCount {
			t.Errorf("report is %+v with %+v, expected a period around %s to %s with at most %d bulletins",
				report, proven, formatTime(start), formatTime(end), maxCount)
		}
	}
}
