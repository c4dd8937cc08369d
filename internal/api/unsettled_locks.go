package api

import (
	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// checkUnsettledLocks refuses a complete answer that may omit a bulletin which another member has delivered under the
// first release. With allow_stale, it marks the answer as partial. It precedes the read. period is nil for all times.
func (s *Server) checkUnsettledLocks(query *parameters, isSelected func(sender int) bool, period *evidence.Interval) error {
	for _, sender := range s.history.ListUnsettledSenders(period) {
		if !isSelected(sender) {
			continue
		}
		if !query.readBool("allow_stale") {
			return newProblem(client.CodeCatchingUp,
				"a member that has not upgraded may have delivered a bulletin of %s under the first release, "+
					"and the request may select it: narrow it by sender or time, set allow_stale=true, "+
					"or retry once that member or the sender runs, or after a change of the roster", s.history.ListSenderNames()[sender])
		}
		query.completeness = &client.Completeness{MayBePartial: true}
	}
	return nil
}
