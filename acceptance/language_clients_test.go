package acceptance

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// sqliteDriverPath is that of Debian's libxerial-sqlite-jdbc-java.
const sqliteDriverPath = "/usr/share/java/sqlite-jdbc.jar"

// languageClient has the command lines of a client's tests, and of its example.
type languageClient struct{ tests, consumer []string }

func requirePrograms(t *testing.T, paths ...string) {
	t.Helper()
	for _, path := range paths {
		if _, err := exec.LookPath(path); err != nil {
			t.Skipf("needs %s", path)
		}
	}
}

func preparePythonClient(t *testing.T) languageClient {
	t.Helper()
	requirePrograms(t, "python3")
	return languageClient{
		tests:    []string{"python3", "-B", "../client/python/tests/check_client.py"},
		consumer: []string{"python3", "-B", "../client/python/examples/halt_consumer.py"},
	}
}

func prepareJavaClient(t *testing.T) languageClient {
	t.Helper()
	requirePrograms(t, "python3", "javac", "java")
	if _, err := os.Stat(sqliteDriverPath); err != nil {
		t.Skipf("needs %s", sqliteDriverPath)
	}
	classDirectory := t.TempDir()
	arguments := []string{"-d", classDirectory, "-sourcepath", "../client/java/src"}
	arguments = append(arguments, "../client/java/tests/CheckClient.java", "../client/java/examples/HaltConsumer.java")
	if output, err := exec.CommandContext(t.Context(), "javac", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("javac: %v\n%s", err, output)
	}
	// A killed consumer leaves its temporary files.
	java := []string{"java", "-XX:-UsePerfData", "-Djava.io.tmpdir=" + t.TempDir(), "-cp", classDirectory + ":" + sqliteDriverPath}
	return languageClient{tests: append(slices.Clone(java), "CheckClient"), consumer: append(slices.Clone(java), "HaltConsumer")}
}

func runForEachLanguage(t *testing.T, run func(*testing.T, languageClient)) {
	t.Helper()
	for name, prepare := range map[string]func(*testing.T) languageClient{"Python": preparePythonClient, "Java": prepareJavaClient} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, prepare(t))
		})
	}
}

func newClientCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "PYTHONPATH=../client/python")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// dropFirstResponses publishes the first two requests with each id, and then breaks their connections.
func dropFirstResponses(member *node) upstreamFault {
	var mutex sync.Mutex
	attemptCounts := map[string]int{}
	return func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
		if request.Method != http.MethodPost {
			return false
		}
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		var content struct{ ID string }
		_ = json.Unmarshal(body, &content) // The node refuses an invalid body.
		mutex.Lock()
		defer mutex.Unlock()
		if attemptCounts[content.ID]++; attemptCounts[content.ID] > 2 {
			return false
		}
		member.sendRequest("/v1/bulletins", string(body))
		panic(http.ErrAbortHandler)
	}
}

func TestLanguageClientsPassTheirTests(t *testing.T) {
	t.Parallel()
	runForEachLanguage(t, func(t *testing.T, language languageClient) {
		t.Helper()
		n := startCluster(t, 4).nodes[0]
		lossy := startFaultyUpstream(t, n, dropFirstResponses(n))
		lossy.startFault()
		router := http.NewServeMux()
		router.Handle("/", lossy.server.Config.Handler)
		router.HandleFunc("/stalled/", func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }) // It reads no body.
		secure, caPath := httptest.NewTLSServer(router), filepath.Join(t.TempDir(), "ca.pem")
		t.Cleanup(secure.Close)
		requireNoError(t, os.WriteFile(caPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
		defer cancel()
		command := newClientCommand(ctx, language.tests...)
		command.Env = append(command.Env, "QUORATE_URL="+n.url, "QUORATE_TOKEN="+n.token, "LOSSY_URL="+lossy.url,
			"TLS_URL="+secure.URL, "CA_FILE="+caPath,
			"DESK_TOKEN="+n.addToken(t, "desk", "--id-prefix", "desk-").token, "CLOSED_URL=http://"+formatAddress(findBasePort(t, 1)))
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
	})
}

// haltConsumer runs a client's example.
type haltConsumer struct {
	commandLine, nodeArguments []string
	databasePath               string
	process                    *exec.Cmd
	stderr                     bytes.Buffer
}

func (h *haltConsumer) startProcess(t *testing.T, flags ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	h.stderr.Reset()
	h.process = newClientCommand(ctx, slices.Concat(h.commandLine, flags, []string{h.databasePath}, h.nodeArguments)...)
	h.process.Stderr = &h.stderr
	requireNoError(t, h.process.Start())
}

func (h *haltConsumer) killProcess(t *testing.T) {
	t.Helper()
	_ = h.process.Process.Kill() // Wait reports an earlier exit.
	if err := h.process.Wait(); h.process.ProcessState.Exited() {
		t.Fatalf("the consumer has exited with %v, expected it to run:\n%s", err, &h.stderr)
	}
}

// selectRows returns the sorted rows, with spaces between their values, or nil if the database is busy or lacks the table.
func (h *haltConsumer) selectRows(t *testing.T, query string) (rows []string) {
	t.Helper()
	const script = "import sqlite3, sys\nfor row in sqlite3.connect(sys.argv[1]).execute(sys.argv[2]).fetchall(): print(*row)"
	output, _ := exec.CommandContext(t.Context(), "python3", "-c", script, h.databasePath, query).Output()
	for line := range strings.Lines(string(output)) {
		rows = append(rows, strings.TrimSpace(line))
	}
	return slices.Sorted(slices.Values(rows))
}

// waitForNewHalt publishes one at n.
func (h *haltConsumer) waitForNewHalt(t *testing.T, n *node) {
	t.Helper()
	halt := n.publishBulletin(t, object{"topic": "halt", "body": "marker"}, http.StatusCreated)
	waitUntil(t, fmt.Sprint("the database has ", halt), func() bool { return h.hasHalt(t, halt) })
}

func (h *haltConsumer) hasHalt(t *testing.T, halt record) bool {
	t.Helper()
	return len(h.selectRows(t, fmt.Sprintf("SELECT 1 FROM bulletins WHERE digest = '%s'", halt.Digest))) > 0
}

// checkTables compares the database with all bulletins that the consumer selects.
func (h *haltConsumer) checkTables(t *testing.T, records []record) {
	t.Helper()
	slices.SortFunc(records, func(a, b record) int {
		return cmp.Or(a.Interval.Latest.Compare(b.Interval.Latest.Time), cmp.Compare(a.Sender, b.Sender), a.Sequence-b.Sequence)
	})
	expected, states := map[string][]string{}, map[string]string{}
	for _, r := range records {
		expected["bulletins"] = append(expected["bulletins"], fmt.Sprintf("%s %d %s b'%s'", r.Sender, r.Sequence, r.Digest, *r.Body))
		if key := r.Headers["key"]; key != "" {
			states[key] = fmt.Sprintf("%s %s %d %s %d", key, r.Topic, r.Interval.Latest.UnixNano(), r.Sender, r.Sequence)
		}
		if len(r.Refs) > 0 && r.Refs[0].Sender == r.Sender && r.Refs[0].Sequence < r.Sequence {
			expected["corrections"] = append(expected["corrections"], fmt.Sprintf("%s %d %d", r.Sender, r.Sequence, r.Refs[0].Sequence))
		}
	}
	for _, state := range states {
		expected["instruments"] = append(expected["instruments"], state)
	}
	checkEqual(t, "count of tables with rows", len(expected), 3)
	for table, rows := range expected {
		checkEqual(t, "table "+table, h.selectRows(t, "SELECT * FROM "+table), slices.Sorted(slices.Values(rows)))
	}
	t.Logf("the database has %d bulletins", len(records))
}

// publishHalts publishes at each node until stop is called. A lost response leaves the outcome to the final search.
func publishHalts(nodes ...*node) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var publishers sync.WaitGroup
	for _, n := range nodes {
		publishers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				n.sendRequest("/v1/bulletins", encodeJSON(object{
					"topic": []string{"halt", "halt.resume", "news"}[index%3], "body": fmt.Sprint(index),
					"headers": object{"key": fmt.Sprint("K", rand.IntN(20))}, "refs": []reference{{"node-3", 1 + index/2}},
				}))
				time.Sleep(40 * time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		publishers.Wait()
	}
}

func TestLanguageClientsConsumeExactlyOnce(t *testing.T) {
	t.Parallel()
	runForEachLanguage(t, func(t *testing.T, language languageClient) {
		t.Helper()
		c := startCluster(t, 4)
		stable, h := c.nodes[3], &haltConsumer{commandLine: language.consumer, databasePath: filepath.Join(t.TempDir(), "halts.db")}
		// The follower stays up without node-0, and is then not live.
		for _, n := range append([]*node{startFollower(t, c, "follower", c.nodes[0])}, c.nodes...) {
			h.nodeArguments = append(h.nodeArguments, n.url+"="+n.getPath("api-token"))
		}
		stopPublishers := publishHalts(c.nodes...)
		defer stopPublishers()

		// One process loses each node that it has failed over to.
		h.startProcess(t)
		h.waitForNewHalt(t, stable)
		for index, n := range c.nodes[:3] {
			if index == 1 {
				signalNodes(syscall.SIGSTOP, n)
			} else {
				killNodes(n)
			}
			h.waitForNewHalt(t, stable)
			killNodes(n)
			startNodes(t, n)
			waitUntilReady(t, c.nodes...)
		}

		// Each restart has a backlog, so that the next SIGKILL can interrupt a transaction.
		for index := range 6 {
			victim := c.nodes[index%3]
			h.killProcess(t)
			killNodes(victim)
			startNodes(t, victim)
			waitUntilReady(t, c.nodes...)
			previous := h.selectRows(t, "SELECT count(*) FROM bulletins")
			h.startProcess(t)
			waitUntil(t, "the consumer continues", func() bool {
				return !slices.Equal(h.selectRows(t, "SELECT count(*) FROM bulletins"), previous)
			})
		}
		stopPublishers()
		for _, n := range c.nodes {
			h.waitForNewHalt(t, n)
		}
		h.killProcess(t)
		records := queryRecords(t, stable, "topic_prefix=halt&limit=1000")
		h.checkTables(t, records)

		// After a restore of the group, the consumer stops until the loss is accepted.
		declareLosses(t, c)
		h.startProcess(t)
		_ = h.process.Wait() // It reports the exit code.
		checkEqual(t, "exit code at a gap", h.process.ProcessState.ExitCode(), 1)
		checkEqual(t, "the error names the loss", strings.Contains(h.stderr.String(), "may have lost bulletins"), true)
		h.startProcess(t, "--accept-loss")
		h.waitForNewHalt(t, stable)
		h.killProcess(t)
		checkEqual(t, "row count after the gap", h.selectRows(t, "SELECT count(*) FROM bulletins"), []string{fmt.Sprint(len(records) + 1)})
	})
}
