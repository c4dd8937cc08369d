package superblock

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestOnlyALossOfWhatIsListedMarksTheDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(d *testDirectory)
		expected wire.VoterState
	}{
		"other lineage":        {func(d *testDirectory) { d.stores[1].Lineage++ }, wire.VoterRestored},
		"fewer commits":        {func(d *testDirectory) { d.stores[1].CommitCount-- }, wire.VoterRestored},
		"no superblock":        {func(d *testDirectory) { requireNoError(d.t, os.Remove(d.getFilePath())) }, wire.VoterRestored},
		"no seal":              {func(d *testDirectory) { d.ReportMissingSeal(2) }, wire.VoterRestored},
		"forgotten seal":       {func(d *testDirectory) { d.ReportClosingVote(3) }, wire.VoterRestored},
		"listed seal":          {func(d *testDirectory) { d.ReportClosingVote(2) }, wire.VoterIntact},
		"more commits":         {func(d *testDirectory) { d.stores[1].CommitCount++ }, wire.VoterIntact},
		"damaged closed epoch": {func(d *testDirectory) { d.stores[0].Lineage++ }, wire.VoterIntact},
		"new epoch":            {func(d *testDirectory) { d.stores = append(d.stores, StoreVersion{Lineage: 7}) }, wire.VoterIntact},
		"unsealed new epoch":   {func(d *testDirectory) { d.ReportMissingSeal(3) }, wire.VoterIntact},
	} {
		t.Run(name, func(t *testing.T) {
			d := newRejoinedDirectory(t, 2)
			requireNoError(t, errors.Join(d.RecordSeal(2), d.Renew()))
			d.restartNode(wire.VoterIntact)
			test.change(d)
			d.restartNode(test.expected)
			d.stores[1].CommitCount += 10 // The node fetches links before its rejoin.
			d.restartNode(test.expected)
			d.commitVote()
			d.restartNode(wire.VoterIntact)
		})
	}
}

func TestLossAtRunTimeLastsUntilARejoinInItsEpoch(t *testing.T) {
	d := newRejoinedDirectory(t, 2)
	d.stores[1].Lineage++
	if requireNoError(t, d.Renew()); d.GetState() != wire.VoterRestored || d.IsCopy() {
		t.Errorf("state is %d, expected damage", d.GetState())
	}
	for index, expected := range []wire.VoterState{wire.VoterRestored, wire.VoterIntact} {
		requireNoError(t, d.PrepareCommit(uint64(index+1), true))
		d.restartNode(expected)
	}
}

func TestDirectoryIsNotIntactBeforeItsVotedEpoch(t *testing.T) {
	d := newRejoinedDirectory(t, 2)
	stores := []StoreVersion{d.stores[0], d.stores[1], {Lineage: 7}}
	for index, expected := range []wire.VoterState{wire.VoterRestored, wire.VoterIntact, wire.VoterIntact} {
		d.stores = stores[:index+1]
		d.restartNode(expected)
		d.commitVote()
	}
}

func TestSuperblockOfAnEarlierReleaseListsAStoreOfThatRelease(t *testing.T) {
	const noFile = "no file"
	for _, test := range []struct {
		lines    string
		lineages [2]uint64
		expected wire.VoterState
	}{
		{noFile, [2]uint64{0, 0}, wire.VoterIntact},
		{noFile, [2]uint64{0, 7}, wire.VoterRestored},
		{"", [2]uint64{0, 0}, wire.VoterIntact},
		{"", [2]uint64{0, 7}, wire.VoterRestored},
		{"epoch 1\n", [2]uint64{0, 7}, wire.VoterIntact},
		{"epoch 2\n", [2]uint64{0, 0}, wire.VoterIntact},
		{"epoch 2\n", [2]uint64{0, 7}, wire.VoterRestored},
		{"damaged\n", [2]uint64{0, 0}, wire.VoterRestored},
		{"epoch 2\nrestored\n", [2]uint64{0, 0}, wire.VoterRestored},
	} {
		t.Run(test.lines, func(t *testing.T) {
			d := newRejoinedDirectory(t, 2)
			d.stores[0].Lineage, d.stores[1].Lineage = test.lineages[0], test.lineages[1]
			text, err := os.ReadFile(d.getFilePath())
			identity, _, _ := strings.Cut(string(text), "\n")
			temporaryPath := d.getFilePath() + ".new" // The last rename leaves the file times of a node's write.
			requireNoError(t, errors.Join(
				err, os.Rename(d.getFilePath(), temporaryPath), os.WriteFile(temporaryPath, []byte(identity+"\n"+test.lines), 0o600)))
			if test.lines != noFile {
				requireNoError(t, os.Rename(temporaryPath, d.getFilePath()))
			}
			d.restartNode(test.expected)
		})
	}
}
