package acceptance

import (
	"context"
	"encoding/json"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

func TestDevStartsClusterThatClientCommandsUse(t *testing.T) {
	t.Parallel()
	requireNoError(t, buildBinary())
	directory, basePort := filepath.Join(t.TempDir(), "cluster"), findBasePort(t, 16)
	dev := newCommand(context.Background(), t, "dev", "--dir", directory, "--base-port", strconv.Itoa(basePort))
	requireNoError(t, dev.Start())
	t.Cleanup(func() {
		requireNoError(t, dev.Process.Signal(syscall.SIGTERM))
		requireNoError(t, dev.Wait())
		if connection, err := net.Dial("tcp", formatAddress(basePort+1)); err == nil {
			connection.Close()
			t.Error("node-0 still listens after quorate dev has exited")
		}
	})
	waitUntilReady(t, &node{name: "node-0", url: "http://" + formatAddress(basePort+1)})
	c := loadCluster(t, directory, 4, basePort)
	waitUntilReady(t, c.nodes...)
	n := c.nodes[1]

	var published record
	requireNoError(t, json.Unmarshal([]byte(runCommand(t, 0, "publish", "--config", n.getPath("config.toml"),
		"--retry-timeout", "80s", "--json", "XYZ halted")), &published))
	n.waitForRecords(t, published)
	for _, connectionFlags := range [][]string{{"--config", n.getPath("config.toml")},
		{"--url", n.url, "--token-file", n.getPath("api-token")}} {
		for _, arguments := range [][]string{{"get", "node-1", "1"}, {"query"}, {"subscribe", "--count", "1"}} {
			var printed record
			requireNoError(t, json.Unmarshal(
				[]byte(runCommand(t, 0, append(append(arguments, "--json"), connectionFlags...)...)), &printed))
			checkEqual(t, "output of "+arguments[0], printed, published)
		}
		for _, name := range []string{"time", "status"} {
			waitUntil(t, name+" prints JSON", func() bool {
				exitCode, stdout, _ := captureCommand(t, append([]string{name, "--json"}, connectionFlags...)...)
				return exitCode == 0 && json.Valid([]byte(stdout))
			})
		}
		runCommand(t, 1, append([]string{"get", "node-1", "2"}, connectionFlags...)...)
	}
	digest := runCommand(t, 0, "roster", "digest", c.rosterPath)
	checkEqual(t, "roster digest syntax", regexp.MustCompile(`^[0-9a-f]{64}\n$`).MatchString(digest), true)
	movedRoster := strings.ReplaceAll(string(readFile(t, c.rosterPath)), "127.0.0.1", "127.0.0.2")
	checkEqual(t, "digest with other addresses", runCommand(t, 0, "roster", "digest", writeTemporaryFile(t, []byte(movedRoster))), digest)
}

func TestEveryGroupSizePublishes(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 2, 3, 6} {
		c := startCluster(t, nodeCount)
		c.nodes[nodeCount-1].waitForRecords(t, c.nodes[0].publishBulletin(t, object{"body": "x"}, http.StatusCreated))
		checkFreshTime(t, c, c.nodes...)
		killNodes(c.nodes...)
	}
}

func TestFlagsOverrideSettings(t *testing.T) {
	t.Parallel()
	n, port := initCluster(t, 4).nodes[0], findBasePort(t, 16)
	listFiles := func() []string {
		names, err := fs.Glob(os.DirFS(n.directory), "*")
		requireNoError(t, err)
		return names
	}
	namesBeforeStart, dataDirectory := listFiles(), filepath.Join(t.TempDir(), "new", "data")
	n.url = "http://" + formatAddress(port)
	n.flags = append(n.flags, "--data-dir", dataDirectory, "--api-listen", formatAddress(port), "--peer-listen", formatAddress(port+1),
		"--max-drift-ppm", "500", "--max-round-age", "5s")
	startNodes(t, n)
	connection, err := net.Dial("tcp", formatAddress(port+1))
	requireNoError(t, err)
	connection.Close()
	checkProblem(t, n.sendRequest("/v1/bulletins/node-0/1", ""), http.StatusServiceUnavailable, "catching_up")

	arguments := []string{"node", "--config", n.getPath("config.toml"), "--data-dir", dataDirectory}
	runCommand(t, 1, arguments...) // the directory is in use
	terminateNode(t, n)
	checkEqual(t, "files outside data_dir", listFiles(), namesBeforeStart)
	for _, invalidFlag := range []string{"--time-source=system", "--time-source=x", "--max-drift-ppm=-1",
		"--max-round-age=2", "--peer-address=node-9=127.0.0.1:1", "--color"} {
		runCommand(t, 2, append(arguments, invalidFlag)...)
	}
}
