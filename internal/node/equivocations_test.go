package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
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
