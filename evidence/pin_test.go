package evidence_test

import (
	"bytes"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/merkle"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The roster of these vectors is of epoch 2, and its closing has pins.
const pinVectorDirectory = "testdata/vectors/pins"

func (h *history) signHeads() *evidence.Checkpoint {
	return h.SignStatement(evidence.NewCheckpointStatement(evidence.Interval{Earliest: h.now, Latest: h.now.Add(time.Second / 2)}, h.heads))
}

// pinLeaves returns the pins of 4 members, of which member 1 has archived leaves, and the proof of each leaf.
func pinLeaves(leaves ...evidence.Digest) (pins []evidence.Digest, proofs []*evidence.PinProof) {
	for index := range leaves {
		path := merkle.ComputePath(leaves, index)
		proofs = append(proofs, &evidence.PinProof{Index: uint32(index), LeafCount: uint32(len(leaves)), Path: path})
	}
	return []evidence.Digest{{}, merkle.ComputeRoot(leaves), {}, {}}, proofs
}

// pinnedHistory is an epoch with a period, and the successor whose closing pins that period's checkpoints.
type pinnedHistory struct {
	epochHistory
	period    evidence.CheckpointPeriod
	successor testroster.Epoch
}

// newPinnedHistory returns a period in which node-0 delivers text as sequence 3, and then an opening entry.
func newPinnedHistory(text string) pinnedHistory {
	h := pinnedHistory{epochHistory: newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))}
	h.period.Start = h.signHeads()
	h.deliverEntries(h.signBatch(0, newTextContent(text)))
	h.deliverEntries(h.SignOpening(0, 2, h.heads[0]))
	h.period.End = h.signHeads()
	h.deliverEntries(h.signBatch(0, newTextContent("later")))
	pins, proofs := pinLeaves(h.period.Start.ComputeLeaf(), evidence.Digest{1}, h.period.End.ComputeLeaf())
	h.period.Start.PinProof, h.period.End.PinProof = proofs[0], proofs[2]
	h.successor = h.epoch.Adopt(h.epoch.NewSuccessor(nil, []string{"node-0", "node-1", "node-2"}), h.heads, h.now, pins...)
	return h
}

func (h pinnedHistory) exportPeriod(start, end *evidence.Checkpoint) []byte {
	ranges := []evidence.SequenceRange{{First: 3, Last: 3}, {}, {}, {}}
	return h.writeExport(evidence.ExportManifest{Ranges: ranges, Period: &evidence.CheckpointPeriod{Start: start, End: end}})
}

func generatePinVectors() (*evidence.RosterFile, vectorIndex) {
	h, forged := newPinnedHistory("halt"), newPinnedHistory("fake")
	start, end, second := h.period.Start, h.period.End, newEpochHistory(h.successor, h.successor.GetStartHeads())
	proof, export := second.encodeLastProof(), h.exportPeriod(start, end)
	epochExport := writeEpochExport([]epochHistory{h.epochHistory, second}, func([]evidence.ExportManifest) {})
	prove := func(isPinned bool) *provenPeriod {
		releasedBy := end.Earliest.Add(-2 * time.Second)
		return &provenPeriod{After: &start.Latest, DeliveredBy: end.Earliest, ReleasedBy: releasedBy, IsPinned: isPinned}
	}
	return h.successor.File, vectorIndex{
		RosterDigest: h.successor.GetDigest(),
		Files: []vector{
			newValidVector("pinned.export", "two pinned checkpoints, and the links up to the end's heads", export),
			newValidVector("unpinned-start.export", "a start without a pin proof",
				h.exportPeriod(h.SignStatement(start.CheckpointStatement), end)),
			newValidVector("forged-end.export", "another bulletin and end, by leaked keys", forged.exportPeriod(start, forged.period.End)),
			newValidVector("proof.json", "a proof whose rosters have pins", proof),
			newValidVector("epochs.export", "an export whose rosters have pins", epochExport),
			newInvalidVector("forged-bulletin.export", "another bulletin under the pinned end, by leaked keys", "the end checkpoint names",
				h.signExportAs(3, 0, getFrameBody(splitExport(export)[1]),
					getFrameBody(splitExport(forged.exportPeriod(start, forged.period.End))[2]))),
			newInvalidVector("version-2.export", "checkpoints with digests in version 2", "manifest", setExportVersion(export, 2)),
			newInvalidVector("epochs-version-2.export", "pins in version 2", "expected 3", setExportVersion(epochExport, 2)),
			newInvalidVector("proof-version-2.json", "pins in version 2", "expected 3",
				bytes.Replace(proof, []byte(`"format_version": 3`), []byte(`"format_version": 2`), 1)),
			newInvalidVector("proof-altered-pin.json", "another pin", "invalid signature",
				bytes.Replace(proof, []byte(h.successor.File.PreviousClosing.Pins[1].String()), []byte(evidence.Digest{1}.String()), 1)),
		},
		Completeness: []completenessVector{
			{"pinned.export", prove(true)}, {"unpinned-start.export", prove(false)}, {"forged-end.export", prove(false)},
		},
	}
}

func TestPinVectorsKeepTheirResultsInBothVerifiers(t *testing.T) {
	t.Parallel()
	trusted, index := generatePinVectors()
	checkVectorDirectory(t, pinVectorDirectory, trusted, index)
}

// Leaked keys sign a second closing with the same heads and successor, whose pin covers their backdated checkpoint.
func TestClosingThatOnlyTheExportCarriesPinsNothing(t *testing.T) {
	t.Parallel()
	h := newPinnedHistory("halt")
	backdated := h.SignStatement(evidence.NewCheckpointStatement(evidence.Interval{Earliest: startTime, Latest: startTime}, h.heads))
	pins, proofs := pinLeaves(backdated.ComputeLeaf())
	backdated.PinProof = proofs[0]
	forged := h.epoch.Adopt(h.successor, h.heads, h.now, pins...)
	export := writeEpochExport([]epochHistory{h.epochHistory, newEpochHistory(forged, forged.GetStartHeads())},
		func(manifests []evidence.ExportManifest) {
			manifests[0].Period = &evidence.CheckpointPeriod{End: backdated}
			clear(manifests[1].Ranges)
		})
	for trusted, expected := range map[*evidence.RosterFile]bool{h.epoch.File: false, h.successor.File: false, forged.File: true} {
		checkPinned(t, trusted, export, expected)
	}
}

func checkPinned(t *testing.T, trusted *evidence.RosterFile, export []byte, expected bool) {
	t.Helper()
	second := strings.Contains(runSecondVerifier(t, trusted, export), "pins the checkpoints")
	if actual := computeProvenPeriod(trusted, export).IsPinned; actual != expected || second != expected {
		t.Errorf("pinned is %t, and %t in the second verifier, expected %t", actual, second, expected)
	}
}

// A recovery has lost sequence 3 of node-0, so the end's digest does not commit to the bulletins before it.
func TestChainThatSkipsAGapIsNotPinned(t *testing.T) {
	t.Parallel()
	h := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	loss := evidence.Loss{Epoch: 1, Sender: "node-0", After: h.heads[0].Position, LastHeight: 4, LastSequence: 3}
	h.deliverEntries(h.signBatch(0, newTextContent("lost")))
	h.deliveries = h.deliveries[:len(h.deliveries)-1]
	inGap := h.signHeads()
	h.deliverEntries(h.signBatch(0, newTextContent("kept")))
	end := h.signHeads()
	pins, proofs := pinLeaves(end.ComputeLeaf())
	end.PinProof = proofs[0]
	recovered := h.epoch.Recover(evidence.Recovery{SequenceFloor: recoveryFloor, Losses: []evidence.Loss{loss}}, h.heads, h.now)
	recovered = h.epoch.Adopt(recovered, h.heads, h.now.Add(time.Hour), pins...)
	trusted, epochs := recovered.File, []epochHistory{h, newEpochHistory(recovered, recovered.GetStartHeads())}
	for first, expected := range map[uint64]bool{1: false, 4: true} {
		checkPinned(t, trusted, writeEpochExport(epochs, func(manifests []evidence.ExportManifest) {
			manifests[0].Period = &evidence.CheckpointPeriod{End: end}
			manifests[0].Ranges[0] = evidence.SequenceRange{First: first, Last: 4}
			clear(manifests[1].Ranges)
		}), expected)
	}
	if !trusted.HasLostHead(h.Roster, inGap) || trusted.HasLostHead(h.Roster, end) {
		t.Error("HasLostHead does not hold for exactly the checkpoint in the gap")
	}
}

// Leaked keys can replace sequence 4 of node-0, which follows the pinned end, and stamp it within the period.
func TestChainThatEndsAfterTheEndCheckpointIsNotPinned(t *testing.T) {
	t.Parallel()
	h, ranges := newPinnedHistory("halt"), []evidence.SequenceRange{{First: 3, Last: 4}, {}, {}, {}}
	checkPinned(t, h.successor.File, h.writeExport(evidence.ExportManifest{Ranges: ranges, Period: &h.period}), false)
}

// No closing of the verifier commits to the bulletins of epoch 2, which can have stamps within the period.
func TestBulletinsOfAnEpochAfterTheEndAreNotPinned(t *testing.T) {
	t.Parallel()
	h := newPinnedHistory("halt")
	epochs := []epochHistory{h.epochHistory, newEpochHistory(h.successor, h.successor.GetStartHeads())}
	for last, expected := range map[evidence.SequenceRange]bool{{}: true, {First: 3, Last: 4}: false} {
		checkPinned(t, h.successor.File, writeEpochExport(epochs, func(manifests []evidence.ExportManifest) {
			manifests[0].Period, manifests[0].Ranges = &h.period, []evidence.SequenceRange{{First: 3, Last: 3}, {}, {}, {}}
			manifests[1].Ranges = []evidence.SequenceRange{3: last}
		}), expected)
	}
}

// Leaked keys replace sequence 3 of node-0, and the export omits sequence 4, whose digest the pinned end has.
func TestChainThatEndsBeforeTheEndCheckpointIsNotPinned(t *testing.T) {
	t.Parallel()
	h, forged := newPinnedHistory("halt"), newPinnedHistory("fake")
	end := h.signHeads()
	pins, proofs := pinLeaves(end.ComputeLeaf())
	end.PinProof = proofs[0]
	checkPinned(t, h.epoch.Adopt(h.successor, h.heads, h.now, pins...).File, forged.exportPeriod(nil, end), false)
}

// newHistoryWithLostOpening lacks an opening entry of node-0. recoverEpoch pins end, and declares that height of sender lost.
func newHistoryWithLostOpening() (h epochHistory, end *evidence.Checkpoint, recoverEpoch func(sender string) testroster.Epoch) {
	h = newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	after := h.heads[0].Position
	h.deliverEntries(h.SignOpening(0, 2, h.heads[0]))
	h.deliveries = h.deliveries[:len(h.deliveries)-1]
	h.deliverEntries(h.signBatch(0, newTextContent("kept")))
	end = h.signHeads()
	pins, proofs := pinLeaves(end.ComputeLeaf())
	end.PinProof = proofs[0]
	return h, end, func(sender string) testroster.Epoch {
		loss := evidence.Loss{Epoch: 1, Sender: sender, After: after, LastHeight: after.Height + 1, LastSequence: after.LastSequence}
		recovered := h.epoch.Recover(evidence.Recovery{SequenceFloor: recoveryFloor, Losses: []evidence.Loss{loss}}, h.heads, h.now)
		return h.epoch.Adopt(recovered, h.heads, h.now.Add(time.Hour), pins...)
	}
}

func TestChainSkipsOpeningEntriesOnlyAtTheirDeclaredLoss(t *testing.T) {
	t.Parallel()
	h, end, recoverEpoch := newHistoryWithLostOpening()
	recovered := recoverEpoch("node-0")
	export := writeEpochExport([]epochHistory{h, newEpochHistory(recovered, recovered.GetStartHeads())},
		func(manifests []evidence.ExportManifest) {
			manifests[0].Period, manifests[0].Ranges[0] = &evidence.CheckpointPeriod{End: end}, evidence.SequenceRange{First: 1, Last: 3}
			clear(manifests[1].Ranges)
		})
	checkPinned(t, recovered.File, export, false)

	listFrames := func(first, last uint64) [][]byte {
		return splitExport(h.writeExport(evidence.ExportManifest{Ranges: []evidence.SequenceRange{{First: first, Last: last}, {}, {}, {}}}))
	}
	ranges := []evidence.SequenceRange{{First: 1, Last: 3}, {}, {}, {}}
	manifest := splitExport(newPinnedHistory("halt").writeExport(evidence.ExportManifest{Ranges: ranges}))[1]
	spliced := h.signExportAs(3, 0, getFrameBody(manifest), getFrameBody(listFrames(1, 2)[2]), getFrameBody(listFrames(3, 3)[2]))
	for sender, expected := range map[string]bool{"node-0": true, "node-1": false} {
		trusted := recoverEpoch(sender).File
		_, err := trusted.VerifyExport(bytes.NewReader(spliced), func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil })
		rosterPath := writeTemporaryFile(t, requireValue(trusted.Encode()))
		output, exitCode := runNode(t, "../verifier/verify.mjs", rosterPath, writeTemporaryFile(t, spliced))
		if (err == nil) != expected || (exitCode == 0) != expected {
			t.Errorf("with a loss of %s the results are %v and %q, expected validity %t", sender, err, output, expected)
		}
	}
}

// Leaked keys confirm a genuine link again, promptly or an hour later. No digest covers a confirmation.
func TestPinnedExportHasNoReleaseThatLeakedKeysChose(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, time.Hour} {
		h := newPinnedHistory("halt")
		confirmed := &h.deliveries[len(h.deliveries)-3]
		confirmed.Certificate = h.Certify(confirmed.Stamp.Latest.Add(delay), h.listConfirmations(confirmed.Link)...)
		export := h.exportPeriod(h.period.Start, h.period.End)
		checkPinned(t, h.successor.File, export, true)
		checkHasRelease(t, h.successor.File, export, false)
	}
}

// Two retired keys and one faulty member are a quorum. Only the verifier's own file counts, since a forger would omit the rosters.
func TestVotesProveAReleaseUntilRetiredKeysCanSignThem(t *testing.T) {
	t.Parallel()
	h := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	proof := h.encodeLastProof()
	for retiredCount, expected := range []bool{true, true, false, false} {
		names := []string{"node-0", "node-1", "node-2"}[:retiredCount]
		drafted := h.epoch.NewSuccessor(nil, names)
		successor := h.epoch.Adopt(drafted, h.heads, h.now)
		export := writeEpochExport([]epochHistory{h, newEpochHistory(successor, successor.GetStartHeads())},
			func(manifests []evidence.ExportManifest) { clear(manifests[1].Ranges) })
		for _, data := range [][]byte{proof, export} {
			checkHasRelease(t, successor.File, data, expected)
			checkHasRelease(t, h.epoch.File, data, true)
		}
	}
}

func TestPeriodHasNoReleaseOfAForgeableEpoch(t *testing.T) {
	t.Parallel()
	h := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	successor := h.epoch.Adopt(h.epoch.NewSuccessor(nil, []string{"node-0", "node-1"}), h.heads, h.now)
	second := newEpochHistory(successor, successor.GetStartHeads())
	end := second.signSpacedHeads()
	export := writeEpochExport([]epochHistory{h, second}, func(manifests []evidence.ExportManifest) {
		manifests[1].Period = &evidence.CheckpointPeriod{End: end}
	})
	for trusted, expected := range map[*evidence.RosterFile]bool{h.epoch.File: true, successor.File: false} {
		actual := map[uint64]bool{}
		requireValue(trusted.VerifyPeriod(evidence.PeriodRequest{
			Period: evidence.Interval{Earliest: startTime, Latest: end.Earliest}, Paths: []string{"export"},
			Open: func(string) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(export)), nil },
			Visit: func(roster *evidence.Roster, bulletin *evidence.ExportedBulletin) error {
				actual[roster.Epoch] = bulletin.Release != nil
				return nil
			},
		}))
		if !maps.Equal(actual, map[uint64]bool{1: expected, 2: true}) {
			t.Errorf("the epochs have releases: %v, expected %t in epoch 1 and true in epoch 2", actual, expected)
		}
	}
}

// checkHasRelease takes a valid proof or export, all of whose bulletins are confirmed.
func checkHasRelease(t *testing.T, trusted *evidence.RosterFile, data []byte, expected bool) {
	t.Helper()
	var actual bool
	if bytes.HasPrefix(data, []byte("{")) {
		proof := requireValue(trusted.VerifyProof(data))
		if actual = proof.Release != nil; !proof.IsConfirmed {
			t.Error("the proof is not confirmed")
		}
	} else {
		requireValue(trusted.VerifyExport(bytes.NewReader(data), func(_ *evidence.Roster, bulletin *evidence.ExportedBulletin) error {
			actual = actual || bulletin.Release != nil
			return nil
		}))
	}
	if second := strings.Contains(runSecondVerifier(t, trusted, data), `"release":`); actual != expected || second != expected {
		t.Errorf("a release is reported: %t, and %t in the second verifier, expected %t", actual, second, expected)
	}
}
