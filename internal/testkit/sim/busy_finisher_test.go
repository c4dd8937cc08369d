package sim

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Each faulty sender has a link certified, and the faulty relay gets none of them.
func TestBusyHostsFinishTheLinksOfAllFaultySendersWithFewBlocks(t *testing.T) {
	t.Parallel()
	const maxBlockCount = 10
	s := startSimulationWithLifetime(evidence.MaxSmallGroupSize+1, referenceLifetime)
	faulty, honest := s.listNextRelays(s.roster.GetFaultBound())
	relay, senders, blocks := faulty[0], faulty[1:], map[evidence.Digest]bool{}
	corruptHosts(senders, indexSet{}, behaviors{})
	for _, h := range s.hosts {
		h.isHostBusy = true
	}
	s.dropsMessage = func(_ *host, to int, message wire.Message) bool {
		return to == relay.member && message.GetKind() == wire.KindSupply
	}
	s.observeTraffic = func(from *host, message wire.Message) {
		if block, isBlock := message.(*wire.Block); isBlock && slices.Contains(honest, from) {
			blocks[block.Digest] = true
		}
	}
	initialHeads := slices.Clone(honest[0].disk.heads)
	for _, sender := range senders {
		addConcealer(sender).certifyOpening(listMembers(s.roster))
	}
	lacksLink := func(h *host) bool {
		return slices.ContainsFunc(senders, func(sender *host) bool { return h.disk.heads[sender.member] == initialHeads[sender.member] })
	}
	maxLag := broadcast.ComputeMaxLag(s.roster)
	if !s.runUntil(maxLag, func() bool { return !slices.ContainsFunc(honest, lacksLink) }) {
		t.Errorf("an honest member lacks a link after %s, expected all %d links", maxLag, len(senders))
	}
	if len(blocks) == 0 || len(blocks) > maxBlockCount {
		t.Errorf("the finishers sent %d blocks, expected 1 to %d", len(blocks), maxBlockCount)
	}
}
