package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// keepBlockInFlight has h relay blocks that repeat the confirmation of a delivered link of sender. It holds
// each certificate for holdTime, and sends it with the next block. It returns a pointer to the count of certificates.
func (h *host) keepBlockInFlight(sender int, holdTime time.Duration) (certificateCount *int) {
	certificateCount = new(int)
	links, members := h.disk.listChain(sender), listMembers(h.roster)
	link := links[len(links)-1].Link
	var sendBlock func()
	sendBlock = func() {
		block := h.craftBlock(h.getTrueTime(), buildConfirmation(link, link.Ready.Time), func(block *craftedBlock) {
			h.schedule(holdTime, nil, func() {
				*certificateCount++
				h.adversary.sendCrafted(h, &wire.Certificate{Certificate: h.drawCertificate(block)}, members...)
				sendBlock()
			})
		})
		h.adversary.sendCrafted(h, block.Block, members...)
	}
	sendBlock()
	return certificateCount
}

// measureIgnoredLink returns how long an honest member is not current if the relay ignores a faulty sender's certificate.
// No honest member publishes.
func measureIgnoredLink(t *testing.T, isRelayBusy bool) (behindTime time.Duration) {
	t.Helper()
	const duration = 20 * time.Second
	attacker, others := startSlowGroup(t)
	relay, honest := others[0], others[1:]
	attacker.runFor(3 * time.Second)
	attacker.dropsMessage = func(_ *host, to int, message wire.Message) bool {
		return to == relay.member && message.GetKind() == wire.KindSupply
	}
	certificateCount := new(int)
	if isRelayBusy {
		corruptHosts([]*host{relay}, indexSet{}, behaviors{})
		certificateCount = relay.keepBlockInFlight(honest[0].member, 500*time.Millisecond)
	}
	initialHeight := honest[0].disk.heads[attacker.member].Height
	attacker.certifyOpening(listMembers(attacker.roster))
	for range duration / lagStep {
		if attacker.runFor(lagStep); slices.ContainsFunc(honest, func(h *host) bool { return !h.isCurrent() }) {
			behindTime += lagStep
		}
	}
	if uint64(len(attacker.links)) != initialHeight+1 || isRelayBusy && *certificateCount == 0 {
		t.Fatalf("the faulty sender has %d certified links and the relay %d certificates, expected %d and, at a busy relay, at least 1",
			len(attacker.links), *certificateCount, initialHeight+1)
	}
	return behindTime
}

func TestMembersOnSlowLinksStayLiveIfTheRelayAlwaysHasABlockInFlight(t *testing.T) {
	t.Parallel()
	if behindTime := measureIgnoredLink(t, false); behindTime > 0 {
		t.Fatalf("with an idle relay an honest member is not current for %s, expected 0s", behindTime)
	}
	var violation error
	if behindTime := measureIgnoredLink(t, true); behindTime > 0 {
		violation = fmt.Errorf("an honest member is not current for %s, expected 0s", behindTime)
	}
	knownbug.ExpectFailure(t, "K330", violation)
}
