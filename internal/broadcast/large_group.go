package broadcast

import "time"

// getSelfRelayDelay returns how long a sender bears with the standby. In a large group it
// differs between processes, so that a stall of the whole group does not start all their relays at once.
func (e *Engine) getSelfRelayDelay(timeout time.Duration) time.Duration {
	const minTimeoutCount = 16
	if !e.roster.IsLargeGroup() {
		if e.isGroupFailing() {
			return 2 * e.roster.Limits.BlockLifetime
		}
		return 0
	}
	return timeout * time.Duration(minTimeoutCount+e.processID%uint64(len(e.streams)/16))
}

// isRetryPostponed reports whether a sender with an entry outstanding since submittedAt must wait for its next
// retry. The first retry only turns to the standby, whose blocks the senders share, and waits only in a large
// group whose standby is unreachable: there every sender would relay for itself at once.
func (e *Engine) isRetryPostponed(submittedAt, timeout time.Duration) bool {
	retry := &e.sender.retry
	isFirst := !e.side.isActive && retry.attemptCount == 0
	// A batch can expire during that wait, so a sender that has just relayed for itself does not wait again.
	hasWaited := e.side.relay == e.self && e.hasRecentSidePeriod()
	isImmediate := isFirst && (!e.roster.IsLargeGroup() || e.reachable[e.terms.getStandby()] || hasWaited)
	return !isImmediate && e.now.Counter-max(submittedAt, retry.lastAt) < e.getSelfRelayDelay(timeout)
}

// hasBatchBacklog reports whether a sender should let its next batch grow, since its last ones still wait for
// a certificate. More small batches would only lengthen the queue, unless distance makes the blocks overlap.
func (e *Engine) hasBatchBacklog() bool {
	// maxWait is below the time after which a node refuses the bulletins that wait for a batch.
	const maxWait = time.Second
	recent := e.sender.proposals[max(0, len(e.sender.proposals)-maxSmallBatchesPerGap):]
	mayOverlap := e.isDistant() && !e.roster.IsLargeGroup()
	return !mayOverlap && len(recent) == maxSmallBatchesPerGap && recent[0].echo == nil &&
		e.now.Counter-recent[len(recent)-1].proposedAt < maxWait
}

// getFullBlockLimit returns how many full blocks may be in flight: one for each level of the tree.
func (e *Engine) getFullBlockLimit() int {
	if e.roster.IsLargeGroup() {
		return 3
	}
	return 2
}
