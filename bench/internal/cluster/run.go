package cluster

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	pollInterval   = 100 * time.Millisecond
	startupTimeout = 2 * time.Minute
	// deliveryTimeout runs from the end of the load. A bulletin that takes longer is lost.
	deliveryTimeout = time.Minute
)

// Workload is what every system of a comparison runs.
type Workload struct {
	NodeCount int
	// AbsentCount nodes are killed when the load starts. The others offer the whole Rate.
	AbsentCount int
	// Rate is in bulletins a second.
	Rate     float64
	Duration time.Duration
	Seed     uint64
}

// Result is the outcome of one run.
type Result struct {
	// Latency runs from the scheduled send to durable delivery at the slowest live node.
	Latency        load.Distribution
	WorstSenderP99 load.Latency
	// FailedCount counts the refused and the lost bulletins, whose latency is infinite.
	FailedCount int
	// These are sums over all nodes.
	MessagesPerBulletin, BytesPerBulletin, CoreCount float64
	// Violations describes the wrong answers.
	Violations []string
}

// System is a protocol that RunNode serves.
type System struct {
	// NodeCommand calls RunNode with the NodeConfig in one further argument, as JSON.
	NodeCommand []string
	Settings    []string
	// HasTotalOrder requires one delivery order across all senders.
	HasTotalOrder bool
}

// runner is one run of a System.
type runner struct {
	Workload
	clock timeline.Clock
	// members is indexed by node. liveMembers omits the absent nodes.
	members, liveMembers []*member
	// publishes is indexed by id-1.
	publishes     []publish
	acceptedCount atomic.Int64
}

// Run starts a cluster in directory, applies workload, and checks every delivery.
func (s System) Run(ctx context.Context, workload Workload, directory string) (Result, error) {
	basePort, err := localcluster.FindBasePort(workload.NodeCount)
	if err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(watchDiskSpace(ctx, directory)) }()
	r := &runner{Workload: workload, clock: timeline.NewLocalClock(0)}
	for index := range workload.NodeCount {
		started, err := startMember(s.NodeCommand, NodeConfig{
			Index: index, NodeCount: workload.NodeCount, BasePort: basePort, Settings: s.Settings,
			Directory: filepath.Join(directory, localcluster.FormatMemberName(index)),
		}, cancel)
		if err != nil {
			return Result{}, err
		}
		defer started.process.Kill()
		context.AfterFunc(ctx, started.process.Kill) // all at once, since a node may be filling the disk
		r.members = append(r.members, started)
	}
	defer cancel(nil) // before the kills above, which wait for one node at a time
	result, err := r.measureCluster(ctx, s.HasTotalOrder)
	if ctx.Err() != nil {
		return Result{}, context.Cause(ctx)
	}
	return result, err
}

// watchDiskSpace returns an error once ctx ends or half of the free space of directory is used.
// CometBFT logs every block part that it receives, which is gigabytes a node while rounds fail.
func watchDiskSpace(ctx context.Context, directory string) error {
	var initial, current unix.Statfs_t
	if err := unix.Statfs(directory, &initial); err != nil {
		return fmt.Errorf("read the free space of %s: %w", directory, err)
	}
	if wait.ForCondition(ctx, pollInterval, func() bool {
		return unix.Statfs(directory, &current) == nil && current.Bavail < initial.Bavail/2
	}) {
		return fmt.Errorf("half of the %d MiB that were free in %s are used: set TMPDIR to a larger disk",
			int64(initial.Bavail)*initial.Bsize>>20, directory)
	}
	return ctx.Err()
}

func (r *runner) measureCluster(ctx context.Context, hasTotalOrder bool) (Result, error) {
	if err := r.connectMembers(ctx); err != nil {
		return Result{}, err
	}
	senders := r.killAbsentMembers()
	schedule := load.BuildSchedule(r.Seed, []load.Shape{{To: r.Duration, Rate: r.Rate}})
	r.publishes = make([]publish, len(schedule))
	startUsage, err := r.readUsage(ctx)
	if err != nil {
		return Result{}, err
	}
	loadStart := r.clock.GetNow().End
	loadContext, cancel := context.WithTimeout(ctx, r.Duration+deliveryTimeout)
	defer cancel()
	generator := load.Generator{Clock: r.clock, Schedule: schedule, Senders: senders, Target: r}
	if err := generator.Run(loadContext, loadStart); err != nil {
		return Result{}, fmt.Errorf("send the load: %w", err)
	}
	wait.ForCondition(loadContext, pollInterval/10, func() bool {
		return !slices.ContainsFunc(r.liveMembers, func(m *member) bool { return int64(len(m.getReceipts())) < r.acceptedCount.Load() })
	})
	elapsed := r.clock.GetNow().End - loadStart
	endUsage, err := r.readUsage(ctx)
	if err != nil {
		return Result{}, err
	}
	recorded := history{publishes: r.publishes, receipts: map[int][]receipt{}, loadStart: loadStart, hasTotalOrder: hasTotalOrder}
	for _, m := range r.liveMembers {
		recorded.receipts[m.config.Index] = m.getReceipts()
	}
	result, bulletinCount := recorded.computeResult(), float64(max(1, r.acceptedCount.Load()))
	result.MessagesPerBulletin = float64(endUsage.sentMessageCount-startUsage.sentMessageCount) / bulletinCount
	result.BytesPerBulletin = float64(endUsage.sentBytes-startUsage.sentBytes) / bulletinCount
	result.CoreCount = float64(endUsage.cpuTime-startUsage.cpuTime) / float64(elapsed)
	return result, nil
}

// connectMembers waits until every node is ready, and subscribes to its receipts until ctx ends.
func (r *runner) connectMembers(ctx context.Context) error {
	startupContext, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	for _, m := range r.members {
		isReady := wait.ForCondition(startupContext, pollInterval, func() bool {
			status, err := m.getStatus(startupContext)
			return err == nil && status.IsReady
		})
		if !isReady {
			return fmt.Errorf("node %d was not ready within %s", m.config.Index, startupTimeout)
		}
		stream, err := m.sendRequest(ctx, http.MethodGet, "/receipts", nil)
		if err != nil {
			return err
		}
		go m.recordReceipts(stream, r.clock)
	}
	return nil
}

// killAbsentMembers draws the absent nodes from the seed, and returns the other nodes as senders.
func (r *runner) killAbsentMembers() *load.Senders {
	absent := rand.New(rand.NewPCG(r.Seed, 0)).Perm(r.NodeCount)[:r.AbsentCount]
	var kills sync.WaitGroup
	for index, m := range r.members {
		if slices.Contains(absent, index) {
			kills.Go(m.process.Kill)
		} else {
			r.liveMembers = append(r.liveMembers, m)
		}
	}
	kills.Wait()
	senders := load.NewSenders(r.Seed, r.NodeCount, load.ReferenceSkew)
	senders.SetAvailable(0, func(index int) bool { return !slices.Contains(absent, index) })
	return senders
}

// Publish implements load.Target.
func (r *runner) Publish(ctx context.Context, sender int, request load.Request) {
	bulletin := load.AppendBody(binary.BigEndian.AppendUint64(nil, request.FirstID), r.Seed, request.FirstID, request.BodySize)
	isAccepted := r.members[sender].publishBulletin(ctx, bulletin) == nil
	r.publishes[request.FirstID-1] = publish{
		sender: sender, scheduled: request.Scheduled, checksum: crc32.Checksum(bulletin, checksumTable), isAccepted: isAccepted,
	}
	if isAccepted {
		r.acceptedCount.Add(1)
	}
}

// usage holds cumulative counters, summed over the live nodes.
type usage struct {
	cpuTime                     time.Duration
	sentMessageCount, sentBytes uint64
}

func (r *runner) readUsage(ctx context.Context) (total usage, err error) {
	for _, m := range r.liveMembers {
		status, err := m.getStatus(ctx)
		if err != nil {
			return total, err
		}
		cpuTime, _, err := process.ReadUsage(m.process.GetID())
		if err != nil {
			return total, err
		}
		total = usage{total.cpuTime + cpuTime, total.sentMessageCount + status.SentMessageCount, total.sentBytes + status.SentBytes}
	}
	return total, nil
}
