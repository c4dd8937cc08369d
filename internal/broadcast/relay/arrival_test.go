package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// runBlock has the next block arrive at each voter after its delay, and returns it after the certificate.
func (r *testedRelay) runBlock(delays ...time.Duration) *wire.Block {
	r.T.Helper()
	startedAt := r.Member.Now.Counter
	for r.runFor(0); len(r.listInFlight()) == 0; r.runFor(100 * time.Microsecond) {
		roletest.RequireBetween(r.T, "wait for a block", r.Member.Now.Counter-startedAt, 0, time.Second)
	}
	block, sentAt := roletest.RequireSent[*wire.Block](r.Fixture, 1)[0].Message, r.GetTime()
	r.runFor(max(time.Duration(block.Round-sentAt), slices.Sorted(slices.Values(delays))[1]) + r.Limits.StampWindow)
	for index, delay := range delays {
		vote := evidence.Vote{Voter: index + 1, Interval: evidence.Interval{Latest: sentAt.Add(delay)}}
		r.HandleVote(&wire.Vote{BlockDigest: block.Digest, Vote: vote})
	}
	if r.Run(); len(r.unverified) == 0 {
		// After a miss, the relay briefly waits for a vote that does not count yet.
		r.runFor(r.GetDeadline() - r.Member.Now.Counter)
	}
	r.verifyCertificate()
	return block
}

// deliverBatch returns how long after the departure of its last fresh link the stamp of a new batch ends.
func (r *testedRelay) deliverBatch(delays ...time.Duration) (stampDelay time.Duration) {
	r.T.Helper()
	head := r.state.GetHead(roletest.Sender)
	r.submit(r.SignBatch(roletest.Sender, head, r.GetTime(), evidence.Content{}))
	for r.state.GetDeliveredHeight(roletest.Sender) == head.Height {
		if block := r.runBlock(delays...); len(block.Proposed) > 0 {
			stampDelay = time.Duration(block.Proposed[0].Stamp.Latest - r.arrivals.recent[len(r.arrivals.recent)-1].sentAt)
		}
	}
	return stampDelay
}

func TestStampFollowsTheArrivalWhateverAFaultyVoterStates(t *testing.T) {
	const delay = 30 * time.Millisecond
	for _, statedDelay := range []time.Duration{delay, time.Hour, -time.Hour} {
		r := startRelay(t, 4)
		r.deliverBatch(delay, delay, statedDelay)
		missCount := r.MissCount
		roletest.RequireBetween(t, "count of initial misses", missCount, 0, restampLimit)
		for range arrivalSampleCount {
			r.deliverBatch(delay, delay, statedDelay)
		}
		roletest.RequireBetween(t, "end of the stamp", r.deliverBatch(delay, delay, statedDelay), delay, delay+r.Limits.StampWindow)
		roletest.RequireEqual(t, "miss count", r.MissCount, missCount)
	}
}

// restampLimit is the number of misses that the voters allow without a pause.
const restampLimit = 4

func TestStampRecoversFromAStallAndFollowsAFasterNetwork(t *testing.T) {
	const fast, slow = 5 * time.Millisecond, 100 * time.Millisecond
	r := startRelay(t, 4)
	runBatches := func(count int, delay time.Duration) (stampDelay time.Duration) {
		for range count {
			stampDelay = r.deliverBatch(delay, delay, delay)
		}
		return stampDelay
	}
	runBatches(arrivalSampleCount, fast)
	missCount := r.MissCount
	roletest.RequireBetween(t, "end of the stamp in a stall", runBatches(1, slow), slow, 2*slow)
	roletest.RequireBetween(t, "miss count", r.MissCount-missCount, 1, restampLimit)
	roletest.RequireBetween(t, "end of the stamp after it", runBatches(2, fast), fast, 4*fast+2*r.Limits.StampWindow)
	roletest.RequireBetween(t, "end of the stamp on a slow network", runBatches(arrivalSampleCount, slow), slow, slow+r.Limits.StampWindow)
	roletest.RequireBetween(t, "end of the stamp on a fast network", runBatches(arrivalSampleCount, fast), fast, fast+r.Limits.StampWindow)
}

func TestRoundsIncreaseAndStayWithinTheVotingTime(t *testing.T) {
	f := roletest.New(t, 4)
	predictor := arrivalPredictor{member: f.Member}
	f.Member.Now.RoundTrip = time.Hour
	roletest.RequireBetween(t, "round without fresh links", predictor.getEarliestRound(), 1, f.GetTime())
	round := predictor.chooseRound(1)
	roletest.RequireEqual(t, "round", round, f.GetTime().Add(f.ComputeVotingTime()))
	predictor.recordBlock(&wire.Block{Round: round}, 1)
	roletest.RequireElements(t, "next rounds", []evidence.Time{predictor.getEarliestRound(), predictor.chooseRound(1)}, round+1, round+1)
}

func TestPredictionFollowsTheWidthOfTrustedTimeAtOnce(t *testing.T) {
	const delay, width = 10 * time.Millisecond, 300 * time.Millisecond
	f := roletest.New(t, 4)
	predictor := arrivalPredictor{member: f.Member}
	for range arrivalSampleCount {
		f.AdvanceTime(time.Second)
		f.Member.Now.Time.Latest = f.GetTime().Add(width)
		predictor.recordBlock(&wire.Block{}, 1)
		latests := predictor.recent[len(predictor.recent)-1].latests
		copy(latests, slices.Repeat([]evidence.Time{f.GetTime().Add(width + delay)}, len(latests)))
	}
	getStampDelay := func() time.Duration {
		return time.Duration(predictor.chooseRound(1)-f.GetTime()) + f.Limits.StampWindow
	}
	roletest.RequireBetween(t, "end of the stamp", getStampDelay(), width+delay, width+delay+f.Limits.StampWindow)
	f.AdvanceTime(time.Second)
	roletest.RequireBetween(t, "end of the stamp with a narrow time", getStampDelay(), delay, delay+f.Limits.StampWindow)
}

func TestLargerBlockGetsALaterStamp(t *testing.T) {
	const delay = 10 * time.Millisecond
	r := startRelay(t, 4)
	for range 4 {
		r.deliverBatch(delay, delay, delay)
	}
	roletest.RequireBetween(t, "predicted delay", r.arrivals.predictDelay(8*chain.BulkBatchSize), 2*delay, 5*delay)
}

func TestCertificateOfAFreshLinkWaitsForTimelyVotesAndSelectsThem(t *testing.T) {
	r := startRelay(t, 7)
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	block := r.takeBlock()
	stampEnd := block.Proposed[0].Stamp.Latest
	r.tallies[0].removeVotes([]int{roletest.Self})
	for index, arrival := range []evidence.Time{stampEnd + 1, stampEnd + 1, stampEnd + 1, stampEnd, stampEnd} {
		r.voteAt(arrival, block, index+1)
	}
	r.takeUnverified(0)
	r.voteAt(stampEnd, block, 6)
	certificate := r.takeUnverified(1)[0]
	roletest.RequireEqual(t, "vote count", len(certificate.Votes), r.GetQuorumSize())
	roletest.RequireEqual(t, "echo", r.EchoesIndex(certificate, 0, block.Proposed[0]), true)
}

func TestTimelyVoteThatRejectsAnotherItemIsSelected(t *testing.T) {
	r := startRelay(t, 4)
	r.lock(r.buildLinks(roletest.Other, 1)...)
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	r.Member.Now.RoundTrip = 10 * time.Millisecond
	block := r.takeBlock()
	r.voteAt(block.Proposed[0].Stamp.Latest+1, block, 1)
	r.voteAt(block.Proposed[0].Stamp.Latest+1, block, 2)
	r.vote(block, 3, 1)
	certificate := r.takeUnverified(1)[0]
	roletest.RequireElements(t, "verdicts",
		[]bool{r.EchoesIndex(certificate, 0, block.Proposed[0]), r.CertifiesIndex(certificate, 1)}, true, true)
}

func TestMissedStampDelaysNoConfirmationAndCostsTheSenderNothing(t *testing.T) {
	r := startRelay(t, 4)
	r.lock(r.buildLinks(roletest.Other, 1)...)
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	block := r.takeBlock()
	r.voteAt(block.Proposed[0].Stamp.Latest+1, block, 1)
	r.voteAt(block.Proposed[0].Stamp.Latest+1, block, 2)
	r.runFor(r.Member.Timing.TickInterval / 2)
	r.verifyCertificate()
	roletest.RequireEqual(t, "delivered height", r.state.GetDeliveredHeight(roletest.Other), 2)
	roletest.RequireElements(t, "entries of the retry", listEntries(r.takeBlock()), listEntries(block)...)
	roletest.RequireEqual(t, "miss count", r.MissCount, 1)
	roletest.RequireEqual(t, "debt of the sender", r.queue.repeatRates[roletest.Sender].GetDebt(r.Member.Now.Counter), 0)
}

func TestEntryThatCanGetNoValidStampIsDiscarded(t *testing.T) {
	r := startRelay(t, 4)
	late := r.BuildBatch(r.roots[roletest.Sender], 1)
	late.NotAfter = r.GetTime()
	r.SignEntry(late, r.NodeKeys[roletest.Sender])
	accepted := r.GetTime().Add(-r.Limits.MaxStampWidth)
	r.submit(late, r.SignBatch(roletest.Other, r.roots[roletest.Other].GetHead(), accepted, evidence.Content{}))
	r.requireNoBlock(time.Second)
	roletest.RequireSent[*wire.LinkRequest](r.Fixture, 0)
	roletest.RequireEqual(t, "item count", r.queue.itemCount, 0)
}

// The faulty voters state late times, one honest voter lags, and the relay's host has just stalled.
func TestLargeGroupPredictsTheArrivalAtItsMedianVoter(t *testing.T) {
	const memberCount, delay, size = 151, 80 * time.Millisecond, 512 << 10
	fixture := roletest.New(t, memberCount)
	fixture.Member.Load.ProcessorDelay = time.Second
	predictor := arrivalPredictor{member: fixture.Member}
	arrivals := &blockArrivals{size: 16 << 10, sentAt: fixture.GetTime()}
	for voter := range memberCount {
		arrivals.latests = append(arrivals.latests, arrivals.sentAt.Add(delay))
		if voter <= fixture.GetFaultBound() {
			arrivals.latests[voter] = arrivals.sentAt.Add(time.Second)
		}
	}
	for range 2 {
		predictor.tryRecordSample(arrivals)
	}
	expected := delay + size*largeGroupByteTime
	roletest.RequireBetween(t, "predicted delay", predictor.predictDelay(size), expected, expected*3/2)
}
