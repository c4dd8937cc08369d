package observer

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// GetAddress returns that of the node's API.
func (o *Observer) GetAddress() string { return o.client.address }

// RunFollowerProbes is RunProbes for the requests that a follower serves. Until it has learned of a restore of
// the group, it may serve what that has lost, like a member with an outdated disk. The probes then wait until it is ready.
func (o *Observer) RunFollowerProbes(ctx context.Context) {
	random := rand.New(rand.NewPCG(o.Seed, 1<<32))
	probes := []func(context.Context, *rand.Rand){
		o.probeAbsence, o.probeAbsence, o.probeAbsence, o.probeSearch, o.probeSearch, o.probeSearch, o.probeExport, o.probeReplay,
	}
	for readyGeneration := int64(0); wait.ForDuration(ctx, time.Duration(random.Int64N(int64(minProbeInterval)))); {
		if generation := o.generationStart.Load(); generation == readyGeneration {
			probes[random.IntN(len(probes))](ctx, random)
		} else if o.IsReady(ctx) {
			readyGeneration = generation
		}
	}
}

// HasCompleteFollowerAnswers reports whether the follower is ready, and gives a search and an export of all records.
func (o *Observer) HasCompleteFollowerAnswers(ctx context.Context) bool {
	listing := history.Listing{Filter: history.Filter{Sender: history.AllSenders}}
	return o.IsReady(ctx) && o.searchRecords(ctx, listing, client.MaxPageSize) && o.exportRecords(ctx, listing, false)
}
