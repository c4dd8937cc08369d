package broadcast

import (
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The window of one sender, above its delivered head. Its size in bytes is in the roster.
const (
	// maxPendingBatchCount bounds a sender's undelivered batches, and a voter's echo locks.
	maxPendingBatchCount = maxChainLength / 2
	// maxChainLength bounds a chain of undelivered links. The links beyond
	// maxPendingBatchCount are for opening entries, so a full window cannot block a restart.
	maxChainLength = wire.MaxChainLength
	// maxPoolLength bounds the candidates of one sender. A link takes two.
	maxPoolLength = 2*maxChainLength + maxPendingBatchCount
)

// bulkBatchSize is the payload size from which a batch's two signatures are a
// negligible part of its cost, so that it need not wait to grow.
const bulkBatchSize = 32 << 10

const never = time.Duration(math.MaxInt64)

// timing holds the durations that depend on the roster. Only rejoinWait and
// answerWindow affect safety.
type timing struct {
	// rejoinWait is at least BlockLifetime, and answerWindow at most BlockLifetime,
	// in true time on a counter whose rate is within 1%.
	rejoinWait, answerWindow time.Duration
	maintenanceInterval      time.Duration
	// minBlockInterval bounds the signature checks per second that one relay causes.
	minBlockInterval time.Duration
	// gatherTimeout bounds a relay's wait for ready entries or further votes that are about to arrive.
	gatherTimeout time.Duration
	// minTimeout is the least time after which a certificate or a reply counts as late.
	minTimeout time.Duration
	// transferTime is allowed for the copies of a block and its certificate, and warmUpTime for a new relay's backlog.
	transferTime, warmUpTime time.Duration
	// A certificate is slow above slowPercent of the expected latency. Under load an honest
	// relay takes up to 200%, and more in a large group, whose tree has faulty forwarders to pass.
	slowPercent time.Duration
}

func computeTiming(roster *evidence.Roster) timing {
	lifetime := roster.Limits.BlockLifetime
	memberCount := time.Duration(roster.GetMemberCount())
	scale := max(memberCount, 64)
	result := timing{
		rejoinWait:          lifetime + lifetime/64,
		answerWindow:        lifetime - lifetime/64,
		maintenanceInterval: scale * 20 * time.Millisecond / 64,
		minBlockInterval:    memberCount * 50 * time.Microsecond,
		gatherTimeout:       scale * 2 * time.Millisecond / 64,
		minTimeout:          scale * 60 * time.Millisecond / 64,
		warmUpTime:          500 * time.Millisecond,
		slowPercent:         250,
	}
	if roster.IsLargeGroup() {
		// The certificate that causes a ready entry takes two hops.
		result.gatherTimeout *= 2
		result.slowPercent = 400
		result.transferTime = 3 * result.gatherTimeout
		result.warmUpTime = max(result.warmUpTime, warmUpFactor*result.minTimeout)
	}
	return result
}

// smoothedDuration is an exponentially weighted mean.
type smoothedDuration struct {
	mean time.Duration
}

func (s *smoothedDuration) addSample(sample time.Duration) {
	if s.mean == 0 {
		s.mean = sample
	}
	s.mean += (sample - s.mean) / 8
}

// addPeakSample makes the mean follow a rise at once and a fall slowly, as a timeout should.
func (s *smoothedDuration) addPeakSample(sample time.Duration) {
	if sample > s.mean {
		s.mean += (sample - s.mean) / 3
	} else {
		s.addSample(sample)
	}
}

// computeBackoff returns base * 2^attemptCount, at most limit.
func computeBackoff(base time.Duration, attemptCount int, limit time.Duration) time.Duration {
	return min(base<<min(attemptCount, 16), limit)
}

// getPayloadSize returns the payload size of a batch, and 0 for other entries.
func getPayloadSize(entry evidence.Entry) int64 {
	if batch, isBatch := entry.(*evidence.Batch); isBatch {
		return int64(batch.Size)
	}
	return 0
}
