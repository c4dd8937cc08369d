package timekeeper

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const messageDelay = 200 * time.Microsecond

// machine is a member in a synctest bubble, whose clock gives true time. It has the default settings.
type machine struct {
	keeper *Keeper
	// queryCount counts the time queries that the machine has sent.
	queryCount atomic.Int64

	mutex sync.Mutex
	// The machine is frozen for freezeLength from frozenAt on.
	frozenAt     evidence.Time
	freezeLength time.Duration
	// counterJump is added to the counter.
	counterJump time.Duration
	// hasLocalSource is true if the source freezes with the machine, as the source "system" does.
	hasLocalSource, isIsolated bool
	hasHostClock               bool
	// sourceError is the result of ReadSample if it is not nil. sampleCount counts the calls.
	sourceError error
	sampleCount int
	// The source answers after sourceDelay, lies by sourceOffset, and claims addedError beyond its usual error.
	sourceDelay, sourceOffset, addedError time.Duration
	// If sourceCost is not 0, the source drops the queries that exceed sourceBudget.
	sourceCost   time.Duration
	sourceBudget ratelimit.Bucket
	// lossCount is the number of further queries that are lost.
	lossCount int
	// isQueryLost, if not nil, decides on each query.
	isQueryLost func() bool
	// forgeTime, if not nil, gives both bounds of each time reply. Such a reply has no delay.
	forgeTime func() evidence.Time
}

// readBubbleTime returns true time, which is in the middle of a month.
func readBubbleTime() evidence.Time { return evidence.Time(time.Now().Add(240 * time.Hour).UnixNano()) }

func (m *machine) updateState(update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update()
}

// readLocalTime returns true time minus the time for which the machine has been frozen, and the rest of the freeze.
func (m *machine) readLocalTime() (evidence.Time, time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := readBubbleTime()
	frozenTime := min(time.Duration(now-m.frozenAt), m.freezeLength)
	return now.Add(m.counterJump - frozenTime), m.freezeLength - frozenTime
}

func (m *machine) startFreeze(length time.Duration) {
	m.updateState(func() { m.frozenAt, m.freezeLength = readBubbleTime(), length })
}

func (m *machine) waitUntilResumed() {
	_, remaining := m.readLocalTime()
	time.Sleep(remaining)
}

func (m *machine) Read() time.Duration {
	now, _ := m.readLocalTime()
	return time.Duration(now)
}

func (*machine) CountSuspends() uint64 { return 0 }

func (m *machine) ReadSample(ctx context.Context) (clock.Sample, error) {
	m.waitUntilResumed()
	now, counterValue := readBubbleTime(), m.Read()
	var err error
	var delay, errorBound time.Duration
	m.updateState(func() {
		if m.sampleCount, err = m.sampleCount+1, m.sourceError; m.hasLocalSource {
			now = evidence.Time(counterValue)
		}
		now, delay, errorBound = now.Add(m.sourceOffset), m.sourceDelay, 100*time.Microsecond+m.addedError
		isLost := m.lossCount > 0 || m.isQueryLost != nil && m.isQueryLost()
		if !m.sourceBudget.TryCharge(counterValue, m.sourceCost, 8*m.sourceCost) || isLost {
			delay, m.lossCount = time.Hour, max(0, m.lossCount-1)
		}
	})
	if delay > 0 && !wait.ForDuration(ctx, delay) {
		return clock.Sample{}, ctx.Err()
	}
	interval := evidence.Interval{Earliest: now.Add(-errorBound), Latest: now.Add(errorBound)}
	return clock.Sample{Estimate: clock.NewEstimate(interval, counterValue, counterValue+delay)}, err
}

// transmitMessage returns after receiver has handled data. A message waits for the end of a freeze of either machine.
func (m *machine) transmitMessage(receiver *machine, data []byte) error {
	m.waitUntilResumed()
	delay, isLost := messageDelay, false
	m.updateState(func() { isLost = m.isIsolated })
	var forgeTime func() evidence.Time
	if m.updateState(func() { forgeTime = m.forgeTime }); data[0] == kindTimeReply && forgeTime != nil {
		delay, data = 0, encodeTimeReply(binary.BigEndian.Uint64(data[1:]), evidence.Interval{Earliest: forgeTime(), Latest: forgeTime()})
	} else if data[0] == kindTimeQuery {
		m.queryCount.Add(1)
	}
	time.Sleep(delay)
	receiver.waitUntilResumed()
	if receiver.updateState(func() { isLost = isLost || receiver.isIsolated }); isLost {
		return nil
	}
	return receiver.keeper.HandleMessage(m.keeper.config.Self, data)
}

// startMachines returns memberCount machines that serve time.
func startMachines(t *testing.T, memberCount int) []*machine {
	t.Helper()
	return startMachinesWithPollInterval(t, memberCount, 250*time.Millisecond)
}

func startMachinesWithPollInterval(t *testing.T, memberCount int, pollInterval time.Duration) []*machine {
	t.Helper()
	roster, machines := testroster.NewGroup(memberCount), make([]*machine, memberCount)
	var group sync.WaitGroup
	for self := range machines {
		member, config := new(machine), newTestConfig(t, roster, self, nil)
		config.Counter, config.Source, config.PollInterval = member, member, pollInterval
		config.OverlappingSources = slices.Repeat([]timesource.Source{member}, OverlappingSourceCount)
		config.ReadHostClock = func() (now evidence.Time, _ error) {
			member.updateState(func() {
				if member.hasHostClock {
					now = readBubbleTime()
				}
			})
			return now, nil
		}
		config.Send = func(peer int, data []byte) bool {
			if t.Context().Err() == nil {
				group.Go(func() {
					if err := member.transmitMessage(machines[peer], data); err != nil {
						t.Errorf("HandleMessage from member %d: %v", self, err)
					}
				})
			}
			return true
		}
		member.keeper, machines[self] = New(config), member
	}
	t.Cleanup(func() { time.Sleep(2 * checkTimeout) }) // A running and a queued freeze check can outlast their callers.
	t.Cleanup(group.Wait)
	for _, member := range machines {
		group.Go(func() { _ = member.keeper.Run(t.Context()) })
		for peer := range machines {
			member.keeper.HandleReachability(peer, true)
		}
	}
	time.Sleep(3*time.Second + 10*time.Millisecond)
	for _, member := range machines {
		member.expectTime(t)
	}
	return machines
}

// requestTime fails the test if the result of ConfirmTime misses the true time of the call.
func (m *machine) requestTime(t *testing.T) (evidence.Interval, error) {
	t.Helper()
	before := readBubbleTime()
	answer, err := m.keeper.ConfirmTime(t.Context())
	if call := (evidence.Interval{Earliest: before, Latest: readBubbleTime()}); err == nil && !answer.Interval.Overlaps(call) {
		t.Errorf("interval is %v, expected a refusal or an overlap with the call at %v", answer.Interval, call)
	} else if err != nil && !errors.Is(err, clock.ErrUnavailable) {
		t.Errorf("error is %v, expected %v", err, clock.ErrUnavailable)
	}
	return answer.Interval, err
}

func (m *machine) expectTime(t *testing.T) evidence.Interval {
	t.Helper()
	interval, err := m.requestTime(t)
	if err != nil {
		t.Errorf("member %d refuses time: %v", m.keeper.config.Self, err)
	}
	return interval
}

// requestTimeRepeatedly calls requestTime each millisecond for duration.
func (m *machine) requestTimeRepeatedly(t *testing.T, duration time.Duration) {
	t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline) && !t.Failed(); time.Sleep(time.Millisecond) {
		_, _ = m.requestTime(t)
	}
}

// T1: f peers confirm the stale time of the frozen machine.
func TestFrozenNodeServesNoStaleTime(t *testing.T) {
	type fault struct {
		memberCount                int
		hasLocalSource, isIsolated bool
	}
	for _, fault := range []fault{
		{1, false, true}, {2, true, false}, {4, false, false}, {4, false, true}, {4, true, false}, {4, true, true}, {7, true, false},
	} {
		for _, length := range []time.Duration{700 * time.Microsecond, 3 * time.Millisecond, 300 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprintf("%+v for %s", fault, length), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					machines := startMachines(t, fault.memberCount)
					frozen := machines[0]
					frozen.updateState(func() { frozen.hasLocalSource, frozen.isIsolated = fault.hasLocalSource, fault.isIsolated })
					for _, liar := range machines[1:][:(fault.memberCount-1)/3] {
						liar.updateState(func() { liar.forgeTime = func() evidence.Time { return evidence.Time(frozen.Read()) } })
					}
					frozen.startFreeze(length)
					frozen.waitUntilResumed()
					frozen.requestTimeRepeatedly(t, time.Second)
				})
			})
		}
	}
}

func TestCounterThatJumpsAheadGivesNoWrongTime(t *testing.T) {
	for _, jump := range []time.Duration{time.Millisecond, 3 * time.Millisecond, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			machines := startMachines(t, 4)
			member, liar := machines[0], machines[1]
			member.updateState(func() { member.hasLocalSource, member.counterJump = true, jump })
			liar.updateState(func() { liar.forgeTime = func() evidence.Time { return evidence.Time(member.Read()) } })
			member.requestTimeRepeatedly(t, time.Second)
		})
	}
}

// The replies to the first request's check arrive after the second request, but were read 5 s before it.
func TestRequestAfterFreezeJoinsNoEarlierCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := startMachines(t, 4)[0]
		frozen.updateState(func() { frozen.hasLocalSource = true })
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { _, _ = frozen.requestTime(t) })
		time.Sleep(messageDelay / 2)
		frozen.startFreeze(5 * time.Second)
		time.Sleep(5*time.Second - time.Nanosecond)
		frozen.requestTimeRepeatedly(t, time.Second)
	})
}

func TestFaultyPeersCauseNoRefusalAndLittleWidening(t *testing.T) {
	for name, forgeTime := range map[string]func() evidence.Time{
		"silent":          nil,
		"slightly ahead":  func() evidence.Time { return readBubbleTime().Add(time.Millisecond) },
		"slightly behind": func() evidence.Time { return readBubbleTime().Add(-time.Millisecond) },
		"far ahead":       func() evidence.Time { return readBubbleTime().Add(time.Second) },
		"largest":         func() evidence.Time { return math.MaxInt64 },
		"smallest":        func() evidence.Time { return math.MinInt64 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				machines := startMachines(t, 7)
				for _, liar := range machines[1:3] {
					liar.updateState(func() { liar.forgeTime, liar.isIsolated = forgeTime, forgeTime == nil })
				}
				for range 20 {
					startedAt := time.Now()
					width := machines[0].expectTime(t).GetWidth()
					local, _ := machines[0].keeper.GetInterval()
					if elapsed := time.Since(startedAt); elapsed > 2*messageDelay || width > 2*(local.GetWidth()+elapsed) {
						t.Errorf("the answer took %s and is %s wide, expected one round trip and twice that plus twice %s at most",
							elapsed, width, local.GetWidth())
					}
				}
			})
		})
	}
}

func TestCheckSendsNoQueriesAfterItsConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startMachines(t, 13)[0]
		config := &member.keeper.config
		config.SendSerially = func(peer int, data []byte) bool {
			defer time.Sleep(3 * messageDelay)
			return config.Send(peer, data)
		}
		member.queryCount.Store(0)
		member.expectTime(t)
		if queryCount, expectedCount := member.queryCount.Load(), int64(config.Roster.GetFaultBound()+1); queryCount != expectedCount {
			t.Errorf("the check sent %d queries whose round trip is shorter than a write, expected %d", queryCount, expectedCount)
		}
	})
}

func TestBusyHostSendsFewerQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkCount, processorDelay = 5, 24 * time.Millisecond
		member := startMachines(t, 13)[0]
		member.keeper.SetProcessorDelay(processorDelay)
		member.queryCount.Store(0)
		startedAt := time.Now()
		for range checkCount {
			member.expectTime(t)
		}
		maxCount := int64(checkCount * 2 * member.keeper.config.Roster.GetFaultBound())
		queryCount, elapsed := member.queryCount.Load(), time.Since(startedAt)
		if queryCount > maxCount || elapsed < checkCount*processorDelay {
			t.Errorf("%d queries in %s, expected at most %d in at least %s", queryCount, elapsed, maxCount, checkCount*processorDelay)
		}
	})
}

func TestCheckRepeatsLostQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startMachines(t, 4)[0]
		member.updateState(func() { member.isIsolated = true })
		time.AfterFunc(10*time.Millisecond, func() { member.updateState(func() { member.isIsolated = false }) })
		member.expectTime(t)
	})
}

func TestRequestsShareChecksWithinBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, duration = 50, 200 * time.Millisecond
		member := startMachines(t, 13)[0]
		member.queryCount.Store(0)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var group sync.WaitGroup
		var answerCount atomic.Int64
		startedAt := time.Now()
		for range clientCount {
			group.Go(func() {
				for ; wait.ForDuration(ctx, time.Microsecond); answerCount.Add(1) {
					member.expectTime(t)
				}
			})
		}
		group.Wait()
		queryCount, maxCount := member.queryCount.Load(), int64((time.Since(startedAt)+queryBurst)/queryCost)+9
		if queryCount > maxCount || queryCount > answerCount.Load() {
			t.Errorf("%d queries for %d answers, expected at most %d and fewer than answers", queryCount, answerCount.Load(), maxCount)
		}
	})
}

func TestSingleMemberWithLongPollIntervalRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startMachinesWithPollInterval(t, 1, 3*checkTimeout)[0]
		for range 3 {
			member.expectTime(t)
		}
	})
}

// freezeMachines freezes machines together, and returns the true time at which they resume.
func freezeMachines(machines []*machine, length time.Duration) evidence.Time {
	for _, member := range machines {
		member.startFreeze(length)
	}
	machines[0].waitUntilResumed()
	return readBubbleTime()
}

func TestStatusOfFrozenSingleMemberIsNotStale(t *testing.T) {
	for _, pollInterval := range []time.Duration{250 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			machines := startMachinesWithPollInterval(t, 1, pollInterval)
			resumedAt := freezeMachines(machines, 100*time.Millisecond)
			if answer, err := machines[0].keeper.ConfirmTime(t.Context()); err == nil && answer.Interval.Latest < resumedAt {
				t.Errorf("interval is %v, expected a refusal or an end after %s", answer.Interval, resumedAt)
			}
		})
	}
}

func TestStatusInLargeGroupNeedsThePeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startMachines(t, 4)[0]
		config := newTestConfig(t, testroster.NewGroup(evidence.MaxSmallGroupSize+1), 0, nil)
		config.Counter, config.Send = member, func(int, []byte) bool { return true }
		keeper := New(config)
		keeper.snapshot.Store(member.keeper.snapshot.Load())
		if _, err := keeper.GetTime(); err != nil {
			t.Fatal(err)
		}
		if answer, err := keeper.ConfirmTime(t.Context()); err == nil {
			t.Errorf("interval is %v, expected a refusal while no peer replies", answer.Interval)
		}
	})
}

func TestFrozenGroupWithoutFaultBoundGivesNoStaleTime(t *testing.T) {
	for memberCount := 1; memberCount <= 3; memberCount++ {
		for _, length := range []time.Duration{150 * time.Microsecond, 3 * time.Millisecond, 100 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprintf("%d members for %s", memberCount, length), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					machines := startMachines(t, memberCount)
					keeper, resumedAt := machines[0].keeper, freezeMachines(machines, length)
					err := keeper.ConfirmVoteTime(t.Context())
					if vote, hasTime := keeper.GetInterval(); err == nil && hasTime && vote.Latest < resumedAt {
						t.Errorf("vote is %v, expected a refusal or an end after %s", vote, resumedAt)
					}
					if length > time.Millisecond {
						machines[0].requestTimeRepeatedly(t, time.Second)
					}
				})
			})
		}
	}
}

func TestConfirmVoteTimeWaitsForNoPoll(t *testing.T) {
	for memberCount, maxDelay := range map[int]time.Duration{1: time.Millisecond, 3: time.Millisecond, 4: 0} {
		synctest.Test(t, func(t *testing.T) {
			keeper := startMachines(t, memberCount)[0].keeper
			for range 1000 {
				startedAt := time.Now()
				if err := keeper.ConfirmVoteTime(t.Context()); err != nil || time.Since(startedAt) > maxDelay {
					t.Fatalf("%d members: error %v after %s, expected none within %s", memberCount, err, time.Since(startedAt), maxDelay)
				}
			}
		})
	}
}

func TestOnDemandQueriesStopAtRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startMachines(t, 2)[0]
		member.updateState(func() { member.sourceError = timesource.ErrRateLimited })
		go func() { _, _ = member.requestTime(t) }()
		synctest.Wait()
		member.updateState(func() { member.sourceError, member.sampleCount = nil, 0 })
		member.requestTimeRepeatedly(t, 5*limitedPollPeriod)
		var sampleCount int
		if member.updateState(func() { sampleCount = member.sampleCount }); sampleCount > 6 {
			t.Errorf("%d queries in 5 limited poll periods, expected at most 6", sampleCount)
		}
	})
}

func TestLaterTimesOfMoreThanFaultBoundPeersStopTimeUntilNextRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startMachines(t, 7)[0]
		for peer := 1; peer <= 3; peer++ {
			for range 3 {
				member.keeper.RecordPeerTime(peer, readBubbleTime().Add(time.Hour))
			}
			if _, err := member.keeper.GetTime(); (err != nil) != (peer > 2) || (member.keeper.GetStatus().Err != nil) != (peer > 2) {
				t.Errorf("error after %d peers is %v, expected one only after 3", peer, err)
			}
		}
		time.Sleep(member.keeper.config.MaxRoundAge)
		member.keeper.RecordPeerTime(1, readBubbleTime().Add(time.Hour))
		member.expectTime(t)
	})
}

// The sources freeze too, so the rounds continue with the stale time.
func TestHostClockRevealsCommonFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		for _, member := range machines {
			member.updateState(func() { member.hasLocalSource, member.hasHostClock = true, true })
			member.expectTime(t)
		}
		freezeMachines(machines, 5*time.Second)
		for range 100 {
			if vote, hasTime := machines[0].keeper.GetInterval(); hasTime {
				t.Fatalf("interval is %v at %s, expected a refusal", vote, readBubbleTime())
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// The sources freeze too, and the host clock leads by less than MaxReadingWidth.
func TestHostClockWidensTimeAfterShortCommonFreeze(t *testing.T) {
	for _, length := range []time.Duration{time.Millisecond, 50 * time.Millisecond, 400 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			machines := startMachines(t, 4)
			updateMachines(machines, func(member *machine) { member.hasLocalSource, member.hasHostClock = true, true })
			freezeMachines(machines, length)
			for range 30 {
				if vote, hasTime := machines[0].keeper.GetInterval(); !hasTime || vote.Latest < readBubbleTime() {
					t.Fatalf("interval is %v after a freeze of %s, expected it to contain %s", vote, length, readBubbleTime())
				}
				machines[0].expectTime(t)
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

func updateMachines(machines []*machine, update func(member *machine)) {
	for _, member := range machines {
		member.updateState(func() { update(member) })
	}
}

// findLastStaleVote freezes frozenCount of 4 members for length, and returns the delay from their
// resumption to the last interval of GetTime that ends too early, or -1. It checks the bound on the error.
func findLastStaleVote(t *testing.T, frozenCount int, length time.Duration, hasLocalSource bool) (delay time.Duration) {
	t.Helper()
	delay = -1
	synctest.Test(t, func(t *testing.T) {
		frozen := startMachines(t, 4)[:frozenCount]
		for _, member := range frozen {
			member.updateState(func() { member.hasLocalSource = hasLocalSource })
		}
		resumedAt := freezeMachines(frozen, length)
		for now := resumedAt; now < resumedAt.Add(10*time.Second); now = readBubbleTime() {
			for _, member := range frozen {
				vote, hasTime := member.keeper.GetInterval()
				if hasTime && (vote.Earliest > now || vote.Latest.Add(length) < now) {
					t.Fatalf("interval is %v at %s, expected an end at most %s early and a correct start", vote, now, length)
				}
				if hasTime && vote.Latest < now {
					delay = time.Duration(now - resumedAt)
				}
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	return delay
}

// The bound of journal/bug-K80-common-freeze.md, for the votes that get no sample.
func TestErrorAfterCommonFreezeIsBounded(t *testing.T) {
	const pollInterval, maxRoundAge = 250 * time.Millisecond, 2 * time.Second
	for frozenCount := 2; frozenCount <= 4; frozenCount++ {
		for _, length := range []time.Duration{100 * time.Millisecond, 5 * time.Second} {
			for _, hasLocalSource := range []bool{false, true} {
				delay := findLastStaleVote(t, frozenCount, length, hasLocalSource)
				t.Logf("%d frozen for %s, local sources %t: stale for %s", frozenCount, length, hasLocalSource, delay)
				// If n-f sources have frozen too, they agree on the stale time.
				if (!hasLocalSource || frozenCount < 3) && delay > maxRoundAge+2*pollInterval {
					t.Errorf("stale for %s, expected at most %s", delay, maxRoundAge+2*pollInterval)
				}
			}
		}
	}
}
