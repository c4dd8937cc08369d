package election

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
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

func TestOmittedBulkEndsOnlyAFewMatureTermsBeyondTheBudget(t *testing.T) {
	e := startElection(t)
	for range changeBurst {
		e.ReportOmittedSender(roletest.Sender)
		e.electAnother()
	}
	for count := range senderChangeBurst + 1 {
		e.ReportOmittedSender(roletest.Sender)
		e.ReportOmittedBulk(roletest.Sender)
		e.update()
		e.requireRequest(false)
		e.runFor(time.Second)
		e.requireRequest(count < senderChangeBurst)
		e.electAnother()
	}
}

func TestBulkFlightIsLateUnlessTheBlocksAreFull(t *testing.T) {
	const cycle, fullBlockBytes = 10 * time.Millisecond, 512 << 10
	for name, test := range map[string]struct {
		flightSize, blockSize int64
		isLate                bool
	}{
		"bulk beside small blocks": {chain.BulkBatchSize, 16 << 10, true},
		"bulk beside full blocks":  {chain.BulkBatchSize, fullBlockBytes, false},
		"small beside full blocks": {1, fullBlockBytes, true},
	} {
		t.Run(name, func(t *testing.T) {
			e := startElection(t)
			e.RecordFlight(test.flightSize)
			e.RecordStep(true)
			for range 30 {
				e.Member.Load.RecordBlock(test.blockSize)
				e.HandleBlock(roletest.Relay)
				e.runFor(cycle)
				e.HandleCertificate(roletest.Relay, false)
				e.update()
			}
			roletest.RequireEqual(t, "submission to witnesses", e.askCount > 0, test.isLate)
		})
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
