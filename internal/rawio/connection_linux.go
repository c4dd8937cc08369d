package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawConnection reads and writes a non-blocking socket without notifying the Go scheduler of each
// system call. In an idle process that notification wakes the runtime's monitor thread, which was
// a third of a receiver's CPU time: see journal/transport.md. Waiting still uses the runtime's
// poller. It allows one Read and one Write at a time.
type rawConnection struct {
	net.Conn
	descriptor  syscall.RawConn
	read, write *rawOperation
}

// WrapConnection returns a connection that is equivalent to connection, and faster.
func WrapConnection(connection net.Conn) net.Conn {
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		if descriptor, err := tcpConnection.SyscallConn(); err == nil {
			return &rawConnection{
				Conn: connection, descriptor: descriptor,
				read:  newRawOperation("read", syscall.SYS_READ, descriptor.Read),
				write: newRawOperation("write", syscall.SYS_WRITE, descriptor.Write),
			}
		}
	}
	return connection
}

func (c *rawConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.read.transferBytes(buffer)
	if err == nil && byteCount == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return byteCount, err
}

func (c *rawConnection) Write(buffer []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(buffer) {
		var byteCount int
		byteCount, err = c.write.transferBytes(buffer[writtenCount:])
		writtenCount += byteCount
	}
	return writtenCount, err
}

// TryWrite implements NonBlockingWriter.
func (c *rawConnection) TryWrite(buffer []byte) int { return c.write.tryToTransfer(buffer) }

// TryRead implements NonBlockingReader.
func (c *rawConnection) TryRead(buffer []byte) int { return c.read.tryToTransfer(buffer) }

// WaitForInput implements InputWaiter.
func (c *rawConnection) WaitForInput() {
	hasWaited := false
	// The next Read reports any error. The poller is edge-triggered, so the first call must look for earlier input.
	_ = c.descriptor.Read(func(descriptor uintptr) (isDone bool) {
		if hasWaited {
			return true
		}
		hasWaited = true
		request := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}
		var timeout unix.Timespec
		readyCount, _, errno := syscall.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		return readyCount != 0 || errno != 0
	})
}

// rawOperation is one system call's arguments and results. They are fields, so that a call allocates nothing.
type rawOperation struct {
	name string
	// run repeats the system call until the socket is ready, unless isNonBlocking.
	run           func() error
	isNonBlocking bool
	buffer        []byte
	byteCount     uintptr
	errno         syscall.Errno
}

func newRawOperation(name string, trap uintptr, retryUntilDone func(func(descriptor uintptr) bool) error) *rawOperation {
	o := &rawOperation{name: name}
	attempt := func(descriptor uintptr) (isDone bool) {
		for o.errno = syscall.EINTR; o.errno == syscall.EINTR; {
			o.byteCount, _, o.errno = syscall.RawSyscall(trap, descriptor,
				uintptr(unsafe.Pointer(unsafe.SliceData(o.buffer))), uintptr(len(o.buffer)))
		}
		return o.errno != syscall.EAGAIN || o.isNonBlocking
	}
	o.run = func() error { return retryUntilDone(attempt) }
	return o
}

func (o *rawOperation) tryToTransfer(buffer []byte) int {
	o.isNonBlocking = true
	byteCount, _ := o.transferBytes(buffer)
	o.isNonBlocking = false
	return byteCount
}

func (o *rawOperation) transferBytes(buffer []byte) (int, error) {
	o.buffer = buffer
	err := o.run()
	o.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case o.errno != 0:
		return 0, os.NewSyscallError(o.name, o.errno)
	default:
		return int(o.byteCount), nil
	}
}
