package node

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// maxProcessorDelay is the wait for a processor above which background tasks yield.
const maxProcessorDelay = 10 * time.Millisecond

// backgroundPacer keeps background tasks from taking the processors that cycles and time rounds need.
// Busy hosts may share their processors, so that the work of all members adds up.
type backgroundPacer struct {
	memberCount int
	isHostBusy  func() bool
}

func (n *Node) getBackgroundPacer() backgroundPacer {
	return backgroundPacer{memberCount: n.roster.GetMemberCount(), isHostBusy: func() bool {
		return n.isHostBusy() || time.Duration(n.driver.processorDelay.Load()) > maxProcessorDelay
	}}
}

func (n *Node) isHostBusy() bool { return n.timekeeper.IsHostBusy(n.counter.Read()) }

// waitForTurn delays the next step of a task while the host is busy, for a random time such that a whole group
// of busy hosts takes about one step in each groupInterval. It returns false if ctx has ended.
func (p backgroundPacer) waitForTurn(ctx context.Context, groupInterval time.Duration) bool {
	if p.isHostBusy() {
		turn, cancel := context.WithTimeout(ctx, rand.N(2*time.Duration(p.memberCount)*groupInterval))
		defer cancel()
		wait.ForCondition(turn, maintenanceInterval, func() bool { return !p.isHostBusy() })
	}
	return ctx.Err() == nil
}
