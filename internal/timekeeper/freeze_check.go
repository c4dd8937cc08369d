package timekeeper

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// The messages of a freeze check have the last two kinds of the time protocol.
const (
	kindTimeQuery = 62 // nonce u64
	kindTimeReply = 63 // nonce u64 | earliest i64 | latest i64

	timeQuerySize, timeReplySize = 9, 25
	// nonceFlagQuerySource in a nonce asks the peer to widen its reply to a new sample of its source.
	nonceFlagQuerySource uint64 = 1 << 63
	// nonceFlagQueryOutsideSource asks the same only of a peer whose source is not on its host.
	nonceFlagQueryOutsideSource uint64 = 1 << 62
)

const (
	// A node sends one query for each queryCost, after a burst of queryBurst. If all members do so, the queries and
	// replies take 0.3 of a core in each node's accounts, of the half that package admission allows for short messages.
	queryCost, queryBurst = 100 * time.Microsecond, 20 * time.Millisecond
	// queryByteCost is ten times the size of a query's packet, so queries take at most a tenth of a slow link.
	queryByteCost = 1000
	// maxWaitingQueryCount bounds the queries of one peer that wait for a sample. An honest peer repeats a dropped one if it needs it.
	maxWaitingQueryCount = 16
	// checkTimeout is half of the longest wait of an API request, which can span two checks.
	checkTimeout = 5 * time.Second
)

var errUnconfirmed = fmt.Errorf("%w: too few peers confirm this node's time, so its machine may have been frozen; "+
	"check the peers and the network", clock.ErrUnavailable)

// freezeCheck gets bounds on the true time from outside this machine, since a freeze stops every clock in it.
//
// Invariant: the calls that share a check arrive before its nonce is drawn, so every honest reply contains
// the true time of an instant during them. So does the hull of more replies than the sample's faultBound, whatever the counter does.
type freezeCheck struct {
	// done is closed once answer and err are set.
	done   chan struct{}
	answer Answer
	err    error
}

// freezeChecker runs one freezeCheck at a time.
type freezeChecker struct {
	mutex sync.Mutex
	// running is the last check that has started, and queued collects the calls that arrive after that. Either can be nil.
	running, queued *freezeCheck
	// sample has the peers of the running check, which alone changes it.
	sample *peerSample
	// replies has each sampled member's first reply to nonce, which only the running check changes.
	nonce   uint64
	replies map[int]evidence.Interval
	// hasReplies is signaled for each reply that may confirm the time, and for the one that reaches paceCount.
	hasReplies chan struct{}
	paceCount  int

	// Only the running check uses the fields below.
	queryBudget ratelimit.Bucket
	// wave is the last one. Its honest peers have probably replied by repliesDueAt.
	wave         queryWave
	repliesDueAt time.Duration
}

// ConfirmTime is GetTime with a result that is correct even if this machine has been frozen,
// or its counter is outside the drift bound. It takes a round trip to the peers, and beside that one to the source.
func (k *Keeper) ConfirmTime(ctx context.Context) (Answer, error) {
	if _, err := k.GetTime(); err != nil {
		return Answer{}, err
	}
	k.checker.mutex.Lock()
	check := k.checker.queued
	if check == nil {
		check = &freezeCheck{done: make(chan struct{})}
		k.checker.queued = check
		go k.runFreezeCheck(check, k.checker.running)
	}
	k.checker.mutex.Unlock()
	select {
	case <-check.done:
		return check.answer, check.err
	case <-ctx.Done():
		return Answer{}, errUnconfirmed
	}
}

// ConfirmVoteTime returns nil once the Earliest of this member's time has passed the true time of the call. No member
// echoes a bulletin that was accepted after its own time, so however stale the votes are, the stamp of a
// bulletin that is accepted next ends after the call. It checks only with f = 0, where the stamp rule tolerates no stale vote.
func (k *Keeper) ConfirmVoteTime(ctx context.Context) error {
	if k.config.Roster.GetFaultBound() > 0 {
		return nil
	}
	confirmed, err := k.ConfirmTime(ctx)
	for err == nil {
		var own Answer
		if own, err = k.GetTime(); err != nil || own.Interval.Earliest >= confirmed.Interval.Latest {
			break
		}
		if !wait.ForDuration(ctx, time.Duration(confirmed.Interval.Latest-own.Interval.Earliest)) {
			err = errUnconfirmed
		}
	}
	return err
}

func (k *Keeper) runFreezeCheck(check, previous *freezeCheck) {
	checker := &k.checker
	if previous != nil {
		<-previous.done
	}
	time.Sleep(checker.queryBudget.GetDelay(k.config.Counter.Read(), queryBurst))
	checker.mutex.Lock()
	checker.running, checker.queued = check, nil
	checker.mutex.Unlock()
	check.answer, check.err = k.querySourceAndPeers()
	close(check.done)
}

// querySourceAndPeers confirms the time with the peers, in case this machine was frozen, and with sources, in case they were too.
// This member cannot tell whether its source has frozen with it, so the peers whose source is not on their host take a sample too.
// The others do if this member's is silent, slow, wide or in disagreement.
func (k *Keeper) querySourceAndPeers() (Answer, error) {
	hasFaultBound := k.config.Roster.GetFaultBound() > 0
	request, isRequested := k.requestSample()
	if !isRequested {
		return k.queryPeers(nonceFlagQuerySource)
	}
	if !hasFaultBound {
		k.checker.queryBudget.Charge(request.requestedAt, queryCost)
	}
	if k.config.Roster.GetMemberCount() == 1 {
		sample, err := k.waitForSample(request)
		if err != nil {
			return Answer{}, err
		}
		k.checker.replies[k.config.Self] = evidence.Interval{Earliest: sample.Earliest, Latest: sample.Latest}
		return k.awaitConfirmation()
	}
	var flags uint64
	if hasFaultBound || k.config.IsSourceOnHost {
		flags = nonceFlagQueryOutsideSource
	}
	answer, err := k.queryPeers(flags)
	if err != nil {
		return Answer{}, err
	}
	sample, err := k.waitForSample(request)
	if hasFaultBound && (err != nil || !k.isSampleNear(sample, request, answer.Interval)) {
		return k.queryPeers(nonceFlagQuerySource)
	} else if err != nil {
		return Answer{}, err
	}
	answer.Interval.Latest = max(answer.Interval.Latest, k.projectSample(sample, request.requestedAt).Latest)
	return answer, nil
}

// isSampleNear reports whether sample overlaps the trusted time, and widens confirmed no more than a peer's reply may.
func (k *Keeper) isSampleNear(sample clock.Sample, request sampleRequest, confirmed evidence.Interval) bool {
	now := k.config.Counter.Read()
	own, hasTime := k.GetInterval()
	lead := time.Duration(k.projectSample(sample, request.requestedAt).Latest - confirmed.Latest)
	return hasTime && k.projectSample(sample, now).Overlaps(own) && lead <= own.GetWidth()/2+now-request.requestedAt
}

// queryPeers draws a nonce with flags, and waits for the replies to it.
func (k *Keeper) queryPeers(flags uint64) (Answer, error) {
	checker, now := &k.checker, k.config.Counter.Read()
	checker.mutex.Lock()
	silentCount := max(0, checker.wave.sentCount-len(checker.replies))
	if now < checker.repliesDueAt {
		// The spare replies are still on their way. If they counted, each check in a row would triple the spare queries.
		silentCount = min(silentCount, checker.wave.silentCount)
	}
	checker.wave = queryWave{}
	k.startWave(silentCount, now)
	checker.sample.removeAllPeers()
	clear(checker.replies)
	checker.nonce = systemRandom{}.Uint64()&^(nonceFlagQuerySource|nonceFlagQueryOutsideSource) | flags
	checker.mutex.Unlock()
	answer, err := k.awaitConfirmation()
	checker.repliesDueAt = k.computeReplyDeadline(k.config.Counter.Read())
	return answer, err
}

// awaitConfirmation returns the trusted time of an instant during the call, widened to the bounds from the replies.
// It waits while a bound is further from its own than half of the width plus the time so far, so a lie adds little width.
func (k *Keeper) awaitConfirmation() (Answer, error) {
	startedAt := k.config.Counter.Read()
	first, err := k.GetTime()
	if err != nil {
		return Answer{}, err
	}
	deadline := startedAt + checkTimeout
	wave := &k.checker.wave
	for now, queryAt := startedAt, startedAt; now < deadline; now = k.config.Counter.Read() {
		bounds := k.computeConfirmedBounds()
		answer, err := k.GetTime()
		if err != nil {
			return Answer{}, err
		}
		own, minEarliest := answer.Interval, first.Interval.Earliest.Add(startedAt-now)
		excess := time.Duration(max(bounds.Latest-own.Latest, minEarliest-bounds.Earliest)) - own.GetWidth()/2
		if excess <= 0 {
			earliest := max(min(own.Earliest, bounds.Earliest), answer.Round.Interval.Earliest)
			latest := max(first.Interval.Latest, bounds.Latest, earliest.Add(own.GetWidth()))
			answer.Interval = evidence.Interval{Earliest: earliest, Latest: latest}
			return answer, nil
		}
		extendAt := k.computeExtensionTime(now)
		if now >= min(queryAt, extendAt) {
			if now >= extendAt {
				k.extendWave(now)
				queryAt = now
			} else if wave.hasEnded {
				// A message can be lost, and a peer without trusted time does not reply.
				wave.visitedCount, wave.sentCount = 0, 0
				k.startWave(wave.spareCount, now)
			}
			if k.sendTimeQueries(wave, now); !wave.hasEnded {
				continue
			} else if wave.sentCount <= k.checker.sample.faultBound && k.config.Roster.GetMemberCount() > 1 {
				break
			}
			queryAt = now + max(k.config.MaxRoundAge/16, 2*k.getHostDelay(now), k.checker.queryBudget.GetDelay(now, queryBurst))
			continue
		}
		select {
		case <-k.checker.hasReplies:
		case <-time.After(min(excess, queryAt-now, extendAt-now)):
		}
	}
	return Answer{}, errUnconfirmed
}

// queryWave is one attempt to query spareCount more connected peers than their sample can have faulty ones.
type queryWave struct {
	// silentCount is the argument of computeSpareCount.
	silentCount, spareCount int
	visitedCount, sentCount int
	hasEnded                bool
	// startedAt is when the wave began or was last extended. extendAt is the result of computeExtensionTime, or 0.
	startedAt, extendAt time.Duration
}

// computeExtensionTime returns when the wave queries further peers, or evidence.MaxCounter if that is not known yet. An answer
// spans the instants of its replies, so a timeout for faulty peers would widen it. The first two fifths of the replies
// set the pace instead: a sample almost always has that many honest peers, and faulty ones can only hasten them.
func (k *Keeper) computeExtensionTime(now time.Duration) time.Duration {
	checker, wave := &k.checker, &k.checker.wave
	if !wave.hasEnded || wave.spareCount > k.config.Roster.GetFaultBound() || wave.visitedCount == len(checker.sample.peers) {
		return evidence.MaxCounter
	}
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	if checker.paceCount = (2*wave.sentCount + 4) / 5; wave.extendAt == 0 && len(checker.replies) >= checker.paceCount {
		wave.extendAt = k.computeReplyDeadline(now)
	}
	return cmp.Or(wave.extendAt, evidence.MaxCounter)
}

// extendWave allows for the peers that have not replied, or whose replies do not confirm the time.
func (k *Keeper) extendWave(now time.Duration) {
	checker, wave := &k.checker, &k.checker.wave
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	k.startWave(max(wave.spareCount, wave.sentCount-len(checker.replies)), now)
}

// startWave lets the wave continue until it has the spare queries for silentCount.
func (k *Keeper) startWave(silentCount int, now time.Duration) {
	wave := &k.checker.wave
	wave.silentCount, wave.spareCount = silentCount, k.computeSpareCount(silentCount)
	wave.hasEnded, wave.startedAt, wave.extendAt = false, now, 0
}

// computeReplyDeadline returns when the wave's honest peers will probably have replied, if many of them have by now.
func (k *Keeper) computeReplyDeadline(now time.Duration) time.Duration {
	const paceFactor = 3
	startedAt := k.checker.wave.startedAt
	return startedAt + max(paceFactor*(now-startedAt), k.getHostDelay(now))
}

// getHostDelay returns how long a peer may wait for a processor if this host is busy, and otherwise 0.
// Further queries would only lengthen those waits.
func (k *Keeper) getHostDelay(now time.Duration) time.Duration {
	if !k.IsHostBusy(now) {
		return 0
	}
	return min(2*k.getExcessProcessorDelay(), checkTimeout/5)
}

// computeSpareCount returns the spareCount of a wave after one in which silentCount peers did not reply.
// With f+1 a wave needs no reply of a faulty peer, and has 2f+1 queries. A host that can afford those saves a second wave.
func (k *Keeper) computeSpareCount(silentCount int) int {
	faultBound := k.config.Roster.GetFaultBound()
	minSpareCount := min(2+faultBound/8, 8)
	if maySampleHave(faultBound, faultBound) && k.getExcessProcessorDelay() == 0 {
		return faultBound + 1
	}
	return min(minSpareCount+2*silentCount, faultBound+1)
}

// getQueryCost makes more calls share a check on slow links or a busy host. The latter adds at most a second to a check of all peers.
func (k *Keeper) getQueryCost() time.Duration {
	processorCost := min(k.getExcessProcessorDelay()/2, time.Second/time.Duration(len(k.config.Roster.Members)))
	return max(queryCost, queryByteCost*time.Duration(k.byteTime.Load()), processorCost)
}

// getExcessProcessorDelay is 0 on a host with spare processors.
func (k *Keeper) getExcessProcessorDelay() time.Duration {
	const idleProcessorDelay = 4 * time.Millisecond
	return max(0, time.Duration(k.processorDelay.Load())-idleProcessorDelay)
}

// SetProcessorDelay records how long this node has recently waited for a processor. It takes no lock.
func (k *Keeper) SetProcessorDelay(delay time.Duration) { k.processorDelay.Store(int64(delay)) }

// sendTimeQueries continues wave with the next peers. It returns before the end as soon as new replies may
// confirm the time. Where a round trip is shorter than the writes, that saves most of the spare queries.
func (k *Keeper) sendTimeQueries(wave *queryWave, now time.Duration) {
	checker, sample := &k.checker, k.checker.sample
	query := binary.BigEndian.AppendUint64([]byte{kindTimeQuery}, checker.nonce)
	for wave.visitedCount < len(sample.peers) && (wave.visitedCount < sample.size || wave.sentCount < sample.faultBound+wave.spareCount) {
		checker.mutex.Lock()
		peer := sample.getPeer(wave.visitedCount)
		_, hasReplied := checker.replies[peer]
		checker.mutex.Unlock()
		if wave.visitedCount++; hasReplied {
			wave.sentCount++
		} else if k.config.SendSerially(peer, query) {
			wave.sentCount++
			checker.queryBudget.Charge(now, k.getQueryCost())
		}
		select {
		case <-checker.hasReplies:
			return
		default:
		}
	}
	wave.hasEnded = true
}

// computeConfirmedBounds returns the (f+1)-th greatest Earliest and the (f+1)-th smallest Latest of the
// replies, for the sample's f, or all times if there are fewer. Replies are of different instants, so the result can be inverted.
func (k *Keeper) computeConfirmedBounds() evidence.Interval {
	k.checker.mutex.Lock()
	defer k.checker.mutex.Unlock()
	faultBound := k.checker.sample.faultBound
	if len(k.checker.replies) <= faultBound {
		return evidence.Interval{Latest: evidence.MaxReadingTime}
	}
	var earliest, latest []evidence.Time
	for _, reply := range k.checker.replies {
		earliest, latest = append(earliest, reply.Earliest), append(latest, reply.Latest)
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	return evidence.Interval{Earliest: earliest[len(earliest)-1-faultBound], Latest: latest[faultBound]}
}

// handleFreezeMessage handles a message whose kind is at least kindTimeQuery.
func (k *Keeper) handleFreezeMessage(peer int, data []byte) error {
	switch {
	case data[0] == kindTimeQuery && len(data) == timeQuerySize:
		nonce := binary.BigEndian.Uint64(data[1:])
		if nonce&nonceFlagQuerySource == 0 && (nonce&nonceFlagQueryOutsideSource == 0 || k.config.IsSourceOnHost) {
			k.sendTimeReply(peer, nonce, 0)
		} else if waitingCount := &k.waitingQueryCounts[peer]; waitingCount.Load() < maxWaitingQueryCount {
			// The source's round trip must not delay the connection's other messages.
			waitingCount.Add(1)
			go func(arrivedAt time.Duration) {
				defer waitingCount.Add(-1)
				// A peer in an outage sets nonceFlagQuerySource. If that started a check, two such members would query in a loop.
				k.sendTimeReply(peer, nonce, k.queryLatestBound(nonce&nonceFlagQuerySource == 0)(arrivedAt))
			}(k.config.Counter.Read())
		}
	case data[0] == kindTimeReply && len(data) == timeReplySize:
		reader := codec.NewReader(data[1:])
		readTime := func() evidence.Time { return evidence.Time(min(reader.ReadUint64(), uint64(evidence.MaxReadingTime))) }
		k.recordTimeReply(peer, reader.ReadUint64(), evidence.Interval{Earliest: readTime(), Latest: readTime()})
	default:
		return fmt.Errorf("time message of kind %d has the invalid size %d", data[0], len(data))
	}
	return nil
}

// sendTimeReply sends the trusted time, if there is one, widened to minLatest.
func (k *Keeper) sendTimeReply(peer int, nonce uint64, minLatest evidence.Time) {
	if interval, hasTime := k.GetInterval(); hasTime {
		interval.Latest = max(interval.Latest, minLatest)
		k.config.SendSerially(peer, encodeTimeReply(nonce, interval))
	}
}

func encodeTimeReply(nonce uint64, interval evidence.Interval) []byte {
	data := codec.AppendUint64([]byte{kindTimeReply}, nonce)
	return codec.AppendUint64(codec.AppendUint64(data, uint64(interval.Earliest)), uint64(interval.Latest))
}

// recordTimeReply takes the time that peer has read after it learned nonce.
func (k *Keeper) recordTimeReply(peer int, nonce uint64, interval evidence.Interval) {
	k.RecordPeerTime(peer, interval.Earliest)
	checker := &k.checker
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	if _, hasReplied := checker.replies[peer]; checker.nonce != nonce || hasReplied || !checker.sample.isSampled[peer] {
		return
	}
	if checker.replies[peer] = interval; len(checker.replies) > checker.sample.faultBound || len(checker.replies) == checker.paceCount {
		wait.SendSignal(checker.hasReplies)
	}
}
