package api

import (
	"context"
	"slices"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// listLostSequences returns the last sequence of each sender's last gap.
func listLostSequences(gaps []*history.Gap) client.Sequences {
	lost := client.Sequences{}
	for _, gap := range gaps {
		lost[gap.Sender] = max(lost[gap.Sender], gap.Last)
	}
	return lost
}

// updateGaps sets writer.gaps to those that stream has passed. It returns false instead if a follower cannot confirm a loss that is
// new to the subscriber, and the stream must not advance: the follower may have missed the rollback of the recovery that declared it.
func (s *Server) updateGaps(ctx context.Context, stream *history.Stream, writer *streamWriter) bool {
	gaps, unissued := stream.ListPassedGaps()
	reported := listLostSequences(writer.gaps)
	isNew := func(gap *history.Gap) bool { return gap.Last > reported[gap.Sender] && !stream.StartsAfterGap(gap) }
	if s.follower != nil && slices.ContainsFunc(gaps, isNew) {
		if writer.gapConfirmation == nil {
			writer.gapConfirmation = s.startCompletion(ctx)
		}
		ctx, cancel := context.WithTimeout(ctx, progressInterval)
		defer cancel()
		err, hasEnded := wait.ForValue(ctx, writer.gapConfirmation)
		if hasEnded {
			writer.gapConfirmation = nil
		}
		if !hasEnded || err != nil {
			return false
		}
		gaps, unissued = stream.ListPassedGaps()
	}
	writer.gaps, writer.unissued = gaps, unissued
	return true
}

// reportGaps marks the answer as partial if there is one of gaps.
func (p *parameters) reportGaps(gaps []*history.Gap) {
	if len(gaps) > 0 {
		p.completeness = &client.Completeness{MayBePartial: true, Lost: listLostSequences(gaps)}
	}
}

func describeGaps(gaps []*history.Gap) (forms []client.Gap) {
	for _, gap := range gaps {
		forms = append(forms, client.Gap{Sender: gap.Sender, FirstSequence: gap.First, LastSequence: gap.Last})
	}
	return forms
}
