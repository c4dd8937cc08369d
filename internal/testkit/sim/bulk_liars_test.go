//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestRelayThatHoldsBulkBatchesIsReplaced(t *testing.T) {
	t.Parallel()
	const holdTime, batchCount = 880 * time.Millisecond, 5
	s := startSimulationWithLifetime(13, referenceLifetime)
	relay := s.getRelayHost()
	s.dropsMessage = func(from *host, to int, message wire.Message) bool {
		submit, isSubmit := message.(*wire.Submit)
		isHeld := isSubmit && to == relay.member && chain.SumEntrySizes(submit.Entries) >= chain.BulkBatchSize
		if isHeld {
			relay.process.schedule(holdTime, func() { relay.process.receiveMessage(from.member, submit) })
		}
		return isHeld
	}
	var delay time.Duration
	for range batchCount {
		delay = s.measureDelivery(t, s.hosts[(relay.member+1)%len(s.hosts)], chain.BulkBatchSize)
	}
	var violation error
	if delay >= holdTime {
		violation = fmt.Errorf("batch %d takes %s, expected less than the hold time of %s", batchCount, delay, holdTime)
	}
	knownbug.ExpectFailure(t, "F611", violation)
}

// The faulty members keep their windows full of batches just below chain.BulkBatchSize.
func TestValidBatchesOfFaultySendersAtMostDoubleTheLatency(t *testing.T) {
	t.Parallel()
	f, recorder := startFailoverTrial(t)
	recorder.measureFor(200 * time.Millisecond)
	usual, body := recorder.getPercentile(99), make([]byte, chain.BulkBatchSize-1<<10)
	f.scheduleRepeatedly(5*time.Millisecond, func() bool {
		for _, h := range f.hosts {
			if !slices.Contains(f.senders, h) && h != f.getRelayHost() && h.process.engine.GetWindow().TargetSize > 0 {
				h.publish(body)
			}
		}
		return true
	})
	var violation error
	if recorder.measureFor(400 * time.Millisecond); recorder.getPercentile(99) > 2*usual {
		violation = fmt.Errorf("%s, expected a p99 of at most %s", recorder, 2*usual)
	}
	knownbug.ExpectFailure(t, "F612", violation)
}
