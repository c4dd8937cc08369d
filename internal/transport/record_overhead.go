package transport

import (
	"context"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// The budgets above this package see only plaintext. Short, empty or padded TLS records and key updates cost
// processor time beyond that, so the socket's bytes that full records would not have needed are paced here.
const (
	// recordOverhead is the size of a TLS 1.3 record's header, content type and tag.
	recordOverhead = 22
	// messageAllowance covers the two records that a message may fill only in part. Heartbeats are too rare to need one.
	messageAllowance = 2 * recordOverhead
	// Plaintext allows 1/plaintextAllowanceDivisor of its size, which exceeds recordOverhead/maxRecordSize.
	plaintextAllowanceDivisor = 512
	// A node reads excessBytesPerTick other bytes of one peer, after a burst of excessByteBurst.
	// An honest peer owes only its heartbeats' records and the incomplete record of each connection.
	excessBytesPerTick, excessByteBurst = 2 << 10, 16 * maxRecordSize
)

// Read reads plaintext. Only the reader calls it.
func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.stream.Read(buffer)
	c.socket.mayBeIdle = false
	c.socket.excessBytes -= byteCount + byteCount/plaintextAllowanceDivisor
	return byteCount, err
}

// paceExcessBytes charges byteCount, which may be negative, and waits until the peer is within its burst.
func (c *connection) paceExcessBytes(byteCount int) error {
	if delay := c.peer.chargeExcessBytes(byteCount); delay > 0 && !wait.ForDuration(c.lifetime, delay) {
		return context.Cause(c.lifetime)
	}
	return nil
}

func (p *peer) chargeExcessBytes(byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, byteCost := time.Since(p.createdAt), p.network.limits.tickInterval/excessBytesPerTick
	p.excessBytes.Charge(now, time.Duration(byteCount)*byteCost)
	return p.excessBytes.GetDelay(now, excessByteBurst*byteCost)
}
