// Package rawio does I/O without notifying the Go scheduler of each system call.
package rawio
