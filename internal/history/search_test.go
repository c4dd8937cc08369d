package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/searchmodel"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

var searchTopics = []string{"", "halt", "halt.eu", "halt.us", "settlement.cutoff", "settlement.price"}

// randomHistory has four epochs. The first change replaces a member, and the second is a recovery that loses some links.
type randomHistory struct {
	random *rand.Rand
	epochs []testroster.Epoch
	links  [][]evidence.Delivery
	// heads are those of the last epoch.
	heads []evidence.Head
	time  evidence.Time
	// records are all that are not lost.
	records []evidence.Record
}

func newRandomHistory(seed uint64) *randomHistory {
	r := &randomHistory{random: rand.New(rand.NewPCG(seed, 0)), time: now}
	r.addEpoch(testroster.NewFirstEpoch(4))
	r.addEpoch(r.epochs[0].Adopt(r.epochs[0].NewSuccessor([]string{"node-0"}, []string{"elm"}), r.heads, r.time))
	retainedHeads, retainedCount := slices.Clone(r.heads), len(r.records)
	r.addLinks(10)
	r.records = r.records[:retainedCount]
	r.addEpoch(r.epochs[1].Recover(evidence.Recovery{SequenceFloor: 10_000}, retainedHeads, r.time))
	r.addEpoch(r.epochs[2].Adopt(r.epochs[2].NewSuccessor(nil, []string{"node-0"}), r.heads, r.time))
	return r
}

func (r *randomHistory) addEpoch(epoch testroster.Epoch) {
	r.epochs, r.links, r.heads = append(r.epochs, epoch), append(r.links, nil), epoch.GetStartHeads()
	for member, head := range r.heads {
		r.links[len(r.links)-1] = append(r.links[len(r.links)-1], epoch.Deliver(r.heads, r.time, epoch.SignOpening(member, 1, head))...)
	}
	r.addLinks(200)
}

// addLinks returns count new links of the last epoch. Their times have ties, and some are far behind.
func (r *randomHistory) addLinks(count int) (added []evidence.Delivery) {
	epoch := r.epochs[len(r.epochs)-1]
	for range count {
		r.time = r.time.Add(time.Duration(r.random.IntN(3)) * 400 * time.Millisecond)
		member, stamped, contents := r.random.IntN(len(r.heads)), r.time, make([]evidence.Content, 1+r.random.IntN(3))
		if r.random.IntN(20) == 0 {
			stamped = stamped.Add(-time.Duration(r.random.IntN(200)) * time.Second)
		}
		for index := range contents {
			contents[index] = evidence.Content{Topic: searchTopics[r.random.IntN(len(searchTopics))], Refs: []evidence.Ref{r.drawRef()}}
			if r.random.IntN(5) > 0 {
				contents[index].Headers = map[string]string{evidence.KeyHeader: r.drawKey()}
			}
		}
		link := epoch.Deliver(r.heads, stamped, epoch.SignBatch(member, r.heads[member], stamped, contents...))[0]
		for index, content := range contents {
			r.records = append(r.records, epoch.BuildRecord(link.Link, index, &evidence.Bulletin{Content: content, Accepted: stamped}))
		}
		added = append(added, link)
	}
	r.links[len(r.links)-1] = append(r.links[len(r.links)-1], added...)
	return added
}

func (r *randomHistory) drawKey() string {
	return fmt.Sprint("key-", r.random.IntN(1+r.random.IntN(60)))
}

func (r *randomHistory) drawRef() evidence.Ref {
	return evidence.Ref{Sender: "node-1", Sequence: 1 + r.random.Uint64N(20)}
}

// drawTime returns a bound of some interval.
func (r *randomHistory) drawTime() *evidence.Time {
	interval := r.records[r.random.IntN(len(r.records))].Interval
	return &[]evidence.Time{interval.Earliest, interval.Latest}[r.random.IntN(2)]
}

func (r *randomHistory) drawQuery() *client.Query {
	query := &client.Query{Order: client.OrderTime, LatestPerKey: r.random.IntN(2) == 0, PageSize: 5 + r.random.IntN(200)}
	for _, option := range []func(){
		func() { query.Sender = []string{"node-0", "node-2", "elm"}[r.random.IntN(3)] },
		func() { query.Topics = searchTopics[1+r.random.IntN(4):][:2] },
		func() { query.TopicPrefix = []string{"h", "halt.", "settlement.c", "x"}[r.random.IntN(4)] },
		func() { query.Key = r.drawKey() },
		func() { query.Ref = r.drawRef() },
		func() { query.Order = client.OrderTimeDescending },
		func() { query.Order = client.OrderTimeDescending },
		func() { query.AsOf = r.drawTime() },
		func() { query.FromTime = r.drawTime() },
		func() { query.ToTime = r.drawTime() },
	} {
		if r.random.IntN(5) == 0 {
			option()
		}
	}
	if query.FromTime != nil && query.ToTime != nil && *query.FromTime > *query.ToTime {
		query.FromTime, query.ToTime = query.ToTime, query.FromTime
	}
	return query
}

// openHistory returns a node that has delivered all links of the first epochCount epochs, also the lost ones.
func (r *randomHistory) openHistory(t *testing.T, epochCount int) *History {
	t.Helper()
	return r.openHistoryOn(t, vfs.NewMem(), epochCount)
}

func (r *randomHistory) openHistoryOn(t *testing.T, fs vfs.FS, epochCount int) *History {
	t.Helper()
	h := requireValue(Open(store.Options{Directory: t.TempDir(), FS: disktest.Adapt(fs)}, "node-1", r.epochs[0].File))
	t.Cleanup(func() { h.Close() })
	for index, epoch := range r.epochs {
		if requireValue(0, h.AddEpochs(epoch.File)); index >= epochCount {
			continue
		}
		for links := range slices.Chunk(r.links[index], 70) {
			requireValue(0, h.GetLastPart().Store.Commit([]store.Write{{Deliveries: links}}))
			requireValue(h.GetLastPart().Store.Recover()) // It moves the entries of the index to a run.
		}
	}
	return h
}

func convertQuery(h *History, query *client.Query) Search {
	search := Search{
		Filter:       store.Filter{Topics: query.Topics, TopicPrefix: query.TopicPrefix, Key: query.Key, Ref: query.Ref},
		IsDescending: query.Order == client.OrderTimeDescending, IsLatestPerKey: query.LatestPerKey, Limit: query.PageSize,
		MaxLatest: *cmp.Or(query.AsOf, new(evidence.Time(math.MaxInt64))), Snapshot: h.ListLastSequences(),
	}
	if sender, isFound := h.FindSender(query.Sender); isFound {
		search.Sender = &sender
	}
	if query.FromTime != nil || query.ToTime != nil {
		search.Range = &evidence.Interval{
			Earliest: *cmp.Or(query.FromTime, new(evidence.Time(math.MinInt64))),
			Latest:   *cmp.Or(query.ToTime, new(evidence.Time(math.MaxInt64))),
		}
	}
	return search
}

func formatRecords(records []evidence.Record) (names []string) {
	for index := range records {
		names = append(names, formatRecord(&records[index])+":"+records[index].Digest.String()[:6])
	}
	return names
}

// checkSearch compares the pages of search, which selectNode assigns to nodes, with brute force over records.
func checkSearch(t *testing.T, query *client.Query, search Search, records []evidence.Record, selectNode func() *History) error {
	t.Helper()
	var actual SearchPage
	for isFirst := true; isFirst || search.After != nil; isFirst = false {
		page, err := selectNode().Search(t.Context(), search)
		if err != nil {
			return err
		}
		actual.Records = append(actual.Records, page.Records...)
		actual.OverlappingKeys = append(actual.OverlappingKeys, page.OverlappingKeys...)
		search.After = page.Next
	}
	expected, expectedKeys := searchmodel.ComputeAnswer(query, records)
	checkEqual(t, fmt.Sprintf("the result of %+v", query), formatRecords(actual.Records), formatRecords(expected))
	checkEqual(t, fmt.Sprintf("the overlap of %+v", query), actual.OverlappingKeys, expectedKeys)
	return nil
}

func TestSearchesAndTheirStreamsMatchBruteForceDuringDeliveries(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		r := newRandomHistory(seed)
		nodes := []*History{r.openHistory(t, 4), r.openHistory(t, 4)}
		deliverAndSelectNode := func() *History {
			if r.random.IntN(4) == 0 {
				links := r.addLinks(1)
				for _, node := range nodes {
					requireValue(0, node.GetLastPart().Store.Commit([]store.Write{{Deliveries: links}}))
				}
			}
			return nodes[r.random.IntN(len(nodes))]
		}
		for count := 0; count < 150 && !t.Failed(); count++ {
			query, recordCount := r.drawQuery(), len(r.records)
			search := convertQuery(nodes[0], query)
			requireValue(0, checkSearch(t, query, search, r.records[:recordCount], deliverAndSelectNode))

			options := store.StreamOptions{Filter: search.Filter, After: maps.Collect(slices.All(search.Snapshot))}
			actual, _ := readStream(requireValue(deliverAndSelectNode().NewStream(options)))
			var expected []string
			for query.AsOf = nil; recordCount < len(r.records); recordCount++ {
				if searchmodel.Matches(query, &r.records[recordCount]) {
					expected = append(expected, formatRecord(&r.records[recordCount]))
				}
			}
			checkEqual(t, fmt.Sprintf("the stream after %+v", query), actual, expected)
		}
	}
}

func TestSearchesAreExactOrRefusedWhileSkippedHistoryIsFetched(t *testing.T) {
	t.Parallel()
	r := newRandomHistory(3)
	h, skipped := r.openHistory(t, 3), r.links[3]
	lastLinks := map[int]evidence.Delivery{}
	for _, link := range skipped {
		lastLinks[link.Ready.Sender] = link
	}
	current := h.GetLastPart().Store
	requireValue(current.StartAbove(slices.Collect(maps.Values(lastLinks)), r.time.Add(time.Second)))
	requireValue(0, current.Commit([]store.Write{{Deliveries: r.addLinks(400)}}))
	fetch := func(_ context.Context, heights []uint64) ([]evidence.Delivery, error) {
		missing := slices.DeleteFunc(slices.Clone(skipped), func(link evidence.Delivery) bool {
			return link.Ready.Height <= heights[link.Ready.Sender]
		})
		return missing[:min(len(missing), 80)], nil
	}
	refusalCounts := map[bool]int{}
	for isComplete := false; !t.Failed(); isComplete = requireValue(current.FetchOlderLinks(t.Context(), fetch)) {
		for range 60 {
			query := r.drawQuery()
			err := checkSearch(t, query, convertQuery(h, query), r.records, func() *History { return h })
			if refusalCounts[err != nil]++; err != nil && (isComplete || !errors.Is(err, store.ErrNotFetched)) {
				t.Fatalf("search %+v: %v", query, err)
			}
		}
		newest := Search{IsDescending: true, MaxLatest: math.MaxInt64, Limit: 10, Snapshot: h.ListLastSequences()}
		if requireValue(h.Search(t.Context(), newest)); isComplete {
			break
		}
	}
	if refusalCounts[true] == 0 {
		t.Errorf("the counts of refused searches are %v, expected some", refusalCounts)
	}
}

func TestSearchRefusesASnapshotThatTheNodeLacks(t *testing.T) {
	t.Parallel()
	f := newFixture(t).fillClosedEpochs()
	search := Search{MaxLatest: math.MaxInt64, Limit: 1, Snapshot: f.ListLastSequences()}
	search.Snapshot[1]++
	if _, err := f.Search(t.Context(), search); !errors.Is(err, store.ErrCursorInvalid) {
		t.Errorf("error is %v, expected ErrCursorInvalid", err)
	}
}

func TestRemainderServesAPageAfterThoseOfOtherNodes(t *testing.T) {
	t.Parallel()
	matches := make([]store.Match, 10)
	for index := range matches {
		matches[index].Sequence = uint64(index)
	}
	var cache remainderCache
	cache.addRemainder(remainder{identity: "search", matches: matches[1:]})
	cache.addRemainder(remainder{identity: "search", matches: matches[4:]})
	for _, test := range []struct {
		identity             string
		after, expectedCount int
	}{{"other", 5, 0}, {"search", 0, 0}, {"search", 9, 0}, {"search", 6, 3}, {"search", 1, 8}, {"search", 6, 0}} {
		found, isFound := cache.takeRemainder(test.identity, &matches[test.after].TimeKey)
		hasSameKey := func(first, second store.Match) bool { return first.TimeKey == second.TimeKey }
		if isFound != (test.expectedCount > 0) || !slices.EqualFunc(found.matches, matches[len(matches)-test.expectedCount:], hasSameKey) {
			t.Errorf("%+v: takeRemainder returns %v and %t", test, found.matches, isFound)
		}
	}
}
