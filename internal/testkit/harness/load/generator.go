package load

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// maxConcurrentRequests bounds the open connections during a stall. Later requests
// wait, and their latency still runs from Request.Scheduled.
const maxConcurrentRequests = 8192

// Target is the system under test.
type Target interface {
	// Publish sends request to the node of sender and returns once it has the outcome.
	// Calls are concurrent.
	Publish(ctx context.Context, sender int, request Request)
}

// Generator applies a schedule to a target.
type Generator struct {
	Clock    timeline.Clock
	Schedule []Request
	Senders  *Senders
	Target   Target
}

// Run starts the load at the instant start. It sends each request when it is due,
// whatever became of the earlier ones, and returns once all have an outcome.
func (g *Generator) Run(ctx context.Context, start time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // on failure, sleeps are 50 µs longer
	var requests sync.WaitGroup
	defer requests.Wait()
	semaphore := make(chan struct{}, maxConcurrentRequests)
	for _, request := range g.Schedule {
		if err := timeline.SleepUntil(ctx, g.Clock, start+request.Scheduled); err != nil {
			return err
		}
		semaphore <- struct{}{}
		sender, found := g.Senders.SelectSender(request)
		requests.Go(func() {
			if found {
				g.Target.Publish(ctx, sender, request)
			}
			<-semaphore
		})
	}
	return nil
}
