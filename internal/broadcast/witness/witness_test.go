package witness

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/voter"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const allowance, cycle, maxExcess = 60 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond

// testedWitness is a Witness with this member's real chains and voting rules. It plays the election.
type testedWitness struct {
	*roletest.Fixture
	*Witness
	ledger *voter.Ledger
	// root is the delivered opening entry of roletest.Sender.
	root                         *evidence.Link
	reportCount, bulkReportCount int
}

func (*testedWitness) GetWitnessTimeouts([]evidence.Entry, int64) (_, _, _ time.Duration) {
	return allowance, cycle, maxExcess
}

func (*testedWitness) GetWitnessedRelay() int                             { return roletest.Relay }
func (w *testedWitness) ReportOmittedBulk(int)                            { w.bulkReportCount++ }
func (w *testedWitness) ReportOmittedSender(int)                          { w.reportCount++ }
func (*testedWitness) HandleLocked(*evidence.Link, *evidence.Certificate) {}
func (w *testedWitness) HandleConfirmed(*evidence.Link)                   { w.HandleDelivery() }
func (*testedWitness) HandleDelivered(*evidence.Link)                     {}

func startWitness(t *testing.T) *testedWitness {
	t.Helper()
	w := &testedWitness{Fixture: roletest.New(t, 61)}
	state := voter.NewState(w.Member, w.Writes, make([]evidence.Head, w.GetMemberCount()), nil)
	rules := voter.NewVoter(state, voter.Ports{IsGroupRelay: func(member int) bool { return member == roletest.Relay }})
	w.Witness = New(w.Member, Ports{
		Chains: state, Election: w, SelectEchoable: rules.SelectEchoable,
		IsExposed: func(member int) bool { return state.Equivocations.GetProof(member) != nil },
	})
	w.ledger, w.root = voter.NewLedger(state, w), w.BuildOpeningLink(roletest.Sender, 1, nil)
	w.ledger.AbsorbLinks(w.ConfirmChain(w.root))
	return w
}

func (w *testedWitness) submit(link *evidence.Link) {
	w.HandleSubmit(link.Ready.Sender, []evidence.Entry{link.Subject})
}

func TestOnlyADelayWithoutAnotherCauseIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		proceed       func(w *testedWitness, link *evidence.Link)
		expectedCount int
	}{
		"no link":         {func(*testedWitness, *evidence.Link) {}, 1},
		"no confirmation": {func(w *testedWitness, link *evidence.Link) { w.ledger.AbsorbLinks(w.CertifyChain(link)) }, 1},
		"an expired self-proposal": {func(w *testedWitness, _ *evidence.Link) {
			w.RecordSelfProposal(&wire.SelfProposal{Sender: roletest.Sender, Round: w.GetTime().Add(-2 * w.Limits.BlockLifetime)})
		}, 1},
		"a self-proposal": {func(w *testedWitness, _ *evidence.Link) {
			w.RecordSelfProposal(&wire.SelfProposal{Sender: roletest.Sender, Round: w.GetTime()})
		}, 0},
		"a delivery":      {func(w *testedWitness, link *evidence.Link) { w.ledger.AbsorbLinks(w.ConfirmChain(link)) }, 0},
		"an equivocation": {func(w *testedWitness, _ *evidence.Link) { w.submit(w.BuildBatchLinks(w.root, 1, 2)[0]) }, 0},
		"a lock of another relay": {func(w *testedWitness, link *evidence.Link) {
			certificate := w.CertifyAs(roletest.Other, w.GetTime(), link.Ready.Digest)
			w.ledger.AbsorbLinks([]evidence.Delivery{{Link: link, Certificate: certificate}})
		}, 0},
		"a new term": {func(w *testedWitness, _ *evidence.Link) { w.StartTerm() }, 0},
		"a pause of this member": {func(w *testedWitness, _ *evidence.Link) {
			w.AdvanceTime(time.Second)
			w.ExcusePause(time.Second)
			w.Run()
			roletest.RequireSent[*wire.Submit](w.Fixture, 0)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWitness(t)
			link := w.BuildBatchLinks(w.root, 1, 1)[0]
			w.submit(link)
			roletest.RequireEqual(t, "receiver", roletest.RequireSent[*wire.Submit](w.Fixture, 1)[0].To, roletest.Relay)
			test.proceed(w, link)
			w.RunTicks(allowance+maxExcess-w.Member.Timing.TickInterval, w.Run)
			roletest.RequireEqual(t, "count of early reports", w.reportCount, 0)
			w.RunTicks(time.Second, w.Run)
			roletest.RequireEqual(t, "report count", w.reportCount, test.expectedCount)
			roletest.RequireEqual(t, "count of bulk reports", w.bulkReportCount, 0)
		})
	}
}

func TestOverdueBulkEntriesAreReportedAsSuch(t *testing.T) {
	w := startWitness(t)
	w.submit(w.BuildBatchLinks(w.root, 1, chain.BulkBatchSize)[0])
	w.RunTicks(time.Second, w.Run)
	roletest.RequireEqual(t, "report count", w.reportCount, 1)
	roletest.RequireEqual(t, "count of bulk reports", w.bulkReportCount, 1)
}

func TestEntriesThatCanGetNoEchoAreNotForwarded(t *testing.T) {
	w := startWitness(t)
	w.submit(w.root)
	w.submit(w.BuildBatchLinks(w.root, 2, 1)[1])
	future := w.SignBatch(roletest.Sender, w.root.GetHead(), w.GetTime().Add(time.Millisecond), evidence.Content{})
	w.HandleSubmit(roletest.Sender, []evidence.Entry{future})
	roletest.RequireSent[*wire.Submit](w.Fixture, 0)
}

func TestFloodIsForwardedWithinTheRateAndLeavesOthersTheirBurst(t *testing.T) {
	for bodySize, maxCount := range map[int]int{1: 120, chain.BulkBatchSize: 16} {
		w := startWitness(t)
		link := w.BuildBatchLinks(w.root, 1, bodySize)[0]
		for range 1000 {
			w.submit(link)
			w.AdvanceTime(time.Millisecond)
		}
		roletest.RequireBetween(t, "count of forwarded submissions", len(roletest.TakeSent[*wire.Submit](w.Fixture)), 1, maxCount)
		w.submit(w.BuildOpeningLink(roletest.Other, 1, nil))
		roletest.RequireSent[*wire.Submit](w.Fixture, 1)
	}
}

func TestExcessesOfOneSenderAddUp(t *testing.T) {
	for delay, isReported := range map[time.Duration]bool{allowance: false, allowance + maxExcess/2: true} {
		w := startWitness(t)
		for _, link := range w.BuildBatchLinks(w.root, 4, 1) {
			w.submit(link)
			w.RunTicks(delay, w.Run)
			w.ledger.AbsorbLinks(w.ConfirmChain(link))
			w.Run()
		}
		roletest.RequireEqual(t, "report", w.reportCount > 0, isReported)
	}
}

func TestWaitKeepsOnlyThePayloadThatItRepeats(t *testing.T) {
	w := startWitness(t)
	var entries []evidence.Entry
	for _, link := range w.BuildBatchLinks(w.root, 4, evidence.MaxBodySize) {
		entries = append(entries, link.Subject)
	}
	w.HandleSubmit(roletest.Sender, entries)
	roletest.RequireElements(t, "forwarded entries", roletest.RequireSent[*wire.Submit](w.Fixture, 1)[0].Message.Entries, entries...)
	for index, entry := range w.waits[0].entries {
		roletest.RequireEqual(t, "presence of the payload", entry.(*evidence.Batch).Payload != nil, index == 0)
	}
	w.RunTicks(time.Second, w.Run)
	roletest.RequireElements(t, "repeated entries", roletest.RequireSent[*wire.Submit](w.Fixture, 1)[0].Message.Entries, entries[0])
	roletest.RequireEqual(t, "count of reports", w.bulkReportCount, 1)
}
