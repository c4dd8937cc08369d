package acceptance

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testauthority"
)

func TestLocalLinksStayWhileTheBucketGivesFalseAnswers(t *testing.T) {
	t.Parallel()
	server, c, records := startClusterWithBucket(t)
	n := c.nodes[0]

	// Each fault answers with status to the requests that isAffected selects.
	for index, fault := range []struct {
		status     int
		isAffected func(request *http.Request) bool
	}{
		{http.StatusOK, func(request *http.Request) bool {
			return request.Method == http.MethodPut && filepath.Ext(request.URL.Path) == ".export"
		}},
		{http.StatusNotFound, func(*http.Request) bool { return true }},
		{http.StatusNotFound, func(request *http.Request) bool { return filepath.Ext(request.URL.Path) == ".export" }},
		{http.StatusOK, func(*http.Request) bool { return true }},
	} {
		var answerCount atomic.Int64
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
			if !fault.isAffected(request) {
				forward.ServeHTTP(writer, request)
				return
			}
			_, _ = io.Copy(io.Discard, request.Body)
			answerCount.Add(1)
			writer.WriteHeader(fault.status)
		})
		records = append(records, publishLinks(t, fmt.Sprint("fault", index, "-"), 2, c.nodes...)...)
		firstCount := answerCount.Load()
		waitUntil(t, "the node has repeated a request", func() bool { return answerCount.Load() >= firstCount+3 })
		checkEqual(t, fmt.Sprint("the node has local links in fault ", index), hasLocalLinks(t, n), true)
		server.SetFault(nil)
		waitUntilInBucket(t, n)
	}
	checkEqual(t, "tombstones", len(server.ListKeys(t, ".superseded")), 0)
	killNodes(c.nodes[1:]...)
	n.waitForRecords(t, records...)
}

func TestTokensOfAnArchiveSurviveItsAdoption(t *testing.T) {
	t.Parallel()
	authority, c := testauthority.Start(t, testauthority.Options{}), initCluster(t, 4)
	n := c.nodes[0]
	enableRetention(t, n)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	records := publishLinks(t, "old", 3, c.nodes...)
	n.waitForRecords(t, records...)
	waitUntilMoved(t, n)
	verifyArchive := func() (exitCode int, output string) {
		exitCode, output, _ = captureCommand(t, "verify", "--roster", c.rosterPath, "--timestamp-ca", authority.RootPath,
			"--list", "--json", "--require-complete",
			"--from-time", records[0].Interval.Earliest.Add(-time.Hour).Format(timeLayout),
			"--to-time", records[len(records)-1].Interval.Latest.Add(time.Minute).Format(timeLayout), n.getPath("archive"))
		return exitCode, output
	}
	renewAndVerify := func() bool {
		n.waitForSuccess(t, "/v1/export?prove_complete=true&withhold_bodies=true")
		runCommand(t, 0, "renew", "--timestamp-url", authority.URL, "--timestamp-ca", authority.RootPath, n.getPath("archive"))
		exitCode, output := verifyArchive()
		return exitCode == 0 && strings.Contains(output, records[0].Digest)
	}
	restartAfter(t, c, 3*time.Hour)
	waitUntil(t, "tokens cover the period", renewAndVerify)

	wipeNode(t, c, n)
	waitUntilReady(t, n)
	waitUntilMoved(t, n)
	checkFullHistory(t, c, n, records)
	checkEqual(t, "the node has adopted files", len(listMatches(t, n.getPath("archive/*/*/*.export@*"))) > 0, true)
	if exitCode, output := verifyArchive(); exitCode != 0 {
		t.Errorf("exit code is %d after the adoption, expected 0: %s", exitCode, output)
	}
	requireNoError(t, os.RemoveAll(n.getPath("archive/quorate.timestamps")))
	exitCode, _ := verifyArchive()
	checkEqual(t, "exit code without the tokens", exitCode, 1)
}
