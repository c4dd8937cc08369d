package timekeeper

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// startProcess runs the only member of a group, with its state in the file at statePath.
func startProcess(t *testing.T, host *testHost, statePath string) (keeper *Keeper, stopProcess func()) {
	t.Helper()
	config := newTestConfig(t, testroster.NewGroup(1), 0, host)
	config.Send, config.StatePath = func(int, []byte) bool { return false }, statePath
	keeper = New(config)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { _ = keeper.Run(ctx) })
	t.Cleanup(group.Wait)
	return keeper, func() { cancel(); group.Wait() }
}

func waitForTime(t *testing.T, keeper *Keeper) {
	t.Helper()
	waitUntil(t, "the node serves time", func() bool { return checkTime(t, keeper) })
}

// storeTimeWithOffset returns the state file of a process whose source was ahead by offset.
func storeTimeWithOffset(t *testing.T, offset time.Duration) (statePath string) {
	t.Helper()
	host, statePath := &testHost{Counter: hostCounter}, filepath.Join(t.TempDir(), StateFileName)
	host.sourceOffset.Store(int64(offset))
	keeper, stopProcess := startProcess(t, host, statePath)
	defer stopProcess()
	waitUntil(t, "the node serves time", func() bool { return keeper.GetStatus().Err == nil })
	return statePath
}

// copyStateFile returns the file that a crash would leave now.
func copyStateFile(t *testing.T, statePath string) string {
	t.Helper()
	copyPath := filepath.Join(t.TempDir(), StateFileName)
	data, err := os.ReadFile(statePath)
	if err := errors.Join(err, os.WriteFile(copyPath, data, 0o600)); err != nil {
		t.Fatal(err)
	}
	return copyPath
}

func TestRefusalOutlastsRestartsUntilReset(t *testing.T) {
	statePath := storeTimeWithOffset(t, -time.Hour)
	for restartCount := 1; ; restartCount++ {
		host := &testHost{Counter: counter.NewRaw()}
		keeper, stopProcess := startProcess(t, host, statePath)
		waitUntil(t, "the source is polled 10 times", func() bool {
			if answer, err := keeper.GetTime(); err == nil {
				t.Fatalf("the node serves %v after %d restarts, expected a refusal", answer.Interval, restartCount)
			}
			return host.pollCount.Load() >= 10
		})
		if restartCount == 2 {
			if err := keeper.ResetTime(); err != nil {
				t.Fatal(err)
			}
			restarted, _ := startProcess(t, host, copyStateFile(t, statePath))
			waitForTime(t, keeper)
			waitForTime(t, restarted)
			return
		}
		stopProcess()
	}
}

// rebootedCounter has another origin than the raw clock.
type rebootedCounter struct{ counter.Counter }

func (c rebootedCounter) Read() time.Duration { return c.Counter.Read() + time.Hour }

func TestStoredTimeDoesNotApplyToAnotherCounter(t *testing.T) {
	keeper, _ := startProcess(t, &testHost{Counter: rebootedCounter{hostCounter}}, storeTimeWithOffset(t, 0))
	waitForTime(t, keeper)
	if faultCount := keeper.GetStatus().CounterFaults; faultCount != 0 {
		t.Errorf("CounterFaults is %d, expected 0", faultCount)
	}
}

func TestDamagedStateIsNotLoaded(t *testing.T) {
	config := newTestConfig(t, testroster.NewGroup(1), 0, &testHost{Counter: hostCounter})
	config.StatePath = storeTimeWithOffset(t, 0)
	keeper := New(config)
	intact, err := os.ReadFile(config.StatePath)
	if err := errors.Join(err, keeper.loadState()); err != nil {
		t.Fatal(err)
	}
	for index := range intact {
		altered := append([]byte(nil), intact...)
		altered[index] ^= 1
		for _, damaged := range [][]byte{intact[:index], altered} {
			if err := os.WriteFile(config.StatePath, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if keeper.loadState() == nil {
				t.Fatalf("a file of %d bytes with damage at offset %d was loaded, expected an error", len(damaged), index)
			}
		}
	}
}

func TestResetFailsUnlessItIsDurable(t *testing.T) {
	host, directory := &testHost{Counter: hostCounter}, filepath.Join(t.TempDir(), "removed")
	keeper, stopProcess := startProcess(t, host, filepath.Join(directory, StateFileName))
	if err := keeper.ResetTime(); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("error without a data directory is %v, expected %v", err, os.ErrNotExist)
	}
	stopProcess()
	New(keeper.config).InheritState(keeper)
	if err := keeper.ResetTime(); !errors.Is(err, errEpochChanged) {
		t.Errorf("error in a past epoch is %v, expected %v", err, errEpochChanged)
	}
}
