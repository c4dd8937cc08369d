package timekeeper

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestCopyHasOnlyVerifiedEarlierRoundsInOrder(t *testing.T) {
	cluster := startCluster(t, 1, 1)
	cluster.waitForTime(t)
	source := LogCopier{Roster: cluster.group.Roster, Directory: t.TempDir()}
	writer := segmentWriter{directory: source.Directory}
	var rounds []Round
	for len(rounds) < 3 {
		time.Sleep(5 * time.Millisecond)
		answer, err := cluster.keepers[0].WaitForFreshTime(t.Context())
		if err == nil && (len(rounds) == 0 || answer.Round.Interval.Earliest > rounds[len(rounds)-1].Interval.Latest) {
			rounds, err = append(rounds, answer.Round), writer.appendRound(answer.Round)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	limit := rounds[2].Interval.Earliest
	honest, err := source.ReadCopy(limit)
	if err != nil {
		t.Fatal(err)
	}
	forged := *rounds[1]
	forged.ReadyVotes = slices.Clone(forged.ReadyVotes)
	forged.ReadyVotes[0].Signature[0] ^= 1
	for name, test := range map[string]struct {
		copied    []byte
		expected  []Round
		isInvalid bool
	}{
		"honest":    {copied: honest, expected: rounds[:2]},
		"repeated":  {copied: appendRecord(slices.Clone(honest), rounds[1]), expected: rounds[1:2]},
		"too late":  {copied: appendRecord(nil, rounds[2]), isInvalid: true},
		"forged":    {copied: appendRecord(nil, &forged), isInvalid: true},
		"truncated": {copied: honest[:9], isInvalid: true},
	} {
		actual, err := source.VerifyCopy(test.copied, limit)
		if (err != nil) != test.isInvalid || !slices.EqualFunc(actual, test.expected, func(a, b Round) bool { return a.ID == b.ID }) {
			t.Errorf("%s: result has %d rounds and the error %v, expected %d", name, len(actual), err, len(test.expected))
		}
	}
	if copied, err := source.ReadCopy(evidence.Time(math.MinInt64)); len(copied) > 0 || err != nil {
		t.Errorf("copy before the first round has %d bytes and the error %v, expected neither", len(copied), err)
	}
}

func TestOversizedCopyIsRefusedBeforeItsRecordsAreParsed(t *testing.T) {
	const maxAllocationCount = 1000
	copier, emptyRecords := LogCopier{Roster: testroster.NewGroup(61).Roster}, make([]byte, 8<<20)
	allocationCount := testing.AllocsPerRun(1, func() {
		if _, err := copier.VerifyCopy(emptyRecords, math.MaxInt64); err == nil {
			t.Error("a copy of empty records is accepted, expected an error")
		}
	})
	if allocationCount > maxAllocationCount {
		t.Errorf("the refusal takes %g allocations, expected at most %d", allocationCount, maxAllocationCount)
	}
}
