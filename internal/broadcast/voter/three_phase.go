package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// longRuns limits the long runs of a three-phase epoch: more than one window of links of which only the last has a ready
// certificate. Such a run stays in memory, and a faulty peer can make one of any chain on which this member lags. Honest
// peers may store them too. So the Ledger holds those of one sender at a time, until it has refused the runs of f+1 peers.
type longRuns struct {
	// hasRefusedRun describes the last call of AbsorbLinks.
	hasRefusedRun bool
	refusedPeers  map[int]bool
}

// RecordSupplier names the peer that sent the links of the last call of AbsorbLinks.
func (l *Ledger) RecordSupplier(peer int) {
	if l.longRuns.hasRefusedRun {
		l.longRuns.refusedPeers[peer] = true
	}
}

// admitsRun reports whether run may continue the locks of extended.
func (l *Ledger) admitsRun(extended *stream, run []*evidence.Link) bool {
	roster := l.state.member.Roster
	// Only the first run can be long, because one that follows a long run is short, and one that precedes it is delivered.
	holdsLongRun := func(other *stream) bool {
		return other != extended && !chain.FitsWindow(roster, other.appendLinks(nil, other.countFirstRun()))
	}
	isAdmitted := chain.FitsWindow(roster, run) || len(l.longRuns.refusedPeers) > roster.GetFaultBound() ||
		!slices.ContainsFunc(l.state.streams, holdsLongRun)
	l.longRuns.hasRefusedRun = l.longRuns.hasRefusedRun || !isAdmitted
	return isAdmitted
}

// countFirstRun returns the number of locks up to the first that has a certificate.
func (s *stream) countFirstRun() int {
	return 1 + slices.IndexFunc(s.locks, func(lock evidence.Delivery) bool { return lock.Certificate != nil })
}

// confirmImplicitly delivers the links of a three-phase epoch that are more than one window below its
// certified head. Each voter of that head had certified them.
func (l *Ledger) confirmImplicitly(stream *stream) {
	for links := stream.appendLinks(nil, len(stream.locks)); !chain.FitsWindow(l.state.member.Roster, links); {
		count := stream.countFirstRun()
		if chain.FitsWindow(l.state.member.Roster, links[count-1:]) {
			return
		}
		l.deliverLocks(stream, count, stream.locks[count-1].Certificate)
		links = links[count:]
	}
}
