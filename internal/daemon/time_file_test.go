package daemon

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ntpserver"
	"github.com/hillcrest-clearing/quorate/internal/timefile"
)

func TestTimeFileFollowsQuorumAndRestart(t *testing.T) {
	members, environment := writeCluster(t), quietEnvironment
	environment.TimeFileMachine = timefile.NewLocalMachine()
	environment.TimeFileMachine.OpenHostClock = func(string) (none timefile.HostClock, _ error) { return none, nil }
	origin := time.Date(2031, 3, 4, 0, 0, 0, 0, time.UTC)
	source, err := ntpserver.Listen("127.0.0.1:0", ntpserver.NewSteadyClock(origin))
	requireNoError(t, err)
	startTask := func(run func(context.Context) error) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- run(ctx) }()
		stop = sync.OnceFunc(func() {
			cancel()
			requireNoError(t, <-result)
		})
		t.Cleanup(stop)
		return stop
	}
	startTask(source.Run)
	members[0].TimeFile = filepath.Join(t.TempDir(), "time")
	stopFunctions := make([]func(), nodeCount)
	startNode := func(index int) {
		members[index].TimeSource = source.GetURL()
		stopFunctions[index] = startTask(func(ctx context.Context) error { return Run(ctx, members[index], environment) })
	}
	for index := range 3 {
		startNode(index)
	}
	var reader *timefile.Reader
	waitUntil(t, "a time file", func() bool {
		reader, err = timefile.OpenReader(members[0].TimeFile, environment.TimeFileMachine)
		return err == nil
	})
	hasTime := func() bool {
		interval, err := reader.GetTime()
		if err == nil && interval.Earliest.ToTime().Sub(origin).Abs() > time.Hour {
			t.Fatalf("interval is %v, expected the source's time after %s", interval, origin)
		}
		return err == nil
	}
	waitUntil(t, "a time", hasTime)

	stopFunctions[2]()
	waitUntil(t, "a refusal without a quorum", func() bool {
		_, err := reader.GetTime()
		return err != nil && strings.Contains(err.Error(), "no confirmed time")
	})
	startNode(2)
	waitUntil(t, "a time with a quorum", hasTime)

	stopFunctions[0]()
	if _, err := reader.GetTime(); !errors.Is(err, timefile.ErrUnavailable) {
		t.Errorf("error after the node's stop is %v, expected a refusal", err)
	}
	startNode(0)
	waitUntil(t, "a time after the restart", hasTime)
}
