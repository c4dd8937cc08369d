package acceptance

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const (
	maxRoundAge           = 2 * time.Second // the documented default up to 100 members
	largeGroupMaxRoundAge = 10 * time.Second
	pollInterval          = 250 * time.Millisecond
	// maxLinkCount bounds the proxies' file descriptors. Nodes whose indexes are congruent modulo it share a link.
	maxLinkCount = 25
)

var crashPattern = regexp.MustCompile(`(?ms)^(panic: |fatal error: |WARNING: DATA RACE).{0,1000}`)

type cluster struct {
	rosterPath  string
	nodes       []*node
	faultBound  int
	quorumSize  int
	maxRoundAge time.Duration
	links       []*linkState
}

type node struct {
	name, directory, url, token string
	flags                       []string
	source                      *ntpServer
	link                        *linkState
	process                     *exec.Cmd // nil while stopped
	// program, if not empty, runs in place of quorate. It has no API if isByzantine.
	program     string
	isByzantine bool
	// hasEquivocated is true once the member has run as a faulty sender.
	hasEquivocated atomic.Bool
	// startTime is the true time of the latest start, and replacementTime that of the latest
	// start on a deleted, restored or damaged data directory. Both are stored before the process starts.
	startTime, replacementTime atomic.Int64
	// isDamaged is true until every record has been read after damage to the disk. wasDamaged stays true,
	// since a node finds damage to an index only when it reads that part.
	isDamaged, wasDamaged atomic.Bool
}

// portBlockSize is the number of ports that one abstract socket reserves. The tests of the other packages,
// which run at the same time, and `quorate dev` reserve their ports with the same sockets.
const portBlockSize = 16

// findBasePort returns the first of 2*nodeCount free ports below the ephemeral range, which are reserved until t ends.
func findBasePort(t *testing.T, nodeCount int) (basePort int) {
	t.Helper()
	waitUntil(t, "consecutive ports are free", func() bool {
		basePort = 10000 + rand.IntN(1200)*portBlockSize
		for port := basePort; port < basePort+2*nodeCount; port++ {
			if port%portBlockSize == 0 {
				reservation, err := net.Listen("unix", fmt.Sprint("@quorate-ports-", port/portBlockSize))
				if err != nil {
					return false
				}
				t.Cleanup(func() { reservation.Close() })
			}
			listener, err := net.Listen("tcp", formatAddress(port))
			if err != nil {
				return false
			}
			listener.Close()
		}
		return true
	})
	return basePort
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// loadCluster derives every path and address from the documented layout of `quorate init`.
func loadCluster(t *testing.T, directory string, nodeCount, basePort int) *cluster {
	t.Helper()
	c := &cluster{rosterPath: filepath.Join(directory, "roster.json"), faultBound: (nodeCount - 1) / 3}
	c.quorumSize, c.maxRoundAge = (nodeCount+c.faultBound)/2+1, maxRoundAge
	if nodeCount > 100 {
		c.maxRoundAge = largeGroupMaxRoundAge
	}
	for range min(nodeCount, maxLinkCount) {
		c.links = append(c.links, &linkState{})
	}
	for index := range nodeCount {
		n := &node{name: fmt.Sprintf("node-%d", index), url: "http://" + formatAddress(basePort+2*index+1)}
		n.directory, n.link = filepath.Join(directory, n.name), c.links[index%maxLinkCount]
		n.token = strings.TrimSpace(string(readFile(t, n.getPath("api-token"))))
		c.nodes = append(c.nodes, n)
	}
	return c
}

// initCluster writes a cluster with a source for each node and a proxy from each link to each node. It starts no node.
func initCluster(t *testing.T, nodeCount int) *cluster {
	t.Helper()
	requireNoError(t, buildBinary())
	return initClusterWith(t, binaryPath, nodeCount)
}

// initClusterWith is initCluster for the quorate binary at program.
func initClusterWith(t *testing.T, program string, nodeCount int) *cluster {
	t.Helper()
	directory, basePort := t.TempDir(), findBasePort(t, nodeCount)
	command := exec.Command(program, "init", "--nodes", strconv.Itoa(nodeCount), "--dir", directory, "--base-port", strconv.Itoa(basePort))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	c := loadCluster(t, directory, nodeCount, basePort)
	peerFlags := map[*linkState][]string{}
	for _, link := range c.links {
		for peerIndex, peer := range c.nodes {
			if peer.link != link {
				address := startProxy(t, formatAddress(basePort+2*peerIndex), link, peer.link)
				peerFlags[link] = append(peerFlags[link], "--peer-address", peer.name+"="+address)
			}
		}
	}
	for _, n := range c.nodes {
		n.program, n.source = program, startNTPServer(t)
		n.source.offset.Store(rand.Int64N(200_000) - 100_000)
		n.flags = []string{
			"--time-source", "ntp://" + n.source.connection.LocalAddr().String(), "--time-poll-interval",
			pollInterval.String(),
		}
		n.flags = append(n.flags, peerFlags[n.link]...)
		registerCleanup(t, n)
	}
	return c
}

// registerCleanup stops n at the end of the test, and reports a crash.
func registerCleanup(t *testing.T, n *node) {
	t.Helper()
	t.Cleanup(func() {
		killNodes(n)
		log, _ := os.ReadFile(n.directory + ".log")
		if crash := crashPattern.Find(log); crash != nil {
			t.Errorf("%s crashed: %s", n.name, crash)
		}
		if t.Failed() {
			t.Logf("end of the log of %s:\n%s", n.name, log[max(0, len(log)-2000):])
		}
	})
}

func startCluster(t *testing.T, nodeCount int) *cluster {
	t.Helper()
	c := initCluster(t, nodeCount)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	return c
}

func (c *cluster) getNode(name string) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == name })]
}

func (n *node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *node) hasLostDataSince(instant time.Time) bool {
	return n.isDamaged.Load() || n.replacementTime.Load() >= instant.UnixNano()
}

// startNodes returns once each node's API answers.
func startNodes(t *testing.T, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		log, err := os.OpenFile(n.directory+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		requireNoError(t, err)
		n.process = newCommand(context.Background(), t, append([]string{"node", "--config", n.getPath("config.toml")}, n.flags...)...)
		n.process.Path, n.process.Stdout, n.process.Stderr = cmp.Or(n.program, binaryPath), log, log
		n.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		n.startTime.Store(getTrueTime().UnixNano())
		requireNoError(t, n.process.Start())
		log.Close()
	}
	for _, n := range nodes {
		if !n.isByzantine {
			n.waitForSuccess(t, "/healthz")
		}
	}
}

func waitUntilReady(t *testing.T, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		n.waitForSuccess(t, "/readyz")
	}
}

func signalNodes(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if n.process != nil {
			_ = n.process.Process.Signal(signal) // a process that has exited fails the next wait
		}
	}
}

func killNodes(nodes ...*node) {
	signalNodes(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		if n.process != nil {
			_ = n.process.Wait() // reports the signal
			n.process = nil
		}
	}
}

// terminateNode requires that SIGTERM stops n with exit code 0.
func terminateNode(t *testing.T, n *node) {
	t.Helper()
	process := n.process
	signalNodes(syscall.SIGTERM, n)
	defer time.AfterFunc(waitTimeout, func() { _ = process.Process.Kill() }).Stop()
	n.process = nil
	if err := process.Wait(); err != nil {
		t.Fatalf("%s after SIGTERM: %v, expected exit code 0", n.name, err)
	}
}
