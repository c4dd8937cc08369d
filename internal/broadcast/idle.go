package broadcast

// isIdle reports whether the member has only periodic work, which allows Timing.IdleTickInterval. It affects
// only speed: a role that has other work gets a tick at the longer interval too.
func (r *roles) isIdle() bool {
	if !r.supplier.IsIdle() || !r.sender.IsIdle() || !r.poll.IsIdle() || !r.state.GetHeldLinks().IsEmpty() || !r.canVote() {
		return false
	}
	for sender := range r.member.Roster.GetMemberCount() {
		if len(r.state.GetCertified(sender)) > 0 {
			return false
		}
	}
	return r.fetcher.IsIdle() && r.member.GetLinks().ByteTime == 0 && r.election.GetRelays().Current != NoRelay && !r.election.IsTermEnding()
}

// updateTickTime restores the short interval once an input has given an idle member work.
func (e *Engine) updateTickTime() {
	member := e.roles.member
	if busyTickAt := member.Now.Counter + member.Timing.TickInterval; busyTickAt < e.nextTickAt && !e.roles.isIdle() {
		e.nextTickAt = busyTickAt
	}
}
