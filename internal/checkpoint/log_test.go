package checkpoint

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestLogFindsEnclosingCheckpointsAndSkipsDamage(t *testing.T) {
	group, directory := testroster.NewGroup(4), filepath.Join(t.TempDir(), "checkpoints")
	log := NewLog(group.Roster, directory)
	expectFound := func(description string, actual, expected *evidence.Checkpoint) {
		t.Helper()
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: found %+v, expected %+v", description, actual, expected)
		}
	}
	expectFound("empty log", log.Find(Search{Limit: math.MaxInt64}), nil)
	var stored []*evidence.Checkpoint
	for _, offset := range []time.Duration{0, Period, 24*time.Hour - time.Second, 72 * time.Hour} {
		interval := evidence.Interval{Earliest: startTime.Add(offset), Latest: startTime.Add(offset + 4*time.Second)}
		stored = append(stored, group.SignCheckpoint(interval, make([]evidence.Head, 4)))
		if err := log.Append(stored[len(stored)-1]); err != nil {
			t.Fatal(err)
		}
	}
	neighbors := append(append([]*evidence.Checkpoint{nil}, stored...), nil)
	for index, checkpoint := range stored {
		expectFound("last by its latest", log.Find(Search{Limit: checkpoint.Latest}), checkpoint)
		expectFound("last before its latest", log.Find(Search{Limit: checkpoint.Latest - 1}), neighbors[index])
		expectFound("first from its earliest", log.Find(Search{Limit: checkpoint.Earliest, IsForward: true}), checkpoint)
		expectFound("first after its earliest", log.Find(Search{Limit: checkpoint.Earliest + 1, IsForward: true}), neighbors[index+2])
	}
	expectFound("last of all", log.Find(Search{Limit: math.MaxInt64}), stored[3])
	expectFound("first of all", log.Find(Search{Limit: math.MinInt64, IsForward: true}), stored[0])

	path := filepath.Join(directory, formatDay(startTime))
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	data[log.slotSize+20] ^= 1
	if err := os.WriteFile(path, data[:len(data)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	expectFound("after an altered and a truncated slot", log.Find(Search{Limit: stored[1].Earliest, IsForward: true}), stored[3])
}

// A matching checkpoint in the slot of another period shows whether the search reads that slot.
func TestLogReadsNoSlotBeyondTheLimit(t *testing.T) {
	group, limit := testroster.NewGroup(4), startTime.Add(time.Hour)
	for isForward, offset := range map[bool]time.Duration{true: Period, false: -Period} {
		log := NewLog(group.Roster, t.TempDir())
		interval := evidence.Interval{Earliest: limit.Add(offset), Latest: limit.Add(offset + time.Second)}
		data := evidence.AppendCheckpoint(nil, group.SignCheckpoint(interval, make([]evidence.Head, 4)))
		for _, slotTime := range []evidence.Time{limit.Add(-offset), limit} {
			if err := log.writeSlot(slotTime, data); err != nil {
				t.Fatal(err)
			}
			if isRead := log.Find(Search{Limit: limit, IsForward: isForward}) != nil; isRead != (slotTime == limit) {
				t.Errorf("with Limit %s and IsForward %t, the read of the slot of %s is %t, expected %t",
					limit, isForward, slotTime, isRead, !isRead)
			}
		}
	}
}
