package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// batchConcealer is a faulty sender that shows its batches only to the relay and to just enough other members for a quorum.
type batchConcealer struct {
	*concealer
	// honest has the honest members, in the order in which they get the batches.
	honest []*host
}

// submitHiddenBatch gathers the echo certificate of a batch, and leaves its confirmation to relay.
func (c *batchConcealer) submitHiddenBatch(relay int) {
	voters := []int{relay}
	for _, h := range c.honest {
		if h.member != relay && len(voters) < c.roster.GetQuorumSize()-c.roster.GetFaultBound() {
			voters = append(voters, h.member)
		}
	}
	voters = slices.AppendSeq(voters, c.adversary.faultyMembers.iterateDifference(&indexSet{}))
	c.echoSubject(c.signBatch(c.getHead(), c.getTrueTime(), []byte("hidden")), voters, func() {
		c.adversary.sendCrafted(c.host, buildPush(c.roster, c.links[len(c.links)-1]), voters...)
		c.adversary.sendCrafted(c.host, &wire.Submit{Locks: c.links[len(c.links)-1:]}, relay)
	})
}

// The f members that lack the batches must fetch each link, with a certificate of the relay. The faulty members join every complaint.
func TestHiddenBatchesReplaceNoHonestRelay(t *testing.T) {
	const batchCount, batchInterval = 100, 60 * time.Millisecond
	const minFetchCount = 35
	for _, memberCount := range []int{4, 13} {
		t.Run(fmt.Sprintf("%d members", memberCount), func(t *testing.T) {
			t.Parallel()
			s := startSimulationWithLifetime(memberCount, referenceLifetime)
			honest, faulty := s.listNextRelays(memberCount - s.roster.GetFaultBound())
			corruptHosts(faulty, indexSet{}, behaviors{acceptsAll: true})
			attacker, observer := &batchConcealer{concealer: addConcealer(faulty[0]), honest: honest}, honest[len(honest)-1]
			attacker.certifyOpening(listMembers(s.roster))
			s.runFor(time.Second)
			var claimedTerm uint64
			s.observeTraffic = func(from *host, message wire.Message) {
				if complaint, isComplaint := message.(*wire.Complaint); isComplaint && from.isHonest() {
					claimedTerm = max(claimedTerm, complaint.Term)
				}
			}
			before := observer.process.engine.GetCounters()
			for range batchCount {
				attacker.submitHiddenBatch(observer.process.engine.GetRelays().Current)
				s.publishRepeatedly(honest, 4, batchInterval)
			}
			after := observer.process.engine.GetCounters()
			if changeCount := after.TermChanges - before.TermChanges; changeCount > 0 || claimedTerm > 0 {
				t.Fatalf("the relay changed %d times after complaints for term %d, expected neither", changeCount, claimedTerm)
			}
			if fetchCount := after.Fetches - before.Fetches; fetchCount < minFetchCount {
				t.Errorf("%s has fetched %d times, expected at least %d", observer, fetchCount, minFetchCount)
			}
		})
	}
}

func TestVoterThatTheRelayOmitsFollowsItsPeers(t *testing.T) {
	const maxLag = 300 * time.Millisecond
	for name, isOmitted := range map[string]func(message wire.Message) bool{
		"all blocks": func(message wire.Message) bool { return message.GetKind() == wire.KindBlock },
		"blocks with a batch": func(message wire.Message) bool {
			block, isBlock := message.(*wire.Block)
			return isBlock && slices.ContainsFunc(block.Proposed, func(link *evidence.Link) bool { return link.GetBatch() != nil })
		},
		"certificates": func(message wire.Message) bool { return findRelayedCertificate(message) != nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSimulationWithLifetime(7, referenceLifetime)
			relays, others := s.listNextRelays(1)
			victim := others[len(others)-1]
			s.dropsMessage = func(from *host, to int, message wire.Message) bool {
				return from == relays[0] && to == victim.member && isOmitted(message)
			}
			for range 3 * time.Second / maxLag {
				expected := others[0].disk.heads[others[0].member].Height
				s.publishRepeatedly(others[:1], 4, maxLag)
				if height := victim.disk.heads[others[0].member].Height; height < expected || !victim.isCurrent() {
					t.Fatalf("%s has height %d after %s, expected at least %d", victim, height, maxLag, expected)
				}
			}
		})
	}
}
