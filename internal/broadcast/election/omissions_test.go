package election

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestComplaintsOfOtherWitnessesEmptyTheBudget(t *testing.T) {
	e := startElection(t)
	for range changeBurst {
		e.electAnother()
	}
	e.ReportOmittedSender(roletest.Sender)
	e.runFor(changeInterval - time.Second)
	e.requireRequest(false)
	e.runFor(2 * time.Second)
	e.requireRequest(true)
}

func TestManyOmittedSendersEndOnlyAFewTermsBeyondTheBudget(t *testing.T) {
	e := startElection(t)
	for range changeBurst {
		e.electAnother()
	}
	for count := range senderChangeBurst + 1 {
		for sender := range e.GetFaultBound()/2 + 1 {
			e.requireRequest(false)
			e.ReportOmittedSender(sender)
			e.update()
		}
		e.requireRequest(count < senderChangeBurst)
		e.electAnother()
	}
}

func TestFailedRelaysLeaveTheBudgetOfAWitness(t *testing.T) {
	e := startElection(t)
	for range changeBurst + 1 {
		e.failRelay()
	}
	e.ReportOmittedSender(roletest.Sender)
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
	e.requireRequest(false)
	e.runFor(time.Second)
	e.requireRequest(true)
}

func TestSenderAsksNoWitnessesWhileTheCycleIsLate(t *testing.T) {
	e := startElection(t)
	e.HandleBlock(roletest.Relay)
	e.RecordStep(true)
	e.runFor(time.Second)
	roletest.RequireEqual(t, "count of submissions to witnesses", e.askCount, 0)
}

func TestSenderAsksAllPeersOneStepAfterItsFirstWitnesses(t *testing.T) {
	e := startElection(t)
	e.RecordStep(true)
	timeout := e.measureTimeout()
	roletest.RequireEqual(t, "count of submissions to witnesses after one step", e.askCount, 1)
	roletest.RequireEqual(t, "count of submissions to all peers after one step", e.askAllCount, 0)
	e.runFor(2 * timeout)
	roletest.RequireEqual(t, "count of submissions to all peers after three steps", e.askAllCount, 1)
}
