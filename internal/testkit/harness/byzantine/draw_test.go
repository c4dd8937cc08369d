package byzantine

import (
	"context"
	"os"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startFaultyMember returns member self of a group of 7, in which 0 and 1 have behavior and 0 is the relay. No periodic task runs.
func startFaultyMember(t *testing.T, behavior string, self int, send func(peer int, data []byte)) *member {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	group := testroster.NewGroup(7)
	wrapper := NewWrapper(ctx, os.DevNull)
	wrapper.WrapNetwork(&config.Node{Roster: group.Roster, Self: self, NodeKey: group.NodeKeys[self]}, func(peer int, data []byte) bool {
		send(peer, data)
		return true
	}, func(int, []byte) error { return nil })
	role := scenario.Role{Behavior: behavior, Faulty: []int{0, 1}, Honest: []int{2, 3, 4, 5, 6}, Victims: []int{5, 6}}
	if err := wrapper.SetRole(role, false); err != nil {
		t.Fatal(err)
	}
	m := wrapper.member.Load()
	m.tasks = nil
	return m
}

// startTerm has the node send the status that follows a certificate.
func (m *member) startTerm(term uint64) {
	m.handleOutgoing(m.peers[0], wire.Append(nil, &wire.Term{Number: term}))
}

func TestSilentRelaySendsOnlyItsTicket(t *testing.T) {
	var sentKinds []wire.Kind
	m := startFaultyMember(t, "silent-relay", 1, func(_ int, data []byte) { sentKinds = append(sentKinds, wire.Kind(data[0])) })
	// The previous relay cannot win, although its ticket is the lowest possible.
	m.acceptIncoming(0, wire.Append(nil, &wire.Term{Number: 1, Ticket: &wire.Ticket{Member: 0}}))
	m.startTerm(1)
	m.handleOutgoing(2, []byte{byte(wire.KindBlock)})
	if len(sentKinds) != len(m.peers) || sentKinds[len(sentKinds)-1] != wire.KindTerm || !m.draws.isRelay() {
		t.Errorf("sent kinds are %v, expected one winning ticket for each of %d peers", sentKinds, len(m.peers))
	}
}

func TestNextFaultyRelayResumesTheDelaySearch(t *testing.T) {
	for _, behavior := range []string{"slow-relay", "stalling-relay", "marginal-relay"} {
		next := startFaultyMember(t, behavior, 1, func(int, []byte) {})
		first := startFaultyMember(t, behavior, 0, func(peer int, data []byte) {
			if peer == next.self {
				next.acceptIncoming(0, data)
			}
		})
		peakDelay := first.search.getDelay()
		for range 20 {
			peakDelay = first.search.getDelay()
			first.search.adjustDelay()
		}
		for _, m := range []*member{first, next} {
			m.startTerm(1)
			if delay := m.search.getDelay(); delay != peakDelay*3/4 || delay <= m.search.delays.initial {
				t.Errorf("%s: member %d resumes at %s, expected %s", behavior, m.self, delay, peakDelay*3/4)
			}
		}
	}
}

func TestFramingRelayWithholdsBlocksUntilAnHonestRelayIsFramed(t *testing.T) {
	m := startFaultyMember(t, "frame-relays", 0, func(int, []byte) {})
	sendBlock := func() (isRelayed bool) {
		m.search.hasRelayed = false
		m.sendFiltered(2, []byte{byte(wire.KindBlock)})
		return m.search.hasRelayed
	}
	if sendBlock() {
		t.Error("the first relay sends a block, expected none, so that an honest member gets a term")
	}
	m.startTerm(1)
	m.acceptIncoming(2, wire.Append(nil, &wire.Term{Number: 1, Ticket: &wire.Ticket{Member: 2}}))
	m.draws.framingAge = 0
	if m.draws.frameRelay(); m.actionCount.Load() == 0 {
		t.Error("the action count is 0, expected a complaint of the honest relay")
	}
	if m.startTerm(2); !sendBlock() {
		t.Error("the member sends no block after it has framed a relay, expected a delayed one")
	}
}
