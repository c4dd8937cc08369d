package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// measureHiddenStampsDelay returns the time until the delivery of a bulletin of size bytes, for which the relay has five hidden
// certificates. It shows the next one to two honest members with each block of an honest member. The faulty members do not vote.
func measureHiddenStampsDelay(t *testing.T, size int) time.Duration {
	t.Helper()
	const stampCount = 5
	a := startRelayAttack(t)
	sender := a.honest[len(a.honest)-1]
	if !sender.publish(make([]byte, size)) {
		t.Fatalf("%s refuses a bulletin of %d bytes", sender, size)
	}
	var stock []evidence.Delivery
	for range stampCount {
		stock = append(stock, a.requireLock(sender.disk.heads[sender.member], sender.process.publisher.pending[0]))
	}
	a.dropsMessage = func(from *host, _ int, message wire.Message) bool {
		return !from.isHonest() && (message.GetKind() == wire.KindVote || message.GetKind() == wire.KindBlock)
	}
	revealNext := func() {
		for _, h := range a.honest[1+len(stock)%2*2:][:2] {
			a.adversary.sendCrafted(a.relay, buildPush(a.roster, stock[0]), h.member)
		}
		stock = stock[1:]
	}
	var last wire.Message
	a.observeTraffic = func(from *host, message wire.Message) {
		if message.GetKind() == wire.KindBlock && from.isHonest() && message != last && len(stock) > 0 {
			last = message
			revealNext()
		}
	}
	revealNext()
	startedAt := a.elapsed
	if !a.runUntil(10*time.Second, func() bool { return !sender.hasPendingBatch() }) {
		t.Fatalf("%s has not delivered a bulletin of %d bytes within 10s", sender, size)
	}
	return a.elapsed - startedAt
}

func TestHiddenStampsDelayASenderOnlyBriefly(t *testing.T) {
	t.Parallel()
	const maxDelay = 500 * time.Millisecond
	if delay := measureHiddenStampsDelay(t, 4); delay > maxDelay {
		t.Errorf("a small bulletin takes %s, expected at most %s", delay, maxDelay)
	}
	var violation error
	if delay := measureHiddenStampsDelay(t, evidence.MaxBodySize); delay > maxDelay {
		violation = fmt.Errorf("a bulletin of %d bytes takes %s, expected at most %s", evidence.MaxBodySize, delay, maxDelay)
	}
	knownbug.ExpectFailure(t, "K200", violation)
}
