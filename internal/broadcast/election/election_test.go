package election

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	memberCount = 7
	// ownRank is the output of the tested member's tickets. fastCycle is below any allowance.
	ownRank, fastCycle = 100, 100 * time.Microsecond
)

// testedElection is an Election whose lottery accepts every ticket with an empty proof.
type testedElection struct {
	*roletest.Fixture
	*Election
	// cannotDraw stops votes and tickets, and isBehind only the tickets.
	cannotDraw, isBehind               bool
	exposed                            []int
	verifyCount, askCount, askAllCount int
	// transferTime delays the reply to a padded probe.
	transferTime time.Duration
	// agreed is the last term that the peers have started.
	agreed uint64
	// complaint and candidacy are the tested member's last ones.
	complaint wire.Complaint
	candidacy wire.Term
}

// startElection returns a member that follows roletest.Relay.
func startElection(t *testing.T) *testedElection {
	t.Helper()
	return startElectionOfSize(t, memberCount)
}

func startElectionOfSize(t *testing.T, memberCount int) *testedElection {
	t.Helper()
	e := newTestedElection(t, memberCount)
	e.runFor(e.Member.Timing.TickInterval)
	e.agreed = e.complaint.Term - 1
	e.elect(roletest.Relay)
	return e
}

func newTestedElection(t *testing.T, memberCount int) *testedElection {
	t.Helper()
	e := &testedElection{Fixture: roletest.New(t, memberCount)}
	e.Member.Now.RoundTrip = time.Millisecond
	e.Election = New(e.Member, Ports{
		Lottery: e, CanVote: func() bool { return !e.cannotDraw }, MayDraw: func() bool { return !e.cannotDraw && !e.isBehind },
		IsExposed: func(member int) bool { return slices.Contains(e.exposed, member) },
		AskWitnesses: func(asksAll bool) []evidence.Entry {
			if e.askCount++; asksAll {
				e.askAllCount++
			}
			return nil
		},
	})
	return e
}

func buildTicket(member int, rank byte) *wire.Ticket {
	return &wire.Ticket{Member: member, Output: evidence.Digest{rank}}
}

func (e *testedElection) DrawTicket(uint64) *wire.Ticket { return buildTicket(roletest.Self, ownRank) }

func (e *testedElection) VerifyTicket(_ uint64, ticket *wire.Ticket) bool {
	e.verifyCount++
	return ticket.Proof[0] == 0
}

func (e *testedElection) update() {
	for e.Update() {
	}
	if probes := roletest.TakeSent[*wire.Probe](e.Fixture); len(probes) > 0 {
		e.AdvanceTime(e.transferTime)
		e.HandleProbeReply(probes[0].To, &wire.ProbeReply{Nonce: probes[1].Message.Nonce, Gap: e.transferTime})
		e.Update()
	}
	for _, sent := range roletest.TakeSent[*wire.Term](e.Fixture) {
		if sent.To == local.AllPeers {
			e.candidacy = *sent.Message
		}
	}
	for _, sent := range roletest.TakeSent[*wire.Complaint](e.Fixture) {
		e.complaint = *sent.Message
	}
}

// runFor calls Tick and Update as the Engine does.
func (e *testedElection) runFor(duration time.Duration) {
	interval := e.Member.Timing.TickInterval
	for end := e.Member.Now.Counter + duration; e.Member.Now.Counter < end; e.update() {
		now := e.Member.Now.Counter
		e.AdvanceTime(max(1, min(end, e.GetDeadline(), now.Truncate(interval)+interval)-now))
		if e.Member.Now.Counter%interval == 0 {
			e.Tick()
		}
	}
}

func (e *testedElection) receive(statement wire.Term, peers ...int) {
	for _, peer := range peers {
		e.HandleTerm(peer, &statement)
		e.update()
	}
}

// startTerm gives the member the certificate of term, after ticket unless that is nil.
func (e *testedElection) startTerm(term uint64, ticket *wire.Ticket) {
	if e.agreed = term; ticket != nil {
		e.receive(wire.Term{Purpose: wire.TermCandidacy, Number: term, Ticket: ticket}, 1)
	}
	e.HandleTermCertificate(&wire.TermCertificate{Term: term, Slot: ComputeSlot(e.Roster, e.GetTime())})
	e.update()
}

// elect starts the next term with a ticket of relay.
func (e *testedElection) elect(relay int) {
	e.T.Helper()
	e.startTerm(e.agreed+1, buildTicket(relay, 10))
	for end := e.Member.Now.Counter + e.Limits.BlockLifetime; e.GetRelays().Current != relay && e.Member.Now.Counter < end; {
		e.runFor(time.Millisecond)
	}
	roletest.RequireEqual(e.T, "relay", e.GetRelays().Current, relay)
}

func (e *testedElection) electAnother() {
	e.elect(roletest.Relay + roletest.Other - e.GetRelays().Current)
}

// hasRequested reports whether the member has complained in the present slot or for the next.
func (e *testedElection) hasRequested() bool {
	return e.complaint.Term > e.agreed && e.complaint.Slot >= ComputeSlot(e.Roster, e.GetTime())
}

func (e *testedElection) requireRequest(expected bool) {
	e.T.Helper()
	roletest.RequireEqual(e.T, "request for the next term", e.hasRequested(), expected)
}

// runCycles has the relay certify up to count blocks after length each, until the member requests another relay.
func (e *testedElection) runCycles(count int, length time.Duration) {
	for ; count > 0 && !e.hasRequested(); count-- {
		e.HandleBlock(e.GetRelays().Current)
		e.runFor(length)
		e.HandleCertificate(e.GetRelays().Current, false)
	}
}

func TestRelayIsReplaced(t *testing.T) {
	for name, fail := range map[string]func(*testedElection){
		"if it is unreachable":       func(e *testedElection) { e.Member.SetReachable(roletest.Relay, false) },
		"if it is exposed":           func(e *testedElection) { e.exposed = []int{roletest.Relay} },
		"if it owes a certificate":   func(e *testedElection) { e.HandleBlock(roletest.Relay) },
		"if it owes a confirmation":  func(e *testedElection) { e.HandleCertificate(roletest.Relay, true) },
		"if it ignores this sender":  func(e *testedElection) { e.RecordStep(true) },
		"if all its cycles are long": func(e *testedElection) { e.runCycles(100, e.Member.RelayTimeout/2) },
		"if only others certify": func(e *testedElection) {
			e.HandleBlock(roletest.Relay)
			e.HandleCertificate(roletest.Other, false)
		},
		"if it omits another sender": func(e *testedElection) { e.ReportOmittedSender(roletest.Sender) },
	} {
		t.Run(name, func(t *testing.T) {
			e := startElection(t)
			fail(e)
			e.runFor(100 * time.Millisecond)
			e.requireRequest(true)
			roletest.RequireEqual(t, "submission to witnesses", e.askCount > 0, strings.Contains(name, "this"))
		})
	}
}

func TestRelayIsKept(t *testing.T) {
	for name, run := range map[string]func(*testedElection){
		"after blocks of another relay": func(e *testedElection) { e.HandleBlock(roletest.Other) },
		"after a timely delivery": func(e *testedElection) {
			e.RecordStep(true)
			e.RecordStep(false)
		},
		"after rare long cycles": func(e *testedElection) {
			for range 20 {
				e.runCycles(1, e.monitor.getStallLimit())
				e.runCycles(100, fastCycle)
			}
		},
		"if this member's own work is slow": func(e *testedElection) {
			e.RecordLocalTime(100 * time.Millisecond)
			e.runCycles(20, 100*time.Millisecond)
		},
		"after a pause of this member": func(e *testedElection) {
			e.HandleBlock(roletest.Relay)
			e.AdvanceTime(10 * time.Second)
			e.ExcusePause(10 * time.Second)
			e.runCycles(1, fastCycle)
		},
		"while this member cannot vote": func(e *testedElection) {
			e.cannotDraw = true
			e.HandleBlock(roletest.Relay)
			e.RecordStep(true)
			e.ReportOmission()
			e.runFor(time.Second)
			e.cannotDraw = false
			e.update()
			e.RecordStep(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			e := startElection(t)
			run(e)
			e.runFor(time.Second)
			e.requireRequest(false)
		})
	}
}

// settleOnCycles replaces relays whose cycles take length until one is kept, and returns the number of changes.
func (e *testedElection) settleOnCycles(length time.Duration) (changeCount int) {
	for e.runCycles(50, length); e.hasRequested() && changeCount < 100; e.runCycles(50, length) {
		e.electAnother()
		changeCount++
	}
	return changeCount
}

func TestRelayIsComparedWithItsPredecessors(t *testing.T) {
	const usualCycle = 20 * time.Millisecond
	e := startElection(t)
	roletest.RequireBetween(t, "count of changes among equal relays", e.settleOnCycles(usualCycle), 1, 8)
	e.runCycles(200, usualCycle*11/10)
	e.requireRequest(false)
	e.runCycles(200, 2*usualCycle)
	e.requireRequest(true)
}

func TestComparisonEndsWithTheLoad(t *testing.T) {
	const usualCycle = 20 * time.Millisecond
	e := startElection(t)
	e.settleOnCycles(usualCycle)
	e.runFor(10 * time.Second)
	e.runCycles(50, usualCycle)
	e.requireRequest(true)
}

func TestTimeoutGrowsWhileRelaysFailAndFallsWithFastCycles(t *testing.T) {
	e := startElection(t)
	initial := e.Member.RelayTimeout
	for range 5 {
		for e.RecordStep(true); !e.hasRequested(); {
			e.runFor(time.Millisecond)
		}
		e.electAnother()
	}
	roletest.RequireBetween(t, "timeout", e.Member.RelayTimeout, 2*initial, 2*e.Limits.BlockLifetime)
	e.runCycles(6*warmUpCycleCount, fastCycle)
	roletest.RequireEqual(t, "timeout after fast cycles", e.Member.RelayTimeout, initial)
}

func TestMemberIsLeftOmittedUntilTheNextTerm(t *testing.T) {
	e := startElection(t)
	e.ReportOmission()
	roletest.RequireEqual(t, "IsLeftOmitted at once", e.IsLeftOmitted(), false)
	e.runFor(e.Limits.BlockLifetime / 4)
	roletest.RequireEqual(t, "IsLeftOmitted while the relay serves nobody", e.IsLeftOmitted(), false)
	e.HandleCertificate(roletest.Relay, false)
	roletest.RequireEqual(t, "IsLeftOmitted while it serves others", e.IsLeftOmitted(), true)
	e.runFor(2 * e.Limits.BlockLifetime)
	roletest.RequireEqual(t, "IsLeftOmitted later", e.IsLeftOmitted(), true)
	e.electAnother()
	roletest.RequireEqual(t, "IsLeftOmitted in the next term", e.IsLeftOmitted(), false)
}

func TestNewRelayInheritsNoDelay(t *testing.T) {
	e := startElection(t)
	e.runCycles(100, e.Member.RelayTimeout/2)
	e.RecordStep(true)
	e.HandleCertificate(roletest.Relay, true)
	e.AdvanceTime(time.Second)
	e.electAnother()
	e.runFor(e.Member.RelayTimeout / 2)
	e.requireRequest(false)
}

func TestCycleTimeFollowsTheRelayWithinABound(t *testing.T) {
	e := startElection(t)
	e.runCycles(10, time.Millisecond)
	roletest.RequireEqual(t, "CycleTime", e.Member.CycleTime, time.Millisecond)
	e.runCycles(1, 10*time.Second)
	roletest.RequireBetween(t, "CycleTime after a stall", e.Member.CycleTime, time.Millisecond, e.Member.RelayTimeout)
}

// Every third relay is fast and leaves soon, so the references never excuse the others.
func TestChangesThatDoNotHelpBecomeRare(t *testing.T) {
	e := startElection(t)
	changeCount := 0
	for startedAt := e.Member.Now.Counter; e.Member.Now.Counter-startedAt < time.Minute; {
		length := 10 * time.Millisecond << (changeCount % 3 * 2)
		if e.runCycles(10, length); e.hasRequested() || changeCount%3 == 0 {
			e.electAnother()
			changeCount++
		}
	}
	roletest.RequireBetween(t, "change count", changeCount, 3, 60)
}

func TestHandoverWaitsForTheCertificateInFlight(t *testing.T) {
	e := startElection(t)
	e.runFor(time.Second)
	e.terms.sendComplaint()
	e.runFor(e.Member.Timing.TickInterval / 2)
	e.HandleBlock(roletest.Relay)
	e.startTerm(e.agreed+1, buildTicket(roletest.Other, 10))
	roletest.RequireEqual(t, "relay before the certificate", e.GetRelays().Current, roletest.Relay)
	e.HandleCertificate(roletest.Relay, false)
	e.update()
	roletest.RequireEqual(t, "relay after the certificate", e.GetRelays().Current, roletest.Other)
}

func TestOnlyARelayThatMayBeBeatenGetsAChallenger(t *testing.T) {
	for floorCount, isChallenged := range map[time.Duration]bool{1: false, 2: true} {
		e := startElection(t)
		length := floorCount * e.monitor.getFloor()
		e.runCycles(int(maxTermLength/length)-100, length)
		e.requireRequest(false)
		e.runCycles(200, length)
		e.requireRequest(isChallenged)
	}
}

func TestLargeGroupKeepsItsRelayUnlessAChangeIsWorthItsCost(t *testing.T) {
	const cycle = 125 * time.Millisecond
	e := startElectionOfSize(t, 1000)
	e.runCycles(int(maxTermLength/cycle)+100, cycle)
	e.runCycles(1, time.Second)
	e.requireRequest(false)
	e.runCycles(1, 3*time.Second)
	e.requireRequest(true)
}

func TestSlowLinksExcuseTheRelayUntilTheyRecover(t *testing.T) {
	e := startElection(t)
	e.transferTime = 50 * time.Millisecond
	e.runCycles(20, 500*time.Millisecond)
	e.requireRequest(false)
	e.transferTime = 0
	e.runCycles(20, 500*time.Millisecond)
	e.requireRequest(true)
}

func TestProbeReplyCountsOnlyWithItsNonceAndUpToTheElapsedTime(t *testing.T) {
	e := startElection(t)
	e.ReportOmission()
	probe := roletest.TakeSent[*wire.Probe](e.Fixture)[1]
	e.HandleProbeReply(probe.To, &wire.ProbeReply{Nonce: probe.Message.Nonce + 1})
	roletest.RequireSent[*wire.Complaint](e.Fixture, 0)
	e.HandleProbeReply(probe.To, &wire.ProbeReply{Nonce: probe.Message.Nonce, Gap: time.Hour})
	roletest.RequireEqual(t, "SpreadTime", e.Member.SpreadTime, 0)
	e.update()
	e.requireRequest(true)
}

func TestRelaysThatServeAndThenStallCannotMaximizeTheTimeout(t *testing.T) {
	e := startElection(t)
	initial := e.Member.RelayTimeout
	for range 30 {
		e.runCycles(10*warmUpCycleCount, fastCycle)
		for e.HandleBlock(e.GetRelays().Current); !e.hasRequested(); {
			e.runFor(time.Millisecond)
		}
		e.electAnother()
		roletest.RequireBetween(t, "timeout", e.Member.RelayTimeout, 0, initial<<maxFailureBackoffCount)
	}
}

func TestMemberThatIsBehindStillReachesItsFallback(t *testing.T) {
	e := startElection(t)
	e.isBehind = true
	e.ReportOmission()
	e.update()
	e.requireRequest(true)
	e.runFor(2 * e.Limits.BlockLifetime)
	roletest.RequireEqual(t, "IsLeftOmitted", e.IsLeftOmitted(), true)
}
