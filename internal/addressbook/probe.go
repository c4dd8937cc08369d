package addressbook

import (
	"context"
	"sync"
	"time"
)

// probeDelay is the most by which a candidate that does not answer delays the next one.
const probeDelay = 125 * time.Millisecond

// ProbeCandidates calls probe for each candidate in turn, without waiting longer than probeDelay for the previous call.
// It returns the first result that a call accepts, once the others have returned from the end of their context.
func ProbeCandidates[C, R any](
	ctx context.Context, candidates []C, probe func(ctx context.Context, candidate C) (result R, isAccepted bool),
) (first R, isFound bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	var selection sync.Once
	for _, candidate := range candidates {
		if ctx.Err() != nil {
			break
		}
		delay, endDelay := context.WithTimeout(ctx, probeDelay)
		calls.Go(func() {
			defer endDelay()
			if result, isAccepted := probe(ctx, candidate); isAccepted {
				selection.Do(func() { first, isFound = result, true })
				cancel()
			}
		})
		<-delay.Done()
	}
	calls.Wait()
	return first, isFound
}
