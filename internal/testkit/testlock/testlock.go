// Package testlock keeps tests of different packages, which `go test` runs at the same time, from sharing a few processors.
package testlock

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"syscall"
	"time"
)

// maxSerializedCount is the largest number of processors at which the callers of AcquireProcessors take turns.
const maxSerializedCount = 4

// AcquireProcessors waits for the other callers in this process group, which is that of the go command.
// The end of the process also releases the lock.
func AcquireProcessors() (release func()) {
	if runtime.GOMAXPROCS(0) > maxSerializedCount {
		return func() {}
	}
	for ; ; time.Sleep(100 * time.Millisecond) {
		lock, err := net.Listen("unix", fmt.Sprint("@quorate-test-processors-", syscall.Getpgrp()))
		if err == nil {
			return func() { lock.Close() }
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			panic(fmt.Errorf("lock the processors: %w", err))
		}
	}
}
