package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	maxResubmissionInterval = time.Minute
	// The attempts before this one are left to a reachable sender's own retries. In a stall
	// every node holds locks of every sender, and relaying them all would prolong it.
	minLiveSenderAttemptCount = 3
)

// resubmission is the timer of a stream whose locks have seen no delivery.
type resubmission struct {
	// nextAt is 0 while the timer is off.
	nextAt       time.Duration
	attemptCount int
	// isLoadAwaited is true while the last attempt waits for offloaded locks.
	isLoadAwaited bool
}

// maintainLocks finishes the broadcasts of senders that stopped halfway. Some node may have
// delivered a locked ready entry and lost its disk since, so the entry needs a new certificate.
// The holders of a lock wait for random times, and the first one usually settles it for all.
func (e *Engine) maintainLocks() {
	if !e.rejoin.isComplete || !e.now.HasTime || !e.HasQuorum() {
		return
	}
	for _, stream := range e.streams {
		timer := &stream.resubmission
		if len(stream.readyLocks)+len(stream.echoLocks)+len(stream.certified) == 0 || e.now.Counter < timer.nextAt {
			continue
		}
		if timer.nextAt != 0 {
			timer.attemptCount++
			e.resubmitLocks(stream)
		}
		delay := computeBackoff(8*e.getTimeout(), timer.attemptCount, maxResubmissionInterval)
		spread := delay * time.Duration(max(4, len(e.streams)/16))
		timer.nextAt = e.now.Counter + delay + time.Duration(e.random.Uint64()%uint64(spread))
	}
}

func (e *Engine) resubmitLocks(stream *stream) {
	if len(stream.echoLocks) > 0 && stream.equivocation == nil {
		// A sender that split the voters is exposed when they compare their locks.
		e.sendToRandomPeer(&wire.Exhibit{Entries: []evidence.Entry{stream.echoLocks[0].StripPayload()}})
	}
	e.spreadCertified(stream)
	e.resubmitChain(stream)
}

func (e *Engine) resubmitChain(stream *stream) {
	stream.resubmission.isLoadAwaited = false
	chain := stream.getHighestChain()
	if len(chain) == 0 || getTip(chain).Incarnation < stream.promise {
		return
	}
	if e.reachable[stream.sender] && stream.resubmission.attemptCount < minLiveSenderAttemptCount {
		return
	}
	if hasStrippedLink(chain) {
		stream.resubmission.isLoadAwaited = true
		e.offload.enqueueSender(stream.sender)
		return
	}
	e.supplyChain(chain)
	for _, link := range chain {
		e.enqueueEntry(link.Ready)
	}
}
