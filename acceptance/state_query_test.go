package acceptance

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

var stateKeyCount = flag.Int("state-key-count", 2000, "keys in TestStateQueriesMatchTheHistory; above 65,536 a search takes several passes")

var stateTopics = []string{"", "halt", "halt.equities.", "halt.equities.é", "halt.equitiesX", "a,b\n"}

// stateQuery is a search in time order.
type stateQuery struct {
	sender, key, topic, topicPrefix string
	fromTime, asOf                  time.Time
	isDescending, isLatestPerKey    bool
}

// stateResult has all pages of a stateQuery.
type stateResult struct {
	recordList
	OverlappingKeys []string `json:"overlapping_keys"`
	Position        struct{ After map[string]int }
}

func newStateContent(key int) object {
	return object{"topic": pickItem(stateTopics), "headers": object{"key": fmt.Sprint("key &", key)}, "body": "x"}
}

func drawStateQuery(example record) (q stateQuery) {
	setters := []func(){
		func() { q.sender = example.Sender }, func() { q.key = example.Headers["key"] }, func() { q.topic = example.Topic },
		func() { q.topicPrefix = pickItem(stateTopics) }, func() { q.fromTime = example.Interval.Latest.Time },
		func() { q.isDescending = true },
	}
	for _, setField := range setters {
		if rand.IntN(4) == 0 {
			setField()
		}
	}
	q.isLatestPerKey = rand.IntN(4) > 0
	return q
}

// formatFilter returns the parameters that a stream accepts too.
func (q stateQuery) formatFilter() string {
	values := url.Values{"sender": {q.sender}, "key": {q.key}, "topic": {q.topic}, "topic_prefix": {q.topicPrefix}}
	if !q.fromTime.IsZero() {
		values.Set("from_time", q.fromTime.Format(timeLayout))
	}
	return values.Encode()
}

func (q stateQuery) formatPath() string {
	order, asOf := "time", ""
	if q.isDescending {
		order = "time_desc"
	}
	if !q.asOf.IsZero() {
		asOf = q.asOf.Format(timeLayout)
	}
	return fmt.Sprintf("/v1/bulletins?%s&order=%s&latest_per_key=%t&as_of=%s", q.formatFilter(), order, q.isLatestPerKey, asOf)
}

func (q stateQuery) isMatch(r record) bool {
	hasTopic := q.topic+q.topicPrefix == "" || q.topic != "" && r.Topic == q.topic ||
		q.topicPrefix != "" && strings.HasPrefix(r.Topic, q.topicPrefix)
	return hasTopic && cmp.Or(q.sender, r.Sender) == r.Sender && cmp.Or(q.key, r.Headers["key"]) == r.Headers["key"] &&
		!r.Interval.Latest.Before(q.fromTime) && (q.asOf.IsZero() || !r.Interval.Latest.After(q.asOf))
}

// fetchResult requests each page from a random one of nodes. It repeats refused requests until ctx ends.
func (q stateQuery) fetchResult(ctx context.Context, t *testing.T, nodes []*node) (result stateResult, isComplete bool) {
	t.Helper()
	for pageSize := 500 + rand.IntN(500); !isComplete && ctx.Err() == nil; {
		reply := pickItem(nodes).sendRequest(fmt.Sprintf("%s&limit=%d&page_token=%s", q.formatPath(), pageSize, result.NextPageToken), "")
		if reply.status == 0 || reply.isRefusal() {
			sleepRandomly(ctx, 20*time.Millisecond)
			continue
		} else if reply.status != http.StatusOK {
			t.Errorf("%v: expected a page or a refusal", reply)
			return result, false
		}
		page := decodeResponse[stateResult](t, reply, http.StatusOK)
		page.Bulletins = append(result.Bulletins, page.Bulletins...)
		page.OverlappingKeys = append(result.OverlappingKeys, page.OverlappingKeys...)
		result, isComplete = page, page.NextPageToken == ""
	}
	return result, isComplete
}

func compareTimeOrder(first, second record) int {
	return cmp.Or(first.Interval.Latest.Compare(second.Interval.Latest.Time), strings.Compare(first.Sender, second.Sender),
		first.Sequence-second.Sequence)
}

func listReferences(records []record) (references []reference) {
	for _, r := range records {
		references = append(references, r.reference)
	}
	return references
}

// checkResult compares result with all, which is in time order. It returns the matches after the position of result.
func (q stateQuery) checkResult(t *testing.T, result stateResult, all []record) (later []record) {
	t.Helper()
	var expected []record
	lastRecords, overlaps := map[string]record{}, map[string]bool{}
	for _, r := range all {
		switch key := r.Headers["key"]; {
		case !q.isMatch(r):
		case q.asOf.IsZero() && r.Sequence > result.Position.After[r.Sender]:
			later = append(later, r)
		case !q.isLatestPerKey:
			expected = append(expected, r)
		case key != "":
			overlaps[key], lastRecords[key] = !lastRecords[key].Interval.Latest.Before(r.Interval.Earliest.Time), r
		}
	}
	if expected = append(expected, slices.SortedFunc(maps.Values(lastRecords), compareTimeOrder)...); q.isDescending {
		slices.Reverse(expected)
	}
	maps.DeleteFunc(overlaps, func(_ string, isOverlap bool) bool { return !isOverlap })
	checkEqual(t, q.formatPath(), listReferences(result.Bulletins), listReferences(expected))
	slices.Sort(result.OverlappingKeys)
	checkEqual(t, "overlapping_keys of "+q.formatPath(), result.OverlappingKeys, slices.Sorted(maps.Keys(overlaps)))
	return later
}

// Searches run during publishes, late deliveries, a change of the member indexes, retention, crashes and a wipe.
func TestStateQueriesMatchTheHistory(t *testing.T) {
	t.Parallel()
	const busyKeyCount = 50
	c := startCluster(t, 4)
	follower := newFollower(t, c, "follower", c.nodes...)
	terminateNode(t, c.nodes[1])
	enableRetention(t, c.nodes[1], follower)
	startNodes(t, c.nodes[1], follower)
	var example record
	for first := 0; first < *stateKeyCount; first += 1000 {
		var contents []object
		for key := range 1000 {
			contents = append(contents, newStateContent(first+key))
		}
		example = pickItem(c.nodes).publishBatch(t, contents...)[0]
	}
	readers, removed := []*node{c.nodes[1], c.nodes[2], c.nodes[3], follower}, c.nodes[0]

	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for _, n := range c.nodes {
		clients.Go(func() {
			for sleepRandomly(ctx, 40*time.Millisecond) {
				contents := []object{newStateContent(rand.IntN(busyKeyCount)), newStateContent(rand.IntN(*stateKeyCount)), {"body": "x"}}
				n.sendRequest("/v1/bulletins/batch", encodeJSON(object{"bulletins": contents}))
			}
		})
	}
	results := map[*stateQuery]stateResult{}
	clients.Go(func() {
		for sleepRandomly(ctx, 400*time.Millisecond) {
			q := drawStateQuery(example)
			if result, isComplete := q.fetchResult(ctx, t, readers); isComplete {
				if results[&q] = result; len(result.Bulletins) > 0 {
					example = pickItem(result.Bulletins[max(0, len(result.Bulletins)-100):])
				}
			}
		}
	})
	time.Sleep(time.Second)
	signalNodes(syscall.SIGSTOP, removed)
	time.Sleep(blockLifetime + time.Second)
	signalNodes(syscall.SIGCONT, removed)
	waitUntilReady(t, c.nodes...)
	added := newHost(t, "zelkova", "keygen", "--name", "zelkova", "--legal-name", "Zelkova plc")
	successor := signSuccessor(t, readers[0], listKeyDirectories(append(slices.Clone(c.nodes[1:]), added)...),
		"--add", added.getPath("member.json"), "--remove", removed.name)
	added.installRoster(t, successor)
	startNodes(t, added)
	applyRoster(t, readers[0], successor)
	waitForEpoch(t, 2, append(slices.Clone(readers), added)...)
	added.publishBulletin(t, newStateContent(0), http.StatusCreated)
	killNodes(follower, c.nodes[2])
	replaceData(t, c.nodes[2], "")
	c.nodes[2].flags = append(c.nodes[2].flags, "--catch-up-limit", "100")
	startNodes(t, follower, c.nodes[2])
	waitUntilReady(t, readers...)
	time.Sleep(3 * time.Second)
	cancel()
	clients.Wait()

	readers = append(readers, added)
	for _, n := range c.nodes[1:] {
		n.publishBulletin(t, object{"body": "last"}, http.StatusCreated)
	}
	for _, n := range readers {
		waitForFetchedHistory(t, n)
	}
	all := slices.SortedFunc(slices.Values(queryRecords(t, c.nodes[3], "limit=1000")), compareTimeOrder)
	t.Logf("%d results during the faults, %d bulletins", len(results), len(all))
	for q, result := range results {
		later := q.checkResult(t, result, all)
		feed := pickItem(readers).openStream(t, q.formatFilter()+"&"+formatAfterQuery(result.Position.After))
		streamed, _ := feed.readRecords(t, len(later))
		slices.SortFunc(streamed, compareTimeOrder)
		checkEqual(t, "stream after "+q.formatPath(), listReferences(streamed), listReferences(later))
	}
	for range 20 {
		q := drawStateQuery(pickItem(all))
		q.isLatestPerKey, q.asOf = true, pickItem(all).Interval.Latest.Time
		result, _ := q.fetchResult(t.Context(), t, readers)
		q.checkResult(t, result, all)
	}
}
