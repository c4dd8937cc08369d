package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/store/wal"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// compareRecords compares the digests, which commit to all fields.
func compareRecords(actual []StoredRecord, expected []evidence.Record) error {
	if len(actual) != len(expected) {
		return fmt.Errorf("%d records, expected %d", len(actual), len(expected))
	}
	for index := range actual {
		if record := &actual[index].Record; record.Digest != expected[index].Digest ||
			record.ComputeDigest(testGroup.ClusterID) != record.Digest {
			return fmt.Errorf("record %d is %s/%d, expected an unchanged %s/%d",
				index, record.Sender, record.Sequence, expected[index].Sender, expected[index].Sequence)
		}
	}
	return nil
}

func compareDeliveries(actual, expected []evidence.Delivery) error {
	if !bytes.Equal(evidence.AppendDeliveries(nil, actual), evidence.AppendDeliveries(nil, expected)) {
		return fmt.Errorf("%d deliveries differ from the expected %d", len(actual), len(expected))
	}
	return nil
}

func isSameState(first, second State) bool {
	encode := func(locks Locks) []byte { return wal.EncodeWrites(Write{Locks: locks}) }
	return reflect.DeepEqual(first.Heads, second.Heads) && bytes.Equal(encode(first.Locks), encode(second.Locks))
}

func queryAllPages(store *Store, filter Filter, limit int) (records []StoredRecord, err error) {
	for query := (Query{Filter: filter, Limit: limit}); ; {
		page, err := store.Query(context.Background(), query)
		if err != nil {
			return nil, err
		}
		if page.NextPageToken != "" && len(page.Records) != limit || query.PageToken != "" && len(page.Records) == 0 {
			return nil, fmt.Errorf("page has %d records and token %q, limit is %d", len(page.Records), page.NextPageToken, limit)
		}
		records = append(records, page.Records...)
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			return records, nil
		}
	}
}

// readRecords returns at least one record, waiting for it until ctx ends.
func readRecords(ctx context.Context, stream *Stream) (records []StoredRecord, err error) {
	for err == nil {
		_, err = stream.VisitRecords(func(record StoredRecord) {
			// The encoding copies the body and the headers.
			bulletin := evidence.Bulletin{Content: record.Content}
			_ = evidence.ScanPackedPayload(evidence.AppendBulletin(nil, &bulletin), func(_ int, copied evidence.Bulletin) bool {
				record.Content = copied.Content
				records = append(records, record)
				return true
			})
		})
		if len(records) > 0 {
			return records, nil // The next call meets any error again.
		}
		if err == nil {
			err = stream.WaitForRecords(ctx)
		}
	}
	return nil, err
}

// drainStream reads stream up to the current end of its store.
func drainStream(stream *Stream) (records []StoredRecord, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for {
		before := stream.GetCursor()
		read, err := readRecords(ctx, stream)
		if errors.Is(err, context.Canceled) && stream.GetCursor() == before {
			return records, nil
		} else if err != nil && !errors.Is(err, context.Canceled) {
			return records, err
		}
		records = append(records, read...)
	}
}

func readStream(store *Store, options StreamOptions) ([]StoredRecord, error) {
	stream, err := store.NewStream(options)
	if err != nil {
		return nil, err
	}
	return drainStream(stream)
}

func listTestFilters() []Filter {
	newRange := func(from, to evidence.Time) *evidence.Interval {
		return &evidence.Interval{Earliest: startTime + from*1e9, Latest: startTime + to*1e9}
	}
	common := []string{"topic-0"}
	return []Filter{
		{}, {Sender: new(0)}, {Sender: new(testSelf)}, {Topics: common}, {Topics: []string{"topic-4"}}, {Topics: []string{"absent"}},
		{ID: "id-7"}, {Sender: new(2), Topics: []string{"topic-1"}}, {Sender: new(testSelf), ID: "id-9"}, {Range: newRange(5, 6)},
		{Range: newRange(-100, -1)}, {Range: newRange(40, 1000)}, {Range: newRange(20, 22), Topics: common},
		{Range: newRange(30, 35), Sender: new(3)},
		{Range: &evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}},
		{Key: "key-0"}, {Key: "key-9", Sender: new(1)}, {Ref: testRef}, {TopicPrefix: "topic-"},
		{TopicPrefix: "topic-3", Topics: []string{"topic-1", "topic-2"}},
	}
}

// checkReads compares every kind of read with m. It returns the reads that gave
// ErrDamaged, and fails the test on any other error and on any wrong answer.
func checkReads(t *testing.T, store *Store, m model) (damage error) {
	t.Helper()
	check := func(description string, readErr, difference error) {
		t.Helper()
		if errors.Is(readErr, ErrDamaged) {
			damage = fmt.Errorf("%s: %w", description, readErr)
		} else if readErr != nil || difference != nil {
			t.Fatalf("%s: error %v, difference %v", description, readErr, difference)
		}
	}
	if store.archive.isCatchUpPending() { // A store of an earlier release has all links of m.
		requireNoError(t, store.EndCatchUp())
	}
	if _, hasUnindexed := store.archive.getRuns(); !hasUnindexed {
		m.isOrderGuessed = false // Only the matching links take part in the merge, so m determines it.
	}
	heads := m.computeHeads()
	if !reflect.DeepEqual(store.GetHeads(), heads) {
		t.Fatalf("heads are %+v, expected %+v", store.GetHeads(), heads)
	}
	for index, filter := range listTestFilters() {
		expected := m.listRecords(filter)
		records, err := queryAllPages(store, filter, 7+index)
		check(fmt.Sprintf("query with filter %d", index), err, compareRecords(records, m.adoptMerge(filter, expected, records)))
		records, err = readStream(store, StreamOptions{Filter: filter})
		merged := m.adoptMerge(filter, expected, records)
		check(fmt.Sprintf("stream with filter %d", index), err, compareRecords(records, merged))
		check(fmt.Sprintf("prefix of stream with filter %d", index), nil, compareRecords(records, merged[:min(len(records), len(merged))]))
		searches := listTestSearches()
		readErr, difference := compareSearch(store, filter, &searches[(index+len(m.deliveries))%len(searches)], expected)
		check(fmt.Sprintf("search with filter %d", index), readErr, difference)
	}
	var ranges []SequenceRange
	for sender := range heads {
		checkSenderReads(store, m, sender, check)
		ranges = append(ranges, SequenceRange{Sender: sender, First: 1, Last: math.MaxUint64})
	}
	deliveries, err := store.ReadDeliveries(make([]uint64, len(heads)), math.MaxInt)
	if err == nil && len(deliveries) < len(m.deliveries) && (len(store.GetDamage()) > 0 || store.GetStats().DamageCount > 0) {
		err = ErrDamaged
	}
	check("catch-up", err, compareDeliveries(deliveries, m.deliveries))
	check("export", store.ScanDeliveries(t.Context(), ranges, func(evidence.Delivery) error { return nil }), nil)
	return damage
}

// adoptMerge returns expected, with the senders interleaved as in actual wherever allowsNext admits that. Until a lost link is indexed
// again, it takes part in the merge of late links for every term, and the workload's stamps do not ascend within a sender.
func (m model) adoptMerge(filter Filter, expected []evidence.Record, actual []StoredRecord) (merged []evidence.Record) {
	if filter.Range, filter.Sender = nil, nil; !m.isOrderGuessed || reflect.DeepEqual(filter, Filter{}) {
		return expected
	}
	remaining := slices.Clone(expected)
	for _, read := range actual {
		index := slices.IndexFunc(remaining, func(record evidence.Record) bool { return record.Sender == read.Sender })
		if index < 0 || !m.allowsNext(&remaining[index], remaining) {
			break
		}
		merged = append(merged, remaining[index])
		remaining = slices.Delete(remaining, index, index+1)
	}
	return append(merged, remaining...)
}

// allowsNext reports whether a merge in which any further links take part can return next before all others of unread.
func (m model) allowsNext(next *evidence.Record, unread []evidence.Record) bool {
	ordinal := m.findOrdinal(next)
	stamp := m.deliveries[ordinal].Stamp
	for index := range unread {
		other := m.findOrdinal(&unread[index])
		if unread[index].Sender == next.Sender {
			continue
		}
		// A link passes one that is stored earlier only if it is late for that one or a preceding one, below unsortedEnd.
		isLate := slices.ContainsFunc(m.deliveries[:min(uint64(other)+1, m.unsortedEnd)], func(link evidence.Delivery) bool {
			return link.GetBatch() != nil && stamp.Latest < link.Stamp.Earliest
		})
		// A halt precedes its correction, unless a predecessor in its chain ends too late.
		isHalt := !slices.ContainsFunc(m.deliveries[:other+1], func(link evidence.Delivery) bool {
			return link.GetBatch() != nil && link.Ready.Sender == m.deliveries[other].Ready.Sender && link.Stamp.Latest >= stamp.Earliest
		})
		if other < ordinal && !isLate || isHalt && uint64(min(ordinal, other)) < m.unsortedEnd {
			return false
		}
	}
	return true
}

// findOrdinal returns that of the link of record.
func (m model) findOrdinal(record *evidence.Record) int {
	return slices.IndexFunc(m.deliveries, func(link evidence.Delivery) bool {
		batch := link.GetBatch()
		return batch != nil && testGroup.Members[batch.Sender].Name == record.Sender && batch.GetLastSequence() >= record.Sequence
	})
}

func checkSenderReads(store *Store, m model, sender int, check func(description string, readErr, difference error)) {
	records, firstByID := m.listRecords(Filter{Sender: &sender}), map[string]int{}
	unsearchedCount := len(model{deliveries: m.deliveries[:m.unsearchedCount]}.listRecords(Filter{Sender: &sender}))
	for index, expected := range records {
		record, err := store.GetRecord(sender, expected.Sequence)
		check(fmt.Sprintf("get %d/%d", sender, expected.Sequence), err, compareRecords([]StoredRecord{record}, records[index:index+1]))
		if _, exists := firstByID[expected.ID]; !exists && expected.ID != "" && (sender != testSelf || index >= unsearchedCount) {
			firstByID[expected.ID] = index
			record, err = findByID(store, sender, expected.ID)
			check(fmt.Sprintf("find %d/%s", sender, expected.ID), err, compareRecords([]StoredRecord{record}, records[index:index+1]))
		}
	}
	chain := slices.DeleteFunc(slices.Clone(m.deliveries), func(delivery evidence.Delivery) bool { return delivery.Ready.Sender != sender })
	for index, delivery := range chain {
		if batch := delivery.GetBatch(); batch != nil {
			length := 1 + slices.IndexFunc(chain[index:], func(delivery evidence.Delivery) bool { return delivery.Certificate != nil })
			actual, err := store.GetProofChain(sender, batch.GetLastSequence())
			check(fmt.Sprintf("proof %d/%d", sender, batch.GetLastSequence()), err, compareDeliveries(actual, chain[index:index+length]))
		}
	}
	_, getErr := store.GetRecord(sender, uint64(len(records))+1)
	_, proofErr := store.GetProofChain(sender, uint64(len(records))+1)
	_, findErr := findByID(store, sender, "absent")
	for _, err := range []error{getErr, proofErr, findErr} {
		if !errors.Is(err, ErrNotFound) {
			check("read of an absent bulletin", err, errors.New("it was found"))
		}
	}
}

// recoverModel returns the one of candidates that store has recovered.
func recoverModel(t *testing.T, store *Store, candidates ...model) model {
	t.Helper()
	state, err := store.Recover()
	requireNoError(t, err)
	for _, candidate := range candidates {
		if isSameState(state, candidate.computeState()) {
			return candidate
		}
	}
	t.Fatalf("recovered state %+v is none of the %d expected, of which the first is %+v",
		state, len(candidates), candidates[0].computeState())
	return model{}
}

// requireDeliveries is a faster requireIntact that reads the archive, but not every index.
func requireDeliveries(t *testing.T, store *Store, m model) {
	t.Helper()
	deliveries, err := store.ReadDeliveries(make([]uint64, testGroup.GetMemberCount()), math.MaxInt)
	requireNoError(t, errors.Join(err, compareDeliveries(deliveries, m.deliveries)))
}

// requireIntact checks that store has exactly m, and has found no damage.
func requireIntact(t *testing.T, store *Store, m model) {
	t.Helper()
	requireNoError(t, checkReads(t, store, m))
	if stats := store.GetStats(); stats.DamageCount != 0 {
		t.Fatalf("DamageCount is %d, expected 0", stats.DamageCount)
	}
}
