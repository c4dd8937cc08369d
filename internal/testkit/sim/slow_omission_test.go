package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startSlowGroup returns 13 members that have measured links of 667 kB/s. The attacker is not the relay.
func startSlowGroup(t *testing.T) (attacker *concealer, honest []*host) {
	t.Helper()
	const memberCount = 13
	s := startSimulationWithLifetime(memberCount, referenceLifetime)
	s.network.byteTime, s.maxSupplyLength = 1500*time.Nanosecond, 64
	honest, faulty := s.listNextRelays(memberCount - 1)
	honest[1].publish(make([]byte, 48<<10))
	s.publishRepeatedly(honest, 500, 10*time.Second)
	for _, h := range honest {
		if links := h.process.engine.GetLinks(); links.GetMeasuredByteTime() == 0 {
			t.Fatalf("%s has links %+v, expected slow ones", h, links)
		}
	}
	corruptHosts(faulty, indexSet{}, behaviors{})
	return addConcealer(faulty[0]), honest
}

// deliverOpening has an opening entry echoed and confirmed by voters, and sends nothing to the other members.
func (c *concealer) deliverOpening(voters []int) {
	c.echoOpening(voters, func() {
		c.confirmTip(voters, func() { c.adversary.sendCrafted(c.host, buildPush(c.roster, c.links[len(c.links)-1]), voters...) })
	})
}

func TestMembersThatASenderOmitsStayLiveOnSlowLinks(t *testing.T) {
	const linkCount, linkInterval = 40, 400 * time.Millisecond
	attacker, honest := startSlowGroup(t)
	var voters []int
	for _, h := range honest[attacker.roster.GetFaultBound():] {
		voters = append(voters, h.member)
	}
	var behindTime time.Duration
	for range linkCount {
		attacker.deliverOpening(voters)
		behindTime += attacker.measureBehindTime(honest, linkInterval)
	}
	if height := honest[0].disk.heads[attacker.member].Height; height < linkCount*3/4 {
		t.Errorf("an omitted member has height %d of the faulty sender, expected at least %d", height, linkCount*3/4)
	}
	if behindTime > 0 {
		t.Errorf("an honest member is not current for %s of %s", behindTime, linkCount*linkInterval)
	}
}

// The faulty sender shows one certificate to all members. The faulty relay ignores it, and is idle or serves the other senders.
func TestMembersOnSlowLinksStayLiveIfTheRelayIgnoresACertifiedLink(t *testing.T) {
	const duration = 40 * time.Second
	for _, hasLoad := range []bool{false, true} {
		attacker, others := startSlowGroup(t)
		relay, honest := others[0], others[1:]
		attacker.dropsMessage = func(_ *host, to int, message wire.Message) bool {
			return to == relay.member && message.GetKind() == wire.KindSupply
		}
		attacker.scheduleRepeatedly(50*time.Millisecond, func() bool {
			if hasLoad {
				honest[0].publish(make([]byte, 500))
			}
			return true
		})
		attacker.certifyOpening(listMembers(attacker.roster))
		if behindTime := attacker.measureBehindTime(honest, duration); behindTime > 0 {
			t.Errorf("with load %t, an honest member is not current for %s of %s", hasLoad, behindTime, duration)
		}
	}
}
