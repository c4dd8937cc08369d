package relay

import (
	"math/bits"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// arrivalSampleCount is the number of recent blocks of one size class that predict the next.
	arrivalSampleCount = 32
	// Each of sizeClassCount classes is for twice the size of the previous one, from firstClassSize.
	sizeClassCount, firstClassSize = 10, 2 << 10
	// fastByteTime is what one more byte adds to the arrival of a block on links of 1 Gbit/s.
	fastByteTime = 64 * time.Nanosecond
	// slowCopyCount is about the number of copies of a block, or of its shards, that a slow uplink sends until f+1 voters hold it.
	slowCopyCount = 4
)

// arrivalPredictor chooses the round of a block, so that its stamps end after f+1 voters hold it. If they end
// too early, its fresh links are proposed again. If they end much later, the voters wait, and the intervals are wide.
type arrivalPredictor struct {
	member *local.Member
	// delays has, by size class, the recent times from the departure of a block to its arrival, oldest first.
	delays [sizeClassCount][]time.Duration
	// hasSlowLinks is the state of the links in which delays were measured.
	hasSlowLinks bool
	// recent are the blocks whose votes are still arriving, oldest first. Those beyond a quorum count too.
	recent []*blockArrivals
	// lastRound is that of the last block.
	lastRound evidence.Time
	// retryDelay is 0, or the least prediction for the next fresh links, since a stamp has just ended too early.
	retryDelay time.Duration
}

type blockArrivals struct {
	digest evidence.Digest
	size   int64
	sentAt evidence.Time
	// latests is indexed by voter. It has the latest bound of the arrival, or 0.
	latests []evidence.Time
}

func getSizeClass(size int64) int {
	return min(bits.Len64(uint64(size/firstClassSize)), sizeClassCount-1)
}

// computeDelay omits the f latest arrivals. With all honest votes, the result covers f+1 of them, whatever the others state.
func (b *blockArrivals) computeDelay(roster *evidence.Roster) (delay time.Duration, isKnown bool) {
	latests := slices.DeleteFunc(slices.Clone(b.latests), func(latest evidence.Time) bool { return latest == 0 })
	if len(latests) < roster.GetQuorumSize() {
		return 0, false
	}
	slices.Sort(latests)
	return time.Duration(max(0, latests[len(latests)-1-roster.GetFaultBound()]-b.sentAt)), true
}

// computeSizeFactor returns the ratio of the delay of a block of size to that of the smallest in its class, as which delays has
// it. On slow links the sizes of one class differ by far more time than the window.
func (p *arrivalPredictor) computeSizeFactor(size int64) float64 {
	// baseSize stands for the part of a delay that does not depend on the size.
	const baseSize = 8 << 10
	if !p.hasSlowLinks {
		return 1
	}
	leastSize := int64(firstClassSize) << getSizeClass(size) / 2
	return float64(baseSize+size) / float64(baseSize+leastSize)
}

// predictDelay allows for all recent blocks of a similar size but the slowest. It discounts a stall, unless the last two were slow.
func (p *arrivalPredictor) predictDelay(size int64) time.Duration {
	member, window, ownClass := p.member, p.member.Roster.Limits.StampWindow, getSizeClass(size)
	byteTime := max(fastByteTime, slowCopyCount*member.GetLinks().GetMeasuredByteTime())
	for sizeClass := ownClass; sizeClass >= 0; sizeClass-- {
		samples := p.delays[sizeClass]
		if len(samples) < 2 {
			continue
		}
		sorted := slices.Sorted(slices.Values(samples))
		delay := min(sorted[len(sorted)-2], 2*sorted[(len(sorted)-1)/2]+window)
		if delay = max(delay, slices.Min(samples[len(samples)-2:])); sizeClass < ownClass {
			delay += time.Duration(size-firstClassSize<<sizeClass/2) * byteTime
		} else {
			delay = time.Duration(float64(delay) * p.computeSizeFactor(size))
		}
		return delay + window/4
	}
	return member.Now.RoundTrip + member.Now.Time.GetWidth() + time.Duration(size)*byteTime + window/4
}

// getEarliestRound returns the round of a block that leaves now without fresh links.
func (p *arrivalPredictor) getEarliestRound() evidence.Time {
	return max(p.member.Now.Time.Earliest.Add(-p.member.Roster.Limits.StampWindow), p.lastRound+1)
}

// chooseRound returns the round of a block of size that leaves now with fresh links.
func (p *arrivalPredictor) chooseRound(size int64) evidence.Time {
	member := p.member
	if hasSlowLinks := member.SpreadTime > 0; hasSlowLinks != p.hasSlowLinks {
		p.hasSlowLinks, p.delays, p.recent = hasSlowLinks, [sizeClassCount][]time.Duration{}, nil
	}
	p.recordSamples()
	delay := max(p.predictDelay(size), p.retryDelay) - member.Roster.Limits.StampWindow
	p.retryDelay = 0
	return max(p.getEarliestRound(), member.Now.Time.Earliest.Add(min(delay, member.Roster.ComputeVotingTime())))
}

// recordBlock follows the departure of block, which has size bytes.
func (p *arrivalPredictor) recordBlock(block *wire.Block, size int64) {
	p.recordSamples()
	p.lastRound, p.recent = block.Round, append(p.recent, &blockArrivals{
		digest: block.Digest, size: size, sentAt: p.member.Now.Time.Earliest,
		latests: make([]evidence.Time, p.member.Roster.GetMemberCount()),
	})
}

// recordSamples leaves the newest block the time for the votes beyond its quorum.
func (p *arrivalPredictor) recordSamples() {
	for len(p.recent) > 1 && (p.tryRecordSample(p.recent[0]) || len(p.recent) > maxDistantBlockCount) {
		p.recent = slices.Delete(p.recent, 0, 1)
	}
}

func (p *arrivalPredictor) tryRecordSample(arrivals *blockArrivals) bool {
	delay, isKnown := arrivals.computeDelay(p.member.Roster)
	if delays := &p.delays[getSizeClass(arrivals.size)]; isKnown {
		delay = time.Duration(float64(delay) / p.computeSizeFactor(arrivals.size))
		*delays = append(slices.Delete(*delays, 0, max(0, len(*delays)+1-arrivalSampleCount)), delay)
	}
	return isKnown
}

func (p *arrivalPredictor) recordVote(vote *wire.Vote) {
	for _, recent := range p.recent {
		if recent.digest == vote.BlockDigest {
			recent.latests[vote.Vote.Voter] = max(1, vote.Vote.Interval.Latest)
		}
	}
}

// recordMiss follows a block whose stamps have ended too early. The cause may be a stall, so
// the prediction grows by a bounded factor, unless the links are slow or suspect.
func (p *arrivalPredictor) recordMiss(missed *tally) {
	const maxGrowthFactor = 4
	arrivals := blockArrivals{sentAt: missed.stampEnd.Add(-missed.predictedDelay), latests: make([]evidence.Time, len(missed.votes))}
	for index, vote := range missed.votes {
		arrivals.latests[index] = max(1, vote.Interval.Latest)
	}
	observed, _ := arrivals.computeDelay(p.member.Roster)
	predicted := max(missed.predictedDelay, p.member.Roster.Limits.StampWindow/4)
	if p.retryDelay = max(observed+observed/4, 2*predicted); p.member.GetLinks().ByteTime == 0 {
		p.retryDelay = min(p.retryDelay, maxGrowthFactor*predicted)
	}
}
