//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

type queuedRequest struct {
	arrivedAt time.Duration
	body      []byte
}

// mixedLoad is that of generateZipfLoad with the body sizes of the harness.
type mixedLoad struct {
	*largeGroup
	// queues has, by index in senders, the requests that are in no batch.
	queues [][]queuedRequest
	// firstArrivals has the arrival of the oldest request of each batch.
	firstArrivals map[*evidence.Batch]time.Duration
	refusedCount  int
}

func (g *largeGroup) generateMixedLoad() *mixedLoad {
	m := &mixedLoad{largeGroup: g, queues: make([][]queuedRequest, len(g.senders)), firstArrivals: map[*evidence.Batch]time.Duration{}}
	for index, sender := range g.senders {
		sender.publishBeforeVote = func() { m.publishQueue(index, 0) }
	}
	zipf := rand.NewZipf(g.random, 1.001, 1, uint64(len(g.senders)-1))
	g.scheduleRepeatedly(time.Millisecond, func() bool {
		for range bulletinsPerMillisecond {
			index := zipf.Uint64()
			m.queues[index] = append(m.queues[index], queuedRequest{g.elapsed, load.AppendBody(nil, 0, g.random.Uint64(), 0)})
		}
		for index, queue := range m.queues {
			if len(queue) > 0 {
				m.publishQueue(index, g.senders[index].process.engine.GetWindow().MinSize)
			}
		}
		return true
	})
	return m
}

// publishQueue signs a batch if the requests have minSize. As a node does, it refuses those that have waited 2 s.
func (m *mixedLoad) publishQueue(index, minSize int) {
	const maxQueueAge, bulletinOverhead = 2 * time.Second, 64
	for len(m.queues[index]) > 0 && m.elapsed-m.queues[index][0].arrivedAt > maxQueueAge {
		m.queues[index], m.refusedCount = m.queues[index][1:], m.refusedCount+1
	}
	sender, queue := m.senders[index], m.queues[index]
	window, size := sender.process.engine.GetWindow(), 0
	var bodies [][]byte
	for _, request := range queue {
		if size += len(request.body) + bulletinOverhead; size > window.MaxSize || bodies != nil && size > window.TargetSize {
			break
		}
		bodies = append(bodies, request.body)
	}
	if bodies != nil && window.TargetSize > 0 && size >= minSize && sender.publish(bodies...) {
		pending := sender.process.publisher.pending
		m.firstArrivals[pending[len(pending)-1]], m.queues[index] = queue[0].arrivedAt, queue[len(bodies):]
	}
}

// findOldestRequestAge covers the requests in undelivered batches.
func (m *mixedLoad) findOldestRequestAge() (age time.Duration) {
	for _, sender := range m.senders {
		for _, batch := range sender.process.publisher.pending {
			age = max(age, m.elapsed-m.firstArrivals[batch])
		}
	}
	return age
}

// The links carry under half of the load. A signed batch cannot be refused, so its requests get 504 after requestTimeout.
// The busiest sender signs bulk batches just as the links slow down. The group is smaller than that of
// scenarios/medium-bandwidth.toml, and its links are slower, so that most seeds show the bug.
func TestOverloadedLinksRefuseRequestsBeforeTheyTimeOut(t *testing.T) {
	t.Parallel()
	const bulkBatchCount = 6
	const requestTimeout, slowDuration, byteTime = 10 * time.Second, 14 * time.Second, 250 * time.Nanosecond
	knownbug.ExpectFailure(t, "F628", findViolation(func(seed uint64) error {
		g := newSeededHealthyGroup(t, smallTreeMemberCount, seed)
		g.startGroup()
		g.waitUntilCurrent()
		m := g.generateMixedLoad()
		if g.runFor(time.Second); m.findOldestRequestAge() > warmUpTime {
			t.Fatalf("a request has waited %s on fast links, expected at most %s", m.findOldestRequestAge(), warmUpTime)
		}
		initialCount := g.countDeliveredBulletins()
		g.network.byteTime = byteTime
		for range bulkBatchCount {
			m.queues[0] = append(m.queues[0], queuedRequest{g.elapsed, make([]byte, chain.BulkBatchSize)})
			m.publishQueue(0, 0)
		}
		for end := g.elapsed + slowDuration; g.elapsed < end && m.findOldestRequestAge() <= requestTimeout; {
			g.runFor(10 * time.Millisecond)
		}
		deliveredCount := g.countDeliveredBulletins() - initialCount
		if m.refusedCount == 0 || deliveredCount == 0 {
			t.Fatalf("%d requests are refused and %d delivered, expected some of each", m.refusedCount, deliveredCount)
		} else if m.findOldestRequestAge() > requestTimeout {
			return fmt.Errorf("a request waits over %s while %d are refused and %d delivered, expected a refusal or a delivery",
				requestTimeout, m.refusedCount, deliveredCount)
		}
		return nil
	}))
}
