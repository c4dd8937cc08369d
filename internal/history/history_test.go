package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const now = evidence.Time(1_800_000_000e9)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture has three epochs, in each of which every member publishes two batches of two bulletins. node-0 is
// removed in epoch 2 and added again in epoch 3, and elm is added in epoch 2.
type fixture struct {
	*History
	epochs []testroster.Epoch
	links  [][]evidence.Delivery
	// records has "SENDER:SEQUENCE" in delivery order.
	records []string
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f, epoch := &fixture{}, testroster.NewFirstEpoch(4)
	for _, change := range [][2][]string{{{"node-0"}, {"elm"}}, {nil, {"node-0"}}, {}} {
		heads := epoch.GetStartHeads()
		var links []evidence.Delivery
		for member, head := range heads {
			links = append(links, epoch.Deliver(heads, now, epoch.SignOpening(member, 1, head))...)
		}
		for index := range 2 * len(heads) {
			member := index % len(heads)
			var contents []evidence.Content
			for sequence := heads[member].LastSequence + 1; len(contents) < 2; sequence++ {
				f.records = append(f.records, fmt.Sprintf("%s:%d", epoch.Members[member].Name, sequence))
				contents = append(contents, evidence.Content{ID: fmt.Sprint("id-", sequence)})
			}
			links = append(links, epoch.Deliver(heads, now, epoch.SignBatch(member, heads[member], now, contents...))...)
		}
		f.epochs, f.links = append(f.epochs, epoch), append(f.links, links)
		epoch = epoch.Adopt(epoch.NewSuccessor(change[0], change[1]), heads, now)
	}
	f.History = requireValue(Open(store.Options{Directory: t.TempDir(), FS: disktest.Adapt(vfs.NewMem())}, "node-0", f.epochs[2].File))
	t.Cleanup(func() { f.Close() })
	if err := f.GetLastPart().Store.Commit([]store.Write{{Deliveries: f.links[2]}}); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fixture) fillClosedEpochs() *fixture {
	for index, part := range f.ListParts()[:2] {
		requireValue(part.DeliverLinks(f.links[index]))
	}
	return f
}

func formatRecord(record *evidence.Record) string {
	return fmt.Sprintf("%s:%d", record.Sender, record.Sequence)
}

// readStream returns the records that stream has now, and the cursor after each.
func readStream(stream *Stream) (records, cursors []string) {
	for {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		if stream.WaitForRecords(ctx) != nil {
			return records, cursors
		}
		requireValue(stream.VisitRecords(func(record store.StoredRecord) {
			records, cursors = append(records, formatRecord(&record.Record)), append(cursors, record.Cursor.String())
		}))
	}
}

func checkEqual(t *testing.T, description string, actual, expected []string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("%s has %v, expected %v", description, actual, expected)
	}
}

func (f *fixture) selectRecords(isSelected func(name string, sequence uint64) bool) []string {
	return slices.DeleteFunc(slices.Clone(f.records), func(record string) bool {
		var name string
		var sequence uint64
		requireValue(fmt.Sscan(strings.ReplaceAll(record, ":", " "), &name, &sequence))
		return !isSelected(name, sequence)
	})
}

func TestEveryCursorResumesAcrossEpochs(t *testing.T) {
	t.Parallel()
	f := newFixture(t).fillClosedEpochs()
	const elm = 4
	for _, options := range []store.StreamOptions{
		{}, {Filter: store.Filter{Sender: new(0)}}, {Filter: store.Filter{Sender: new(elm)}},
		{After: map[int]uint64{0: 5, 1: 3, 2: 12, elm: 6}},
	} {
		expected := f.selectRecords(func(name string, sequence uint64) bool {
			sender, _ := f.FindSender(name)
			return (options.Sender == nil || *options.Sender == sender) && sequence > options.After[sender]
		})
		records, cursors := readStream(requireValue(f.NewStream(options)))
		checkEqual(t, "the stream", records, expected)
		for index, cursor := range cursors {
			records, _ := readStream(requireValue(f.NewStream(store.StreamOptions{Filter: options.Filter, Cursor: cursor})))
			checkEqual(t, "the stream after "+cursor, records, expected[index+1:])
		}
	}
}

func TestPagesOfEverySizeSpanEpochs(t *testing.T) {
	t.Parallel()
	f := newFixture(t).fillClosedEpochs()
	for limit := 1; limit <= len(f.records)+1; limit++ {
		var records []string
		pageCount := 0
		for page := (store.Page{}); pageCount == 0 || page.NextPageToken != ""; pageCount++ {
			page = requireValue(f.Query(t.Context(), store.Query{Limit: limit, PageToken: page.NextPageToken}))
			for _, record := range page.Records {
				records = append(records, formatRecord(&record.Record))
			}
		}
		if checkEqual(t, "the pages", records, f.records); pageCount != (len(f.records)+limit-1)/limit {
			t.Errorf("limit %d gives %d pages of %d records", limit, pageCount, len(f.records))
		}
	}
}

func TestRecordsProofsAndIDsOfAllEpochs(t *testing.T) {
	t.Parallel()
	f := newFixture(t).fillClosedEpochs()
	if actual := fmt.Sprint(f.ListSenderNames(), f.ListLastSequences()); actual != "[node-0 node-1 node-2 node-3 elm] [8 12 12 12 8]" {
		t.Fatalf("senders and last sequences are %s", actual)
	}
	for sender, lastSequence := range f.ListLastSequences() {
		for sequence := uint64(1); sequence <= lastSequence; sequence++ {
			proof := requireValue(f.epochs[0].VerifyProof(requireValue(json.Marshal(requireValue(f.BuildProof(sender, sequence))))))
			if record := requireValue(f.GetRecord(sender, sequence)); record.Digest != proof.Record.Digest || record.Sequence != sequence {
				t.Errorf("record is %+v, and its proof has %+v", record, proof.Record)
			}
		}
		if _, err := f.GetRecord(sender, lastSequence+1); !errors.Is(err, store.ErrNotFound) {
			t.Errorf("error is %v, expected ErrNotFound", err)
		}
	}
	var found []string
	err := f.FindOwnIDs(t.Context(), []string{"id-1", "id-8", "id-9"}, func(record *evidence.Record) {
		found = append(found, formatRecord(record))
	})
	if checkEqual(t, "the ids", found, []string{"node-0:1", "node-0:8"}); err != nil {
		t.Error(err)
	}
}

func TestNoReadPassesAnEpochThatLacksLinks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for index := range f.links[0][:8] {
		f.links[0][index].Certificate = f.epochs[0].Confirm(now, f.links[0][index].Ready)
	}
	requireValue(f.ListParts()[0].DeliverLinks(f.links[0][:8]))
	requireValue(f.ListParts()[1].DeliverLinks(f.links[1]))
	stream, fromNow := requireValue(f.NewStream(store.StreamOptions{})), requireValue(f.NewStream(store.StreamOptions{FromNow: true}))
	records, _ := readStream(stream)
	checkEqual(t, "the stream", records, f.records[:2])
	page := requireValue(f.Query(t.Context(), store.Query{Limit: 100}))
	if len(page.Records) != 2 || f.HasClosedEpochs() || f.HasOwnClosedChains() || fmt.Sprint(f.ListLastSequences()) != "[2 0 0 0 8]" {
		t.Errorf("page has %d records and the last sequences are %v, or the history counts as complete", len(page.Records),
			f.ListLastSequences())
	}
	f.fillClosedEpochs()
	for _, resumed := range []*Stream{stream, fromNow} {
		records, _ = readStream(resumed)
		checkEqual(t, "the stream", records, f.records[2:])
	}
	if !f.HasClosedEpochs() || !f.HasOwnClosedChains() {
		t.Error("the history does not count as complete")
	}
}

func TestStreamOfAllSendersDoesNotPassADeniedLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	part := f.ListParts()[0]
	requireValue(part.DeliverLinks(slices.DeleteFunc(slices.Clone(f.links[0]), func(link evidence.Delivery) bool {
		return link.Ready.Sender == 0
	})))
	part.StopWaiting([]int{0})
	requireValue(part.DeliverLinks(nil))
	for expectedCount, filter := range map[int]store.Filter{0: {}, 4: {Sender: new(1)}} {
		recordCount, stream, err := 0, requireValue(f.NewStream(store.StreamOptions{Filter: filter})), error(nil)
		for isAtEnd := false; !isAtEnd && err == nil; {
			isAtEnd, err = stream.VisitRecords(func(store.StoredRecord) { recordCount++ })
		}
		if recordCount != expectedCount {
			t.Errorf("the stream has %d records with the error %v, expected %d", recordCount, err, expectedCount)
		}
	}
	records, _ := readStream(requireValue(f.fillClosedEpochs().NewStream(store.StreamOptions{})))
	checkEqual(t, "the sorted stream", slices.Sorted(slices.Values(records)), slices.Sorted(slices.Values(f.records)))
}

func TestClosingConfirmsItsHeadsAndExcludesLaterLinks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	epoch, links := f.epochs[0], f.links[0]
	heads := make([]evidence.Head, 4)
	heads[0] = links[8].GetHead()
	beyond := epoch.Deliver(heads, now, epoch.SignBatch(0, heads[0], now, evidence.Content{ID: "beyond"}))
	links[8].Certificate = nil
	delivered := requireValue(f.ListParts()[0].DeliverLinks(slices.Concat(links, beyond)))
	if proof := requireValue(f.BuildProof(0, 4)); len(delivered) != len(links) || proof.Release == nil {
		t.Errorf("%d links are delivered and the head's release is %v, expected %d and a time", len(delivered), proof.Release, len(links))
	}
}

func TestBadCursorsAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	text := requireValue(f.NewStream(store.StreamOptions{})).GetCursor().String()
	for cursor, expected := range map[string]error{
		text + "~": store.ErrCursorMalformed, text + "~1": store.ErrCursorMalformed, text + "~0": store.ErrCursorMalformed,
		"~2": store.ErrCursorMalformed, text + "~2~-1-1": store.ErrCursorMalformed, text + "~2": store.ErrCursorInvalid,
		text + "~4": store.ErrCursorInvalid, text + "~1~5-1": store.ErrCursorInvalid,
	} {
		if _, err := f.NewStream(store.StreamOptions{Cursor: cursor}); !errors.Is(err, expected) {
			t.Errorf("cursor %q has the error %v, expected %v", cursor, err, expected)
		}
	}
}
