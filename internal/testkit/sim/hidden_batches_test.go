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
	// batch awaits its echo certificate, or is nil.
	batch *evidence.Batch
}

// openStream has an opening entry certified at all members.
func (c *batchConcealer) openStream() {
	members, opening := listMembers(c.roster), c.signOpening(c.getHead())
	c.relayBlock(c.buildBlock(opening), members, func(echo *evidence.Certificate) {
		link := c.signLink(opening, echo)
		c.links = append(c.links, evidence.Delivery{Link: link})
		c.relayBlock(c.buildBlock(link.Ready), members, func(certificate *evidence.Certificate) {
			c.links[len(c.links)-1].Certificate = certificate
			c.adversary.sendCrafted(c.host, &wire.Supply{Deliveries: c.links[len(c.links)-1:]}, members...)
		})
	})
}

// submitHiddenBatch gathers the echo certificate of a batch, and submits only its ready entry to relay.
func (c *batchConcealer) submitHiddenBatch(relay int) {
	voters := []int{relay}
	for _, h := range c.honest {
		if h.member != relay && len(voters) < c.roster.GetQuorumSize()-c.roster.GetFaultBound() {
			voters = append(voters, h.member)
		}
	}
	voters = slices.AppendSeq(voters, c.adversary.faultyMembers.iterateDifference(&indexSet{}))
	if c.batch == nil {
		c.batch = c.signBatch(c.getHead(), c.getTrueTime(), []byte("hidden"))
	}
	c.relayBlock(c.buildBlock(c.batch), voters, func(echo *evidence.Certificate) {
		link := c.signLink(c.batch, echo)
		c.links, c.batch = append(c.links, evidence.Delivery{Link: link}), nil
		c.adversary.sendCrafted(c.host, &wire.Supply{Deliveries: c.links[len(c.links)-1:]}, voters...)
		c.adversary.sendCrafted(c.host, &wire.Submit{Entries: []evidence.Entry{link.Ready}}, relay)
	})
}

// The f members that lack the batches must fetch each link, with a certificate of the relay. The faulty members join every complaint.
func TestHiddenBatchesReplaceNoHonestRelay(t *testing.T) {
	const batchCount, batchInterval = 100, 60 * time.Millisecond
	// A member tolerates 4 missed certificates, and 5 more in each of the 6 seconds.
	const minFetchCount = 35
	for _, memberCount := range []int{4, 13} {
		t.Run(fmt.Sprintf("%d members", memberCount), func(t *testing.T) {
			t.Parallel()
			s := startSimulationWithLifetime(memberCount, referenceLifetime)
			honest, faulty := s.listNextRelays(memberCount - s.roster.GetFaultBound())
			corruptHosts(faulty, indexSet{}, behaviors{acceptsAll: true})
			attacker, observer := &batchConcealer{concealer: addConcealerOfDeliveredChain(faulty[0]), honest: honest}, honest[len(honest)-1]
			// A faulty member's own claim can replace a relay, within the budgets of claims.
			s.dropsMessage = func(from *host, _ int, message wire.Message) bool {
				request, isRequest := message.(*wire.Term)
				return isRequest && request.IsOmitted && !from.isHonest()
			}
			attacker.openStream()
			s.runFor(time.Second)
			var claimedTerm uint64
			s.observeTraffic = func(from *host, message wire.Message) {
				if request, isRequest := message.(*wire.Term); isRequest && request.IsOmitted && from.isHonest() {
					claimedTerm = max(claimedTerm, request.Requested)
				}
			}
			before := observer.process.engine.GetCounters()
			for range batchCount {
				attacker.submitHiddenBatch(observer.process.engine.GetRelays().Current)
				if s.publishRepeatedly(honest, 4, batchInterval); claimedTerm > 0 {
					for _, liar := range faulty {
						s.adversary.sendCrafted(liar, &wire.Term{Requested: claimedTerm, IsComplaint: true}, listMembers(s.roster)...)
					}
				}
			}
			after := observer.process.engine.GetCounters()
			if changeCount := after.TermChanges - before.TermChanges; changeCount > 0 || claimedTerm > 0 {
				t.Fatalf("the relay changed %d times after claims for term %d, expected no claim and no change", changeCount, claimedTerm)
			}
			if fetchCount := after.Fetches - before.Fetches; fetchCount < minFetchCount {
				t.Errorf("%s has fetched %d times, expected at least %d", observer, fetchCount, minFetchCount)
			}
		})
	}
}

// The victim publishes nothing, so only its fetches show the omission.
func TestRelayThatOmitsAVoterIsReplaced(t *testing.T) {
	for name, isOmitted := range map[string]func(message wire.Message) bool{
		"all blocks": func(message wire.Message) bool { return message.GetKind() == wire.KindBlock },
		"blocks with a batch": func(message wire.Message) bool {
			block, isBlock := message.(*wire.Block)
			return isBlock && slices.ContainsFunc(block.Entries, func(entry evidence.Entry) bool {
				_, isBatch := entry.(*evidence.Batch)
				return isBatch
			})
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
			if s.publishRepeatedly(others[:1], 4, 3*time.Second); s.getRelayHost() == relays[0] {
				t.Errorf("the relay is still %s, expected another", relays[0])
			}
		})
	}
}
