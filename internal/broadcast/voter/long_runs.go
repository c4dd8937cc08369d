package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// A long run is more than one window of links of which only the last has a certificate. Unless that is a confirmation,
// the run stays in memory, and a faulty peer can make one of any chain on which this member lags. Honest peers may store
// such runs too. So the Ledger holds those of one sender at a time, until it has refused the runs of f+1 peers.

// longRuns is the Ledger's state for that rule.
type longRuns struct {
	// hasRefusedRun describes the last call of AbsorbLinks.
	hasRefusedRun bool
	refusedPeers  map[int]bool
}

// RecordSupplier names the peer that sent the links of the last call of AbsorbLinks.
func (l *Ledger) RecordSupplier(peer int) {
	if l.hasRefusedRun {
		l.refusedPeers[peer] = true
	}
}

// admitsRun reports whether the certificate of last may certify run, the chain from the head to last.
func (l *Ledger) admitsRun(run []*evidence.Link, last evidence.Delivery) bool {
	roster := l.state.member.Roster
	if chain.FitsWindow(roster, run) || roster.IsConfirmed(last) || len(l.refusedPeers) > roster.GetFaultBound() {
		return true
	}
	return !slices.ContainsFunc(l.state.streams, func(other *stream) bool {
		return other.sender != last.Ready.Sender && other.holdsLongRun(roster)
	})
}

// holdsLongRun examines only the first run, because one that follows a long run is short, and one that precedes it is delivered.
func (s *stream) holdsLongRun(roster *evidence.Roster) bool {
	lastIndex := slices.IndexFunc(s.certified, func(link evidence.Delivery) bool { return link.Certificate != nil })
	return !chain.FitsWindow(roster, chain.UnwrapLinks(s.certified[:lastIndex+1]))
}
