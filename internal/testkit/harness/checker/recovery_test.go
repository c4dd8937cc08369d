package checker_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

const sequenceFloor = 2e15

// restoreGroup restores a backup with the first record of member 0 at 7 s. Every member then streams keptCount records.
func restoreGroup(r *run, keptCount int) {
	r.Cutoff = 20 * time.Second
	r.GroupRestores = []history.GroupRestore{
		{At: 7 * time.Second, Backups: []history.Backup{{At: convertMilliseconds(150), Heads: []uint64{1}}}},
	}
	for member := range memberCount {
		r.Streams = append(r.Streams, history.Stream{Member: member, Subscription: 8 * time.Second, Deliveries: history.Deliveries{
			{At: 9 * time.Second, Sequence: 1, RecordHash: 101}, {At: 9 * time.Second, Sequence: 2, RecordHash: 102},
		}[:keptCount]})
	}
}

// publishAfterRestore delivers id as a new record of member 0 everywhere.
func publishAfterRestore(r *run, id, sequence uint64) {
	hash := 200 + history.Hash(id)
	r.Publishes = append(r.Publishes,
		history.Publish{Exchange: newExchange(0, http.StatusCreated, 10_000, 10_020), ID: id, Sequence: sequence, RecordHash: hash})
	r.Records = append(r.Records, history.Record{Sequence: sequence, ID: id, RecordHash: hash, Interval: newInterval(10_000, 10_005)})
	for member := range memberCount {
		r.Streams = append(r.Streams, history.Stream{
			Member: member, Subscription: 8 * time.Second,
			Deliveries: history.Deliveries{{At: 11 * time.Second, Sequence: sequence, RecordHash: hash}},
		})
	}
}

func TestRestoreOfTheGroup(t *testing.T) {
	restoreAndPublish := func(keptCount int, id, sequence uint64) func(*run) {
		return func(r *run) {
			restoreGroup(r, keptCount)
			publishAfterRestore(r, id, sequence)
		}
	}
	loseSecondRecord := restoreAndPublish(1, 5, sequenceFloor)
	runCases(t, []testCase{
		{"record beyond the backups lost", "", loseSecondRecord},
		{"record in a backup lost", checker.Recovery, restoreAndPublish(0, 5, sequenceFloor)},
		{"record in an archive file lost", checker.Recovery, func(r *run) {
			loseSecondRecord(r)
			r.GroupRestores[0].Backups[0].Records = history.Deliveries{{Sequence: 2, RecordHash: 102}}
		}},
		{"record in an archive file kept", "", func(r *run) {
			restoreAndPublish(2, 5, sequenceFloor)(r)
			r.GroupRestores[0].Backups[0].Records = history.Deliveries{{Sequence: 2, RecordHash: 102}}
		}},
		{"sequence with another record in a backup", checker.Recovery, func(r *run) {
			restoreAndPublish(2, 5, sequenceFloor)(r)
			r.GroupRestores[0].Backups[0].Records = history.Deliveries{{Sequence: 2, RecordHash: 999}}
		}},
		{"lost id published again", "", restoreAndPublish(1, 2, sequenceFloor)},
		{"lost id found on an outdated disk, and published again", checker.Idempotency, func(r *run) {
			restoreAndPublish(1, 2, sequenceFloor)(r)
			r.Publishes[3] = history.Publish{Exchange: newExchange(0, http.StatusOK, 8000, 8001), ID: 2, Sequence: 2, RecordHash: 102}
			addCondition(r, 0, history.DiskReplaced, 7000, 9000)
		}},
		{"kept id published again", checker.Idempotency, restoreAndPublish(2, 2, sequenceFloor)},
		{"acknowledged sequence issued again", checker.Recovery, func(r *run) {
			r.Publishes[2].StatusCode, r.Publishes[2].Sequence = http.StatusCreated, 3
			restoreAndPublish(2, 5, 3)(r)
		}},
		{"second gap", checker.Order, func(r *run) {
			loseSecondRecord(r)
			publishAfterRestore(r, 6, sequenceFloor+2)
		}},
		{"410 in the gap", "", func(r *run) {
			loseSecondRecord(r)
			addUnconfirmedRead(r, http.StatusGone, 12_000, 2)
		}},
		{"404 in the gap", checker.Recovery, func(r *run) {
			loseSecondRecord(r)
			addUnconfirmedRead(r, http.StatusNotFound, 12_000, 2)
		}},
		{"lost record served", checker.Recovery, func(r *run) {
			loseSecondRecord(r)
			r.Reads[0].Exchange = newExchange(1, http.StatusOK, 12_000, 12_001)
		}},
		{"lost id dropped", checker.Recovery, func(r *run) {
			loseSecondRecord(r)
			r.Outcomes = []history.Outcome{{Exchange: newExchange(0, http.StatusOK, 12_000, 12_001), ID: 2, IsDropped: true}}
		}},
		{"complete search without a lost record", checker.Recovery, func(r *run) {
			loseSecondRecord(r)
			listing := addListing(r, history.Search)
			listing.Exchange, listing.ID = newExchange(1, http.StatusOK, 12_000, 12_001), 2
		}},
	})
}
