package pinlog

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const startTime = evidence.Time(1_800_000_000e9)

var first = testroster.NewFirstEpoch(4)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeLog adds 21 entries over 7 hours, with a restart before each. The closing pins 13, and retires a quorum's keys.
func writeLog(t *testing.T, directory string) (entries []Entry, closed *evidence.RosterFile) {
	t.Helper()
	pins := make([]evidence.Digest, 4)
	for index := range 21 {
		log := Open(directory, first.File, 1)
		if index == 13 {
			pins[2] = log.GetRoot()
		}
		instant := startTime.Add(time.Duration(index) * 20 * time.Minute)
		entries = append(entries, Entry{Time: instant, Leaf: evidence.Digest{byte(index), 1}})
		requireNoError(t, log.AddEntries(entries[index]))
	}
	return entries, first.Adopt(first.NewSuccessor(nil, []string{"node-0", "node-1"}), first.GetStartHeads(), startTime, pins...).File
}

// attachProofs returns how many of entries log then accepts.
func attachProofs(t *testing.T, log *Log, entries []Entry) (acceptedCount int) {
	t.Helper()
	for index, proof := range log.FindProofs(entries...) {
		entries[index].Proof = proof
		span := evidence.Interval{Earliest: entries[index].Time, Latest: entries[index].Time}
		if isAccepted := log.AcceptsEntry(entries[index]) && log.MayHaveProofs(span); isAccepted != (proof != nil) {
			t.Errorf("entry %d has the proof %v, and its acceptance is %t", index, proof, isAccepted)
		} else if isAccepted {
			acceptedCount++
		}
	}
	return acceptedCount
}

func TestProofsOfThePinnedEntriesPassFromDiskToDisk(t *testing.T) {
	directory := t.TempDir()
	entries, closed := writeLog(t, directory)
	for generation := range 3 {
		if count := attachProofs(t, Open(directory, closed, 1), entries); count != 13 || entries[12].Proof == nil {
			t.Fatalf("disk %d has %d proofs, expected those of the first 13 entries", generation, count)
		}
		directory = t.TempDir()
		requireNoError(t, Open(directory, closed, 1).AddEntries(entries...))
	}
	if forged := (Entry{Leaf: evidence.Digest{99}, Proof: entries[0].Proof}); Open(directory, closed, 1).AcceptsEntry(forged) {
		t.Error("an entry with the proof of another is accepted")
	}
}

func TestDamageGivesNoInvalidProof(t *testing.T) {
	directory := t.TempDir()
	entries, closed := writeLog(t, directory)
	for _, path := range []string{filepath.Join(directory, "tree"), Open(directory, closed, 1).getHourPath(indexPrefix, startTime)} {
		data, err := os.ReadFile(path)
		requireNoError(t, err)
		for offset := 0; offset < len(data); offset += 17 {
			data[offset] ^= 0x80
			for _, damaged := range [][]byte{data, data[:offset]} {
				requireNoError(t, os.WriteFile(path, damaged, 0o600))
				attachProofs(t, Open(directory, closed, 1), entries)
			}
			data[offset] ^= 0x80
		}
		requireNoError(t, os.WriteFile(path, data, 0o600))
	}
}

func TestAppendReplacesATornLeaf(t *testing.T) {
	torn, intact := Open(t.TempDir(), first.File, 1), Open(t.TempDir(), first.File, 1)
	entries := []Entry{{Leaf: evidence.Digest{1}}, {Leaf: evidence.Digest{2}}, {Leaf: evidence.Digest{3}}}
	requireNoError(t, torn.AddEntries(entries[:2]...))
	requireNoError(t, os.Truncate(filepath.Join(torn.directory, "tree"), 95))
	requireNoError(t, torn.AddEntries(entries[2]))
	requireNoError(t, intact.AddEntries(entries[0], entries[2]))
	if torn.GetRoot() != intact.GetRoot() {
		t.Errorf("root is %s, expected %s", torn.GetRoot(), intact.GetRoot())
	}
}
