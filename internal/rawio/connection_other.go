//go:build !linux

package rawio

import "net"

// WrapConnection has an effect only on Linux.
func WrapConnection(connection net.Conn) net.Conn { return connection }
