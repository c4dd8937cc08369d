//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The busiest sender publishes one bulk batch in each measurement. Its later bulletins wait behind that.
func TestRelayThatHoldsBulkBatchesAtMostDoublesTheLatency(t *testing.T) {
	t.Parallel()
	const holdTime, measuredTime = 880 * time.Millisecond, 600 * time.Millisecond
	f, recorder := startFailoverTrial(t)
	measureP99 := func() time.Duration {
		if !f.runUntil(time.Second, func() bool { return f.senders[0].publish(make([]byte, chain.BulkBatchSize)) }) {
			t.Fatal("the sender refuses the bulk batch for 1s, expected room in its window")
		}
		recorder.deliveredCounts[0]++ // The batch has no arrival.
		recorder.measureFor(measuredTime)
		return recorder.getPercentile(99)
	}
	usual, relay, heldCount := measureP99(), f.getRelayHost(), 0
	f.dropsMessage = func(from *host, to int, message wire.Message) bool {
		submit, isSubmit := message.(*wire.Submit)
		isHeld := isSubmit && to == relay.member && chain.SumEntrySizes(submit.Entries) >= chain.BulkBatchSize
		if isHeld {
			heldCount++
			relay.process.schedule(holdTime, func() { relay.process.receiveMessage(from.member, submit) })
		}
		return isHeld
	}
	var violation error
	if p99 := measureP99(); heldCount == 0 {
		t.Fatal("the relay has held no submission, expected at least one")
	} else if p99 > 2*usual {
		violation = fmt.Errorf("%s, expected a p99 of at most %s", recorder, 2*usual)
	}
	knownbug.ExpectFailure(t, "F611", violation)
}
