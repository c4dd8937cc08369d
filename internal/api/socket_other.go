//go:build !linux

package api

import "net"

func limitUnsentBytes(*net.TCPConn, int) {}
