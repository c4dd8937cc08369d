package timefile

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadIDMask is FUTEX_TID_MASK. The kernel clears these bits of a robust futex when that thread ends.
const threadIDMask = 1<<30 - 1

// robustList is the kernel's robust_list_head, followed by its only entry.
type robustList struct {
	first, futexOffset, pending uintptr
	entry                       uintptr
}

func (l *layout) hasOwner() bool { return l.owner.Load()&threadIDMask != 0 }

// acquireOwnership makes hasOwner true until release is called, or this process ends or executes another program.
func (m *mapping) acquireOwnership() (release func(), err error) {
	acquired, releasing, released := make(chan error), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(released)
		// The thread stays locked, so that it ends with the goroutine: a C library may have had its own list in it.
		runtime.LockOSThread()
		var pinner runtime.Pinner
		defer pinner.Unpin()
		list := new(robustList)
		pinner.Pin(list)
		list.first, list.entry = uintptr(unsafe.Pointer(&list.entry)), uintptr(unsafe.Pointer(list))
		list.futexOffset = uintptr(unsafe.Pointer(&m.content.owner)) - list.first
		const headSize = unsafe.Offsetof(list.entry)
		if _, _, errno := unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, uintptr(unsafe.Pointer(list)), headSize, 0); errno != 0 {
			acquired <- fmt.Errorf("set_robust_list: %w", errno)
			return
		}
		m.updateContent(func(content *layout) { content.owner.Store(uint32(unix.Gettid())) })
		acquired <- nil
		<-releasing
		m.updateContent(func(content *layout) { content.owner.Store(0) })
		_, _, _ = unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, 0, headSize, 0)
	}()
	return func() {
		close(releasing)
		<-released
	}, <-acquired
}
