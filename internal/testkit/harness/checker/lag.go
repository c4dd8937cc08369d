package checker

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// computeMaxLag returns the maximal lag of a live node, as docs/guarantees.md states it.
func computeMaxLag(memberCount int) time.Duration {
	if memberCount <= 100 {
		return 2500 * time.Millisecond
	}
	return min(time.Duration(memberCount)*40*time.Millisecond, 10*time.Second)
}

// checkLag requires that a live node has every record that n-q+1 honest peers had streamed the maximal lag before.
func (c *checker) checkLag(firstCopies [][]history.Deliveries) {
	maxLag := computeMaxLag(c.Setup.MemberCount)
	for _, status := range c.Statuses {
		span := timeline.Span{Start: status.Span.Start - maxLag, End: status.Span.End}
		if !status.IsLive || c.conditions.HasAny(status.Member, span, history.Byzantine, history.CounterFaulty, history.Frozen) {
			continue
		}
		for sender, head := range status.Heads {
			peerCount := 0
			for peer := range firstCopies {
				next := firstCopies[peer][sender].FindSuccessor(head)
				if peer != status.Member && next != nil && next.At < span.Start &&
					!c.conditions.HasAny(peer, span, history.Byzantine, history.DiskReplaced, history.DiskDamaged) {
					peerCount++
				}
			}
			if peerCount > c.Setup.MemberCount-c.Setup.GetQuorumSize() {
				c.failf(Lag, status.Member, status.Span.Start, "is live at %s, but %d peers had streamed a later one %s before",
					formatRecordName(sender, head), peerCount, maxLag)
			}
		}
	}
}
