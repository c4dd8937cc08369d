package byzantine

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// delayQueue passes messages on in their order, each once it is due. It drops them while it is full.
type delayQueue struct {
	clock    *timeline.LocalClock
	messages chan delayedMessage
}

type delayedMessage struct {
	peer  int
	data  []byte
	dueAt time.Duration
}

func newDelayQueue(m *member, passOn func(peer int, data []byte)) *delayQueue {
	const queueLength = 1 << 14
	queue := &delayQueue{clock: timeline.NewLocalClock(0), messages: make(chan delayedMessage, queueLength)}
	m.tasks = append(m.tasks, func() {
		for {
			next, isOpen := wait.ForValue(m.ctx, queue.messages)
			if !isOpen || timeline.SleepUntil(m.ctx, queue.clock, next.dueAt) != nil {
				return
			}
			passOn(next.peer, next.data)
		}
	})
	return queue
}

func (q *delayQueue) enqueue(peer int, data []byte, delay time.Duration) {
	select {
	case q.messages <- delayedMessage{peer, data, q.clock.GetNow().Start + delay}:
	default:
	}
}
