// Package timefile publishes a node's time bounds in shared memory, and reads them in other processes of its machine.
package timefile

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
)

const (
	formatName    = "quorate-time"
	formatVersion = 1
	fileSize      = int(unsafe.Sizeof(layout{}))
)

// header is immutable: each writer creates its own file.
type header struct {
	name    [len(formatName)]byte
	version uint32
	// bootDigest is the SHA-256 of the writer's Machine.DescribeBoot.
	bootDigest [32]byte
	drift      clock.Drift
	// hostClockPath is host_clock_device, padded with zeros.
	hostClockPath [268]byte
}

// layout is the content of the file, in the machine's byte order.
//
// Invariant: slots[sequence%2] is the current record. The writer changes only the other slot, and then increments sequence.
// So a copy is consistent if sequence is the same before and after it, and a stopped writer blocks no reader.
type layout struct {
	header
	// owner is a robust futex. It has a thread id while the writer runs.
	owner    atomic.Uint32
	_        uint32
	sequence atomic.Uint64
	slots    [2]slot
}

type slot struct {
	earliest, latest, expiry        atomic.Int64
	rawBefore, rawAfter, bootOffset atomic.Int64
	hostClockBefore, hostClockAfter atomic.Int64
}

// record says that interval contained the true time at an instant between two values of each clock.
type record struct {
	interval evidence.Interval
	// expiry bounds the Latest of a result. It is 0 if the node has no time.
	expiry                          evidence.Time
	before                          counter.Instant
	rawAfter                        time.Duration
	hostClockBefore, hostClockAfter time.Duration
}

func (l *layout) storeRecord(r *record) {
	next := &l.slots[(l.sequence.Load()+1)%2]
	next.earliest.Store(int64(r.interval.Earliest))
	next.latest.Store(int64(r.interval.Latest))
	next.expiry.Store(int64(r.expiry))
	next.rawBefore.Store(int64(r.before.Raw))
	next.rawAfter.Store(int64(r.rawAfter))
	next.bootOffset.Store(int64(r.before.BootOffset))
	next.hostClockBefore.Store(int64(r.hostClockBefore))
	next.hostClockAfter.Store(int64(r.hostClockAfter))
	l.sequence.Add(1)
}

func (l *layout) loadRecord(r *record) {
	for {
		sequence := l.sequence.Load()
		current := &l.slots[sequence%2]
		r.interval = evidence.Interval{Earliest: evidence.Time(current.earliest.Load()), Latest: evidence.Time(current.latest.Load())}
		r.expiry = evidence.Time(current.expiry.Load())
		r.before = counter.Instant{Raw: time.Duration(current.rawBefore.Load()), BootOffset: time.Duration(current.bootOffset.Load())}
		r.rawAfter = time.Duration(current.rawAfter.Load())
		r.hostClockBefore, r.hostClockAfter = time.Duration(current.hostClockBefore.Load()), time.Duration(current.hostClockAfter.Load())
		if l.sequence.Load() == sequence {
			return
		}
	}
}

// mapping is a mapped file. Its memory is valid while the mapping is reachable, so no concurrent call can use it after munmap.
type mapping struct {
	content *layout
	info    os.FileInfo
}

func mapFile(file *os.File, info os.FileInfo, protection int) (*mapping, error) {
	memory, err := unix.Mmap(int(file.Fd()), 0, fileSize, protection, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mmap %s: %w", file.Name(), err)
	}
	mapped := &mapping{content: (*layout)(unsafe.Pointer(&memory[0])), info: info}
	runtime.AddCleanup(mapped, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return mapped, nil
}

var errTruncated = errors.New("the file was truncated")

// isFault reports whether recovered, the result of recover, is a memory fault: that of an access to a truncated file.
// It continues any other panic.
func isFault(recovered any) bool {
	if _, hasAddress := recovered.(interface{ Addr() uintptr }); recovered != nil && !hasAddress {
		panic(recovered)
	}
	return recovered != nil
}

// readHeader returns an error unless file is a time file, of any version.
func readHeader(file *os.File) (result header, err error) {
	_, err = file.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&result)), unsafe.Sizeof(result)), 0)
	if string(result.name[:]) != formatName {
		return result, fmt.Errorf("%s is not a time file: expected the prefix %q", file.Name(), formatName)
	}
	return result, err
}
