package evidence_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The roster of these vectors is a recovery.
const recoveryVectorDirectory = "testdata/vectors/recovery"

// outsideVector lists the bulletins of a valid file that are outside the retained history.
type outsideVector struct {
	File   string     `json:"file"`
	Ranges []omission `json:"ranges"`
}

func listOutsideHistory(trusted *evidence.RosterFile, data []byte) (ranges []omission) {
	if !evidence.IsExport(data) {
		if proof := requireValue(trusted.VerifyProof(data)); proof.IsOutsideHistory {
			return []omission{{proof.Record.Sender, proof.Record.Sequence, proof.Record.Sequence}}
		}
		return nil
	}
	parts, err := trusted.VerifyExport(bytes.NewReader(data), func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil })
	for _, part := range requireValue(parts, err) {
		for _, outside := range part.OutsideHistory {
			ranges = append(ranges, omission{outside.Sender, outside.First, outside.Last})
		}
	}
	return ranges
}

func (e epochHistory) copyHistory() epochHistory {
	copied := *e.history
	copied.heads, copied.deliveries = slices.Clone(e.heads), slices.Clone(e.deliveries)
	return epochHistory{history: &copied, epoch: e.epoch}
}

func (e epochHistory) recoverEpoch(floor uint64, losses ...evidence.Loss) epochHistory {
	successor := e.epoch.Recover(evidence.Recovery{SequenceFloor: floor, Losses: losses}, e.heads, e.now.Add(time.Hour))
	recovered := newEpochHistory(successor, successor.GetStartHeads())
	recovered.now = e.now.Add(2 * time.Hour)
	return recovered
}

// The group has retained sequences 1, 2 and 4 of node-3's five. A restore has undone its first recovery, whose floor was 100.
func generateRecoveryVectors() (*evidence.RosterFile, vectorIndex) {
	original := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	loss := evidence.Loss{Epoch: 1, Sender: "node-3", After: original.heads[3].Position, LastHeight: 4, LastSequence: 3}
	original.deliverEntries(original.signBatch(3, newTextContent("lost")))
	innerProof, lostIndex := original.encodeLastProof(), len(original.deliveries)-1
	original.deliverEntries(original.signBatch(3, newTextContent("retained")))
	restored := original.copyHistory()
	restored.deliveries = slices.Delete(restored.deliveries, lostIndex, lostIndex+1)
	original.deliverEntries(original.signBatch(3, newTextContent("beyond the backups")))
	lostCheckpoint := original.signHeads()
	undone, second := restored.recoverEpoch(100), restored.recoverEpoch(200, loss)
	end := second.signHeads()
	exportEpochs := func(last epochHistory, edit func([]evidence.ExportManifest)) []byte {
		return writeEpochExport([]epochHistory{restored, last}, func(manifests []evidence.ExportManifest) {
			manifests[0].Ranges[3].First, manifests[1].Period = 1, &evidence.CheckpointPeriod{End: last.signHeads()}
			edit(manifests)
		})
	}
	prove := func(after *evidence.Time, omissions []omission, lost ...omission) *provenPeriod {
		return &provenPeriod{
			After: after, DeliveredBy: end.Earliest, ReleasedBy: end.Earliest.Add(-2 * time.Second), Omissions: omissions,
			Lost: append([]omission{{"node-0", 3, 200}, {"node-1", 3, 200}, {"node-2", 3, 200}}, lost...),
		}
	}
	earlier := original.getFullManifest()
	earlier.Period = &evidence.CheckpointPeriod{End: lostCheckpoint}
	return second.epoch.File, vectorIndex{
		RosterDigest: second.GetDigest(),
		Files: []vector{
			newValidVector("proof.json", "a bulletin above the floor", second.encodeLastProof()),
			newValidVector("proof-beyond-heads.json", "a bulletin beyond the closing's heads", original.encodeLastProof()),
			newValidVector("proof-in-loss.json", "a bulletin of a declared loss", innerProof),
			newValidVector("proof-undone-epoch.json", "a bulletin of an undone recovery", undone.encodeLastProof()),
			newValidVector("all.export", "both sides of each gap", exportEpochs(second, func([]evidence.ExportManifest) {})),
			newValidVector("before-restore.export", "an export from before the restore", original.writeExport(earlier)),
			newValidVector("undone-epoch.export", "an export of an undone recovery",
				exportEpochs(undone, func(manifests []evidence.ExportManifest) { manifests[0].Ranges[3].First = 4 })),
			newValidVector("lost-checkpoint.export", "an empty export that starts at a checkpoint beyond the closing's heads",
				exportEpochs(second, func(manifests []evidence.ExportManifest) {
					clear(manifests[0].Ranges)
					manifests[0].Period, manifests[1].Ranges[3] = earlier.Period, evidence.SequenceRange{}
				})),
			newInvalidVector("wider-gap.export", "a retained bulletin is missing before the gap", "node-0 continues with sequence 201",
				exportEpochs(second, func(manifests []evidence.ExportManifest) { manifests[0].Ranges[0].Last = 1 })),
			newInvalidVector("proof-below-floor.json", "a sequence of the gap in the new epoch", "up to 200",
				newEpochHistory(second.epoch, undone.epoch.GetStartHeads()).encodeLastProof()),
			newInvalidVector("proof-above-floor.json", "a sequence above the floor in the closed epoch", "never delivered",
				newEpochHistory(original.epoch, second.epoch.GetStartHeads()).encodeLastProof()),
			newUnverifiableVector("proof-later-recovery.json", "a recovery that supersedes the given roster", "other_branch",
				"two successors", restored.recoverEpoch(300).encodeLastProof()),
			newUnverifiableVector("later-recovery.export", "an export of such a recovery", "other_branch", "two successors",
				exportEpochs(restored.recoverEpoch(300, loss), func([]evidence.ExportManifest) {})),
			newInvalidVector("proof-equal-floor.json", "another recovery with the same floor", "two successors",
				restored.recoverEpoch(200).encodeLastProof()),
			newInvalidVector("proof-altered-floor.json", "another floor", "invalid signature",
				bytes.Replace(second.encodeLastProof(), []byte(`"sequence_floor": 200`), []byte(`"sequence_floor": 199`), 1)),
		},
		Completeness: []completenessVector{
			{"all.export", prove(nil, nil, omission{"node-3", 3, 3}, omission{"node-3", 5, 200})},
			{"lost-checkpoint.export", prove(&lostCheckpoint.Latest, []omission{{"node-3", 201, 202}}, omission{"node-3", 6, 200})},
			{"undone-epoch.export", nil},
		},
		OutsideHistory: []outsideVector{
			{"proof.json", nil},
			{"all.export", nil},
			{"proof-beyond-heads.json", []omission{{"node-3", 5, 5}}},
			{"proof-in-loss.json", []omission{{"node-3", 3, 3}}},
			{"proof-undone-epoch.json", []omission{{"node-3", 102, 102}}},
			{"before-restore.export", []omission{{"node-3", 3, 3}, {"node-3", 5, 5}}},
			{"undone-epoch.export", []omission{{"node-0", 101, 102}, {"node-1", 101, 102}, {"node-2", 101, 102}, {"node-3", 101, 102}}},
		},
	}
}

func TestRecoveryVectorsKeepTheirResultsInBothVerifiers(t *testing.T) {
	t.Parallel()
	trusted, index := generateRecoveryVectors()
	checkVectorDirectory(t, recoveryVectorDirectory, trusted, index)
}

func TestSecondVerifierReportsGaps(t *testing.T) {
	t.Parallel()
	const directory = recoveryVectorDirectory + "/"
	output, exitCode := runNode(t, "../verifier/verify.mjs", "--require-complete", directory+"roster.json", directory+"all.export")
	if exitCode != 1 || !strings.Contains(string(output), "node-3 sequences 5 to 200: lost or never issued") {
		t.Errorf("exit code is %d, expected 1 and the gap in:\n%s", exitCode, output)
	}
	output, exitCode = runNode(t, "../verifier/verify.mjs", directory+"roster.json", directory+"proof-beyond-heads.json")
	if exitCode != 0 || !strings.Contains(string(output), "confirmed, outside the retained history") {
		t.Errorf("exit code is %d, expected 0 and the finding in:\n%s", exitCode, output)
	}
}
