package acceptance

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

func newGoClient(t *testing.T, n *node) *client.Client {
	t.Helper()
	created, err := client.New(client.Config{URL: n.url, Token: n.token})
	requireNoError(t, err)
	return created
}

func parseRoster(t *testing.T, path string) *evidence.RosterFile {
	t.Helper()
	file, err := evidence.ParseRosterFile(readFile(t, path))
	requireNoError(t, err)
	return file
}

// goFeed is a subscription of the Go client.
type goFeed struct{ *client.Subscription }

func openGoFeed(t *testing.T, options client.SubscribeOptions, nodes ...*node) goFeed {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	for _, n := range nodes[1:] {
		options.Fallbacks = append(options.Fallbacks, newGoClient(t, n))
	}
	subscription, err := newGoClient(t, nodes[0]).Subscribe(ctx, options)
	requireNoError(t, err)
	t.Cleanup(subscription.Close)
	return goFeed{subscription}
}

// readUntil returns the first record or error, or nothing after a progress event for which isDone holds.
func (f goFeed) readUntil(isDone func(client.Event) bool) (*evidence.Record, error) {
	for {
		if event, err := f.ReadEvent(); err != nil || event.Record != nil || isDone(event) {
			return event.Record, err
		}
	}
}

func (f goFeed) readRecord() (*evidence.Record, error) {
	return f.readUntil(func(client.Event) bool { return false })
}

func (f goFeed) checkRecords(t *testing.T, expected ...record) {
	t.Helper()
	for _, next := range expected {
		actual, err := f.readRecord()
		requireNoError(t, err)
		if actual.Digest.String() != next.Digest || string(actual.Body) != *next.Body {
			t.Fatalf("the record is %s %d %.100q, expected %v", actual.Sender, actual.Sequence, actual.Body, next)
		}
	}
}

// waitForLive requires that no record precedes an event with that value of Live.
func (f goFeed) waitForLive(t *testing.T, isLive bool) {
	t.Helper()
	if actual, err := f.readUntil(func(event client.Event) bool { return event.Live == isLive }); actual != nil || err != nil {
		t.Fatalf("the feed returns %v and error %v, expected an event with Live %t", actual, err, isLive)
	}
}

func (f goFeed) acceptLoss(t *testing.T, sender *node) {
	t.Helper()
	actual, err := f.readRecord()
	if loss, isLoss := errors.AsType[*client.LossError](err); !isLoss || loss.Lost[sender.name] == 0 {
		t.Fatalf("the feed returns %v and error %v, expected a loss of %s", actual, err, sender.name)
	}
	f.AcceptLoss()
}

// publishInOrder publishes a bulletin whose interval follows all earlier ones.
func publishInOrder(t *testing.T, n *node, content object) record {
	t.Helper()
	time.Sleep(100 * time.Millisecond)
	return n.publishBulletin(t, content, http.StatusCreated)
}

func TestVerifiedFeedFiltersAndResumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	roster := parseRoster(t, c.rosterPath)
	batch := object{"bulletins": []object{{"body": "a", "topic": "halt.eq"}, {"body": "b", "headers": object{"key": "XYZ"}}, {"body": "c"}}}
	result := c.nodes[0].sendUntilAccepted(t, "/v1/bulletins/batch", encodeJSON(batch))
	records := decodeResponse[recordList](t, result, http.StatusCreated).Bulletins
	fromNow := openGoFeed(t, client.SubscribeOptions{Roster: roster, FromNow: true}, c.nodes[2])
	records = append(records, publishInOrder(t, c.nodes[1], object{"body": "d", "topic": "news"}))
	fromNow.checkRecords(t, records[3])
	for _, test := range []struct {
		options  client.SubscribeOptions
		expected []record
	}{
		{client.SubscribeOptions{}, records},
		{client.SubscribeOptions{Sender: "node-1"}, records[3:]},
		{client.SubscribeOptions{Topic: "news", TopicPrefix: "halt."}, []record{records[0], records[3]}},
		{client.SubscribeOptions{Key: "XYZ"}, records[1:2]},
		{client.SubscribeOptions{FromTime: new(evidence.Time(records[3].Interval.Latest.UnixNano()))}, records[3:]},
		{client.SubscribeOptions{Position: client.Position{After: client.Sequences{"node-0": 2}}}, records[2:]},
	} {
		test.options.Roster = roster
		feed := openGoFeed(t, test.options, c.nodes[3])
		feed.checkRecords(t, test.expected...)
		feed.waitForLive(t, true)
		checkEqual(t, "sequence of the position", feed.GetPosition().After["node-1"], uint64(1))
		feed.Close()
		test.options.Position = feed.GetPosition()
		openGoFeed(t, test.options, c.nodes[2]).waitForLive(t, true)
	}
	for name, position := range map[string]client.Position{
		"ahead":          {After: client.Sequences{"node-0": 4}},
		"unknown sender": {After: client.Sequences{"elm": 1}},
		"another record": {
			After: client.Sequences{"node-0": 3}, Checksums: map[string]client.RecordChecksum{"node-0": {Sequence: 3, Checksum: 1}},
		},
	} {
		_, err := openGoFeed(t, client.SubscribeOptions{Roster: roster, Position: position}, c.nodes...).readRecord()
		checkEqual(t, fmt.Sprint(name, ": ", err), client.HasCode(err, client.CodePositionInvalid), true)
	}
	foreign := parseRoster(t, initCluster(t, 4).rosterPath)
	_, err := newGoClient(t, c.nodes[0]).Subscribe(t.Context(), client.SubscribeOptions{Roster: foreign})
	checkEqual(t, "the error names another cluster", strings.Contains(fmt.Sprint(err), "another cluster"), true)
}

func TestRelativeStartOfAFeedSurvivesAFaultyNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	halt := c.nodes[0].publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	lying := startFaultyUpstream(t, c.nodes[1], func(_ *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/time" {
			fmt.Fprint(response, `{"earliest": "2200-01-01T00:00:00.000000000Z", "latest": "2200-01-01T00:00:00.000000000Z"}`)
		}
		return request.URL.Path == "/v1/time"
	})
	lying.startFault()
	for _, flags := range [][]string{
		{"--roster", c.rosterPath, "--url", lying.url}, {"--url", "http://" + formatAddress(findBasePort(t, 1)), "--url", c.nodes[1].url},
	} {
		// The cluster's time differs from the host's by less than this range.
		arguments := []string{"subscribe", "--json", "--count=1", "--from-time=-9999d", "--token-file", c.nodes[1].getPath("api-token")}
		checkEqual(t, "the output has the digest", strings.Contains(runCommand(t, 0, append(arguments, flags...)...), halt.Digest), true)
	}
}

// claimHeight answers each request for heights with height for the first sender.
func claimHeight(height uint64) upstreamFault {
	return func(_ *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, "/heights") {
			return false
		}
		_ = binary.Write(response, binary.BigEndian, []uint64{height, 0, 0, 0})
		return true
	}
}

func TestFaultyNodeCannotDeceiveAVerifiedFeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.nodes[0].publishBulletin(t, object{"body": "first"}, http.StatusCreated)
	options := client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}
	upstreams, feeds := map[string]*faultyUpstream{}, map[string][]goFeed{}
	for name, fault := range upstreamFaults {
		u := startFaultyUpstream(t, c.nodes[1], fault)
		upstreams[name], feeds[name] = u, []goFeed{openGoFeed(t, options, u.node), openGoFeed(t, options, u.node, c.nodes[2])}
		feeds[name][0].checkRecords(t, first)
		feeds[name][1].checkRecords(t, first)
		u.startFault()
	}
	// The false heights are below the first bulletin, at the second one, and beyond the chain.
	options.Position.After = client.Sequences{"node-0": 1}
	for _, height := range []uint64{1, 3, 99} {
		name, u := fmt.Sprint("claims height ", height), startFaultyUpstream(t, c.nodes[1], claimHeight(height))
		u.startFault()
		upstreams[name], feeds[name] = u, []goFeed{openGoFeed(t, options, u.node), openGoFeed(t, options, u.node, c.nodes[2])}
	}
	halt := c.nodes[0].publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	time.Sleep(options.Roster.Roster.ComputeMaxLag()) // A live feed may lack a bulletin for this long.
	resume := publishInOrder(t, c.nodes[3], object{"body": "resume"})
	// With t.Parallel, the subtests would wait behind all other tests while the timeouts of the feeds run.
	var subtests sync.WaitGroup
	defer subtests.Wait()
	for name := range feeds {
		subtests.Go(func() {
			t.Run(name, func(t *testing.T) {
				isolated, redundant, eventCount := feeds[name][0], feeds[name][1], 0
				redundant.checkRecords(t, halt, resume)
				redundant.waitForLive(t, true)
				// The first events were queued before the fault.
				actual, err := isolated.readUntil(func(event client.Event) bool {
					checkEqual(t, "live", event.Live, false)
					eventCount++
					return eventCount == 7
				})
				if actual != nil || err != nil {
					t.Fatalf("the feed returns %v and error %v, expected neither", actual, err)
				}
				upstreams[name].isFaulty.Store(false)
				isolated.checkRecords(t, halt, resume)
				isolated.waitForLive(t, true)
			})
		})
	}
}

func TestVerifiedFeedCrossesEpochsAndRecoveries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender, options := c.nodes[0], client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}
	hiding := startFaultyUpstream(t, c.nodes[1], withholdClosedEpoch)
	replaying := startFaultyUpstream(t, c.nodes[1], replayRoster(readFile(t, c.rosterPath)))
	running := openGoFeed(t, options, c.nodes...)
	records := []record{sender.publishBulletin(t, object{"body": "first epoch"}, http.StatusCreated)}
	running.checkRecords(t, records...)
	applyRoster(t, sender, signSuccessor(t, sender, listKeyDirectories(c.nodes...), "--window-bytes", "4194304"))
	records = append(records, c.nodes[2].publishBulletin(t, object{"body": "second epoch"}, http.StatusCreated))
	running.checkRecords(t, records[1])
	waitForEpoch(t, 2, c.nodes...)
	hiding.startFault()
	replaying.startFault()
	openGoFeed(t, options, hiding.node, replaying.node, c.nodes[3]).checkRecords(t, records...)

	// The second restore rolls back the recovery of the first.
	backupPaths, lost := backUpNodes(t, c.nodes...), sender.publishBulletin(t, object{"body": "lost"}, http.StatusCreated)
	running.checkRecords(t, lost)
	for index := range 2 {
		restoreNodes(t, backupPaths, c.nodes...)
		startNodes(t, c.nodes...)
		waitUntilReady(t, c.nodes...)
		next := sender.publishBulletin(t, object{"body": fmt.Sprint("restore ", index)}, http.StatusCreated)
		fromStart := openGoFeed(t, options, c.nodes[1])
		fromStart.checkRecords(t, records...)
		for _, feed := range []goFeed{running, fromStart} {
			feed.acceptLoss(t, sender)
			feed.checkRecords(t, next)
			feed.waitForLive(t, true)
		}
	}
}

func TestVerifiedFeedPassesADeclaredLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender, options := c.nodes[3], client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}
	kept := loseEarliestLinks(t, c, sender)
	declareLosses(t, c)
	last := sender.publishBulletin(t, object{"body": "after the recovery"}, http.StatusCreated)
	options.Sender = sender.name
	feed := openGoFeed(t, options, c.nodes...)
	feed.acceptLoss(t, sender)
	firstRetained := int(feed.GetPosition().After[sender.name]) + 1
	for sequence := firstRetained; sequence < kept[0].Sequence; sequence++ {
		actual, err := feed.readRecord()
		requireNoError(t, err)
		checkEqual(t, "sequence", int(actual.Sequence), sequence)
	}
	feed.checkRecords(t, kept...)
	feed.acceptLoss(t, sender)
	feed.checkRecords(t, last)
}

func TestVerifiedFeedReadsThreePhaseEpochs(t *testing.T) {
	t.Parallel()
	c, fixture := restoreFixture(t, "killed")
	roster := parseRoster(t, c.rosterPath)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	records := checkUpgradedGroup(t, c, fixture)
	slices.SortFunc(records, func(a, b record) int { return a.Sequence - b.Sequence })
	for _, n := range c.nodes {
		feed := openGoFeed(t, client.SubscribeOptions{Roster: roster, Sender: n.name}, c.nodes[1])
		for _, expected := range records {
			if expected.Sender == n.name {
				actual, err := feed.readRecord()
				requireNoError(t, err)
				checkEqual(t, "digest", actual.Digest.String(), expected.Digest)
			}
		}
	}
}

func TestFeedsFailOverFromPausedAndKilledNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	follower := startFollower(t, c, "follower", c.nodes[0])
	nodes := []*node{follower, c.nodes[0], c.nodes[1]}
	feeds := []goFeed{
		openGoFeed(t, client.SubscribeOptions{}, nodes...),
		openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, nodes...),
	}
	var records []record
	for index, applyFault := range []func(){
		func() {}, func() { signalNodes(syscall.SIGSTOP, c.nodes[0]) }, func() { killNodes(c.nodes[0], follower) },
	} {
		applyFault()
		records = append(records, c.nodes[2].publishBulletin(t, object{"body": fmt.Sprint(index)}, http.StatusCreated))
		for _, feed := range feeds {
			feed.checkRecords(t, records[index])
			feed.waitForLive(t, true)
		}
	}

	// The runs of the command share a cursor file, with and without a roster.
	directory := t.TempDir()
	arguments := []string{"subscribe", "--json", "--count", "1", "--cursor-file", filepath.Join(directory, "cursor")}
	arguments = append(arguments, "--output", filepath.Join(directory, "output"))
	for _, n := range nodes {
		arguments = append(arguments, "--url", n.url, "--token-file", n.getPath("api-token"))
	}
	runCommand(t, 0, append(arguments, "--roster", c.rosterPath)...)
	runCommand(t, 0, arguments...)
	runCommand(t, 0, append(arguments, "--roster", c.rosterPath)...)
	runCommand(t, 2, append(arguments, "--url", follower.url)...)
	lines := slices.Collect(strings.Lines(string(readFile(t, filepath.Join(directory, "output")))))
	checkEqual(t, "line count", len(lines), len(records))
	for index, line := range lines {
		checkEqual(t, "the line has the digest", strings.Contains(line, records[index].Digest), true)
	}

	killNodes(c.nodes[3])
	for _, feed := range feeds {
		feed.waitForLive(t, false)
	}
}

func TestVerifiedFeedFetchesALongHistoryInOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	var expected []record
	for _, step := range []struct{ sender, count int }{{0, 70}, {1, 1}, {0, 10}, {2, 20}, {1, 1}} {
		time.Sleep(100 * time.Millisecond) // The order holds for intervals that do not overlap.
		for range step.count {
			content := object{"body": strings.Repeat("x", 250<<10)}
			expected = append(expected, c.nodes[step.sender].publishBulletin(t, content, http.StatusCreated))
		}
	}
	openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, c.nodes...).checkRecords(t, expected...)
}

func TestRefusalsOfOneNodeDoNotEndTheCatchUpOfAVerifiedFeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	roster := parseRoster(t, c.rosterPath)
	var expected []record
	for range 13 {
		expected = append(expected, c.nodes[0].publishBulletin(t, object{"body": strings.Repeat("x", 250<<10)}, http.StatusCreated))
	}
	refusing := startFaultyUpstream(t, c.nodes[1], func(_ *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		isEvidence := strings.HasPrefix(request.URL.Path, "/v1/evidence/")
		if isEvidence {
			response.WriteHeader(http.StatusForbidden)
		}
		return isEvidence
	})
	// The history takes at least three fetches, and a turn has time for two.
	slow := startFaultyUpstream(t, c.nodes[2], func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/links") {
			time.Sleep(roster.Roster.ComputeMaxLag() / 2)
		}
		return false
	})
	refusing.startFault()
	slow.startFault()
	openGoFeed(t, client.SubscribeOptions{Roster: roster}, refusing.node, slow.node).checkRecords(t, expected...)
}

// Each stall doubles the faulty node's timeout. With constant turns, the honest node would have a seventeenth of the time.
func TestStallingNodeLengthensTheTurnsOfAVerifiedFeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	roster := parseRoster(t, c.rosterPath)
	var expected []record
	for range 32 {
		expected = append(expected, c.nodes[0].publishBulletin(t, object{"body": strings.Repeat("x", 250<<10)}, http.StatusCreated))
	}
	var (
		mutex       sync.Mutex
		turnStart   time.Time
		longestTurn time.Duration
	)
	handleFetch := func(isStalling bool) upstreamFault {
		return func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
			if !strings.HasSuffix(request.URL.Path, "/links") || request.URL.Query().Get("stream") == "true" {
				return false
			}
			mutex.Lock()
			switch {
			case isStalling:
				turnStart = time.Time{}
			case turnStart.IsZero():
				turnStart = time.Now()
			default:
				longestTurn = max(longestTurn, time.Since(turnStart))
			}
			mutex.Unlock()
			if isStalling {
				<-request.Context().Done()
			} else {
				time.Sleep(roster.Roster.ComputeMaxLag() / 3)
			}
			return isStalling
		}
	}
	stalling, honest := startFaultyUpstream(t, c.nodes[1], handleFetch(true)), startFaultyUpstream(t, c.nodes[2], handleFetch(false))
	stalling.startFault()
	honest.startFault()
	openGoFeed(t, client.SubscribeOptions{Roster: roster}, stalling.node, honest.node).checkRecords(t, expected...)
	mutex.Lock()
	defer mutex.Unlock()
	if maxLag := roster.Roster.ComputeMaxLag(); longestTurn <= maxLag {
		t.Errorf("the honest node's longest turn is %s, expected more than %s", longestTurn, maxLag)
	}
}

// Without a checksum, a later run would not notice that an unmarked rollback has replaced the record at the position.
func TestVerifiedFeedAddsOmittedChecksums(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.nodes[0].publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	options := client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}
	options.Position.After = client.Sequences{"node-0": 1}
	lacking := startFaultyUpstream(t, c.nodes[1], claimHeight(0))
	lacking.startFault()
	for expected, nodes := range map[uint64][]*node{1: {lacking.node, c.nodes[2]}, 0: {lacking.node}} {
		feed := openGoFeed(t, options, nodes...)
		feed.waitForLive(t, true)
		checkEqual(t, "sequence of the checksum", feed.GetPosition().Checksums["node-0"].Sequence, expected)
	}
}

// The group's time differs from the host's clock.
func TestVerifiedSubscriptionCountsFromTheAttestedTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.nodes[0].publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	cursorPath, startTime := filepath.Join(t.TempDir(), "cursor"), getTrueTime()
	runCommand(t, 0, c.nodes[0].addConnectionFlags("subscribe", "--roster", c.rosterPath, "--from-time", "-10m", "--count", "1",
		"--cursor-file", cursorPath, "--allow-loss")...)
	if now := readFromTime(t, cursorPath).Add(10 * time.Minute); now.Before(startTime.Add(-time.Minute)) || now.After(getTrueTime()) {
		t.Errorf("the relative time counts from %s, expected about %s", now, startTime)
	}
}
