package acceptance

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// blockLifetime is the documented default up to 100 members, and the longest prompt release.
const blockLifetime = 2 * time.Second

type reportedBulletin struct {
	record
	Release *interval
	Cutoff  string
}

// listCutoffVerdicts returns the rows of `quorate verify` on n's export.
func listCutoffVerdicts(t *testing.T, c *cluster, n *node, cutoff time.Time) (rows []reportedBulletin) {
	t.Helper()
	path := writeTemporaryFile(t, n.waitForSuccess(t, "/v1/export").body)
	output := runCommand(t, 0, "verify", "--roster", c.rosterPath, "--cutoff", cutoff.Format(timeLayout), "--json", "--list", path)
	lines := slices.Collect(strings.Lines(output))
	for _, line := range lines[:len(lines)-1] {
		var row reportedBulletin
		requireNoError(t, json.Unmarshal([]byte(line), &row))
		rows = append(rows, row)
	}
	return rows
}

// pauseSenderUnderLoad pauses sender and others, with publishes in flight, from before cutoff until more than blockLifetime after it.
func pauseSenderUnderLoad(t *testing.T, sender, observer *node, others ...*node) (cutoff time.Time) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var publishers sync.WaitGroup
	defer publishers.Wait()
	defer cancel()
	for range 8 {
		publishers.Go(func() {
			for ctx.Err() == nil {
				sender.sendRequest("/v1/bulletins", `{"body": "price"}`)
				sleepRandomly(ctx, time.Millisecond)
			}
		})
	}
	startedAt := time.Now()
	last := sender.publishBulletin(t, object{"body": "under load"}, http.StatusCreated)
	observer.waitForRecords(t, last)
	paused := append([]*node{sender}, others...)
	signalNodes(syscall.SIGSTOP, paused...)
	defer signalNodes(syscall.SIGCONT, paused...)
	if len(others) == 0 {
		cutoff = observer.publishBulletin(t, object{"body": "cutoff"}, http.StatusCreated).Interval.Latest.Time
	} else {
		// Without a quorum nothing gets a stamp. The margin covers the stamps that end after the pause has begun.
		const margin = 100 * time.Millisecond
		cutoff = last.Interval.Latest.Add(time.Since(startedAt) + margin)
	}
	time.Sleep(blockLifetime + time.Second)
	return cutoff
}

func TestSenderThatIsPausedAcrossTheCutoffReleasesLate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender, observer := c.nodes[3], c.nodes[1]
	earlyRecord := observer.publishBulletin(t, object{"body": "early"}, http.StatusCreated)
	hasLateRelease := func(others ...*node) bool {
		cutoff := pauseSenderUnderLoad(t, sender, observer, others...)
		waitUntilReady(t, c.nodes...)
		observer.waitForRecords(t, sender.publishBulletin(t, object{"body": "resumed"}, http.StatusCreated))
		rows := listCutoffVerdicts(t, c, observer, cutoff)
		for _, row := range rows {
			if row.reference == earlyRecord.reference {
				checkEqual(t, fmt.Sprint("verdict on ", row.record), row.Cutoff, "before")
			}
			if row.Cutoff == "before" && (row.Release == nil || row.Release.Latest.After(cutoff.Add(blockLifetime))) {
				t.Fatalf("%v is before the cutoff %v with release %v", row.record, cutoff, row.Release)
			}
		}
		return slices.ContainsFunc(rows, func(row reportedBulletin) bool {
			return row.Sender == sender.name && row.Cutoff == "late_release"
		})
	}
	// The others finish the links of a paused sender, so only the loss of the quorum must delay
	// a release. Such a pause can miss the span between a link's echo and its confirmation.
	hasLateRelease()
	waitUntil(t, "a pause causes a late release", func() bool { return hasLateRelease(c.nodes[2]) })
}
