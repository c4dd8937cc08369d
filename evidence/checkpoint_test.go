package evidence_test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// completenessVector has what the checkpoints of a valid export prove. Proven is nil if it has none.
type completenessVector struct {
	File   string        `json:"file"`
	Proven *provenPeriod `json:"proven"`
}

type provenPeriod struct {
	After       *evidence.Time `json:"after,omitzero"`
	DeliveredBy evidence.Time  `json:"delivered_by"`
	ReleasedBy  evidence.Time  `json:"released_by"`
	Omissions   []omission     `json:"omissions"`
	Lost        []omission     `json:"lost,omitempty"`
	IsPinned    bool           `json:"pinned,omitzero"`
}

type omission struct {
	Sender string `json:"sender"`
	First  uint64 `json:"first_sequence"`
	Last   uint64 `json:"last_sequence"`
}

func (h *history) signCheckpoint() *evidence.Checkpoint {
	return h.SignCheckpoint(evidence.Interval{Earliest: h.now, Latest: h.now.Add(time.Second / 2)}, h.heads)
}

// newCheckpointHistory returns a history whose period has sequences 2 to 4 of node-0 and 1 of node-1.
// node-0 has one more bulletin on each side of it, and node-2 has one before it.
func newCheckpointHistory() (*history, evidence.CheckpointPeriod) {
	h, text := newHistory(4), newTextContent("text")
	h.deliverEntries(h.signBatch(0, text), h.signBatch(2, text))
	period := evidence.CheckpointPeriod{Start: h.signCheckpoint()}
	h.deliverEntries(h.signBatch(0, text, text, text), h.signBatch(1, text))
	period.End = h.signCheckpoint()
	h.deliverEntries(h.signBatch(0, text))
	return h, period
}

func listCheckpointFiles() []vector {
	h, period := newCheckpointHistory()
	export := func(start, end *evidence.Checkpoint, ranges ...evidence.SequenceRange) []byte {
		return h.writeExport(evidence.ExportManifest{Ranges: ranges, Period: &evidence.CheckpointPeriod{Start: start, End: end}})
	}
	exact := []evidence.SequenceRange{{First: 2, Last: 4}, {First: 1, Last: 1}, {}, {}}
	selectTimes := func(earliest, latest evidence.Time) []byte {
		selected := evidence.Interval{Earliest: earliest, Latest: latest}
		return h.writeExport(evidence.ExportManifest{Ranges: exact, Period: &period, TimeRange: &selected})
	}
	start, end := period.Start.Latest, period.End.Earliest
	forgeEnd := func(edit func(*evidence.Checkpoint)) []byte {
		forged := *period.End
		forged.Lengths, forged.Signatures = slices.Clone(forged.Lengths), slices.Clone(forged.Signatures)
		edit(&forged)
		manifest := getFrameBody(splitExport(export(nil, period.End, make([]evidence.SequenceRange, 4)...))[1])
		prefixSize := len(manifest) - len(evidence.AppendCheckpoint(nil, period.End))
		return h.signExport(0, evidence.AppendCheckpoint(manifest[:prefixSize], &forged))
	}
	ordered := getFrameBody(splitExport(export(period.Start, period.End, make([]evidence.SequenceRange, 4)...))[1])
	size := len(evidence.AppendCheckpoint(nil, period.End))
	reversed := slices.Concat(ordered[:len(ordered)-2*size], ordered[len(ordered)-size:], ordered[len(ordered)-2*size:len(ordered)-size])
	return []vector{
		newValidVector("checkpoint-end.export", "all bulletins, and a checkpoint", export(nil, period.End, h.getFullManifest().Ranges...)),
		newValidVector(
			"checkpoint-period.export",
			"exactly the bulletins between two checkpoints",
			export(period.Start, period.End, exact...),
		),
		newValidVector("checkpoint-omissions.export", "a range cut at both ends, and a sender left out",
			export(period.Start, period.End, evidence.SequenceRange{First: 3, Last: 3}, exact[2], exact[2], exact[2])),
		newValidVector("checkpoint-no-start.export", "a period without its start checkpoint", export(nil, period.End, exact...)),
		newValidVector("selection-enclosed.export", "the selected times are the proven period", selectTimes(start, end)),
		newValidVector("selection-open.export", "times from the period's end on", selectTimes(end, math.MaxInt64)),
		newValidVector("selection-early.export", "not complete: times from before the period", selectTimes(start-1, end)),
		newValidVector("selection-late.export", "not complete: times until after the period", selectTimes(start, end+1)),
		newValidVector("selection-distant.export", "not complete: times until the latest end", selectTimes(start, math.MaxInt64-1)),
		newValidVector("selection-ancient.export", "not complete: times from the earliest start", selectTimes(math.MinInt64+1, end)),
		newValidVector("selection-future.export", "not complete: all times after the period", selectTimes(end+1, math.MaxInt64)),
		newInvalidVector("checkpoint-lowered.export", "a checkpoint with a lower sequence", "invalid signature by node-0",
			forgeEnd(func(c *evidence.Checkpoint) { c.Lengths[0].LastSequence-- })),
		newInvalidVector("checkpoint-postdated.export", "a checkpoint with a later time", "invalid signature by node-0",
			forgeEnd(func(c *evidence.Checkpoint) { c.Earliest++ })),
		newInvalidVector("checkpoint-repeated-signer.export", "one member's signature twice", "expected ascending order",
			forgeEnd(func(c *evidence.Checkpoint) { c.Signatures[2] = c.Signatures[1] })),
		newInvalidVector("checkpoint-no-quorum.export", "one signature too few", "manifest, at byte",
			forgeEnd(func(c *evidence.Checkpoint) { c.Signatures = c.Signatures[:2] })),
		newInvalidVector(
			"checkpoint-reversed.export",
			"the end checkpoint first",
			"start checkpoint lasts until",
			h.signExport(0, reversed),
		),
	}
}

func listCompletenessVectors() []completenessVector {
	_, period := newCheckpointHistory()
	prove := func(after *evidence.Time, omissions ...omission) *provenPeriod {
		end := period.End.Earliest
		return &provenPeriod{After: after, DeliveredBy: end, ReleasedBy: end.Add(-2 * time.Second), Omissions: omissions}
	}
	return []completenessVector{
		{"checkpoint-end.export", prove(nil)},
		{"checkpoint-period.export", prove(&period.Start.Latest)},
		{
			"checkpoint-omissions.export",
			prove(&period.Start.Latest, omission{"node-0", 2, 2}, omission{"node-0", 4, 4}, omission{"node-1", 1, 1}),
		},
		{"checkpoint-no-start.export", prove(nil, omission{"node-0", 1, 1}, omission{"node-2", 1, 1})},
		{"export-all.export", nil},
		{"../export-all.export", nil},
	}
}

// computeProvenPeriod verifies export, and returns what its checkpoints prove.
func computeProvenPeriod(trusted *evidence.RosterFile, export []byte) *provenPeriod {
	parts, err := trusted.VerifyExport(bytes.NewReader(export), func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil })
	proven := evidence.ComputeCompleteness(requireValue(parts, err))
	if proven == nil {
		return nil
	}
	period := &provenPeriod{After: proven.After, DeliveredBy: proven.DeliveredBy, ReleasedBy: proven.ReleasedBy, IsPinned: proven.IsPinned}
	for _, omitted := range proven.Omissions {
		period.Omissions = append(period.Omissions, omission{omitted.Sender, omitted.First, omitted.Last})
	}
	for _, lost := range proven.Lost {
		period.Lost = append(period.Lost, omission{lost.Sender, lost.First, lost.Last})
	}
	return period
}

func TestCompletenessVectorsKeepTheirResults(t *testing.T) {
	trusted, vectors := newHistory(4).NewRosterFile(), readVectorIndex(version2Directory).Completeness
	if len(vectors) == 0 {
		t.Fatal("index.json has no completeness vectors")
	}
	for _, expected := range vectors {
		actual := completenessVector{expected.File, computeProvenPeriod(trusted, readVectorFile(version2Directory, expected.File))}
		if !bytes.Equal(encodeJSON(actual), encodeJSON(expected)) {
			t.Errorf("result is %s, expected %s", encodeJSON(actual), encodeJSON(expected))
		}
	}
}

// Epoch 2 has removed node-0. A checkpoint at the end of epoch 1 starts a period that excludes that epoch.
func TestCompletenessSpansEpochs(t *testing.T) {
	t.Parallel()
	epochs := newEpochs()[:2]
	trusted := reparseRoster(epochs[0].epoch.File)
	rosterPath := writeTemporaryFile(t, requireValue(trusted.Encode()))
	for _, test := range []struct {
		hasFirstEpoch, hasStart bool
		expected                string
	}{
		{true, false, "[]"},
		{false, false, "[{node-0 1 2} {node-1 1 2} {node-2 1 2} {node-3 1 2}]"},
		{false, true, "[]"},
	} {
		export := writeEpochExport(epochs, func(manifests []evidence.ExportManifest) {
			manifests[1].Period = &evidence.CheckpointPeriod{End: epochs[1].signCheckpoint()}
			if !test.hasFirstEpoch {
				clear(manifests[0].Ranges)
			}
			if test.hasStart {
				manifests[0].Period = &evidence.CheckpointPeriod{End: epochs[0].signCheckpoint()}
			}
		})
		proven := computeProvenPeriod(trusted, export)
		if fmt.Sprint(proven.Omissions) != test.expected || (proven.After != nil) != test.hasStart {
			t.Errorf("%+v: result is %+v", test, proven)
		}
		directory := t.TempDir()
		index := vectorIndex{RosterDigest: trusted.Roster.GetDigest(), Completeness: []completenessVector{{"export", proven}}}
		for name, data := range map[string][]byte{"export": export, "index.json": encodeJSON(index)} {
			requireSuccess(os.WriteFile(filepath.Join(directory, name), data, 0o600))
		}
		checkSecondVerifier(t, rosterPath, filepath.Join(directory, "index.json"))
	}
}

func TestSecondVerifierRequiresCompleteness(t *testing.T) {
	t.Parallel()
	for file, expected := range map[string]int{
		"checkpoint-period.export": 0, "checkpoint-omissions.export": 1, "export-all.export": 1, "proof-text.json": 1,
		"selection-enclosed.export": 0, "selection-open.export": 0,
		"selection-early.export": 1, "selection-late.export": 1, "selection-future.export": 1,
		"selection-distant.export": 1, "selection-ancient.export": 1,
	} {
		output, exitCode := runNode(
			t,
			"../verifier/verify.mjs",
			"--require-complete",
			vectorRosterPath,
			filepath.Join(version2Directory, file),
		)
		if exitCode != expected {
			t.Errorf("%s: exit code is %d, expected %d: %s", file, exitCode, expected, output)
		}
	}
}
