package election

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// ConfirmationMonitor finds a relay whose certificates are on time, but deliver nothing. Every member sees that at once,
// while a sender must first have a batch of its own waiting.
type ConfirmationMonitor struct {
	election *Election
	// waits is indexed by sender.
	waits []confirmationWait
	// certificateCount counts those of the relay.
	certificateCount int
}

// confirmationWait runs from the relay's echo certificate of the link at height, which is 0 between two waits, to its confirmation.
type confirmationWait struct {
	height, lastLockedHeight uint64
	startedAt                time.Duration
	startCertificateCount    int
}

// NewConfirmationMonitor returns a monitor that complains through election.
func NewConfirmationMonitor(election *Election) *ConfirmationMonitor {
	return &ConfirmationMonitor{election: election, waits: make([]confirmationWait, election.member.Roster.GetMemberCount())}
}

// StartTerm follows each change of the group's relay. The new one gets twice the time for the locks that listLocks returns.
func (m *ConfirmationMonitor) StartTerm(listLocks func(sender int) []evidence.Delivery) {
	clear(m.waits)
	for sender := range m.waits {
		if locks, inherited := listLocks(sender), &m.waits[sender]; len(locks) > 0 {
			inherited.lastLockedHeight = locks[len(locks)-1].Ready.Height
			m.startWait(inherited)
			inherited.startedAt += m.getAllowance()
			inherited.startCertificateCount += cyclesPerStep
		}
	}
}

// getAllowance includes a stall of one honest voter. If the faulty ones reject only confirmations, the certificates continue without it.
func (m *ConfirmationMonitor) getAllowance() time.Duration {
	member := m.election.member
	return cyclesPerStep*m.election.monitor.getUsualCycle() + 2*member.Distance + max(member.Timing.MinTimeout/4, member.StallTolerance)
}

// HandleLocked follows a certificate of relay that has locked sender's link at height.
func (m *ConfirmationMonitor) HandleLocked(relay, sender int, height uint64) {
	if running := &m.waits[sender]; relay == m.election.relays.Current {
		if running.lastLockedHeight = height; running.height == 0 {
			m.startWait(running)
		}
	}
}

// HandleConfirmed follows the confirmation of sender's link at height.
func (m *ConfirmationMonitor) HandleConfirmed(sender int, height uint64) {
	switch running := &m.waits[sender]; {
	case height >= running.lastLockedHeight:
		*running = confirmationWait{}
	case height >= running.height:
		m.startWait(running)
	}
}

func (m *ConfirmationMonitor) startWait(started *confirmationWait) {
	started.height = started.lastLockedHeight
	started.startedAt, started.startCertificateCount = m.election.member.Now.Counter, m.certificateCount
}

// HandleCertificate follows the links that a certificate of relay has locked and confirmed. The relay has failed if the links of more
// than f senders are overdue, so the faulty senders cannot cause that. A long cycle adds no certificates, and is judged by its length.
func (m *ConfirmationMonitor) HandleCertificate(relay int) {
	e, member := m.election, m.election.member
	if relay != e.relays.Current {
		return
	}
	m.certificateCount++
	overdueCount, dueStart := 0, member.Now.Counter-m.getAllowance()
	for _, running := range m.waits {
		if running.height > 0 && running.startedAt < dueStart && m.certificateCount-running.startCertificateCount > cyclesPerStep {
			overdueCount++
		}
	}
	if overdueCount > member.Roster.GetFaultBound() && e.GetWitnessedRelay() == relay {
		e.hasFailed = true
		e.terms.sendComplaint()
	}
}
