package api

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// A sender that only restarted between two backups has a loss without a sequence. No member need store those links.
func TestExportNeedsNoLostOpeningEntry(t *testing.T) {
	for _, hasLaterBulletin := range []bool{false, true} {
		f, expected := newFixture(t), "[first]"
		f.deliverTexts(0, "", "first")
		loss := evidence.Loss{Epoch: 1, Sender: "node-0", After: f.heads[0].Position, LastHeight: f.heads[0].Height + 1, LastSequence: 1}
		lost := f.group.Deliver(f.heads, f.now, f.group.SignOpening(0, 2, f.heads[0]))
		kept := f.group.Deliver(f.heads, f.now, f.group.SignOpening(0, 3, f.heads[0]))
		requireNoError(t, f.store.Commit([]store.Write{{Deliveries: lost}, {Deliveries: kept}}))
		if hasLaterBulletin {
			f.deliverTexts(0, "", "second")
			expected = "[first second]"
		}
		first := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}
		end := f.group.SignStatement(evidence.NewCheckpointStatement(evidence.Interval{Earliest: f.now, Latest: f.now}, f.heads))
		f.enterEpoch(first.Recover(evidence.Recovery{Losses: []evidence.Loss{loss}}, f.heads, f.now))

		plan := &exportPlan{source: f, member: f, parts: f.history.ListParts()}
		plan.ranges = []evidence.SequenceRange{{First: 1, Last: end.Lengths[0].LastSequence}, {}, {}, {}}
		plan.period = &exportPeriod{end: epochCheckpoint{Checkpoint: end, part: plan.parts[0]}}
		var export bytes.Buffer
		requireNoError(t, plan.writeExport(t.Context(), &export))
		expectEqual(t, "the export has the lost entry", bytes.Contains(export.Bytes(), lost[0].GetOpening().Signature[:]), false)
		var bodies []string
		requireValue(first.File.VerifyExport(&export, func(_ *evidence.Roster, bulletin *evidence.ExportedBulletin) error {
			bodies = append(bodies, string(bulletin.Body))
			return nil
		}))(t)
		expectEqual(t, "bodies", fmt.Sprint(bodies), expected)
	}
}

// An opening entry lies between the period's first bulletin and the loss. The start checkpoint is true, or of a discarded branch.
func TestExportConnectsItsStartCheckpointToALoss(t *testing.T) {
	for _, isDiscarded := range []bool{false, true} {
		f := newFixture(t)
		f.deliverTexts(0, "", "first")
		statement := evidence.NewCheckpointStatement(evidence.Interval{Earliest: f.now, Latest: f.now}, f.heads)
		if isDiscarded {
			statement.Digests[0][0]++
		}
		f.deliverTexts(0, "", "second")
		before := f.group.Deliver(f.heads, f.now, f.group.SignOpening(0, 2, f.heads[0]))
		loss := evidence.Loss{Epoch: 1, Sender: "node-0", After: f.heads[0].Position, LastHeight: f.heads[0].Height + 1, LastSequence: 2}
		lost := f.group.Deliver(f.heads, f.now, f.group.SignOpening(0, 3, f.heads[0]))
		requireNoError(t, f.store.Commit([]store.Write{{Deliveries: before}, {Deliveries: lost}}))
		f.deliverTexts(0, "", "third")
		first := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}
		start := f.group.SignStatement(statement)
		end := f.group.SignStatement(evidence.NewCheckpointStatement(evidence.Interval{Earliest: f.now, Latest: f.now}, f.heads))
		f.enterEpoch(first.Recover(evidence.Recovery{Losses: []evidence.Loss{loss}}, f.heads, f.now))

		plan := &exportPlan{
			source: f, member: f, parts: f.history.ListParts(), ranges: []evidence.SequenceRange{{First: 2, Last: 3}, {}, {}, {}},
		}
		plan.period = &exportPeriod{start: epochCheckpoint{start, plan.parts[0]}, end: epochCheckpoint{end, plan.parts[0]}}
		var export bytes.Buffer
		requireNoError(t, plan.writeExport(t.Context(), &export))
		parts := requireValue(first.File.VerifyExport(&export, func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil }))(t)
		expectEqual(t, "the export has an omission", len(evidence.ComputeCompleteness(parts).Omissions) > 0, isDiscarded)
	}
}
