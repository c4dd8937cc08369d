package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const (
	testDirectory = "/node/data"
	testSelf      = 1
	startTime     = evidence.Time(1_800_000_000 * time.Second)
)

var testGroup = testroster.NewGroup(4)

// smallTuning reaches rotations, merges, multi-level runs and segment boundaries within a hundred commits.
var smallTuning = tuning{
	minLogSize: 16 << 10, maxLogSize: 64 << 10, flushSize: 2 << 10, maxBufferSize: 16 << 10,
	segmentSize: 10_000, maxMemtableCount: 200, pageSize: 60, roundLinkCount: 5, periodFileSize: 30_000, periodGroupSize: 64,
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func newTestOptions(fs vfs.FS) Options {
	options := Options{Directory: testDirectory, Roster: testGroup.Roster, Self: testSelf}
	if fs != nil {
		options.FS = disktest.Adapt(fs)
		// Only a file system's first store gets a marked archive, so that a test can unmount it.
		if _, err := fs.Stat("/has-archive"); errors.Is(err, os.ErrNotExist) {
			_ = errors.Join(periodfile.MarkRoot(options.FS, testRetention.Directory), disk.CreateDirectory(options.FS, "/has-archive"))
		}
	}
	return options
}

// openTestStore opens a store with smallTuning, which the test's cleanup closes.
func openTestStore(tb testing.TB, fs vfs.FS) *Store {
	tb.Helper()
	store, err := openStore(newTestOptions(fs), smallTuning)
	requireNoError(tb, err)
	tb.Cleanup(func() { store.Close() })
	return store
}

// model is the state that a list of commits must produce.
type model struct {
	deliveries []evidence.Delivery
	locks      Locks
	// unsearchedCount links are below the base, where FindOwnIDs does not search.
	unsearchedCount int
	// A late link is read before the links below the ordinal unsortedEnd.
	unsortedEnd uint64
	// offloaded has the links that a snapshot may strip, by the digests of their ready entries.
	offloaded map[evidence.Digest]*evidence.Link
}

func (m model) applyCommit(writes []Write) model {
	next := model{deliveries: slices.Clip(m.deliveries), offloaded: map[evidence.Digest]*evidence.Link{}}
	next.unsortedEnd = m.unsortedEnd
	maps.Copy(next.offloaded, m.offloaded)
	next.locks.ApplyWrite(&Write{Locks: m.locks})
	for index := range writes {
		next.locks.ApplyWrite(&writes[index])
		next.deliveries = append(next.deliveries, writes[index].Deliveries...)
		for _, link := range writes[index].Offloaded {
			next.offloaded[link.Ready.Digest] = link
		}
	}
	return next
}

// applyRecovery removes from m.offloaded the links that no snapshot has stripped yet.
func (m model) applyRecovery() {
	links := m.computeState().Links
	maps.DeleteFunc(m.offloaded, func(digest evidence.Digest, _ *evidence.Link) bool {
		return !slices.ContainsFunc(links, func(link *evidence.Link) bool {
			return link.Ready.Digest == digest && durable.IsStripped(link)
		})
	})
}

func (m model) computeHeads() []evidence.Head {
	heads := make([]evidence.Head, testGroup.GetMemberCount())
	for _, delivery := range m.deliveries {
		heads[delivery.Ready.Sender] = delivery.GetHead()
	}
	return heads
}

func (m model) computeState() State {
	state := State{Heads: m.computeHeads()}
	state.ApplyWrite(&Write{Locks: m.locks})
	state.Locks = dropDelivered(state.Locks, state.Heads)
	return state
}

// listRecords returns the records of filter, by brute force.
func (m model) listRecords(filter Filter) (records []evidence.Record) {
	matches := map[int][]evidence.Record{}
	for ordinal, delivery := range m.deliveries {
		batch := delivery.GetBatch()
		if batch == nil || (filter.Sender != nil && *filter.Sender != batch.Sender) {
			continue
		}
		_ = evidence.ScanPayload(batch.Payload, func(index int, bulletin evidence.Bulletin) bool {
			record := testGroup.BuildRecord(delivery.Link, index, &bulletin)
			if (filter.ID == "" || filter.ID == record.ID) && (filter.Topic == "" || filter.Topic == record.Topic) &&
				(filter.Range == nil || filter.Range.Overlaps(record.Interval)) {
				matches[ordinal] = append(matches[ordinal], record)
			}
			return true
		})
	}
	for unread := slices.Sorted(maps.Keys(matches)); len(unread) > 0; {
		index := m.selectNextLink(unread)
		records, unread = append(records, matches[unread[index]]...), slices.Delete(unread, index, index+1)
	}
	return records
}

// selectNextLink returns the index of the earliest sender's first link in the ordinals unread if that is late, and otherwise 0.
func (m model) selectNextLink(unread []int) (selected int) {
	if uint64(unread[0]) >= m.unsortedEnd {
		return 0
	}
	limit := m.deliveries[unread[0]].Stamp.Earliest
	for sender := range testGroup.GetMemberCount() {
		index := slices.IndexFunc(unread, func(ordinal int) bool { return m.deliveries[ordinal].Ready.Sender == sender })
		if index > 0 && m.deliveries[unread[index]].Stamp.Latest < limit {
			selected, limit = index, m.deliveries[unread[index]].Stamp.Latest
		}
	}
	return selected
}

// workload generates random commits in which each link is locked before it is delivered.
type workload struct {
	random *rand.Rand
	now    evidence.Time
	// model includes the commits that were confirmed.
	model model
}

func newWorkload(seed uint64) *workload {
	return &workload{random: rand.New(rand.NewPCG(seed, 0)), now: startTime}
}

func (w *workload) generateContent() evidence.Content {
	content := evidence.Content{Body: make([]byte, w.random.IntN(1<<w.random.IntN(12)))}
	for index := range content.Body {
		content.Body[index] = byte(w.random.Uint32())
	}
	if w.random.IntN(3) > 0 {
		content.ID, content.Topic = fmt.Sprintf("id-%d", w.random.IntN(300)), fmt.Sprintf("topic-%d", w.random.IntN(1+w.random.IntN(6)))
	}
	return content
}

func (w *workload) generateSubject(sender int, head evidence.Head, now evidence.Time) evidence.Entry {
	if head.Height == 0 || w.random.IntN(20) == 0 {
		return testGroup.SignOpening(sender, head.Incarnation+1, head)
	}
	contents := make([]evidence.Content, 1+w.random.IntN(4))
	for index := range contents {
		contents[index] = w.generateContent()
	}
	if w.random.IntN(10) == 0 { // A faulty sender can repeat an id, even within a batch.
		contents[0].ID, contents[len(contents)-1].ID = "id-7", "id-7"
	}
	return testGroup.SignBatch(sender, head, now.Add(-time.Duration(w.random.IntN(3))*time.Second), contents...)
}

// generateDeliveries returns one or two links of some senders, and advances heads.
func (w *workload) generateDeliveries(heads []evidence.Head) (deliveries []evidence.Delivery) {
	w.now = w.now.Add(time.Duration(w.random.IntN(500)) * time.Millisecond)
	now := w.now
	if w.random.IntN(30) == 0 { // a batch that its sender held back
		now = now.Add(-time.Duration(w.random.IntN(60)) * time.Second)
	}
	senders := w.random.Perm(len(heads))[:1+w.random.IntN(len(heads))]
	for remaining := 1 + w.random.IntN(2); remaining > 0; remaining-- {
		var subjects []evidence.Entry
		for _, sender := range senders {
			subjects = append(subjects, w.generateSubject(sender, heads[sender], now))
		}
		for _, delivery := range testGroup.Deliver(heads, now, subjects...) {
			if remaining > 1 && w.random.IntN(2) == 0 {
				delivery.Certificate = nil
			}
			deliveries = append(deliveries, delivery)
		}
	}
	return deliveries
}

// addPendingLocks adds locks of every kind that are never delivered.
func (w *workload) addPendingLocks(locks *Locks, heads []evidence.Head) {
	sender := w.random.IntN(len(heads))
	head := heads[sender]
	head.Incarnation, head.Height, head.LastSequence = head.Incarnation+1, head.Height+1000, head.LastSequence+10_000
	batch := testGroup.SignBatch(sender, head, w.now, w.generateContent())
	switch w.random.IntN(5) {
	case 0:
		locks.Openings = append(locks.Openings, testGroup.SignOpening(sender, head.Incarnation, head))
	case 1:
		locks.Batches = append(locks.Batches, batch)
	case 2:
		locks.Batches = append(locks.Batches, batch.StripPayload(), batch)
	case 3:
		locks.Links = append(locks.Links, testGroup.SignLink(head, batch, testGroup.Certify(w.now, batch)))
	case 4:
		other := testGroup.SignBatch(sender, head, w.now+1, w.generateContent())
		locks.Equivocations = append(locks.Equivocations, evidence.Equivocation{First: batch.StripPayload(), Second: other})
	}
}

// offloadLocks strips the offloaded elements of links, and returns the others, except those of testSelf.
func (w *workload) offloadLocks(links []*evidence.Link) (offloaded []*evidence.Link) {
	for index, link := range links {
		if w.model.offloaded[link.Ready.Digest] != nil {
			links[index] = durable.StripLink(link)
		} else if link.Ready.Sender != testSelf {
			offloaded = append(offloaded, link)
		}
	}
	return offloaded
}

// generateCommit returns writes that follow the model, one of which is a snapshot if hasSnapshot.
func (w *workload) generateCommit(hasSnapshot bool) []Write {
	heads := w.model.computeHeads()
	writes := make([]Write, 3)
	writes[2].Deliveries = w.generateDeliveries(heads)
	for _, delivery := range writes[2].Deliveries {
		if batch := delivery.GetBatch(); batch != nil {
			writes[0].Batches = append(writes[0].Batches, batch)
		}
		writes[0].Links = append(writes[0].Links, delivery.Link)
	}
	kept := w.model.computeState().Locks
	writes[0].Offloaded = w.offloadLocks(kept.Links)
	if hasSnapshot {
		writes[1] = Write{IsSnapshot: true, Locks: Locks{
			Openings: kept.Openings[len(kept.Openings)/3:], Batches: kept.Batches[len(kept.Batches)/3:],
			Links: kept.Links[len(kept.Links)/3:], Equivocations: kept.Equivocations[len(kept.Equivocations)/3:],
		}}
	}
	w.addPendingLocks(&writes[w.random.IntN(len(writes))].Locks, heads)
	return writes
}

// commitRandom does commitCount commits, with a snapshot whenever store asks for one.
func (w *workload) commitRandom(tb testing.TB, store *Store, commitCount int) {
	tb.Helper()
	for range commitCount {
		w.commitWrites(tb, store, w.generateCommit(store.NeedsSnapshot() || w.random.IntN(40) == 0))
	}
}

func (w *workload) commitWrites(tb testing.TB, store *Store, writes []Write) {
	tb.Helper()
	requireNoError(tb, store.Commit(writes))
	w.model = w.model.applyCommit(writes)
}
