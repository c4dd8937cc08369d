package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestProofOfEquivocationOutlastsItsEpochAndReachesAWipedNode(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	liar, proof := c.hosts[3], &wire.Comparison{}
	now, _ := liar.timekeeper.GetInterval()
	for _, content := range buildContents("halt", "resume") {
		batch := c.SignBatch(liar.self, liar.store.GetHeads()[liar.self], now.Earliest, content)
		proof.Entries = append(proof.Entries, batch.StripPayload())
	}
	requireProof := func(h *host) {
		t.Helper()
		sender := h.service.GetNode().GetStatus().Senders[liar.self]
		if sender.Equivocation == nil || sender.EquivocationRoster.Epoch != 1 {
			t.Fatalf("member %d has the status %+v of the liar, expected a proof of epoch 1", h.self, sender)
		}
	}
	for _, host := range c.hosts[:3] {
		c.waitUntil("the proof", func() bool {
			liar.send(host.self, wire.Append(nil, proof))
			return host.GetStatus().Senders[liar.self].Equivocation != nil
		})
	}
	c.changeEpoch()
	requireProof(c.hosts[0])

	adopted := c.hosts[0].service.GetNode().settings
	for _, host := range c.hosts {
		host.settings = host.service.GetNode().settings
		host.stop()
	}
	c.startNode(c.hosts[0])
	requireProof(c.hosts[0])
	wiped := c.hosts[1]
	wiped.disk, wiped.settings.DataDirectory = vfs.NewMem(), t.TempDir()
	c.startNode(wiped)
	c.waitUntil("the proof at the wiped node", func() bool { return wiped.equivocations.getProof(liar.self) != nil })
	requireProof(wiped)

	rotated := &Node{roster: new(*adopted.Roster), history: wiped.history}
	rotated.roster.Members = append([]evidence.Member(nil), rotated.roster.Members...)
	rotated.roster.Members[liar.self].NodeKey = evidence.PublicKey{1}
	if wiped.stop(); openEquivocationLog(rotated).getProof(liar.self) != nil {
		t.Error("the proof counts against the member's next key, expected it to end with the key that signed it")
	}
}

// A relay applies no limit to the bytes of invalid messages, so only the charge for the work can pause their sender.
func TestRelayChargesTheSignatureChecksOfForgedProofs(t *testing.T) {
	t.Parallel()
	const liar, proofCount = 3, 20_000 // Their checks take longer than the burst of half a second.
	c := newCluster(t, 4)
	c.startNode(c.hosts[0])
	c.hosts[0].stop()
	relay, proof := c.hosts[0].Node, &wire.Comparison{}
	relay.counter = stoppedCounter{}
	relay.inboxes = newInboxes(relay)
	relay.inboxes.budgets.SetRelays(broadcast.Relays{Current: relay.self, Successor: broadcast.NoRelay, Previous: broadcast.NoRelay})
	now := evidence.Time(time.Now().UnixNano())
	head := c.Deliver(make([]evidence.Head, 4), now, c.SignOpening(1, 1, evidence.Head{}))[0].GetHead()
	for _, content := range buildContents("halt", "resume") {
		batch := c.SignBatch(1, head, now, content).StripPayload()
		batch.Signature[0] ^= 1
		proof.Entries = append(proof.Entries, batch)
	}
	message := wire.Append(encodeBackfillPrefix(relay.history.ListParts()[0]), proof)
	isPaused := func(budgets *admission.Controller, now time.Duration) bool { return budgets.IsPaused(now, liar) }
	for count := 0; !queryBudgets(relay.inboxes, isPaused); count++ {
		if count == proofCount {
			t.Fatalf("the liar is not paused after %d forged proofs", count)
		}
		requireError(t, relay.backfiller.handleMessage(liar, message), evidence.ErrInvalidSignature)
	}
}
