package evidence_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Leaked keys of epoch 2 date the start of a period before the closing has delivered its bulletins.
func TestPeriodDoesNotStartWhileThePreviousClosingIsOpen(t *testing.T) {
	t.Parallel()
	second := newEpochs()[1]
	trusted := reparseRoster(second.epoch.File)
	start, _ := trusted.GetStartTime()
	expiry := trusted.PreviousClosing.Certificate.Expiry
	signAt := func(instant evidence.Time) *evidence.Checkpoint {
		return second.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: instant}, second.epoch.GetStartHeads())
	}
	for instant, expected := range map[evidence.Time]evidence.Time{start: expiry, expiry + 1: expiry + 1} {
		export := second.writeExport(evidence.ExportManifest{
			Ranges: make([]evidence.SequenceRange, 4), Period: &evidence.CheckpointPeriod{Start: signAt(instant), End: signAt(expiry + 2)},
		})
		if after := *computeProvenPeriod(trusted, export).After; after != expected {
			t.Errorf("the period of a checkpoint at %s starts after %s, expected %s", instant, after, expected)
		}
		if output := runSecondVerifier(t, trusted, export); !strings.Contains(output, "delivered after "+expected.String()) {
			t.Errorf("the second verifier does not start the period after %s:\n%s", expected, output)
		}
	}
}

// Leaked keys of the closed epoch 2 date a checkpoint before the deliveries of the previous closing.
// It has the pin proof of the genuine one, which has the same heads.
func TestBackdatedCheckpointIsNotPinned(t *testing.T) {
	t.Parallel()
	first := newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4))
	first.deliverWithReadyCertificate(first.signBatch(3, newTextContent("third")))
	second := first.advanceEpoch(nil, nil)
	start, _ := second.epoch.File.GetStartTime()
	signAt := func(instant evidence.Time) *evidence.Checkpoint {
		interval := evidence.Interval{Earliest: instant, Latest: instant}
		return second.SignStatement(evidence.NewCheckpointStatement(interval, second.epoch.GetStartHeads()))
	}
	genuine, backdated := signAt(start.Add(time.Minute)), signAt(start)
	pins, proofs := pinLeaves(genuine.ComputeLeaf())
	trusted := second.epoch.Adopt(second.epoch.NewSuccessor(nil, nil), second.heads, start.Add(time.Hour), pins...).File
	for end, expected := range map[*evidence.Checkpoint]bool{genuine: true, backdated: false} {
		end.PinProof = proofs[0]
		export := second.writeExport(evidence.ExportManifest{
			Ranges: make([]evidence.SequenceRange, 4), Period: &evidence.CheckpointPeriod{End: end},
		})
		checkPinned(t, trusted, export, expected)
	}
}
