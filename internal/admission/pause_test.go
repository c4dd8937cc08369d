package admission

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A faulty sender chooses the size of the blocks, pushes and catch-up replies in which an honest member passes on its chain.
func TestChainOfAFaultySenderPausesNoHonestPeer(t *testing.T) {
	buildSupply := func(purpose wire.Purpose, size int) []byte {
		data := buildMessage(wire.KindSupply, size)
		data[1] = byte(purpose)
		return data
	}
	const fillingSize = maxBacklogBytes - backlogOverhead
	for name, data := range map[string][]byte{
		"push":           buildSupply(wire.PurposePush, fillingSize),
		"block":          buildMessage(wire.KindBlock, fillingSize),
		"catch-up reply": buildSupply(wire.PurposeCatchUp, 1<<20),
	} {
		c := newTestController(61)
		c.ChargeMessage(0, other, wire.KindSupply, 2<<20, Work{Message: &wire.Supply{Purpose: wire.PurposePush}})
		c.AdmitMessage(0, other, data)
		for range 100 {
			c.AdmitMessage(0, other, buildMessage(wire.KindCertificate, 4096))
		}
		if c.IsPaused(0, other) {
			t.Errorf("%s: the peer is paused, expected that its votes are read", name)
		}
		if count := len(c.peers[other].backlog.messages); count > 2 {
			t.Errorf("%s: the backlog holds %d messages, expected at most 2", name, count)
		}
		if deferred, _ := c.TakeDeferred(time.Hour, other); len(deferred) != len(data) {
			t.Errorf("%s: the first deferred message has %d bytes, expected %d", name, len(deferred), len(data))
		}
	}
}

func TestDeferredCertificatesPauseTheirPeerUntilTheyAreTaken(t *testing.T) {
	c := newTestController(61)
	c.ChargeMessage(0, other, wire.KindCertificate, 1, Work{EngineTime: time.Second})
	for range 2 {
		c.AdmitMessage(0, other, buildMessage(wire.KindCertificate, maxBacklogBytes/2))
	}
	wasPaused := c.IsPaused(0, other)
	if c.TakeDeferred(time.Hour, other); !wasPaused || c.IsPaused(time.Hour, other) {
		t.Errorf("IsPaused is %t and then %t, expected true and false", wasPaused, c.IsPaused(time.Hour, other))
	}
}
