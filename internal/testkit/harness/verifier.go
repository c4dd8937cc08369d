package harness

import (
	"context"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/observer"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// newVerifier returns a client of all members and of the follower.
func (r *runner) newVerifier() *observer.Verifier {
	verifier := &observer.Verifier{
		Session: r.session, RosterFile: r.rosterFile.ListEpochs()[0], Nodes: []*observer.Observer{r.follower.observer},
	}
	for _, m := range r.members {
		if verifier.Nodes = append(verifier.Nodes, m.observer); m.getArchivePath() != "" {
			verifier.ArchivePaths = append(verifier.ArchivePaths, m.getArchivePath())
		}
	}
	return verifier
}

// requireLiveFeed follows the repair of all faults.
func (r *runner) requireLiveFeed(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
	defer cancel()
	if verifier := r.newVerifier(); !wait.ForCondition(ctx, pollInterval, func() bool { return verifier.HasLiveFeed(ctx) }) {
		r.session.RecordAnomaly(history.VerifierMember, "has no live feed within timeout %s after the load", r.plan.Timeout)
	}
}
