//go:build !linux

package daemon

// CoarsenTimers has an effect only on Linux.
func CoarsenTimers() {}
