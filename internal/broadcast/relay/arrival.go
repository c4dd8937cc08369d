package relay

import (
	"math/bits"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// arrivalSampleCount is the number of recent blocks of one size class that predict the next.
	arrivalSampleCount = 32
	// sizeClassCount is the number of classes, each for twice the size of the previous one.
	sizeClassCount = 6
)

// arrivalPredictor chooses the round of a block, so that its stamps end after f+1 voters hold it. If they end
// too early, its fresh links are proposed again. If they end much later, the voters wait, and the intervals are wide.
type arrivalPredictor struct {
	member *local.Member
	// delays has, by size class, the recent times from the departure of a block to its arrival, oldest first.
	delays [sizeClassCount][]time.Duration
	// recent are the last two blocks. The votes beyond a quorum count too, and those of the newest are still arriving.
	recent [2]blockArrivals
	// lastRound is that of the last block.
	lastRound evidence.Time
	// missedDelay is the prediction that has just failed, or 0.
	missedDelay time.Duration
}

type blockArrivals struct {
	digest    evidence.Digest
	sizeClass int
	sentAt    evidence.Time
	// latests is indexed by voter. It has the latest bound of the arrival, or 0.
	latests []evidence.Time
}

func getSizeClass(size int64) int {
	return min(bits.Len64(uint64(size/chain.BulkBatchSize)), sizeClassCount-1)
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

// predictDelay allows for all recent blocks but the slowest, and discounts stalls.
func (p *arrivalPredictor) predictDelay(size int64) time.Duration {
	member, window := p.member, p.member.Roster.Limits.StampWindow
	for sizeClass, factor := getSizeClass(size), time.Duration(1); sizeClass >= 0; sizeClass, factor = sizeClass-1, 2*factor {
		if delays := slices.Sorted(slices.Values(p.delays[sizeClass])); len(delays) > 0 {
			return factor*min(delays[max(len(delays)-2, len(delays)/2)], 2*delays[len(delays)/2]+window) + window/4
		}
	}
	return max(member.CycleTime, member.Now.RoundTrip) + member.Now.Time.GetWidth() + window/4
}

// chooseRound returns the round of a block that leaves now with freshSize bytes of fresh links, or with none if that is 0.
func (p *arrivalPredictor) chooseRound(freshSize int64) evidence.Time {
	member, now := p.member, p.member.Now.Time
	if freshSize == 0 {
		return max(now.Earliest.Add(-member.Roster.Limits.StampWindow), p.lastRound+1)
	}
	delay := max(p.predictDelay(freshSize), member.SpreadTime*time.Duration(freshSize)/wire.ProbePaddingSize)
	if p.missedDelay > 0 {
		const maxGrowthFactor = 4
		observed, _ := p.recent[1].computeDelay(member.Roster)
		delay = max(delay, min(max(observed+observed/4, 2*p.missedDelay), maxGrowthFactor*p.missedDelay))
	}
	return max(p.lastRound+1, now.Earliest.Add(min(delay-member.Roster.Limits.StampWindow, member.Roster.ComputeVotingTime())))
}

// recordBlock follows the departure of block, which has size bytes.
func (p *arrivalPredictor) recordBlock(block *wire.Block, size int64) {
	roster, oldest := p.member.Roster, p.recent[0]
	if delay, isKnown := oldest.computeDelay(roster); isKnown {
		delays := p.delays[oldest.sizeClass]
		p.delays[oldest.sizeClass] = append(slices.Delete(delays, 0, max(0, len(delays)+1-arrivalSampleCount)), delay)
	}
	sentAt := p.member.Now.Time.Earliest
	p.recent = [...]blockArrivals{p.recent[1], {
		digest: block.Digest, sizeClass: getSizeClass(size), sentAt: sentAt, latests: make([]evidence.Time, roster.GetMemberCount()),
	}}
	if p.lastRound = block.Round; len(block.Proposed) > 0 {
		p.missedDelay = 0
	}
}

func (p *arrivalPredictor) recordVote(vote *wire.Vote) {
	for index := range p.recent {
		if recent := &p.recent[index]; recent.digest == vote.BlockDigest && recent.latests != nil {
			recent.latests[vote.Vote.Voter] = max(1, vote.Vote.Interval.Latest)
		}
	}
}

// recordMiss follows a block whose stamps have ended too early.
func (p *arrivalPredictor) recordMiss(missed *tally) {
	p.missedDelay = max(missed.predictedDelay, time.Microsecond)
}
