package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The faulty sender has a link locked in each lagStep, and shows each certificate to the relay one link before the other voters.
// A confirmation of its last lock thus fails. It has equivocated, so the relay retries none of its items.
func TestMembersStayLiveIfASenderKeepsTheRelayOneLinkAhead(t *testing.T) {
	t.Parallel()
	s := startSimulationWithLifetime(4, referenceLifetime)
	relays, others := s.listNextRelays(1)
	relay, faulty, honest := relays[0], others[len(others)-1], slices.Concat(relays, others[:len(others)-1])
	corruptHosts([]*host{faulty}, indexSet{}, behaviors{})
	attacker, members := addConcealer(faulty), listMembers(s.roster)
	s.dropsMessage = func(from *host, _ int, message wire.Message) bool {
		return from == faulty && message.GetKind() == wire.KindVote
	}
	attacker.followDeliveries()
	initialHead, farHead := attacker.getHead(), attacker.getHead()
	farHead.LastSequence += 1000
	signRival := func(body string) evidence.Entry {
		return attacker.signBatch(farHead, s.getTrueTime(), []byte(body)).StripPayload()
	}
	s.adversary.sendCrafted(faulty, &wire.Comparison{Entries: []evidence.Entry{signRival("halt"), signRival("resume")}}, members...)

	var behindTime time.Duration
	stepCount := uint64(4 * broadcast.ComputeMaxLag(s.roster) / lagStep)
	for range stepCount {
		batch := attacker.signBatch(attacker.getHead(), s.getTrueTime(), []byte("halt"))
		attacker.echoSubject(batch, members, func() { attacker.pushChain(relay.member) })
		behindTime += s.measureBehindTime(honest, lagStep)
	}
	linkCount := attacker.getHead().Height - initialHead.Height
	if linkCount < stepCount || !relay.process.engine.IsExposed(faulty.member) {
		t.Errorf("%s has %d locked links, expected %d and a proof of its equivocation", faulty, linkCount, stepCount)
	}
	if behindTime > 0 {
		t.Errorf("an honest member is not current for %s", behindTime)
	}
}
