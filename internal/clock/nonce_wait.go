package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// An opener's wait for stragglers' nonces widens every reading of the round by its length. Too short a wait can omit
// the honest members that the round needs, and too long a wait can take their readings beyond MaxReadingWidth.

// recordOmission follows a failed attempt. It lengthens the next wait, unless more than f members explain the failure.
func (n *Node) recordOmission() {
	if n.attempt.phase == phaseNonces {
		return
	}
	invalidCount := 0
	for index := range n.attempt.readings {
		if n.attempt.readings[index].State != evidence.SourceValid {
			invalidCount++
		}
	}
	if n.attempt.waitsForAll && n.attempt.hasOmittedMembers && invalidCount <= n.config.Roster.GetFaultBound() {
		n.schedule.omissionCount++
	}
}

// redrawNonceWaitLimit follows a failed attempt. If the wait made a reading too wide, the next attempt waits less.
// Faulty members can claim that, so the limit is random, and any failure under a limit removes it.
func (n *Node) redrawNonceWaitLimit() {
	attempt, maxWidth := n.attempt, n.config.Roster.Limits.MaxReadingWidth
	var maxLimit time.Duration
	for index := range attempt.readings {
		reading := &attempt.readings[index]
		if excess := reading.Interval.GetWidth() - maxWidth; reading.State == evidence.SourceValid && excess > 0 {
			maxLimit = max(maxLimit, attempt.nonceWait-excess)
		}
	}
	if n.schedule.nonceWaitLimit > 0 || maxLimit <= 0 {
		n.schedule.nonceWaitLimit = 0
		return
	}
	n.schedule.nonceWaitLimit = 1 + time.Duration(n.config.Random.Int64N(int64(maxLimit)))
}

// raiseNonceWaitLimit follows a successful attempt. It adds a part of the room that the widest counted reading would have at the limit.
func (n *Node) raiseNonceWaitLimit() {
	limit, roster := &n.schedule.nonceWaitLimit, n.config.Roster
	if *limit == 0 {
		return
	}
	var width time.Duration
	for index := range n.attempt.readings {
		if reading := &n.attempt.readings[index]; roster.IsCounted(reading) {
			width = max(width, reading.Interval.GetWidth())
		}
	}
	*limit += max(0, (roster.Limits.MaxReadingWidth-width-(*limit-n.attempt.nonceWait))/4-minStragglerWait)
}
