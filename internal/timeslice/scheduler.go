// Package timeslice bounds the processor time, the disk reads and the working memory of all reading on a node.
//
// Go has no goroutine priorities, so reads are scheduled cooperatively: a Task works only during a time
// slice, and one slice runs at a time, plus one of a live stream. Voting, time rounds and publishing take no slice.
package timeslice

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

const (
	// Duration is the time after which a task yields its slice. The step in progress may overrun it.
	Duration = time.Millisecond
	// processorDivisor limits all slices together to a quarter of GOMAXPROCS, and so to at most one processor.
	processorDivisor = 4
	// burst is the debt of the token bucket that causes no wait. It exceeds the resolution of the runtime's timers.
	burst = 2 * processorDivisor * Duration
	// liveBurst is the burst of live slices, which get one class's part.
	liveBurst = burst * time.Duration(classCount)
	// maxSliceCost bounds the charge for one slice, which a pause of the process can stretch without limit.
	maxSliceCost = 100 * Duration
	// maxExpiredCount bounds the tasks that wait for remote reads beside the running one, and so their memory.
	maxExpiredCount = 64
)

// Class is a kind of read. The classes that have waiting tasks get equal parts of the time.
type Class int

// The classes. Within one, the task with the lowest rank runs first.
const (
	// Peer is a reply to a member that catches up.
	Peer Class = iota
	// Request is a read with an end. Its rank is the time that it has used, so short ones pass long ones.
	Request
	// Stream is a subscription. Its rank is its backlog, so live ones pass replays.
	Stream
	// oldest is the part of the task that has waited longest, whatever its class and rank. It prevents starvation.
	oldest
	classCount
)

// Scheduler grants time slices. The zero value is ready for use. It is safe for concurrent use.
type Scheduler struct {
	mutex sync.Mutex
	// running is nil only if waiting is empty. Its slice is charged to runningClass.
	running      *Task
	runningClass Class
	waiting      []*Task
	// grantCount identifies the slice of running. expiredCount counts the tasks with isExpired.
	grantCount   uint64
	expiredCount int
	// runningLive holds the second slice, so that live streams need not wait for a task that the
	// disk or the operating system has stalled. Beyond liveBucket they share the first slice.
	runningLive *Task
	liveBucket  ratelimit.Bucket
	// usedTimes is indexed by class. A class without waiting tasks accumulates no credit.
	usedTimes  [classCount]time.Duration
	lastTicket uint64
	// bucket limits the sum of all slices. Its counter starts at startedAt, the first wait.
	bucket    ratelimit.Bucket
	startedAt time.Time
}

// NewTask returns a task that holds no slice.
func (s *Scheduler) NewTask(class Class) *Task {
	return &Task{scheduler: s, class: class, processorCount: runtime.GOMAXPROCS(0), granted: make(chan time.Duration, 1)}
}

func (s *Scheduler) enqueueTask(task *Task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastTicket == 0 {
		s.startedAt = time.Now()
	}
	if task.ticket == 0 {
		s.lastTicket++
		task.ticket = s.lastTicket
	}
	s.waiting = append(s.waiting, task)
	s.grantSlices()
}

// BeginRemoteRead precedes a read that can stall while the local disk works, such as one of a bucket. Call end after it.
// If the read and the running slice last for maxSliceCost, that slice expires, so that other tasks need not wait for the read.
func (s *Scheduler) BeginRemoteRead() (end func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	grantCount := s.grantCount
	timer := time.AfterFunc(maxSliceCost, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if task := s.running; task != nil && s.grantCount == grantCount && s.expiredCount < maxExpiredCount {
			task.isExpired = true
			s.expiredCount++
			s.endSlice(task, maxSliceCost)
		}
	})
	return func() { timer.Stop() }
}

// removeTask ends the wait or the slice of task, which has cost cost.
func (s *Scheduler) removeTask(task *Task, cost time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-task.granted: // The task gave up at the moment of its grant.
	default:
	}
	switch {
	case task.isExpired:
		task.isExpired = false
		s.expiredCount--
	case s.running == task || s.runningLive == task:
		s.endSlice(task, cost)
	default:
		s.waiting = slices.DeleteFunc(s.waiting, func(waiting *Task) bool { return waiting == task })
	}
}

// endSlice charges cost for the slice of task, which is running or runningLive, and grants the next.
func (s *Scheduler) endSlice(task *Task, cost time.Duration) {
	now, scaledCost := time.Since(s.startedAt), cost*processorDivisor/time.Duration(min(task.processorCount, processorDivisor))
	s.bucket.Charge(now, scaledCost)
	if s.running == task {
		s.usedTimes[s.runningClass] += cost
		s.running = nil
	} else {
		s.liveBucket.Charge(now, scaledCost*time.Duration(classCount))
		s.runningLive = nil
	}
	s.grantSlices()
}

func (s *Scheduler) grantSlices() {
	if s.runningLive == nil && s.liveBucket.GetDelay(time.Since(s.startedAt), liveBurst) == 0 {
		if index := slices.IndexFunc(s.waiting, func(task *Task) bool { return task.isLive }); index >= 0 {
			s.runningLive = s.waiting[index]
			s.waiting = slices.Delete(s.waiting, index, index+1)
			s.runningLive.granted <- 0
		}
	}
	if s.running == nil && len(s.waiting) > 0 {
		s.grantSlice()
	}
}

// grantSlice starts the first task of the class that has used the least time. waiting must not be empty.
func (s *Scheduler) grantSlice() {
	var firstTasks [classCount]*Task
	for _, task := range s.waiting {
		first := firstTasks[task.class]
		if first == nil || task.rank < first.rank || task.rank == first.rank && task.ticket < first.ticket {
			firstTasks[task.class] = task
		}
		if first := firstTasks[oldest]; first == nil || task.ticket < first.ticket {
			firstTasks[oldest] = task
		}
	}
	selected := oldest
	for class, first := range firstTasks {
		if first != nil && s.usedTimes[class] < s.usedTimes[selected] {
			selected = Class(class)
		}
	}
	for class := range s.usedTimes {
		s.usedTimes[class] = max(s.usedTimes[class], s.usedTimes[selected])
	}
	s.running, s.runningClass = firstTasks[selected], selected
	s.grantCount++
	index := slices.Index(s.waiting, s.running)
	s.waiting = slices.Delete(s.waiting, index, index+1)
	s.running.granted <- s.bucket.GetDelay(time.Since(s.startedAt), burst)
}
