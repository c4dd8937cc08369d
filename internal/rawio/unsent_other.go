//go:build !linux

package rawio

import "net"

// LimitUnsentBytes has an effect only on Linux.
func LimitUnsentBytes(*net.TCPConn, int) {}
