package evidence_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Each log has a round a year before its epoch, one that ends at the closing's expiry, one just after it, and one a year later.
func TestSyncLogExcludesRoundsOutsideAClosedEpoch(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	epochs := newEpochs()
	for name, test := range map[string]struct {
		loggedIndex, exporterIndex, trustedIndex int
		expectedRounds                           []int
	}{
		"version 1, closing in the roster file": {0, 0, 1, []int{0, 1}},
		"version 2, closing in the roster file": {1, 1, 2, []int{1}},
		"version 2, closing in the log":         {0, 1, 0, []int{0, 1}},
		"version 1, no closing":                 {0, 0, 0, []int{0, 1, 2, 3}},
		"version 2, no closing":                 {1, 1, 0, []int{0, 1, 2, 3}},
	} {
		logged, exporter := epochs[test.loggedIndex], epochs[test.exporterIndex]
		last := epochs[test.loggedIndex+1].epoch.File.PreviousClosing.Certificate.Expiry.Add(-time.Millisecond)
		instants := []evidence.Time{last.Add(-year), last, last + 1, last.Add(year)}
		var file bytes.Buffer
		writer := requireValue(exporter.epoch.File.NewSyncLogWriter(&file, 0, exporter.NodeKeys[0],
			evidence.SyncLogScope{Epoch: logged.Epoch, Span: evidence.Interval{Earliest: instants[0], Latest: instants[3]}}))
		for _, instant := range instants {
			requireSuccess(writer.WriteRound(signRound(logged.Group, instant, 0, 0, 0, 0)))
		}
		requireSuccess(writer.Close())

		var visitedRounds []int
		visit := func(_ *evidence.Roster, round *evidence.Round) error {
			visitedRounds = append(visitedRounds, slices.Index(instants, round.Interval.Latest.Add(-time.Millisecond)))
			return nil
		}
		summary := requireValue(reparseRoster(epochs[test.trustedIndex].epoch.File).VerifySyncLog(&file, visit))
		roundCount := len(test.expectedRounds)
		if !slices.Equal(visitedRounds, test.expectedRounds) || summary.RoundCount != roundCount ||
			summary.Sources[0].AgreeingCount != roundCount ||
			summary.Covered.Latest != instants[test.expectedRounds[roundCount-1]].Add(time.Millisecond) {
			t.Errorf("%s: visited rounds are %v, expected %v; summary is %+v", name, visitedRounds, test.expectedRounds, summary)
		}
	}
}

// The round is of a year before the closing. The host that created the roster may have had a wrong clock.
func TestSyncLogExcludesARoundBeforeTheFirstEpoch(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		start         evidence.Time
		isPinned      bool
		expectedCount int
	}{
		"round before the start":        {startTime, false, 0},
		"round after the start":         {startTime.Add(-year), false, 1},
		"pinned round before the start": {startTime, true, 1},
		"start after the closing":       {startTime.Add(year), false, 1},
	} {
		group, instant := testroster.NewGroup(4), startTime.Add(-year)
		terms := group.RosterTerms
		terms.Start = test.start
		group.Roster = requireValue(evidence.NewRoster(terms))
		first, round := testroster.Epoch{Group: group, File: group.NewRosterFile()}, signRound(group, instant, 0, 0, 0, 0)
		pins, proofs := pinLeaves(round.ComputeLeaf(), evidence.Digest{1})
		if round.PinProof = proofs[1]; test.isPinned {
			round.PinProof = proofs[0]
		}
		var file bytes.Buffer
		writer := requireValue(first.File.NewSyncLogWriter(&file, 0, group.NodeKeys[0],
			evidence.SyncLogScope{Epoch: 1, Span: evidence.Interval{Earliest: instant, Latest: instant}, HasPinProofs: true}))
		requireSuccess(writer.WriteRound(round))
		requireSuccess(writer.Close())
		second := first.Adopt(first.NewSuccessor(nil, []string{"node-0"}), first.GetStartHeads(), startTime, pins...)
		summary := requireValue(reparseRoster(second.File).VerifySyncLog(&file, ignoreRound))
		if summary.RoundCount != test.expectedCount || (summary.PinnedRoundCount > 0) != test.isPinned {
			t.Errorf("%s: summary is %+v, expected %d rounds", name, summary, test.expectedCount)
		}
	}
}
