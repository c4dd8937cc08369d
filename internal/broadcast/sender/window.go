package sender

import (
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

const (
	// proposalOverhead is charged for a proposal's entry, its link header and its share of the certificates.
	proposalOverhead = 1 << 10
	// The congestion window starts at initialWindowBytes, and is at least minWindowBytes.
	initialWindowBytes, minWindowBytes = 128 << 10, 2 * proposalOverhead
	// maxTargetSize lets a signed batch, which no relay can split, fit a block after the bandwidth
	// has dropped. chain.MaxBatchCount such batches fill the default window.
	maxTargetSize = 64 << 10
	// maxBatchFactor bounds the growth of batches with slow disks, where their number would otherwise limit the rate.
	maxBatchFactor = 4
	// A sender signs no small batch while maxWaitingBatchCount wait for an echo certificate. It would reach no earlier block.
	maxWaitingBatchCount = 4
	// allowedCycleCount is about twice the number of cycles from a proposal to its delivery.
	allowedCycleCount = 10
	// maxGrowthTime is below the time after which a node refuses the bulletins that wait for a batch.
	maxGrowthTime = time.Second
)

// Window says what Propose accepts now.
type Window struct {
	// Incarnation is 0 if the member cannot publish. While it stays the same, the disk
	// and the outstanding results of Propose hold all of this member's bulletins.
	Incarnation uint64
	// MaxSize bounds the payload. It is 0 if the window is full.
	MaxSize int
	// TargetSize is the payload size that the group's bandwidth allows. Only a batch of
	// one bulletin should exceed it. It is positive unless MaxSize is 0.
	TargetSize int
	// MinSize is the least amount of queued data that is worth a batch now.
	MinSize int
	// IsVoteDue lifts MinSize for a Propose right before ConfirmSync, whose batch then leaves with a vote.
	IsVoteDue bool
	// LeadTime is how far ahead a bulletin's deadline should be.
	LeadTime time.Duration
}

// window limits a sender's undelivered bytes to what the group delivers within the target
// delay. The excess then waits unsigned at the sender, where it can still be refused, and not
// in the network, where it delays time rounds and every retry would copy it.
type window struct {
	member   *local.Member
	byteRate ratelimit.Bucket
	// minWindowBytes <= bytes <= Limits.WindowBytes.
	bytes int64
	// decreasedAt allows one decrease in each target delay.
	decreasedAt time.Duration
	// groupBytes counts the payload bytes of all senders that were delivered since sampledAt.
	groupBytes int64
	sampledAt  time.Duration
	// floorBytes is this sender's share of the previous sample. floorBytes <= maxTargetSize.
	floorBytes int64
}

func newWindow(member *local.Member) window { return window{member: member, bytes: initialWindowBytes} }

// sumFlightBytes returns the part of the congestion window that proposals use.
func sumFlightBytes(proposals []*proposal) (flightBytes int64) {
	for _, pending := range proposals {
		flightBytes += chain.GetPayloadSize(pending.subject) + proposalOverhead
	}
	return flightBytes
}

func (w *window) computeLimits(incarnation uint64, proposals []*proposal) Window {
	roster, now, limits := w.member.Roster, w.member.Now.Counter, Window{Incarnation: incarnation}
	if w.member.SpreadTime > 0 {
		// A signed batch cannot be refused or split, so the window drops before the delays show it.
		groupBytes := w.member.ComputeSpreadBytes(w.member.Timing.AnswerWindow)
		w.bytes = min(w.bytes, max(groupBytes/int64(roster.GetMemberCount()), minWindowBytes))
	}
	if w.countWaitingBatches(proposals) >= maxWaitingBatchCount && now-proposals[len(proposals)-1].proposedAt < maxGrowthTime {
		limits.MinSize = int(w.stretchSize(chain.BulkBatchSize, maxBatchFactor))
	}
	// A batch takes at most half of the window, so its phases can overlap, and waits while the free part is not worth its overhead.
	flightBytes, limit := sumFlightBytes(proposals), w.stretchSize(w.bytes, math.MaxInt16)
	if len(proposals) == chain.MaxBatchCount || now < w.member.ProbingUntil || limit-flightBytes < min(limit/2, chain.BulkBatchSize) {
		return limits
	}
	freeBytes := roster.Limits.WindowBytes - flightBytes + int64(len(proposals))*proposalOverhead
	rateBytes := int64(w.byteRate.GetAvailable(now, chain.ComputeByteBurst(roster)).Seconds() * float64(roster.Limits.SenderBytesPerSecond))
	limits.MaxSize = int(max(0, min(freeBytes, rateBytes, evidence.MaxPayloadSize)))
	limits.TargetSize = min(limits.MaxSize, int(min(limit-flightBytes, limit/2, w.stretchSize(maxTargetSize, maxBatchFactor))))
	return limits
}

// countWaitingBatches returns how many of proposals lack an echo certificate. Where blocks overlap, it omits those that
// the distance explains: one round trip between sender and relay, and one between relay and voters.
func (w *window) countWaitingBatches(proposals []*proposal) (count int) {
	for _, pending := range proposals {
		if !pending.wasLocked && (!w.member.IsDistant() || w.member.Now.Counter-pending.proposedAt >= 2*w.member.Distance) {
			count++
		}
	}
	return count
}

func (w *window) recordBatch(size int64) {
	w.byteRate.Charge(w.member.Now.Counter, chain.ComputeByteCost(w.member.Roster, size))
}

// getTargetDelay returns the time from a proposal to its delivery above which the group is congested. Busy
// hosts lengthen every cycle, and a smaller window would then only lower the throughput.
func (w *window) getTargetDelay() time.Duration {
	const maxFactor = 3
	member := w.member
	base := member.Timing.AnswerWindow/4 + 9*member.Distance
	// Processors wait longer for larger blocks, so they get a bounded part.
	hostDelay := w.getDiskDelay() + min(2*allowedCycleCount*member.Load.ProcessorDelay, member.Timing.AnswerWindow)
	return max(min(max(base+2*member.StallTolerance, allowedCycleCount*member.CycleTime), maxFactor*base), base+hostDelay)
}

// getDiskDelay returns the part of the target delay that is due to slow disks. A cycle can have two of their longest writes.
func (w *window) getDiskDelay() time.Duration {
	return 2 * allowedCycleCount * max(0, w.member.Load.SyncTime-w.member.Load.ProcessorDelay)
}

// stretchSize lengthens size in proportion to the delay of slow disks, up to maxFactor, so that they do not lower the rate.
func (w *window) stretchSize(size int64, maxFactor float64) int64 {
	return int64(float64(size) * min(max(1, float64(w.getDiskDelay())/float64(w.member.Timing.AnswerWindow/4)), maxFactor))
}

// tick halves the window while the oldest proposal is late. It keeps the window at or above an equal share of what the group
// delivers in half the target delay: windows change by factors, so the small ones would stay small during an overload.
func (w *window) tick(proposals []*proposal) {
	now, targetDelay := w.member.Now.Counter, w.getTargetDelay()
	if elapsed := now - w.sampledAt; elapsed >= targetDelay {
		sharedBytes := float64(w.groupBytes) * float64(targetDelay/2) / float64(elapsed)
		w.floorBytes = min(int64(sharedBytes)/int64(w.member.Roster.GetMemberCount()), maxTargetSize)
		w.groupBytes, w.sampledAt, w.bytes = 0, now, max(w.bytes, w.floorBytes)
	}
	if len(proposals) > 0 && now-max(proposals[0].proposedAt, w.decreasedAt) > targetDelay {
		w.bytes, w.decreasedAt = max(min(w.bytes, sumFlightBytes(proposals))/2, w.floorBytes, minWindowBytes), now
	}
}

// recordDelivery follows the delivery of proposals[0]. The further its delay is below the target, the
// faster the window grows, but only to a multiple of what is in use, since light load proves no capacity. In a large group
// it grows too slowly to follow a fault that lengthens the cycles, so it keeps room for the present rate at the target delay.
func (w *window) recordDelivery(proposals []*proposal) {
	const maxGain, maxUseFactor = 8, 4
	delay := w.member.Now.Counter - proposals[0].proposedAt
	gain := min(float64(w.getTargetDelay()-delay)/float64(2*delay+1), maxGain)
	increment := int64(gain * float64(sumFlightBytes(proposals[:1])))
	useFactor := int64(maxUseFactor)
	if w.member.Roster.IsLargeGroup() {
		useFactor = max(useFactor, int64(w.getTargetDelay()/(delay+1)))
	}
	limit := min(max(useFactor*sumFlightBytes(proposals), initialWindowBytes), w.member.Roster.Limits.WindowBytes)
	w.bytes = max(w.bytes, min(w.bytes+increment, limit))
}
