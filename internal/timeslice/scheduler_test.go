package timeslice

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// load runs tasks on the simulated clock of a synctest bubble.
type load struct {
	t         *testing.T
	scheduler Scheduler
	ctx       context.Context
	tasks     sync.WaitGroup
	isRunning atomic.Bool
}

func runLoad(t *testing.T, duration time.Duration, start func(*load)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		l := &load{t: t, ctx: ctx}
		start(l)
		l.tasks.Wait()
		if l.scheduler.running != nil || l.scheduler.runningLive != nil || len(l.scheduler.waiting) > 0 {
			t.Errorf("scheduler has %v and %d waiting tasks, expected none", l.scheduler.running, len(l.scheduler.waiting))
		}
	})
}

func (l *load) newTask(class Class, processorCount int, backlog uint64) *Task {
	task := l.scheduler.NewTask(class)
	task.processorCount = processorCount
	task.SetBacklog(backlog)
	return task
}

// startBusyTask returns the time that task has worked. It gives up each wait after waitTimeout, and waits again.
func (l *load) startBusyTask(task *Task, waitTimeout time.Duration) *time.Duration {
	usedTime := new(time.Duration)
	l.tasks.Go(func() {
		defer task.ReleaseSlice()
		for l.ctx.Err() == nil {
			ctx, cancel := context.WithTimeout(l.ctx, waitTimeout)
			err := task.AcquireSlice(ctx)
			if cancel(); err != nil {
				continue
			}
			if l.isRunning.Swap(true) {
				l.t.Error("two tasks hold a slice, expected one")
			}
			time.Sleep(Duration)
			*usedTime += Duration
			l.isRunning.Store(false)
		}
	})
	return usedTime
}

func TestAllTasksTogetherUseAQuarterOfTheProcessors(t *testing.T) {
	for processorCount, expected := range map[int]time.Duration{1: 250, 2: 500, 4: 1000, 32: 1000} {
		var usedTimes []*time.Duration
		runLoad(t, time.Second, func(l *load) {
			for index := range 30 {
				usedTimes = append(usedTimes, l.startBusyTask(l.newTask(Class(index%3), processorCount, 0), time.Hour))
			}
		})
		var sum time.Duration
		for _, usedTime := range usedTimes {
			sum += *usedTime
		}
		if (sum - expected*time.Millisecond).Abs() > burst+Duration {
			t.Errorf("tasks used %s of a second on %d processors, expected %d ms", sum, processorCount, expected)
		}
	}
}

func TestNoReplayStarvesEvenIfItRenewsItsWait(t *testing.T) {
	var usedTimes []*time.Duration
	runLoad(t, 2*time.Second, func(l *load) {
		for backlog := range uint64(200) {
			usedTimes = append(usedTimes, l.startBusyTask(l.newTask(Stream, 4, backlog), 50*time.Millisecond))
		}
	})
	for backlog, usedTime := range usedTimes {
		if *usedTime < 3*Duration {
			t.Fatalf("the task with backlog %d used %s, expected at least %s", backlog, *usedTime, 3*Duration)
		}
	}
}

func TestShortReadsPassReplaysAndExports(t *testing.T) {
	for _, class := range []Class{Peer, Request, Stream} {
		runLoad(t, time.Second, func(l *load) {
			for range 100 {
				l.startBusyTask(l.newTask(Stream, 4, 1000), time.Hour)
			}
			l.startBusyTask(l.newTask(Request, 4, 0), time.Hour)
			for range 20 {
				time.Sleep(10 * Duration)
				task, startedAt := l.newTask(class, 4, 0), time.Now()
				if err := task.AcquireSlice(l.ctx); err != nil || time.Since(startedAt) > time.Duration(classCount)*Duration {
					l.t.Errorf("class %d waited %s with error %v, expected at most 4 slices", class, time.Since(startedAt), err)
				}
				task.ReleaseSlice()
			}
		})
	}
}

func TestWaitEndsWithItsContext(t *testing.T) {
	runLoad(t, time.Second, func(l *load) {
		holder := l.newTask(Request, 4, 0)
		defer holder.ReleaseSlice()
		holderErr, waiterErr := holder.AcquireSlice(l.ctx), l.newTask(Request, 4, 0).AcquireSlice(l.ctx)
		if holderErr != nil || !errors.Is(waiterErr, context.DeadlineExceeded) {
			l.t.Errorf("errors are %v and %v, expected none and %v", holderErr, waiterErr, context.DeadlineExceeded)
		}
	})
}

func TestLiveStreamPassesAStalledSlice(t *testing.T) {
	runLoad(t, time.Second, func(l *load) {
		holder, live := l.newTask(Request, 4, 0), l.newTask(Stream, 4, 0)
		defer holder.ReleaseSlice()
		live.MarkLive()
		if err := errors.Join(holder.AcquireSlice(l.ctx), live.AcquireSlice(l.ctx)); err != nil {
			l.t.Errorf("error is %v, expected both tasks to hold a slice", err)
		}
		live.ReleaseSlice()
		live.SetBacklog(1)
		if err := live.AcquireSlice(l.ctx); !errors.Is(err, context.DeadlineExceeded) {
			l.t.Errorf("error with a backlog is %v, expected %v", err, context.DeadlineExceeded)
		}
	})
}

func TestLiveStreamsStayWithinTheLimitAndLeaveOthersTheirPart(t *testing.T) {
	for processorCount, limit := range map[int]time.Duration{1: 250 * time.Millisecond, 4: time.Second} {
		var liveCount atomic.Int64
		var peerTime *time.Duration
		runLoad(t, time.Second, func(l *load) {
			peerTime = l.startBusyTask(l.newTask(Peer, processorCount, 0), time.Hour)
			for range 100 {
				l.tasks.Go(func() {
					task := l.newTask(Stream, processorCount, 0)
					for task.MarkLive(); l.ctx.Err() == nil && task.AcquireSlice(l.ctx) == nil; task.ReleaseSlice() {
						time.Sleep(Duration)
						liveCount.Add(1)
					}
				})
			}
		})
		if sum := *peerTime + time.Duration(liveCount.Load())*Duration; sum > limit+2*burst || *peerTime < limit/5 {
			t.Errorf("on %d processors all tasks used %s and the peer %s, expected at most %s and at least a fifth of that",
				processorCount, sum, *peerTime, limit)
		}
	}
}

func TestStalledRemoteReadsPassOnTheirSlicesUpToALimit(t *testing.T) {
	runLoad(t, time.Hour, func(l *load) {
		for range 2 { // The second pass shows that released tasks no longer count.
			ctx, cancel := context.WithTimeout(l.ctx, time.Minute)
			var holders []*Task
			for task := l.newTask(Stream, 4, 1); task.AcquireSlice(ctx) == nil; task = l.newTask(Stream, 4, 1) {
				holders = append(holders, task)
				l.scheduler.BeginRemoteRead()
			}
			if cancel(); len(holders) != maxExpiredCount+1 {
				l.t.Errorf("%d tasks have begun a read, expected %d", len(holders), maxExpiredCount+1)
			}
			for _, task := range holders {
				task.ReleaseSlice()
			}
		}
	})
}
