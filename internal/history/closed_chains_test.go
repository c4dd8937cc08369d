package history

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// forkFixture is an empty history in epoch 1, whose sender 0 has two chains above one opening link.
// Each link has a certificate: a ready certificate in a three-phase epoch, and otherwise a confirmation.
type forkFixture struct {
	*History
	epoch                  testroster.Epoch
	opening, halt, resumed []evidence.Delivery
}

func newForkFixture(t *testing.T) *forkFixture {
	t.Helper()
	return newForkFixtureOf(t, testroster.NewGroup(4))
}

func newForkFixtureOf(t *testing.T, group *testroster.Group) *forkFixture {
	t.Helper()
	f := &forkFixture{epoch: testroster.Epoch{Group: group, File: group.NewRosterFile()}}
	heads := f.epoch.GetStartHeads()
	f.opening = f.epoch.Deliver(heads, now, f.epoch.SignOpening(0, 1, heads[0]))
	for name, links := range map[string]*[]evidence.Delivery{"halt": &f.halt, "resume": &f.resumed} {
		branch := slices.Clone(heads)
		for index := range 3 {
			batch := f.epoch.SignBatch(0, branch[0], now, evidence.Content{ID: fmt.Sprint(name, "-", index+1)})
			*links = append(*links, f.epoch.Deliver(branch, now, batch)...)
		}
	}
	f.History = requireValue(Open(store.Options{Directory: t.TempDir(), FS: disktest.Adapt(vfs.NewMem())}, "node-0", f.epoch.File))
	t.Cleanup(func() { f.Close() })
	return f
}

// closeEpoch stores write, and then adopts a closing whose head of sender 0 is end.
func (f *forkFixture) closeEpoch(t *testing.T, write store.Write, end evidence.Delivery) *Part {
	t.Helper()
	part, heads := f.GetLastPart(), f.epoch.GetStartHeads()
	heads[0] = end.GetHead()
	adopted := f.epoch.Adopt(f.epoch.NewSuccessor(nil, nil), heads, now).File
	if err := errors.Join(part.Store.Commit([]store.Write{write}), f.AddEpochs(adopted)); err != nil {
		t.Fatal(err)
	}
	requireValue(part.DeliverStoredLinks())
	return part
}

// checkIDs requires that a stream, the pages of a search and the lookup of ids have exactly the expected bulletins.
func (f *forkFixture) checkIDs(t *testing.T, expected ...string) {
	t.Helper()
	var streamed, found, own []string
	stream := requireValue(f.NewStream(store.StreamOptions{}))
	for isAtEnd := false; !isAtEnd; {
		isAtEnd = requireValue(stream.VisitRecords(func(record store.StoredRecord) { streamed = append(streamed, record.ID) }))
	}
	for page := (store.Page{}); ; {
		page = requireValue(f.Query(t.Context(), store.Query{Limit: 1, PageToken: page.NextPageToken}))
		for _, record := range page.Records {
			found = append(found, record.ID)
		}
		if page.NextPageToken == "" {
			break
		}
	}
	ids := []string{"halt-1", "halt-2", "halt-3", "resume-1", "resume-2", "resume-3"}
	if err := f.FindOwnIDs(t.Context(), ids, func(record *evidence.Record) { own = append(own, record.ID) }); err != nil {
		t.Fatal(err)
	}
	slices.Sort(own)
	checkEqual(t, "the stream", streamed, expected)
	checkEqual(t, "the search", found, expected)
	checkEqual(t, "the lookup of ids", own, expected)
}

func TestClosedEpochDeliversNoCertifiedLinkOffTheClosingsChain(t *testing.T) {
	t.Parallel()
	f := newForkFixtureOf(t, testroster.NewThreePhaseGroup(4))
	part := f.closeEpoch(t, store.Write{Deliveries: f.opening, Locks: durable.Locks{Certified: f.halt[:1]}}, f.resumed[2])
	f.checkIDs(t)
	// Each reply has one link, from a faulty supplier and then from honest ones.
	for _, branch := range [][]evidence.Delivery{f.halt, f.resumed, f.resumed, f.resumed} {
		requireValue(part.DeliverLinks(branch[part.ListMissingHeights(0)[0]-1:][:1]))
		f.checkIDs(t)
	}
	requireValue(part.DeliverLinks(f.resumed[part.ListMissingHeights(0)[0]-1:]))
	if f.checkIDs(t, "resume-1", "resume-2", "resume-3"); !f.HasClosedEpochs() {
		t.Error("the history does not count as complete")
	}
}

func TestLongChainOfReadyCertificatesIsDeliveredBeforeItsEnd(t *testing.T) {
	t.Parallel()
	f := newForkFixtureOf(t, testroster.NewThreePhaseGroup(4))
	links, heads := f.opening, []evidence.Head{f.opening[0].GetHead()}
	for range 100 {
		links = append(links, f.epoch.Deliver(heads, now, f.epoch.SignBatch(0, heads[0], now, evidence.Content{}))...)
	}
	part := f.closeEpoch(t, store.Write{}, links[100])
	// A window has 32 batches.
	if count := len(requireValue(part.DeliverLinks(links[:100]))); count != 100-32 {
		t.Errorf("%d of 100 links are delivered, expected all but one window", count)
	}
}

func TestDeliveredLinksBeyondTheClosingAreNotServed(t *testing.T) {
	t.Parallel()
	f := newForkFixture(t)
	f.closeEpoch(t, store.Write{Deliveries: slices.Concat(f.opening, f.halt)}, f.halt[0])
	f.checkIDs(t, "halt-1")
	if _, err := f.GetRecord(0, 2); !errors.Is(err, store.ErrNotFound) || !f.HasClosedEpochs() {
		t.Errorf("error is %v, expected ErrNotFound and a complete history", err)
	}
}

func TestDeliveredChainThatTheClosingContradictsIsNotServed(t *testing.T) {
	t.Parallel()
	for _, endIndex := range []int{0, 2} {
		f := newForkFixture(t)
		f.closeEpoch(t, store.Write{Deliveries: slices.Concat(f.opening, f.halt)}, f.resumed[endIndex])
		f.checkReadsFail(t)
		if _, err := f.GetRecord(0, 1); !errors.Is(err, store.ErrDamaged) || f.HasClosedEpochs() || f.HasOwnClosedChains() {
			t.Errorf("error is %v, expected ErrDamaged and an incomplete history", err)
		}
	}
}

func TestClosingDecidesOnlyTheChainsThatReachItsHeight(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		linkCount       int
		isOnChain       bool
		undecidedHeight uint64
		forkedMembers   []int
	}{{1, false, 2, nil}, {2, false, 0, []int{0}}, {3, false, 0, []int{0}}, {1, true, 2, nil}, {2, true, 0, nil}, {3, true, 0, nil}} {
		f := newForkFixture(t)
		links := f.halt
		if test.isOnChain {
			links = f.resumed
		}
		part := f.closeEpoch(t, store.Write{Deliveries: slices.Concat(f.opening, links[:test.linkCount])}, f.resumed[1])
		if heads, forked := part.CompareHeads(); heads[0].Height != test.undecidedHeight || !slices.Equal(forked, test.forkedMembers) {
			t.Errorf("the undecided height is %d and the forked members are %v, expected %+v", heads[0].Height, forked, test)
		}
	}
}
