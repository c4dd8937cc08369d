package harness

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/observer"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// meanFollowerLifetime is the mean time from a start of the follower until it is killed.
const meanFollowerLifetime = 15 * time.Second

// followerDirectoryName is that of its data directory, within the cluster's.
const followerDirectoryName = "follower-data"

// follower is a node that follows all members, whatever their faults.
type follower struct {
	command  process.Command
	process  *process.Process
	observer *observer.Observer
}

// startScenarioFollower starts the one of Scenario.Follower.
func (r *runner) startScenarioFollower() (*follower, error) {
	first := r.members[0]
	return r.startFollower(first, filepath.Join(r.Directory, "follower.log"), []string{
		"--config", os.DevNull, "--roster-file", localcluster.GetRosterPath(r.Directory),
		"--data-dir", filepath.Join(r.Directory, followerDirectoryName), "--token-file", first.getPath(keyfile.TokenName),
	})
}

// startFollower uses the binary and the token of owner. It requires that all members are on this machine.
func (r *runner) startFollower(owner *member, logPath string, flags []string) (*follower, error) {
	port, err := localcluster.FindBasePort(1)
	if err != nil {
		return nil, err
	}
	arguments := append([]string{owner.arguments[0], "node", "--api-listen", formatLoopbackAddress(port)}, flags...)
	for _, m := range r.members {
		arguments = append(arguments, "--follow", "http://"+m.observer.GetAddress()+"="+m.getPath(keyfile.TokenName))
	}
	started := &follower{observer: r.session.NewObserver(history.FollowerMember, formatLoopbackAddress(port), owner.token)}
	started.command = process.Command{
		Arguments: arguments, LogPath: logPath, NodeCount: r.plan.Nodes, HandleCrash: func(state *os.ProcessState) {
			r.session.RecordAnomaly(history.FollowerMember, "the process ended by itself with %q: see %s", state, logPath)
		},
	}
	started.process, err = process.Start(started.command)
	return started, err
}

// runFaults probes the follower, and kills and starts it at random times, until ctx ends.
func (f *follower) runFaults(ctx context.Context, seed uint64) {
	defer startTask(ctx, f.observer.RunFollowerProbes)()
	for random := rand.New(rand.NewPCG(seed, 0)); wait.ForDuration(ctx, time.Duration(random.Int64N(int64(2*meanFollowerLifetime)))); {
		f.process.Kill()
		started, err := process.Start(f.command)
		if err != nil {
			f.observer.RecordAnomaly(history.FollowerMember, "cannot start: %v", err)
			return
		}
		f.process = started
	}
}

// requireCompleteAnswers follows the repair of all faults.
func (f *follower) requireCompleteAnswers(ctx context.Context, timeout time.Duration) {
	limited, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if !wait.ForCondition(limited, pollInterval, func() bool { return f.observer.HasCompleteFollowerAnswers(limited) }) {
		f.observer.RecordAnomaly(history.FollowerMember, "gave no complete answers within timeout %s after the load: %s",
			timeout, f.observer.DescribeProblems(ctx))
	}
}

func (f *follower) shutDown() {
	f.observer.Close()
	f.process.Kill()
}
