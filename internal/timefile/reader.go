package timefile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
)

// ErrUnavailable is wrapped by each refusal of a Reader.
var ErrUnavailable = errors.New("no trusted time")

var (
	errNoWriter  = errors.New("the node is not running")
	errNoTime    = errors.New("the node has no confirmed time: `quorate status` gives the cause")
	errSuspended = errors.New("the host was suspended after the node's last record")
	errFrozen    = errors.New("the counter and host_clock_device disagree on the age of the node's last record: " +
		"this machine has been frozen, or one of them is outside max_drift_ppm")
	errExpired = errors.New("the node's last record has expired")
)

// Reader computes the time from a writer's records. It is safe for concurrent use.
type Reader struct {
	path    string
	machine *Machine
	current atomic.Pointer[openedFile]
}

// openedFile is the file of one writer.
type openedFile struct {
	*mapping
	drift         clock.Drift
	readInstant   func() counter.Instant
	readHostClock HostClock
}

// OpenReader opens the file at path. The garbage collector releases it once the reader is unreachable.
func OpenReader(path string, machine *Machine) (*Reader, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	reader := &Reader{path: path, machine: machine}
	opened, err := reader.openFile()
	if err != nil {
		return nil, err
	}
	reader.current.Store(opened)
	return reader, nil
}

func (r *Reader) openFile() (*openedFile, error) {
	file, err := os.OpenFile(r.path, os.O_RDONLY|unix.O_NONBLOCK, 0) // The open of a FIFO would block.
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, statError := file.Stat()
	fileHeader, headerError := readHeader(file)
	bootDigest, bootError := r.machine.computeBootDigest()
	switch err := errors.Join(statError, headerError, bootError); {
	case err != nil:
		return nil, err
	case fileHeader.version != formatVersion || info.Size() != int64(fileSize):
		return nil, fmt.Errorf("%s has format version %d and %d bytes, expected version %d and %d bytes",
			r.path, fileHeader.version, info.Size(), formatVersion, fileSize)
	case fileHeader.bootDigest != bootDigest:
		return nil, r.wrapRefusal(errors.New("the file is from another boot, machine or time namespace"))
	}
	opened := &openedFile{drift: fileHeader.drift, readInstant: r.machine.ReadInstant}
	if opened.readHostClock, err = r.machine.OpenHostClock(string(bytes.TrimRight(fileHeader.hostClockPath[:], "\x00"))); err != nil {
		return nil, r.wrapRefusal(err)
	}
	opened.mapping, err = mapFile(file, info, unix.PROT_READ)
	return opened, err
}

func (r *Reader) wrapRefusal(cause error) error {
	if errors.Is(cause, ErrUnavailable) {
		return cause
	}
	return fmt.Errorf("%s: %w: %w", r.path, ErrUnavailable, cause)
}

// GetTime returns an interval that contains the true time at some instant during the call.
func (r *Reader) GetTime() (evidence.Interval, error) {
	opened := r.current.Load()
	interval, err := opened.computeInterval()
	if err == nil {
		return interval, nil
	}
	if info, statError := os.Stat(r.path); statError == nil && !os.SameFile(info, opened.info) {
		var next *openedFile
		if next, err = r.openFile(); err == nil {
			r.current.CompareAndSwap(opened, next)
			interval, err = next.computeInterval()
		}
	}
	if err != nil {
		return evidence.Interval{}, r.wrapRefusal(err)
	}
	return interval, nil
}

// WaitUntilAfter returns nil once the true time is after instant.
func (r *Reader) WaitUntilAfter(ctx context.Context, instant evidence.Time) error {
	for {
		now, err := r.GetTime()
		if err != nil || now.Earliest > instant {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Duration(instant - now.Earliest)):
		}
	}
}

// computeInterval carries the record forward on the counter and on the host clock. It covers both
// results, so it is correct if either clock has kept its rate: also after a freeze too short for errFrozen.
func (f *openedFile) computeInterval() (evidence.Interval, error) {
	var last record
	if err := f.loadCurrentRecord(&last); err != nil {
		return evidence.Interval{}, err
	}
	estimate, now := clock.NewEstimate(last.interval, last.before.Raw, last.rawAfter), f.readInstant()
	interval := estimate.Project(now.Raw, f.drift)
	if f.readHostClock != nil {
		hostClock, err := f.readHostClock()
		if err != nil {
			return evidence.Interval{}, err
		}
		now = f.readInstant()
		interval.Latest = estimate.Project(now.Raw, f.drift).Latest
		other := clock.NewEstimate(last.interval, last.hostClockBefore, last.hostClockAfter).Project(hostClock, f.drift)
		if !interval.Overlaps(other) {
			return evidence.Interval{}, errFrozen
		}
		interval = evidence.Interval{Earliest: min(interval.Earliest, other.Earliest), Latest: max(interval.Latest, other.Latest)}
	}
	switch {
	case !now.IsComparableWith(last.before):
		return evidence.Interval{}, errSuspended
	case interval.Latest > last.expiry:
		return evidence.Interval{}, errExpired
	}
	return interval, nil
}

// loadCurrentRecord returns an error unless the writer runs and has time.
func (m *mapping) loadCurrentRecord(result *record) (err error) {
	panicsOnFault := debug.SetPanicOnFault(true)
	defer func() {
		if debug.SetPanicOnFault(panicsOnFault); isFault(recover()) {
			err = errTruncated
		}
	}()
	if m.content.loadRecord(result); !m.content.hasOwner() {
		err = errNoWriter
	} else if result.expiry == 0 {
		err = errNoTime
	}
	runtime.KeepAlive(m)
	return err
}
