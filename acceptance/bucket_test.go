package acceptance

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/s3server"
)

// enableBucket gives n a prefix of its own.
func enableBucket(t *testing.T, server *s3server.Server, n *node) {
	t.Helper()
	url := server.Settings.URL + "/" + n.name
	flags := []string{"--archive-endpoint", server.Settings.Endpoint, "--archive-credentials-file", server.Settings.CredentialsFile}
	n.flags = append(append(n.flags, flags...), "--archive-url", url, "--archive-period", "1s", "--local-retention", "1s")
	checkArguments := append([]string{"node", "--config", n.getPath("config.toml"), "--check"}, n.flags...)
	runCommand(t, 1, checkArguments...)
	runCommand(t, 0, append([]string{"archive", "init", url}, flags...)...)
	runCommand(t, 0, checkArguments...)
}

func hasLocalLinks(t *testing.T, n *node) bool {
	t.Helper()
	return len(listMatches(t, n.getPath("data/archive-*")))+len(listMatches(t, n.getPath("data/*/archive-*"))) > 0
}

func waitUntilInBucket(t *testing.T, n *node) {
	t.Helper()
	waitUntil(t, n.name+" has only the bucket's copy", func() bool {
		return !hasLocalLinks(t, n) && !strings.Contains(fmt.Sprint(n.getEpochStatus(t)), "archive_unavailable")
	})
}

// startClusterWithBucket returns once the first node has the returned records only in its bucket.
func startClusterWithBucket(t *testing.T) (*s3server.Server, *cluster, []record) {
	t.Helper()
	server, c := s3server.Start(t), initCluster(t, 4)
	n := c.nodes[0]
	enableBucket(t, server, n)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	records := publishLinks(t, "first", 3, c.nodes...)
	n.waitForRecords(t, records...)
	waitUntil(t, "the bucket has a file", func() bool { return len(server.ListKeys(t, ".export")) > 0 })
	waitUntilInBucket(t, n)
	return server, c, records
}

func TestBucketSurvivesAnOutageAWrongCredentialDamageAndAWipe(t *testing.T) {
	t.Parallel()
	server, c, records := startClusterWithBucket(t)
	n := c.nodes[0]

	const wrongKey = "a-wrong-secret"
	for index, startFailure := range []func(){
		func() { server.SetFault(s3server.ResetConnection) }, func() { server.WriteCredentials(t, wrongKey) },
	} {
		terminateNode(t, n)
		startFailure()
		startNodes(t, n)
		waitUntilReady(t, n)
		recent := publishLinks(t, fmt.Sprint("failure", index, "-"), 2, c.nodes...)
		n.waitForProblem(t, "archive_unavailable")
		checkProblem(t, n.sendRequest(records[0].getPath(), ""), http.StatusServiceUnavailable, "storage_unavailable")
		waitUntil(t, "the recent links have a local file", func() bool { return hasLocalLinks(t, n) })
		n.waitForRecords(t, recent...)
		server.SetFault(nil)
		server.WriteCredentials(t, s3server.SecretKey)
		waitUntilInBucket(t, n)
		records = append(records, recent...)
	}
	checkEqual(t, "tombstones after the failures", len(server.ListKeys(t, ".superseded")), 0)

	terminateNode(t, n)
	keys, directory := server.ListKeys(t, ".export"), server.DownloadBucket(t)
	damagedKey := keys[slices.IndexFunc(keys, func(key string) bool { // No read needs a file that has only opening entries.
		output := runCommand(t, 0, "verify", "--roster", c.rosterPath, "--list", "--json", filepath.Join(directory, key))
		return strings.Contains(output, records[0].Digest)
	})]
	server.DamageObject(t, damagedKey)
	startNodes(t, n)
	for _, published := range records {
		n.waitForSuccess(t, published.getPath())
	}
	waitUntilInBucket(t, n)
	checkEqual(t, "tombstones", server.ListKeys(t, ".superseded"), []string{damagedKey + ".superseded"})
	checkFullHistory(t, c, n, records)

	wipeNode(t, c, n)
	waitUntilReady(t, n)
	waitUntilInBucket(t, n)
	checkFullHistory(t, c, n, records)
	checkEqual(t, "the node has adopted files", strings.Contains(fmt.Sprint(server.ListKeys(t, "")), ".export@"), true)
	checkAuditOfBucket(t, server, c, records)
	log := string(readFile(t, n.directory+".log"))
	checkEqual(t, "the log has a secret", strings.Contains(log, wrongKey) || strings.Contains(log, s3server.SecretKey), false)
}

// checkAuditOfBucket requires that a download proves the period of records complete, also after the loss of a checkpoint.
func checkAuditOfBucket(t *testing.T, server *s3server.Server, c *cluster, records []record) {
	t.Helper()
	isProven := func() bool {
		c.nodes[0].waitForSuccess(t, "/v1/export?prove_complete=true&withhold_bodies=true")
		exitCode, output, _ := captureCommand(t, "verify", "--roster", c.rosterPath, "--require-complete", "--list", "--json",
			"--from-time", records[0].Interval.Earliest.Add(-time.Hour).Format(timeLayout),
			"--to-time", records[len(records)-1].Interval.Latest.Add(time.Minute).Format(timeLayout), server.DownloadBucket(t))
		return exitCode == 0 && strings.Contains(output, records[0].Digest) && strings.Contains(output, records[len(records)-1].Digest)
	}
	restartAfter(t, c, 3*time.Hour)
	waitUntil(t, "the bucket proves the period", isProven)
	keys := server.ListKeys(t, ".checkpoint")
	server.DamageObject(t, keys[len(keys)-1])
	restartAfter(t, c, time.Second)
	waitUntil(t, "the bucket has the checkpoint again", func() bool { return isProven() && len(server.ListKeys(t, ".r1.checkpoint")) > 0 })
}
