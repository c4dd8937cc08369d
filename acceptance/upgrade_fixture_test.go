package acceptance

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var previousBinaryPath = flag.String("previous-binary", "", "rewrite testdata/upgrade with this build of the previous release")

const (
	// fixtureLinkCount is the number of links of each busy sender: several times the 64 of a sender's window.
	fixtureLinkCount = 200
	// fixtureCursorCount is the number of records before each saved cursor.
	fixtureCursorCount = 10
)

// upgradeFixture is what clients of the previous release received. Its archive also has the files of `quorate init`,
// the data directories, and the directory "evidence".
type upgradeFixture struct {
	// Records were acknowledged, and UnansweredIDs, by sender, were in flight when the nodes were killed.
	Records       []record
	UnansweredIDs map[string][]string
	Subscribers   map[string]savedSubscriber
}

// savedSubscriber is a position in one node's order of delivery, in each form, and the records that followed it.
type savedSubscriber struct {
	Cursor, CursorFile string
	Records            []record
	PageToken          string
	NextPage           []record
}

// MarshalJSON writes the form that UnmarshalJSON requires.
func (s timestamp) MarshalJSON() ([]byte, error) { return json.Marshal(s.Format(timeLayout)) }

func getFixturePath(name string) string { return filepath.Join("testdata", "upgrade", name+".tar.xz") }

func (c *cluster) getPath(name string) string { return filepath.Join(filepath.Dir(c.rosterPath), name) }

func newFixtureContent(id string) object {
	return object{"id": id, "topic": "halt", "body": "body of " + id}
}

// TestWriteUpgradeFixtures replaces the binary of all tests, so it must run alone.
func TestWriteUpgradeFixtures(t *testing.T) {
	if *previousBinaryPath == "" {
		t.Skip("-previous-binary is not set")
	}
	binaryPath, buildBinary = *previousBinaryPath, func() error { return nil }
	t.Run("stopped", func(t *testing.T) {
		c, fixture := publishFixtureHistory(t, true)
		for _, n := range c.nodes[:3] {
			terminateNode(t, n)
		}
		writeFixture(t, "stopped", c, fixture)
	})
	t.Run("killed", func(t *testing.T) {
		c, fixture := publishFixtureHistory(t, false)
		killUnderLoad(t, c, fixture)
		writeFixture(t, "killed", c, fixture)
	})
}

// publishFixtureHistory makes node-0 and node-1 busy senders, and restarts node-1 midway.
// If hasLaggingNode, node-3 stops after the first few bulletins.
func publishFixtureHistory(t *testing.T, hasLaggingNode bool) (*cluster, *upgradeFixture) {
	t.Helper()
	c := startCluster(t, 4)
	fixture := &upgradeFixture{UnansweredIDs: map[string][]string{}, Subscribers: map[string]savedSubscriber{}}
	for _, n := range c.nodes {
		var contents []object
		for index := range fixtureCursorCount {
			contents = append(contents, newFixtureContent(fmt.Sprint("batch-", index)))
		}
		fixture.Records = append(fixture.Records, n.publishBatch(t, contents...)...)
	}
	runningNodes := c.nodes
	if hasLaggingNode {
		fixture.saveSubscriber(t, c.nodes[3])
		terminateNode(t, c.nodes[3])
		runningNodes = c.nodes[:3]
	}
	for index := range fixtureLinkCount {
		if index == fixtureLinkCount/2 {
			terminateNode(t, c.nodes[1])
			startNodes(t, c.nodes[1])
		}
		for _, n := range c.nodes[:2] {
			content := newFixtureContent(fmt.Sprint("single-", index))
			fixture.Records = append(fixture.Records, n.publishBulletin(t, content, http.StatusCreated))
		}
	}
	for _, n := range runningNodes {
		fixture.saveSubscriber(t, n)
	}
	saveEvidence(t, c)
	return c, fixture
}

func (f *upgradeFixture) saveSubscriber(t *testing.T, n *node) {
	t.Helper()
	records, cursors := n.openStream(t, "from=start").readRecords(t, len(f.Records))
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	runCommand(t, 0, "subscribe", "--config", n.getPath("config.toml"),
		"--cursor-file", cursorPath, "--count", strconv.Itoa(fixtureCursorCount))
	saved := savedSubscriber{
		Cursor: cursors[fixtureCursorCount-1], CursorFile: string(readFile(t, cursorPath)), Records: records[fixtureCursorCount:],
		PageToken: n.readFixturePage(t, "").NextPageToken,
	}
	saved.NextPage = n.readFixturePage(t, "&page_token="+saved.PageToken).Bulletins
	f.Subscribers[n.name] = saved
}

func (n *node) readFixturePage(t *testing.T, query string) recordList {
	t.Helper()
	return decodeResponse[recordList](t, n.sendUntilAccepted(t, "/v1/bulletins?topic=halt&limit=10"+query, ""), http.StatusOK)
}

func saveEvidence(t *testing.T, c *cluster) {
	t.Helper()
	requireNoError(t, os.Mkdir(c.getPath("evidence"), 0o700))
	for name, flags := range map[string][]string{
		"all.export": nil, "withheld.export": {"--withhold-bodies", "--sender", "node-1"}, "rounds.synclog": {"--sync-log"},
	} {
		arguments := []string{"export", "--config", c.nodes[0].getPath("config.toml"), "--output", c.getPath("evidence/" + name)}
		runCommand(t, 0, append(arguments, flags...)...)
	}
	for _, n := range c.nodes {
		proof := c.nodes[0].waitForSuccess(t, reference{n.name, fixtureCursorCount}.getPath()+"/proof").body
		requireNoError(t, os.WriteFile(c.getPath("evidence/"+n.name+".json"), proof, 0o600))
	}
}

// killUnderLoad kills all nodes while each has several publishes in flight.
func killUnderLoad(t *testing.T, c *cluster, fixture *upgradeFixture) {
	t.Helper()
	const publisherCount, minRecordCount = 32, 150
	var mutex sync.Mutex
	var publishers sync.WaitGroup
	expectedCount := len(fixture.Records) + minRecordCount
	isLoaded := make(chan struct{})
	for publisher := range publisherCount {
		publishers.Go(func() {
			n := c.nodes[publisher%len(c.nodes)]
			for index, isAnswered := 0, true; isAnswered; index++ {
				id := fmt.Sprintf("load-%d-%d", publisher, index)
				var received record
				result := n.sendRequest("/v1/bulletins", encodeJSON(newFixtureContent(id)))
				isAnswered = result.status == http.StatusCreated && json.Unmarshal(result.body, &received) == nil
				mutex.Lock()
				if !isAnswered {
					fixture.UnansweredIDs[n.name] = append(fixture.UnansweredIDs[n.name], id)
				} else if fixture.Records = append(fixture.Records, received); len(fixture.Records) == expectedCount {
					close(isLoaded)
				}
				mutex.Unlock()
			}
		})
	}
	<-isLoaded
	killNodes(c.nodes...)
	publishers.Wait()
}

func writeFixture(t *testing.T, name string, c *cluster, fixture *upgradeFixture) {
	t.Helper()
	for _, n := range c.nodes {
		requireNoError(t, errors.Join(os.Remove(n.directory+".log"), os.Remove(n.getPath("identity.key"))))
	}
	requireNoError(t, os.WriteFile(c.getPath("clients.json"), []byte(encodeJSON(fixture)), 0o600))
	runTar(t, "--use-compress-program=xz -9 --threads=1", "-cf", getFixturePath(name), "-C", c.getPath(""), ".")
}

// runTar needs xz, whose window spans the signatures that the nodes' files share.
func runTar(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.Command("tar", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("tar %q: %v: %s", arguments, err, output)
	}
}

// restoreFixture returns a stopped cluster that has the files of the previous release, an hour after it wrote them.
// They pass for the original files, as at an upgrade.
func restoreFixture(t *testing.T, name string) (c *cluster, fixture upgradeFixture) {
	t.Helper()
	c = initCluster(t, 4)
	runTar(t, "-xJf", getFixturePath(name), "--no-same-owner", "--touch", "-C", c.getPath(""))
	requireNoError(t, json.Unmarshal(readFile(t, c.getPath("clients.json")), &fixture))
	for _, n := range c.nodes {
		apiPort, err := strconv.Atoi(n.url[strings.LastIndex(n.url, ":")+1:])
		requireNoError(t, err)
		n.flags = append(n.flags, "--peer-listen", formatAddress(apiPort-1), "--api-listen", formatAddress(apiPort))
		n.token = strings.TrimSpace(string(readFile(t, n.getPath("api-token"))))
		n.source.offset.Add(int64(time.Hour))
		renewOriginIdentity(t, n.getPath("data/ORIGIN"))
	}
	return c, fixture
}

// renewOriginIdentity gives the file at path, if the release wrote one, its present inode number and birth time.
func renewOriginIdentity(t *testing.T, path string) {
	t.Helper()
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_MTIME, &status)
	if errors.Is(err, os.ErrNotExist) {
		return
	}
	requireNoError(t, err)
	identity := fmt.Appendf(nil, "inode %d born %d", status.Ino, status.Btime.Sec*1e9+int64(status.Btime.Nsec))
	requireNoError(t, os.WriteFile(path, regexp.MustCompile(`inode \d+ born \d+`).ReplaceAll(readFile(t, path), identity), 0o600))
	requireNoError(t, os.Chtimes(path, time.Time{}, time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec))))
}
