package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Two processes of one member have a link certified each, and half of the voters lock either. One process remains, and opens again.
func TestSenderThatSplitTheLocksOpensAgain(t *testing.T) {
	s := startHealthySimulation(4)
	sender, members := s.hosts[3], listMembers(s.roster)
	sender.liar = &liar{host: sender}
	s.adversary.faultyMembers.addIndex(sender.member)
	attacker, branches := addConcealer(sender), []evidence.Delivery(nil)
	s.requireNoViolation(t, func() {
		for _, body := range []string{"first", "second"} {
			attacker.followDeliveries()
			attacker.echoSubject(sender.signBatch(attacker.getHead(), s.getTrueTime(), []byte(body)), members, func() {
				last := len(attacker.links) - 1
				branches, attacker.links = append(branches, attacker.links[last]), slices.Clip(attacker.links[:last])
			})
			s.runFor(10 * time.Millisecond)
		}
		if len(branches) != 2 {
			t.Fatalf("%d branches have a certificate, expected 2", len(branches))
		}
		for index, voter := range s.hosts {
			voter.process.receiveMessage((index+1)%len(s.hosts), buildPush(s.roster, branches[index%2]))
		}
		s.runFor(s.maxSyncTime)
		sender.crash()
		sender.liar = nil
		sender.start()
		if !s.runUntil(10*time.Second, func() bool { return sender.process.engine.GetWindow().Incarnation != 0 }) {
			t.Fatal("the sender cannot publish 10s after its restart")
		}
		s.requireDelivery(t, []*host{sender}, time.Second)
	})
}
