package sim

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed  = flag.Uint64("first-seed", 0, "the first seed of TestSchedules")
	seedCount  = flag.Uint64("seed-count", 600, "the number of seeds of TestSchedules, which run on GOMAXPROCS goroutines")
	replaySeed = flag.Int64("seed", -1, "the seed that TestReplay runs and logs to standard output")
)

func describeFailure(seed uint64, err error) string {
	return fmt.Sprintf("seed %d: %v\nreplay: go test ./internal/testkit/sim -run TestReplay -seed %d", seed, err, seed)
}

func TestSchedules(t *testing.T) {
	const maxFailureCount = 20
	defer debug.SetGCPercent(debug.SetGCPercent(1600))
	var (
		workers                 sync.WaitGroup
		nextIndex, failureCount atomic.Uint64
		mutex                   sync.Mutex
		total                   Result
		slowestSeed             uint64
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < *seedCount && failureCount.Load() < maxFailureCount; index = nextIndex.Add(1) - 1 {
				seed := *firstSeed + index
				result, err := RunSchedule(seed, nil)
				if err != nil {
					failureCount.Add(1)
					t.Error(describeFailure(seed, err))
				}
				mutex.Lock()
				total.EventCount, total.DeliveredCount = total.EventCount+result.EventCount, total.DeliveredCount+result.DeliveredCount
				if result.ConvergenceTime > total.ConvergenceTime {
					total.ConvergenceTime, slowestSeed = result.ConvergenceTime, seed
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d schedules, %d events, %d links delivered; the slowest convergence took %s, with seed %d",
		min(nextIndex.Load(), *seedCount), total.EventCount, total.DeliveredCount, total.ConvergenceTime, slowestSeed)
}

func TestReplay(t *testing.T) {
	if *replaySeed < 0 {
		t.Skip("-seed is not set")
	}
	if _, err := RunSchedule(uint64(*replaySeed), os.Stdout); err != nil {
		t.Fatal(err)
	}
}

func TestSeedDeterminesTheTrace(t *testing.T) {
	for seed := range uint64(40) {
		var first, second strings.Builder
		untraced, _ := RunSchedule(seed, nil)
		traced, _ := RunSchedule(seed, &first)
		_, _ = RunSchedule(seed, &second)
		if traced != untraced || first.String() != second.String() {
			t.Errorf("seed %d: results are %+v and %+v, traces have %d and %d bytes", seed, untraced, traced, first.Len(), second.Len())
		}
	}
}

func TestCheckerDetectsDefects(t *testing.T) {
	const maxSeedCount = 5000
	for _, test := range []struct {
		defect   defect
		violated string
	}{
		{confirmsBeforeSync, "sync before vote"},
		{servesStaleTime, "true time"},
		{ignoresFaultBound, "durability"},
	} {
		t.Run(test.violated, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				random := rand.New(rand.NewPCG(seed, 0))
				settings := drawSettings(random)
				settings.defect = test.defect
				_, err := newSimulation(settings, random, nil).runSchedule()
				if violation, isViolation := errors.AsType[*ViolationError](err); isViolation && violation.Property == test.violated {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatalf("none of %d schedules violates %q", maxSeedCount, test.violated)
		})
	}
}

// A retry without a fault is a race between the roles, and costs a timeout in production.
func TestHealthyGroupNeedsNoRetry(t *testing.T) {
	for seed := range uint64(50) {
		s := newSimulation(buildHealthySettings(4+int(seed%4)), rand.New(rand.NewPCG(seed, 0)), nil)
		s.startHosts()
		s.runFor(time.Second)
		countRetries := func() (retryCount uint64) {
			for _, current := range s.hosts {
				counters := current.process.engine.GetCounters()
				retryCount += counters.Retries + counters.Openings + counters.RejectedEntries
			}
			return retryCount
		}
		countAtStart := countRetries()
		s.generateLoad()
		s.runFor(2 * time.Second)
		if retryCount := countRetries() - countAtStart; retryCount != 0 {
			t.Errorf("seed %d: %d retries, reopenings and rejections, expected 0", seed, retryCount)
		}
	}
}
