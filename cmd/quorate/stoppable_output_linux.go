package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// cancelPollInterval is the period in which a blocked write checks its context.
const cancelPollInterval = 100 * time.Millisecond

var errReaderStalled = fmt.Errorf("the reader of standard output has read nothing for %v since the signal", readerTimeout)

// stoppableOutput writes to a pipe or socket. Once ctx has ended, a write that makes no progress for readerTimeout fails.
type stoppableOutput struct {
	ctx  context.Context
	file *os.File
	// isStalled makes all later writes fail at once.
	isStalled bool
}

// newStoppableOutput returns output itself unless that is a pipe or a socket.
func newStoppableOutput(ctx context.Context, output io.Writer) io.Writer {
	if !hasFileType(output, os.ModeNamedPipe|os.ModeSocket) {
		return output
	}
	return &stoppableOutput{ctx: ctx, file: output.(*os.File)}
}

// Write sends pieces of pipeBufferSize, which do not block after poll(2) has reported POLLOUT.
func (o *stoppableOutput) Write(data []byte) (writtenSize int, err error) {
	for piece := range slices.Chunk(data, pipeBufferSize) {
		if err := o.waitUntilWritable(); err != nil {
			return writtenSize, err
		}
		size, err := o.file.Write(piece)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// waitUntilWritable also returns nil if the reader has closed its end, which the write then reports.
func (o *stoppableOutput) waitUntilWritable() error {
	descriptors := []unix.PollFd{{Fd: int32(o.file.Fd()), Events: unix.POLLOUT}}
	for startTime := time.Now(); !o.isStalled; o.isStalled = time.Since(startTime) >= readerTimeout {
		if count, err := unix.Poll(descriptors, int(cancelPollInterval.Milliseconds())); count > 0 {
			return nil
		} else if err != nil && !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("poll %s: %w", o.file.Name(), err)
		}
		if o.ctx.Err() == nil {
			startTime = time.Now()
		}
	}
	return errReaderStalled
}
