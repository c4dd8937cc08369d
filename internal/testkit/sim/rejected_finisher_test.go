package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// One member keeps the first of two stamps, and sees no certificate of the second. The others alternate between both, and
// hold the first only while it is young. So they reject that member's attempts, and have no rival to show it at that time.
func TestFinisherThatMeetsOnlyYoungLocksStaysCurrent(t *testing.T) {
	for victimIndex := range 5 {
		t.Run(fmt.Sprint("honest member ", victimIndex), func(t *testing.T) {
			t.Parallel()
			a := startRelayAttack(t)
			victim, head := a.honest[victimIndex], a.relay.disk.heads[a.relay.member]
			batch := a.relay.signBatch(head, a.getTrueTime(), []byte("halt"))
			kept, rival := a.requireLock(head, batch), a.requireLock(head, batch)
			a.revealLock(kept, listMembers(a.roster)...)
			a.dropsMessage = func(from *host, to int, message wire.Message) bool {
				kind := message.GetKind()
				isOfAttack := from == a.relay && to != victim.member && (kind == wire.KindBlock || kind == wire.KindSupply)
				return !from.isHonest() && !isOfAttack && slices.Contains(
					[]wire.Kind{wire.KindBlock, wire.KindSupply, wire.KindVote, wire.KindProgress, wire.KindHeads}, kind)
			}
			locked, hidden, lockedAt, replacementCount := kept, rival, a.elapsed, 0
			a.repeatWhileCurrent(func() {
				certificate := a.gatherCertificate(a.getTrueTime(), buildRepetition(locked.Link))
				if certificate == nil || !a.roster.Certifies(certificate, locked.Ready.Digest) {
					return
				}
				if locked.Certificate = certificate; locked.Link == kept.Link {
					// The lock is young for twice the pause that has just ended.
					a.runFor((a.elapsed - lockedAt) / 2)
				}
				a.revealLock(hidden, listMembers(a.roster)...)
				locked, hidden, lockedAt, replacementCount = hidden, locked, a.elapsed, replacementCount+1
			})
			if replacementCount < 3 {
				t.Errorf("the attack has replaced %d locks in %s, expected at least 3", replacementCount, a.elapsed.Round(time.Second))
			}
		})
	}
}
