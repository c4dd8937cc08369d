package store

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Prototype: one io_uring for the process, with one operation in flight.
var ring struct {
	sync.Mutex
	descriptor     uintptr
	file           *os.File
	poller         syscall.RawConn
	queues, sqes   []byte
	parameters     [30]uint32
}

func getRingWord(parameter int) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&ring.queues[ring.parameters[parameter]]))
}

func writeThroughRing(descriptor int, data []byte, offset int64) (int, error) {
	ring.Lock()
	defer ring.Unlock()
	if ring.file == nil {
		created, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&ring.parameters)), 0)
		if errno != 0 {
			return 0, errno
		}
		ring.queues, _ = unix.Mmap(int(created), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		ring.sqes, _ = unix.Mmap(int(created), 0x10000000, 64, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		_ = unix.SetNonblock(int(created), true)
		ring.descriptor, ring.file = created, os.NewFile(created, "ring")
		ring.poller, _ = ring.file.SyscallConn()
	}
	type submission struct {
		opcode, flags   uint8
		priority        uint16
		descriptor      int32
		offset, address uint64
		size, rwFlags   uint32
		_               [32]byte
	}
	*(*submission)(unsafe.Pointer(&ring.sqes[0])) = submission{opcode: 23, descriptor: int32(descriptor), offset: uint64(offset),
		address: uint64(uintptr(unsafe.Pointer(&data[0]))), size: uint32(len(data)), rwFlags: unix.RWF_DSYNC}
	getRingWord(11).Add(1)
	if _, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, ring.descriptor, 1, 0, 0, 0, 0); errno != 0 {
		return 0, errno
	}
	head, tail := getRingWord(20), getRingWord(21)
	if err := ring.poller.Read(func(uintptr) bool { return head.Load() != tail.Load() }); err != nil {
		return 0, err
	}
	runtime.KeepAlive(data)
	result := *(*int32)(unsafe.Pointer(&ring.queues[ring.parameters[25]+16*(head.Load()&getRingWord(22).Load())+8]))
	head.Add(1)
	if result < 0 {
		return 0, syscall.Errno(-result)
	}
	return int(result), nil
}
