// Package rawio does I/O without notifying the Go scheduler of each system call.
package rawio

// NonBlockingWriter is implemented by the results of WrapConnection that use raw system calls.
type NonBlockingWriter interface {
	// TryWrite returns the number of bytes that the kernel took without waiting. It must not overlap
	// a Write. If the connection is broken it returns 0, and the next Write fails.
	TryWrite(buffer []byte) int
}

// NonBlockingReader is implemented by the same results.
type NonBlockingReader interface {
	// TryRead returns the number of bytes that the kernel had, and counts as a Read.
	// After an error or at the end of the input it returns 0, and the next Read fails.
	TryRead(buffer []byte) int
}

// InputWaiter is implemented by the result of WrapConnection, where that has an effect.
type InputWaiter interface {
	// WaitForInput returns when Read is unlikely to block. It needs little stack and no buffer, and counts as a Read.
	WaitForInput()
}
