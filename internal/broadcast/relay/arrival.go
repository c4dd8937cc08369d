package relay

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// arrivalSampleCount is the number of recent blocks that predict the next.
	arrivalSampleCount = 32
	// On idle hosts with links of 1 Gbit/s, a block arrives after at least minFixedDelay, and fastByteTime for each byte.
	minFixedDelay, fastByteTime = 3 * time.Millisecond, 48 * time.Nanosecond
	// largeGroupByteTime is the time that each further byte adds in a large group, whose median voter waits for about 25 copies.
	largeGroupByteTime = 200 * time.Nanosecond
	// overheadSize stands for the certificate and the envelopes or shards of a block.
	overheadSize = 24 << 10
	// slowCopyCount is about the number of copies of a block, or of its shards, that a slow uplink sends until f+1 voters hold it.
	slowCopyCount = 4
)

// arrivalPredictor chooses the round of a block, so that its stamps end after f+1 voters hold it. If they end
// too early, its fresh links are proposed again. If they end much later, the voters wait, and the intervals are wide.
type arrivalPredictor struct {
	member *local.Member
	// samples are oldest first.
	samples []arrivalSample
	// hasSlowLinks is the state of the links in which samples were measured.
	hasSlowLinks bool
	// recent are the blocks whose votes are still arriving, oldest first. Those beyond a quorum count too.
	recent []*blockArrivals
	// lastRound is that of the last block.
	lastRound evidence.Time
	// retry has a delay of 0, or the least prediction for the next fresh links, since a stamp has just ended too early.
	retry arrivalSample
}

// arrivalSample is the time from the departure of a block of size to its arrival. It excludes the width of trusted
// time, which in a large group is most of a stated arrival, and changes with each time round.
type arrivalSample struct {
	size  int64
	delay time.Duration
}

type blockArrivals struct {
	digest evidence.Digest
	size   int64
	sentAt evidence.Time
	// width is that of trusted time at sentAt.
	width time.Duration
	// latests is indexed by voter. It has the latest bound of the arrival, or 0.
	latests []evidence.Time
}

// computeDelay omits the f latest arrivals. With all honest votes, the result covers f+1 of them, whatever the others state. A large
// group takes the median instead, since late faulty votes would select the slowest honest member, which can be seconds behind.
func (b *blockArrivals) computeDelay(roster *evidence.Roster) (delay time.Duration, isKnown bool) {
	latests := slices.DeleteFunc(slices.Clone(b.latests), func(latest evidence.Time) bool { return latest == 0 })
	if len(latests) < roster.GetQuorumSize() {
		return 0, false
	}
	slices.Sort(latests)
	index := len(latests) - 1 - roster.GetFaultBound()
	if roster.IsLargeGroup() {
		index = min(index, len(latests)/2)
	}
	return time.Duration(max(0, latests[index]-b.sentAt.Add(b.width))), true
}

// computeNominalDelay returns the delay of a block of size on idle hosts. Busy ones multiply all of it.
func (p *arrivalPredictor) computeNominalDelay(size int64) time.Duration {
	member := p.member
	byteTime := max(fastByteTime, slowCopyCount*member.GetByteTime())
	fixedDelay := max(minFixedDelay, member.Timing.MinCycleTime) + member.Distance
	return fixedDelay + time.Duration(overheadSize+size)*byteTime
}

// scaleSample returns the delay that sample implies for a block of size.
func (p *arrivalPredictor) scaleSample(sample arrivalSample, size int64) time.Duration {
	if sample.delay > 0 && size > sample.size && p.member.Roster.IsLargeGroup() {
		// Most of a small block's delay is that of the hosts. A multiple of it would make the voters wait, and the next block larger.
		return sample.delay + time.Duration(size-sample.size)*max(largeGroupByteTime, slowCopyCount*p.member.GetByteTime())
	}
	return time.Duration(float64(sample.delay) * float64(p.computeNominalDelay(size)) / float64(p.computeNominalDelay(sample.size)))
}

// predictDelay allows for all recent blocks but the slowest. It discounts a stall, unless the last two were slow.
// A miss wastes the work on a whole block, and a wait costs none, so the margin grows on a busy host.
func (p *arrivalPredictor) predictDelay(size int64) time.Duration {
	member, window := p.member, p.member.Roster.Limits.StampWindow
	margin := max(window/4, member.Load.ProcessorDelay)
	if len(p.samples) < 2 {
		delay := p.computeNominalDelay(size)
		if member.Roster.IsLargeGroup() {
			delay = p.scaleSample(arrivalSample{delay: p.computeNominalDelay(0)}, size)
		}
		return delay + member.Now.RoundTrip - member.Distance + margin
	}
	delays := make([]time.Duration, len(p.samples))
	for index, sample := range p.samples {
		delays[index] = p.scaleSample(sample, size)
	}
	lastDelay := slices.Min(delays[len(delays)-2:])
	// The samples and ProcessorDelay outlast an overload, and the voters' waits would prolong it.
	maxDelay := 3*slices.Max(delays[len(delays)-2:]) + window
	slices.Sort(delays)
	delay := max(min(delays[len(delays)-2], 2*delays[(len(delays)-1)/2]+window), lastDelay)
	if member.Roster.IsLargeGroup() {
		// ProcessorDelay remembers one stall of this host for seconds there.
		margin = min(margin, max(window/4, delay/2))
	}
	return min(delay+margin, maxDelay)
}

// getEarliestRound returns the round of a block that leaves now without fresh links.
func (p *arrivalPredictor) getEarliestRound() evidence.Time {
	return max(p.member.Now.Time.Earliest.Add(-p.member.Roster.Limits.StampWindow), p.lastRound+1)
}

// chooseRound returns the round of a block of size that leaves now with fresh links.
func (p *arrivalPredictor) chooseRound(size int64) evidence.Time {
	member := p.member
	if hasSlowLinks := member.SpreadTime > 0; hasSlowLinks != p.hasSlowLinks {
		p.hasSlowLinks, p.samples, p.recent = hasSlowLinks, nil, nil
	}
	p.recordSamples()
	delay := max(p.predictDelay(size), p.scaleSample(p.retry, size)) + member.Now.Time.GetWidth() - member.Roster.Limits.StampWindow
	p.retry.delay = 0
	return max(p.getEarliestRound(), member.Now.Time.Earliest.Add(min(delay, member.Roster.ComputeVotingTime())))
}

// recordBlock follows the departure of block, which has size bytes.
func (p *arrivalPredictor) recordBlock(block *wire.Block, size int64) {
	p.recordSamples()
	p.lastRound, p.recent = block.Round, append(p.recent, &blockArrivals{
		digest: block.Digest, size: size, sentAt: p.member.Now.Time.Earliest, width: p.member.Now.Time.GetWidth(),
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
	if isKnown {
		p.samples = append(slices.Delete(p.samples, 0, max(0, len(p.samples)+1-arrivalSampleCount)), arrivalSample{arrivals.size, delay})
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
	width := p.member.Now.Time.GetWidth()
	arrivals := blockArrivals{
		sentAt: missed.stampEnd.Add(-missed.predictedDelay), width: width, latests: make([]evidence.Time, len(missed.votes)),
	}
	for index, vote := range missed.votes {
		arrivals.latests[index] = max(1, vote.Interval.Latest)
	}
	observed, _ := arrivals.computeDelay(p.member.Roster)
	predicted := max(missed.predictedDelay-width, p.member.Roster.Limits.StampWindow/4)
	p.retry = arrivalSample{estimateBlockSize(missed.block), max(observed+observed/4, 2*predicted)}
	if p.member.GetLinks().ByteTime == 0 {
		p.retry.delay = min(p.retry.delay, maxGrowthFactor*(predicted+p.member.Load.ProcessorDelay))
	}
}
