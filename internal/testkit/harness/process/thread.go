package process

import (
	"errors"
	"os"
	"runtime"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	harnessNiceValue = -10
	// spawnThreadCount processes start at once.
	// One at a time, the first nodes of a large group would delay the rest by a minute.
	spawnThreadCount = 64
)

// isSpawnThread has the ids of those threads. It is complete when getSpawnQueue returns.
var isSpawnThread = map[int]bool{}

// getSpawnQueue returns the queue of threads that never end. The kernel sends Pdeathsig
// when the thread that started a child ends, and a child inherits that thread's priority.
var getSpawnQueue = sync.OnceValue(func() chan<- func() {
	functions := make(chan func())
	threadIDs := make(chan int)
	for range spawnThreadCount {
		go func() {
			runtime.LockOSThread()
			threadIDs <- unix.Gettid()
			for function := range functions {
				function()
			}
		}()
		isSpawnThread[<-threadIDs] = true
	}
	return functions
})

func runOnSpawnThread(function func() error) error {
	result := make(chan error)
	getSpawnQueue() <- func() { result <- function() }
	return <-result
}

// RaisePriority lets the harness run ahead of the nodes that it starts, so that a busy
// machine delays neither its sends nor its timestamps. It needs CAP_SYS_NICE.
func RaisePriority() error {
	return runOnSpawnThread(func() error {
		threads, err := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			if !isSpawnThread[thread.PID] {
				err = errors.Join(err, unix.Setpriority(unix.PRIO_PROCESS, thread.PID, harnessNiceValue))
			}
		}
		return err
	})
}
