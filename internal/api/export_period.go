package api

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// Unless a request demands the proof, an export grows by at most 1/maxWideningDivisor to reach its checkpoints.
const maxWideningDivisor = 100

// findPeriod returns the checkpoints that enclose timeRange, which may be nil, or reach the present. If the group
// cannot sign one now, it returns the error, with a period that ends at the last stored checkpoint, or nil.
func (s *Server) findPeriod(ctx context.Context, timeRange *evidence.Interval, allowsStale bool) (*evidence.CheckpointPeriod, error) {
	log, period, err := s.backend.GetCheckpointLog(), &evidence.CheckpointPeriod{}, error(nil)
	// A prompt release follows the interval by at most a block lifetime, and a checkpoint proves releases up to one before it.
	margin := 2 * s.roster.Limits.BlockLifetime
	if timeRange != nil && timeRange.Latest < evidence.Time(math.MaxInt64).Add(-margin) {
		period.End = log.FindFirst(timeRange.Latest.Add(margin))
	}
	if period.End == nil && !allowsStale {
		timeslice.GetTask(ctx).ReleaseSlice()
		ctx, cancel := context.WithTimeout(ctx, defaultWaitTimeout)
		defer cancel()
		period.End, err = s.backend.CollectCheckpoint(ctx)
	}
	if period.End == nil {
		if period.End = log.FindLast(math.MaxInt64); period.End == nil {
			return nil, err
		}
	}
	if timeRange != nil {
		period.Start = log.FindLast(min(timeRange.Earliest, period.End.Earliest))
	}
	return period, err
}

func newCheckpointProblem(cause error) error {
	code := client.CodeCatchingUp
	if errors.Is(cause, node.ErrNoQuorum) {
		code = client.CodeNoQuorum
	}
	return newProblem(code, "prove_complete needs a checkpoint, and no quorum has signed one (%v): retry later, or ask another node", cause)
}

// attachPeriod widens the ranges of the selected senders to period, and makes the manifest carry it. It changes nothing
// if the store lacks a part of the period, or if isRequired is false and the export would grow too much.
func (s *Server) attachPeriod(manifest *evidence.ExportManifest, period *evidence.CheckpointPeriod, senders []bool, isRequired bool) {
	widened := *manifest
	widened.Ranges, widened.Period = slices.Clone(manifest.Ranges), period
	heads := s.backend.GetStore().GetHeads()
	for sender, isSelected := range senders {
		if required := period.GetRange(sender); isSelected && required.GetCount() > 0 {
			if required.Last > heads[sender].LastSequence {
				return
			}
			widened.Ranges[sender].Include(required.First)
			widened.Ranges[sender].Include(required.Last)
		}
	}
	if count := manifest.CountBulletins(); isRequired || widened.CountBulletins()-count <= count/maxWideningDivisor {
		*manifest = widened
	}
}
