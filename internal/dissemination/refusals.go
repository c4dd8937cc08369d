package dissemination

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

const (
	// A forwarder may pass on useless envelopes of uselessBurstBytes, and then one byte in n times uselessByteTime.
	// Each counts uselessEnvelopeBytes more than its size. Those rates stay below the ones at which package admission pauses it.
	uselessBurstBytes, uselessEnvelopeBytes, uselessByteTime = 16 << 20, 25_000, 8 * time.Nanosecond
	// refusalInterval spaces the refusals to one forwarder, and each holds for refusalLifetime.
	refusalInterval, refusalLifetime = 50 * time.Millisecond, 10 * time.Second
)

// refusals is the state with which this member and one peer stop each other's forwarding for a root. A forwarder cannot check
// a child's tag, and the child cannot tell who forged it, so a faulty root could otherwise make the child pause an honest forwarder.
type refusals struct {
	uselessRate   ratelimit.Bucket
	nextRefusalAt time.Duration
	// refusedUntil is keyed by root. It holds the peer's refusals.
	refusedUntil map[int]time.Duration
}

// recordUselessEnvelope notes a forged or repeated envelope of size bytes from the peer, and reports whether a refusal is due.
func (r *refusals) recordUselessEnvelope(now time.Duration, size, memberCount int) bool {
	byteTime := time.Duration(memberCount) * uselessByteTime
	cost := time.Duration(size+uselessEnvelopeBytes) * byteTime
	if r.uselessRate.TryCharge(now, cost, uselessBurstBytes*byteTime) || now < r.nextRefusalAt {
		return false
	}
	r.nextRefusalAt = now + refusalInterval
	return true
}

func (r *refusals) recordRefusal(now time.Duration, root int) {
	if r.refusedUntil == nil {
		r.refusedUntil = map[int]time.Duration{}
	}
	r.refusedUntil[root] = now + refusalLifetime
}

func (r *refusals) isRefused(now time.Duration, root int) bool { return now < r.refusedUntil[root] }
