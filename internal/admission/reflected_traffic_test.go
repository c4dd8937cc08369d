package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/voter"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/witness"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// sendCollectedEnvelopes has root send each of the members from 10 on 9,000 envelopes a second, whose routes name
// collector as the parent. It returns an error once the member self pauses one of those.
func sendCollectedEnvelopes(t *testing.T, root, collector int) error {
	t.Helper()
	victim, members := newForwardingMember(self), []forwardingMember{}
	for index := 10; index < len(victim.peers); index++ {
		members = append(members, newForwardingMember(index))
		members[len(members)-1].tree.SetReachable(self, true)
	}
	for now, sequence := time.Duration(0), uint64(1); now < time.Second; now, sequence = now+time.Second/9000, sequence+1 {
		for _, member := range members {
			if member.IsPaused(now, root) {
				continue
			}
			data := dissemination.EncodeEnvelope(&dissemination.Envelope{
				Root: root, Sequence: sequence, IsCollected: true, Message: buildMessage(wire.MaxKind+1, 2),
				Routes: []dissemination.Route{{Member: member.self, Parent: collector}},
			})
			for _, sent := range member.receiveData(now, root, data, self) {
				victim.receiveData(now, member.self, sent, root)
			}
			if victim.IsPaused(now, member.self) {
				return fmt.Errorf("the honest member %d is paused after %s, expected no pause", member.self, now)
			}
		}
	}
	return nil
}

func TestFaultyRootCannotMakeACollectorPauseHonestMembers(t *testing.T) {
	for _, attack := range []struct{ root, collector int }{{other, other}, {other, self}, {current, self}} {
		if err := sendCollectedEnvelopes(t, attack.root, attack.collector); err != nil {
			t.Errorf("with the root %d and the collector %d: %v", attack.root, attack.collector, err)
		}
	}
}

// The members below the collector send forged votes one by one, so that each leaves in a bundle of its own.
func TestFaultyMembersCannotHaveTheirCollectorCharged(t *testing.T) {
	const memberCount = 301
	root := forwardingMember{Controller: newTestController(memberCount)}
	root.tree = dissemination.NewTree(root.roster, self, [32]byte{})
	for peer := 1; peer < memberCount; peer++ {
		peerTree := dissemination.NewTree(root.roster, peer, [32]byte{byte(peer)})
		peerTree.SetReachable(self, true)
		root.tree.SetReachable(peer, true)
		root.receiveData(0, peer, peerTree.TakeTransfers()[0].Data, peer)
	}
	root.tree.Broadcast(time.Second, buildMessage(wire.KindBlock, 2))
	transfer := root.tree.TakeTransfers()[0]
	envelope, err := dissemination.DecodeEnvelope(root.roster, transfer.Data)
	if err != nil || len(envelope.Routes) == 0 {
		t.Fatalf("the first transfer is %v with the error %v, expected an envelope with routes", envelope, err)
	}
	for index, route := range append(envelope.Routes, envelope.Routes[0]) {
		reply := dissemination.Reply{Member: route.Member, Sequence: envelope.Sequence, Vote: buildMessage(wire.KindVote, 256)}
		bundle := &dissemination.Bundle{Root: self, Replies: []dissemination.Reply{reply}}
		root.receiveData(time.Second, transfer.To, dissemination.EncodeBundle(bundle), self)
		if debt := root.control.GetDebt(time.Second, transfer.To); (debt == 0) != (index < len(envelope.Routes)) {
			t.Fatalf("the debt is %s after %d replies, expected none for exactly %d", debt, index+1, len(envelope.Routes))
		}
	}
}

// fixedElection has the relay roletest.Relay, and timeouts that no test reaches.
type fixedElection struct{ witness.Election }

func (fixedElection) GetWitnessedRelay() int { return roletest.Relay }

func (fixedElection) ReportOmittedBulk(int) {}

func (fixedElection) GetWitnessTimeouts([]evidence.Entry, int64) (_, _, _ time.Duration) {
	return time.Hour, time.Second, time.Second
}

// ignoringListener discards the events of a voter.Ledger.
type ignoringListener struct{}

func (ignoringListener) HandleLocked(*evidence.Link, *evidence.Certificate) {}
func (ignoringListener) HandleConfirmed(*evidence.Link)                     {}
func (ignoringListener) HandleDelivered(*evidence.Link)                     {}

// submitToWitnesses has a sender submit its next batchCount batches to each of 23 witnesses, 300 times a second.
// All witnesses get the same input, so one instance stands for them. It returns an error once the relay pauses one.
func submitToWitnesses(t *testing.T, batchCount int) error {
	t.Helper()
	f := roletest.New(t, 25)
	state := voter.NewState(f.Member, f.Writes, make([]evidence.Head, f.GetMemberCount()), nil)
	rules := voter.NewVoter(state, voter.Ports{IsGroupRelay: func(member int) bool { return member == roletest.Relay }})
	forwarder := witness.New(f.Member, witness.Ports{
		Chains: state, Election: fixedElection{}, SelectEchoable: rules.SelectEchoable, IsExposed: func(int) bool { return false },
	})
	opening := f.BuildOpeningLink(roletest.Sender, 1, nil)
	voter.NewLedger(state, ignoringListener{}).AbsorbLinks(f.ConfirmChain(opening))
	var entries []evidence.Entry
	for _, link := range f.BuildBatchLinks(opening, batchCount, 1) {
		entries = append(entries, link.Subject)
	}
	relay := NewController(f.Roster, roletest.Relay)
	relay.SetRelays(broadcast.Relays{Current: roletest.Relay, Successor: broadcast.NoRelay, Previous: broadcast.NoRelay})
	for now := time.Duration(0); now < 5*time.Second; now += time.Second / 300 {
		f.AdvanceTime(time.Second / 300)
		forwarder.HandleSubmit(roletest.Sender, entries)
		for _, sent := range roletest.TakeSent[*wire.Submit](f) {
			size, work := len(wire.Append(nil, sent.Message)), Work{Message: sent.Message, SignatureCount: len(sent.Message.Entries)}
			for peer := range f.GetMemberCount() {
				if peer == roletest.Sender || peer == roletest.Relay {
					continue
				}
				if relay.ChargeMessage(now, peer, wire.KindSubmit, size, work); relay.IsPaused(now, peer) {
					return fmt.Errorf("the honest witness %d is paused after %s, expected no pause", peer, now)
				}
			}
		}
	}
	return nil
}

func TestFaultySenderCannotMakeTheRelayPauseHonestWitnesses(t *testing.T) {
	if err := submitToWitnesses(t, 1); err != nil {
		t.Fatalf("with one batch in each submission: %v", err)
	}
	for _, batchCount := range []int{20, wire.MaxChainLength} {
		if err := submitToWitnesses(t, batchCount); err != nil {
			t.Errorf("with %d batches in each submission: %v", batchCount, err)
		}
	}
}
