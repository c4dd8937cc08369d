package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
)

// An epoch probe asks, at a fifth of the cost of FetchSuccessor, whether that would return nothing. It needs no TLS,
// since FetchSuccessor pins no key either. The request has the size of a TLS record's header, and no valid record type.
//
//	request: epochProbeType u8 | epoch u32
//	answer:  1 u8 if the server runs that epoch and knows no successor. Otherwise it only closes the connection.
const epochProbeType = 1

func (n *Network) encodeEpochProbe() [5]byte {
	return [5]byte(binary.BigEndian.AppendUint32([]byte{epochProbeType}, uint32(n.config.Roster.Epoch)))
}

// tryServeEpochProbe reports whether an inbound handshake has failed with err because the connection is an epoch probe.
func (n *Network) tryServeEpochProbe(connection net.Conn, err error) bool {
	header, isHeader := errors.AsType[tls.RecordHeaderError](err)
	if !isHeader || header.Conn == nil || header.RecordHeader[0] != epochProbeType {
		return false
	}
	config := &n.config
	if header.RecordHeader == n.encodeEpochProbe() && !config.IsIdle &&
		(config.ServeSuccessor == nil || config.ServeSuccessor(config.Key.GetPublicKey(), config.Roster.Epoch) == nil) {
		_, _ = connection.Write([]byte{1}) // After a failure the client calls FetchSuccessor.
	}
	return true
}

// ProbeEpoch reports whether the node at address runs this member's epoch and knows no successor.
// It returns an error only if it cannot connect, or on a timeout.
func (n *Network) ProbeEpoch(ctx context.Context, address string) (isCurrent bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, n.limits.handshakeTimeout)
	defer cancel()
	connection, err := n.dialAddress(ctx, address)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	request, answer := n.encodeEpochProbe(), [1]byte{}
	if _, err = connection.Write(request[:]); err == nil {
		_, err = io.ReadFull(connection, answer[:])
	}
	return err == nil && answer[0] == 1, ctx.Err()
}
