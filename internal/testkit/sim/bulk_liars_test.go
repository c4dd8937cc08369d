//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Each relay holds the batches until it is replaced. The last two terms exceed the witnesses' budget of changes.
func TestRelayThatHoldsBulkBatchesIsReplaced(t *testing.T) {
	t.Parallel()
	const holdTime, termCount = 880 * time.Millisecond, 6
	s := startSimulationWithLifetime(13, referenceLifetime)
	for term := range termCount {
		relay := s.getRelayHost()
		s.dropsMessage = func(from *host, to int, message wire.Message) bool {
			submit, isSubmit := message.(*wire.Submit)
			isInTerm := to == relay.member && s.getRelayHost() == relay
			isHeld := isSubmit && isInTerm && chain.SumEntrySizes(submit.Entries) >= chain.BulkBatchSize
			if isHeld {
				relay.process.schedule(holdTime, func() { relay.process.receiveMessage(from.member, submit) })
			}
			return isHeld
		}
		sender := s.hosts[(relay.member+1)%len(s.hosts)]
		initialCount := sender.getCounters().TermChanges
		s.runFor(500 * time.Millisecond)
		delay := s.measureDelivery(t, sender, chain.BulkBatchSize)
		if changeCount := sender.getCounters().TermChanges - initialCount; delay > holdTime*2/3 || changeCount == 0 {
			t.Fatalf("term %d: delay %s with %d changes, expected at most %s with a change", term, delay, changeCount, holdTime*2/3)
		}
	}
}

// The faulty members keep their windows full of the largest bodies, so an honest bulk batch waits for its turn.
func TestRelayWithAFullBulkClassIsNotBlamed(t *testing.T) {
	t.Parallel()
	const batchCount = 3
	f, _ := startFailoverTrial(t)
	body, relay := make([]byte, evidence.MaxBodySize), f.getRelayHost()
	f.scheduleRepeatedly(5*time.Millisecond, func() bool {
		for _, h := range f.hosts {
			if !slices.Contains(f.senders, h) && h != relay && h.process.engine.GetWindow().MaxSize > len(body) {
				h.publish(body)
			}
		}
		return true
	})
	f.runFor(200 * time.Millisecond)
	sender := f.senders[len(f.senders)-1]
	f.dropsMessage = func(from *host, to int, message wire.Message) bool {
		if from == sender && isSubmitOf(sender, from, message) && to != sender.process.engine.GetRelays().Current {
			t.Fatalf("%s asks the witness %d, expected no report of the honest relay", sender, to)
		}
		return false
	}
	for range batchCount {
		f.measureDelivery(t, sender, chain.BulkBatchSize)
	}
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

// frameRelays has faulty complain of each relay from 100 ms into its term, and send no votes. It starts with the next term.
func (f *forwarderTrial) frameRelays(faulty []*host) {
	var (
		termStartedAt time.Duration
		lastSlot      int64
	)
	f.observeTraffic = func(from *host, message wire.Message) {
		previousTerm := f.highestTerm
		if f.recordMessage(from, message); f.highestTerm > previousTerm {
			termStartedAt = f.elapsed
		}
	}
	f.dropsMessage = func(from *host, _ int, message wire.Message) bool {
		return message.GetKind() == wire.KindVote && slices.Contains(faulty, from)
	}
	f.scheduleRepeatedly(5*time.Millisecond, func() bool {
		slot := election.ComputeSlot(f.roster, f.getTrueTime())
		if f.highestTerm == 0 || slot == lastSlot || f.elapsed-termStartedAt < 100*time.Millisecond {
			return true
		}
		lastSlot = slot
		for _, collector := range election.ListCollectors(f.roster, f.highestTerm+1, slot, f.getRelayHost().member) {
			for _, h := range slices.DeleteFunc(slices.Clone(faulty), func(h *host) bool { return h.member == collector }) {
				f.sendMessage(h, collector, wire.SignComplaint(f.roster, h.member, f.highestTerm+1, slot, placeholderSigner{}))
			}
		}
		return true
	})
}

func (s *simulation) keepBatchesPending(senders []*host, body []byte, batchCount int) {
	s.scheduleRepeatedly(5*time.Millisecond, func() bool {
		for _, h := range senders {
			for hasRoom := true; hasRoom && len(h.process.publisher.pending) < batchCount; {
				hasRoom = h.process.engine.GetWindow().MaxSize > len(body) && h.publish(body)
			}
		}
		return true
	})
}

// The faulty members keep their batches queued on links of 1 Gbit/s. A node refuses a bulletin that has waited 2 s for its batch.
func TestValidBatchesOfFaultySendersCauseNoRefusal(t *testing.T) {
	const maxWait, duration = 2 * time.Second, 4 * time.Second
	for _, test := range []struct{ bodySize, batchCount int }{{chain.BulkBatchSize - 1<<10, 12}, {evidence.MaxBodySize, 3}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			f, recorder := startFailoverTrial(t)
			body, faulty := make([]byte, test.bodySize), f.hosts[len(f.hosts)-f.roster.GetFaultBound():]
			f.network.byteTime = 8 * time.Nanosecond
			f.frameRelays(faulty)
			f.keepBatchesPending(faulty, body, test.batchCount)
			var longestWait time.Duration
			for end := f.elapsed + duration; f.elapsed < end; f.runFor(10 * time.Millisecond) {
				for index, count := range f.queuedCounts {
					if arrivals := recorder.arrivals[index]; count > 0 {
						longestWait = max(longestWait, f.elapsed-arrivals[len(arrivals)-count])
					}
				}
			}
			var violation error
			if t.Logf("the longest wait is %s", longestWait); longestWait > maxWait {
				violation = fmt.Errorf("a bulletin waits %s for its batch, expected at most %s", longestWait, maxWait)
			}
			if test.bodySize == evidence.MaxBodySize {
				knownbug.ExpectFailure(t, "F612", violation)
			} else if violation != nil {
				t.Error(violation)
			}
		})
	}
}
