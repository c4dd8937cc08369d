package evidence_test

import (
	"bytes"
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The roster of these vectors is of epoch 3. Epoch 2 is a recovery, and its closing has pins.
const periodVectorDirectory = "testdata/vectors/periods"

// periodVector is a period that its files prove, unless VerifiedFiles is empty.
type periodVector struct {
	Description    string            `json:"description"`
	Files          []string          `json:"files"`
	Period         evidence.Interval `json:"period"`
	Cutoff         *evidence.Time    `json:"cutoff,omitzero"`
	VerifiedFiles  []string          `json:"verified_files"`
	OutsideHistory []omission        `json:"outside_history,omitempty"`
}

// signSpacedHeads returns a checkpoint that is a minute from the links before and after it.
func (e epochHistory) signSpacedHeads() *evidence.Checkpoint {
	e.now = e.now.Add(time.Minute)
	checkpoint := e.signHeads()
	e.now = e.now.Add(time.Minute)
	return checkpoint
}

func (e epochHistory) exportBetween(start, end *evidence.Checkpoint) []byte {
	manifest := evidence.ExportManifest{Period: &evidence.CheckpointPeriod{Start: start, End: end}}
	for sender := range e.heads {
		sequences := manifest.Period.GetRange(sender)
		if sequences.GetCount() > 0 {
			sequences.First = max(sequences.First, e.epoch.File.ComputeStartSequences()[sender]+1)
		}
		manifest.Ranges = append(manifest.Ranges, sequences)
	}
	return e.writeExport(manifest)
}

// writeOpeningFile returns an archive file with the last link of e, which is an opening entry.
func (e epochHistory) writeOpeningFile() []byte {
	var file bytes.Buffer
	writer := requireValue(e.epoch.File.NewArchiveWriter(&file, make([]evidence.SequenceRange, len(e.heads))))
	requireSuccess(writer.Write(e.deliveries[len(e.deliveries)-1]))
	requireSuccess(writer.Close())
	return file.Bytes()
}

// generateRestartVectors continues e. node-1 restarts without a further bulletin.
func generateRestartVectors(e epochHistory) ([]vector, []periodVector) {
	first := e.signCheckpoint()
	e.now = e.now.Add(time.Second)
	e.deliverEntries(e.signBatch(2, newTextContent("before its restart")))
	beforeRestart := e.signCheckpoint()
	e.deliverEntries(e.SignOpening(1, 2, e.heads[1]), e.SignOpening(2, 2, e.heads[2]))
	e.deliverEntries(e.signBatch(2, newTextContent("after its restart")))
	afterRestart, start := e.signCheckpoint(), e.signSpacedHeads()
	e.deliverEntries(e.SignOpening(1, 3, e.heads[1]))
	opening, end := e.writeOpeningFile(), e.signSpacedHeads()
	e.deliverEntries(e.SignOpening(3, 2, e.heads[3]))
	files := []vector{
		newValidVector("no-digests.export", "checkpoints without digests around restarts", e.exportBetween(beforeRestart, afterRestart)),
		newValidVector("before-restart.export", "the period before no-digests.export", e.exportBetween(first, beforeRestart)),
		newValidVector("opening.export", "the opening entry between start.export and end.export", opening),
		newValidVector("later-opening.export", "an opening entry after end.export", e.writeOpeningFile()),
	}
	for index, checkpoint := range []*evidence.Checkpoint{start, end} {
		var file bytes.Buffer
		requireSuccess(e.epoch.File.WriteCheckpointFile(&file, checkpoint))
		files = append(files, newValidVector([]string{"start.export", "end.export"}[index], "only a checkpoint", file.Bytes()))
	}
	between := evidence.Interval{Earliest: start.Latest, Latest: end.Earliest}
	return files, []periodVector{
		{
			Description: "opening entries that checkpoints without digests count", Files: []string{"no-digests.export"},
			Period:        evidence.Interval{Earliest: beforeRestart.Latest, Latest: afterRestart.Earliest},
			VerifiedFiles: []string{"no-digests.export"},
		},
		{
			Description:   "an opening entry between two such exports, of which the later is read first",
			Files:         []string{"no-digests.export", "before-restart.export"},
			Period:        evidence.Interval{Earliest: first.Latest, Latest: afterRestart.Earliest},
			VerifiedFiles: []string{"before-restart.export", "no-digests.export"},
		},
		{
			Description: "a file that advances no chain", Period: between,
			Files:         []string{"later-opening.export", "opening.export", "start.export", "end.export"},
			VerifiedFiles: []string{"end.export", "opening.export", "start.export"},
		},
		{Description: "a missing opening entry", Period: between, Files: []string{"later-opening.export", "start.export", "end.export"}},
		{
			Description: "a nearer start that no file connects", Period: between, Files: []string{"start.export", "all.export"},
			VerifiedFiles: []string{"all.export"},
		},
		{
			Description: "a nearer end that no file connects", Period: between, Files: []string{"end.export", "all.export"},
			VerifiedFiles: []string{"all.export"},
		},
	}
}

func generatePeriodVectors() (*evidence.RosterFile, vectorIndex) {
	first := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	lost := first.copyHistory()
	lost.deliverEntries(lost.signBatch(3, newTextContent("beyond the backups")))
	lostEnd := lost.signSpacedHeads()
	forged := epochHistory{history: newGroupHistory(first.Group), epoch: first.epoch}
	forged.deliverEntries(forged.signBatch(0, newTextContent("fake"), newTextContent("fake")))
	forged.deliveries = append(forged.getChain(0, 1), slices.DeleteFunc(slices.Clone(first.deliveries), isOfFirstSender)...)

	second := first.recoverEpoch(200)
	beforeLinks := second.SignStatement(evidence.NewCheckpointStatement(
		evidence.Interval{Earliest: second.now, Latest: second.now}, second.epoch.GetStartHeads()))
	end := second.signSpacedHeads()
	pins, proofs := pinLeaves(end.ComputeLeaf())
	end.PinProof = proofs[0]
	exportToEnd := func(earlier epochHistory) []byte {
		return writeEpochExport([]epochHistory{earlier, second}, func(manifests []evidence.ExportManifest) {
			manifests[0].Ranges = slices.Repeat([]evidence.SequenceRange{{First: 1, Last: 2}}, 4)
			manifests[1].Period = &evidence.CheckpointPeriod{End: end}
		})
	}
	files := []vector{
		newValidVector("lost.export", "a period with a bulletin that the recovery has given up", lost.exportBetween(nil, lostEnd)),
		newValidVector("pinned.export", "the bulletins of two epochs up to a pinned end", exportToEnd(first)),
		newValidVector("forged-earlier-epoch.export", "other bulletins in epoch 1, by leaked keys", exportToEnd(forged)),
		newValidVector("before-links.export", "a start at which the chains are at the floor", second.exportBetween(beforeLinks, end)),
	}
	restartFiles, periods := generateRestartVectors(second)
	third := second.epoch.Adopt(second.epoch.NewSuccessor(nil, nil), second.heads, second.now, pins...)
	last := newEpochHistory(third, third.GetStartHeads())
	last.now = second.now
	all := writeEpochExport([]epochHistory{first, second, last}, func(manifests []evidence.ExportManifest) {
		clear(manifests[0].Ranges)
		for sender := range manifests[1].Ranges {
			manifests[1].Ranges[sender].First = 201
		}
		manifests[1].Period = &evidence.CheckpointPeriod{End: beforeLinks}
		manifests[2].Period = &evidence.CheckpointPeriod{End: last.signSpacedHeads()}
	})

	prove := func(after *evidence.Time, isPinned bool) *provenPeriod {
		proven := &provenPeriod{After: after, DeliveredBy: end.Earliest, ReleasedBy: end.Earliest.Add(-2 * time.Second), IsPinned: isPinned}
		for _, member := range second.Members {
			if after == nil {
				proven.Lost = append(proven.Lost, omission{member.Name, 3, 200})
			}
		}
		return proven
	}
	lastCutoff, outside := lostEnd.Earliest.Add(-4*time.Second), []omission{{"node-3", 3, 3}}
	untilLostEnd, lostFiles := evidence.Interval{Earliest: startTime, Latest: lostEnd.Earliest}, []string{"lost.export"}
	return third.File, vectorIndex{
		RosterDigest: third.GetDigest(),
		Files:        slices.Concat(files, restartFiles, []vector{newValidVector("all.export", "epochs 2 and 3", all)}),
		Completeness: []completenessVector{
			{"pinned.export", prove(nil, true)},
			{"forged-earlier-epoch.export", prove(nil, false)},
			{"before-links.export", prove(&beforeLinks.Latest, false)},
		},
		Periods: append(periods, periodVector{
			Description: "a given-up bulletin, and a cutoff two block lifetimes before the end", Files: lostFiles, Period: untilLostEnd,
			Cutoff: &lastCutoff, VerifiedFiles: lostFiles, OutsideHistory: outside,
		}, periodVector{Description: "a later cutoff", Files: lostFiles, Period: untilLostEnd, Cutoff: new(lastCutoff + 1)}),
	}
}

func isOfFirstSender(delivery evidence.Delivery) bool { return delivery.Ready.Sender == 0 }

func TestPeriodVectorsKeepTheirResults(t *testing.T) {
	t.Parallel()
	trusted, index := generatePeriodVectors()
	checkVectorDirectory(t, periodVectorDirectory, trusted, index)
	for _, expected := range index.Periods {
		verified, err := trusted.VerifyPeriod(evidence.PeriodRequest{
			Period: expected.Period, Cutoff: expected.Cutoff, Paths: expected.Files,
			Open: func(path string) (io.ReadCloser, error) {
				return io.NopCloser(bytes.NewReader(readVectorFile(periodVectorDirectory, path))), nil
			},
		})
		actual := expected
		if actual.VerifiedFiles, actual.OutsideHistory = nil, nil; err == nil {
			actual.VerifiedFiles = verified.VerifiedPaths
			for _, outside := range verified.OutsideHistory {
				actual.OutsideHistory = append(actual.OutsideHistory, omission{outside.Sender, outside.First, outside.Last})
			}
		}
		if !bytes.Equal(encodeJSON(actual), encodeJSON(expected)) {
			t.Errorf("result is %s with the error %v, expected %s", encodeJSON(actual), err, encodeJSON(expected))
		}
		if expected.Cutoff != nil {
			checkCutoffCoverage(t, trusted, expected.Files[0], *expected.Cutoff, expected.VerifiedFiles != nil)
		}
	}
}

func checkCutoffCoverage(t *testing.T, trusted *evidence.RosterFile, file string, cutoff evidence.Time, expected bool) {
	t.Helper()
	parts := requireValue(trusted.VerifyExport(bytes.NewReader(readVectorFile(periodVectorDirectory, file)), nil))
	output, exitCode := runNode(t, "../verifier/verify.mjs", "--require-complete", "--cutoff", cutoff.String(),
		filepath.Join(periodVectorDirectory, "roster.json"), filepath.Join(periodVectorDirectory, file))
	if actual := evidence.ComputeCompleteness(parts).CoversCutoff(nil, cutoff); actual != expected || (exitCode == 0) != expected {
		t.Errorf("CoversCutoff(%s) is %t, expected %t. The second verifier prints:\n%s", cutoff, actual, expected, output)
	}
}
