//go:build !linux

package rawio

import (
	"net"
	"time"
)

// MeasureSilence is 0 except on Linux.
func MeasureSilence(*net.TCPConn) time.Duration { return 0 }
