package fanout

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Copy is an encoded message for one member.
type Copy struct {
	To   int
	Data []byte
	// dueAt does not decrease along Pacer.queue. dueAt <= latestAt.
	dueAt, latestAt time.Duration
}

// Pacer releases the copies of envelopes at the speed of a slow link, in order. Written at once they would share
// the link: none would arrive before the last, and the short messages of time rounds would wait behind all of them.
type Pacer struct {
	// maxDelay bounds the wait of a copy, and so both the harm of a wrong byteTime and the memory of queue.
	maxDelay time.Duration
	queue    []Copy
	// idleAt is when the link has sent all copies so far.
	idleAt time.Duration
}

// NewPacer returns an empty Pacer.
func NewPacer(roster *evidence.Roster) *Pacer {
	return &Pacer{maxDelay: roster.Limits.BlockLifetime / 4}
}

// AddCopy queues data for member to, on a link that sends one byte in byteTime.
func (p *Pacer) AddCopy(now, byteTime time.Duration, to int, data []byte) {
	dueAt := min(max(now, p.idleAt), now+p.maxDelay)
	p.queue = append(p.queue, Copy{To: to, Data: data, dueAt: dueAt, latestAt: now + p.maxDelay})
	p.idleAt = dueAt + time.Duration(len(data))*byteTime
}

// ReserveLink leaves the link to another message for duration.
func (p *Pacer) ReserveLink(now, duration time.Duration) {
	for index := range p.queue {
		p.queue[index].dueAt = min(p.queue[index].dueAt+duration, p.queue[index].latestAt)
	}
	p.idleAt = min(max(now, p.idleAt)+duration, now+p.maxDelay)
}

// GetDeadline returns when TakeCopies is next due.
func (p *Pacer) GetDeadline() time.Duration {
	if len(p.queue) == 0 {
		return Never
	}
	return p.queue[0].dueAt
}

// TakeCopies returns and removes the copies that are due.
func (p *Pacer) TakeCopies(now time.Duration) (copies []Copy) {
	for p.GetDeadline() <= now {
		copies = append(copies, p.queue[0])
		p.queue[0] = Copy{}
		p.queue = p.queue[1:]
	}
	return copies
}
