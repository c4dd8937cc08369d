package election

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestComplaintsOfOtherWitnessesEmptyTheBudget(t *testing.T) {
	e := startElection(t)
	for range changeBurst {
		e.receive(wire.Term{Requested: e.agreed + 1, IsComplaint: true}, 6)
		e.electAnother()
	}
	e.ReportOmittedSender()
	e.runFor(changeInterval - time.Second)
	e.requireRequest(false)
	e.runFor(2 * time.Second)
	e.requireRequest(true)
}

func TestFailedRelaysLeaveTheBudgetOfAWitness(t *testing.T) {
	e := startElection(t)
	for range changeBurst + 1 {
		e.receive(wire.Term{Requested: e.agreed + 1, IsComplaint: true}, 6)
		e.failRelay()
	}
	e.ReportOmittedSender()
	e.update()
	e.requireRequest(true)
}

func TestComplaintIsWithdrawnOnceTheRelayHasBeenTimely(t *testing.T) {
	e := startElection(t)
	e.HandleBlock(roletest.Relay)
	e.runFor(2 * e.Limits.BlockLifetime)
	e.requireRequest(true)
	for range 5000 {
		e.HandleCertificate(roletest.Relay, true)
		e.runFor(time.Millisecond)
	}
	roletest.RequireEqual(t, "request", e.request, wire.Term{Requested: e.agreed, Ticket: e.terms.winners[0]})
	e.runFor(time.Second)
	e.requireRequest(true)
}

func TestRequestIsNeverWithdrawn(t *testing.T) {
	e := startElection(t)
	e.ReportOmittedSender()
	e.receive(wire.Term{Requested: e.agreed + 1}, 4, 5, 6)
	e.runFor(2 * changeInterval)
	roletest.RequireEqual(t, "request", e.hasCommitted(), true)
}

func TestSenderAsksNoWitnessesWhileTheCycleIsLate(t *testing.T) {
	e := startElection(t)
	e.HandleBlock(roletest.Relay)
	e.RecordStep(true)
	e.runFor(time.Second)
	roletest.RequireEqual(t, "count of submissions to witnesses", e.askCount, 0)
}

func TestSenderThatIsAWitnessAsksOneStepLater(t *testing.T) {
	e := startElection(t)
	e.isWitnessing = true
	e.RecordStep(true)
	timeout := e.measureTimeout()
	roletest.RequireEqual(t, "count of submissions to witnesses after one step", e.askCount, 0)
	e.runFor(2 * timeout)
	roletest.RequireEqual(t, "count of submissions to witnesses after three steps", e.askCount, 1)
}
