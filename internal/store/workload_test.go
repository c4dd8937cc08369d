package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const (
	testDirectory = "/node/data"
	testSelf      = 1
	startTime     = evidence.Time(1_800_000_000 * time.Second)
)

// threePhaseVariable, if set, gives testGroup the protocol of the earlier releases. TestThreePhaseStore sets it.
const threePhaseVariable = "QUORATE_TEST_THREE_PHASES"

var testGroup = func() *testroster.Group {
	if os.Getenv(threePhaseVariable) != "" {
		return testroster.NewThreePhaseGroup(4)
	}
	return testroster.NewGroup(4)
}()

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

// waitUntil detects a hang, and asserts no speed. One evaluation of condition can take a second of processor time.
func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(time.Millisecond) {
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
	// isOrderGuessed is true after a rebuild that has raised unsortedEnd.
	isOrderGuessed bool
}

func (m model) applyCommit(writes []Write) model {
	next := model{deliveries: slices.Clip(m.deliveries), unsortedEnd: m.unsortedEnd, isOrderGuessed: m.isOrderGuessed}
	next.locks.ApplyWrite(&Write{Locks: m.locks})
	for index := range writes {
		next.locks.ApplyWrite(&writes[index])
		next.deliveries = append(next.deliveries, writes[index].Deliveries...)
	}
	return next
}

func (m model) computeHeads() []evidence.Head {
	heads := make([]evidence.Head, testGroup.GetMemberCount())
	for _, delivery := range m.deliveries {
		heads[delivery.Ready.Sender] = delivery.GetHead()
	}
	return heads
}

// computeState keeps each lock that no later one has replaced and that its sender's head leads to, with its last certificate.
func (m model) computeState() State {
	state := State{Heads: m.computeHeads(), Locks: Locks{Equivocations: slices.Clone(m.locks.Equivocations)}}
	for sender, head := range state.Heads {
		for firstIndex := 0; ; {
			var kept evidence.Delivery
			for index, lock := range m.locks.Certified {
				switch {
				case index < firstIndex || lock.Ready.Sender != sender || !lock.Extends(head):
				case kept.Link == nil || kept.Ready.Digest != lock.Ready.Digest:
					kept, firstIndex = lock, index
				case lock.Certificate != nil:
					kept.Certificate = lock.Certificate
				}
			}
			if kept.Link == nil {
				break
			}
			state.Certified, head = append(state.Certified, kept), kept.GetHead()
		}
	}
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
			hasTopic := slices.Contains(filter.Topics, record.Topic) || filter.Topics == nil && filter.TopicPrefix == "" ||
				filter.TopicPrefix != "" && strings.HasPrefix(record.Topic, filter.TopicPrefix)
			if hasTopic && (filter.ID == "" || filter.ID == record.ID) && (filter.Key == "" || filter.Key == record.Headers["key"]) &&
				(filter.Ref.Sender == "" || slices.Contains(record.Refs, filter.Ref)) &&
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
	addKeyAndRef(&content)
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
	batch := testGroup.SignBatch(sender, head, now.Add(-time.Duration(w.random.IntN(3))*time.Second), contents...)
	if testGroup.IsTwoPhase() && batch.Size%4 == 0 {
		batch.NotAfter = now.Add(time.Duration(batch.Count) * time.Second)
		testGroup.SignEntry(batch, testGroup.NodeKeys[sender])
	}
	return batch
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
		links := testGroup.Deliver(heads, now, subjects...)
		// No release time precedes that of an ancestor, so a review changes no certificate.
		certificate := certifyDeliveries(w.now.Add(time.Millisecond), links...)
		for _, delivery := range links {
			if delivery.Certificate = certificate; remaining > 1 && w.random.IntN(2) == 0 {
				delivery.Certificate = nil
			}
			deliveries = append(deliveries, delivery)
		}
	}
	return deliveries
}

// certifyDeliveries returns the certificate of one block at now that proves the delivery of all links, as testGroup.Deliver does.
func certifyDeliveries(now evidence.Time, links ...evidence.Delivery) *evidence.Certificate {
	digests := make([]evidence.Digest, len(links))
	for index, link := range links {
		if digests[index] = link.Ready.Digest; testGroup.IsTwoPhase() {
			digests[index] = testGroup.ComputeConfirmationDigest(link.Ready.Digest)
		}
	}
	return testGroup.CertifyDigests(now, digests...)
}

// certifyLock returns link with the certificate that locks it at now.
func certifyLock(link *evidence.Link, now evidence.Time) evidence.Delivery {
	return evidence.Delivery{Link: link, Certificate: testGroup.CertifyDigests(now, link.Ready.Digest)}
}

// newLock returns the lock of the link that appends subject to head at now.
func newLock(head evidence.Head, subject evidence.Entry, now evidence.Time) evidence.Delivery {
	return certifyLock(testGroup.SignLink(head, subject, testGroup.Certify(now, subject)), now)
}

// newOpeningLocks returns the lock of the first link of sender.
func newOpeningLocks(sender int) Locks {
	return Locks{Certified: []evidence.Delivery{newLock(evidence.Head{}, testGroup.SignOpening(sender, 1, evidence.Head{}), startTime)}}
}

// generatePendingLocks returns changes to state that are never delivered: a new certificate, a longer
// or a replaced chain, or an equivocation.
func (w *workload) generatePendingLocks(state State) (locks Locks) {
	sender := w.random.IntN(len(state.Heads))
	head := state.Heads[sender]
	for _, lock := range state.Certified {
		if lock.Ready.Sender != sender {
			continue
		}
		if w.random.IntN(4) == 0 {
			return Locks{Certified: []evidence.Delivery{certifyLock(lock.Link, w.now+1)}}
		} else if w.random.IntN(4) == 0 {
			break
		}
		head = lock.GetHead()
	}
	if w.random.IntN(5) == 0 {
		head.Incarnation++
		first := testGroup.SignBatch(sender, head, w.now, w.generateContent())
		second := testGroup.SignBatch(sender, head, w.now+1, w.generateContent())
		return Locks{Equivocations: []evidence.Equivocation{{First: first.StripPayload(), Second: second}}}
	}
	for remaining := 1 + w.random.IntN(3); remaining > 0; remaining-- {
		lock := newLock(head, w.generateSubject(sender, head, w.now), w.now+2)
		if head = lock.GetHead(); remaining > 1 && w.random.IntN(2) == 0 {
			lock.Certificate = nil
		}
		locks.Certified = append(locks.Certified, lock)
	}
	return locks
}

// generateCommit returns writes that follow the model, one of which is a snapshot if hasSnapshot.
func (w *workload) generateCommit(hasSnapshot bool) []Write {
	writes := make([]Write, 3)
	writes[2].Deliveries = w.generateDeliveries(w.model.computeHeads())
	for _, delivery := range writes[2].Deliveries {
		writes[0].Certified = append(writes[0].Certified, certifyLock(delivery.Link, w.now))
	}
	if hasSnapshot {
		kept := w.model.applyCommit(writes[:1]).computeState().Locks
		kept.Equivocations = kept.Equivocations[len(kept.Equivocations)/3:]
		writes[1] = Write{IsSnapshot: true, Locks: kept}
	}
	writes[2].Locks = w.generatePendingLocks(w.model.applyCommit(writes).computeState())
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
