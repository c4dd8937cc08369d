package admission

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// The copies of the relay's blocks get 500 kB/s. Their burst holds the shards of a block with a batch of the greatest size.
	blockCopyByteTime, blockCopyBurst = 2 * time.Microsecond, 2 * time.Second
	// For other copies, a root's burst holds the three messages of a time round, for twice the fanout. All roots together
	// get that much in each roundCopyBurst, or in each largeRoundCopyBurst in a large group, whose rounds are rarer.
	roundBytesPerMember, roundCopyBurst, largeRoundCopyBurst = 280, time.Second / 2, 2 * time.Second
)

// copyBudgets pay for every copy that this node sends for a root, while copyLimits say so.
type copyBudgets struct {
	copyLimits broadcast.CopyLimits
	// blockCopies pays for the blocks and certificates of the current relay.
	blockCopies ratelimit.Bucket
	// roundCopies pays for all other messages. It repays roundBurstBytes in roundBurst.
	roundCopies     *ratelimit.FairShare
	roundBurstBytes int64
	roundBurst      time.Duration
}

func newCopyBudgets(roster *evidence.Roster) copyBudgets {
	memberCount := roster.GetMemberCount()
	budgets := copyBudgets{
		roundCopies: ratelimit.NewFairShare(memberCount, 1, 1), roundBurst: roundCopyBurst,
		roundBurstBytes: int64(memberCount * roundBytesPerMember * 2 * dissemination.ComputeShape(memberCount).Fanout),
	}
	if roster.IsLargeGroup() {
		budgets.roundBurst = largeRoundCopyBurst
	}
	return budgets
}

// SetCopyLimits records the engine's GetCopyLimits.
func (c *Controller) SetCopyLimits(limits broadcast.CopyLimits) { c.copyLimits = limits }

// admitCopies reports whether this node may send copies of a message of root and kind, with byteCount bytes in total.
func (c *Controller) admitCopies(now time.Duration, root int, kind wire.Kind, byteCount int) bool {
	if root == c.relays.Current && isRelayed(kind) {
		return !c.copyLimits.LimitsBlocks || c.blockCopies.TryCharge(now, time.Duration(byteCount)*blockCopyByteTime, blockCopyBurst)
	}
	if !c.copyLimits.LimitsRounds {
		return true
	}
	cost := time.Duration(int64(byteCount) * int64(c.roundBurst) / c.roundBurstBytes)
	if c.roundCopies.GetDebt(now, root)+cost > c.roundBurst {
		return false
	}
	c.roundCopies.Charge(now, root, cost)
	return true
}
