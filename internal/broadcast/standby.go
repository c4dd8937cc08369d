package broadcast

import "slices"

// GetStandby returns the member to which senders turn first when the group's relay fails them.
func (e *Engine) GetStandby() int { return e.terms.getStandby() }

func (t *terms) getStandby() int { return t.getRelayOfTerm(t.getStandbyTerm()) }

// getStandbyTerm returns the next multiple of n-1. Those terms select the ranks from the lowest upward.
func (t *terms) getStandbyTerm() uint64 { return (t.current/t.getPeriod() + 1) * t.getPeriod() }

// isStandbyTerm reports whether the current term is such a multiple.
func (t *terms) isStandbyTerm() bool { return t.current%t.getPeriod() == 0 }

func (t *terms) getPeriod() uint64 { return uint64(max(1, len(t.ranking)-1)) }

// getStandbyDistance returns how many ranks member is above the standby, cyclically.
func (t *terms) getStandbyDistance(member int) int {
	return (slices.Index(t.ranking, t.getStandby()) - slices.Index(t.ranking, member) + len(t.ranking)) % len(t.ranking)
}

// preferStandby proposes the standby's term. A request for it would also count for each of the
// n-2 terms below it, and the faulty members could then start those one by one.
func (e *Engine) preferStandby() {
	if term := e.terms.getStandbyTerm(); term > e.getHighestOwnTerm() {
		e.terms.preferred[e.self] = term
		e.send(AllPeers, e.buildTermRequest())
		e.handlePreference(e.self, term)
	}
}

// handlePreference requests term once f+1 members that are not exposed prefer exactly that term.
func (e *Engine) handlePreference(from int, term uint64) {
	e.terms.preferred[from] = term
	if term <= e.terms.requested[e.self] {
		return
	}
	memberCount := 0
	for member, preferred := range e.terms.preferred {
		if preferred == term && !e.IsExposed(member) {
			memberCount++
		}
	}
	if memberCount > e.roster.GetFaultBound() {
		e.requestTerm(term)
	}
}
