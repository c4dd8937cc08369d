package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// measureHiddenStampsDelay returns the time until the delivery of a bulletin of size bytes, for which the relay has five hidden
// certificates. It shows the next one to two honest members with each block of an honest member. The faulty members do not vote.
func measureHiddenStampsDelay(t *testing.T, size int) (delay time.Duration, honestBlockCount int) {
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
		if message.GetKind() == wire.KindBlock && from.isHonest() && message != last {
			if last, honestBlockCount = message, honestBlockCount+1; len(stock) > 0 {
				revealNext()
			}
		}
	}
	revealNext()
	startedAt := a.elapsed
	if !a.runUntil(10*time.Second, func() bool { return !sender.hasPendingBatch() }) {
		t.Fatalf("%s has not delivered a bulletin of %d bytes within 10s", sender, size)
	}
	return a.elapsed - startedAt, honestBlockCount
}

func TestHiddenStampsDelayASenderOnlyBriefly(t *testing.T) {
	t.Parallel()
	// One block collects the voters' locks, one has the highest echoed again, and one confirms it.
	const maxDelay, maxBlockCount = 500 * time.Millisecond, 3
	for _, size := range []int{4, evidence.MaxBodySize} {
		if delay, blockCount := measureHiddenStampsDelay(t, size); delay > maxDelay || blockCount > maxBlockCount {
			t.Errorf("%d bytes take %s and %d blocks, expected at most %s and %d", size, delay, blockCount, maxDelay, maxBlockCount)
		}
	}
}
