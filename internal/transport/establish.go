package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"

	"github.com/hillcrest-clearing/quorate/internal/rawio"
)

// Both members of a pair dial, so two handshakes can complete at once. The member with the lower
// index selects one by sending selectionByte after the hellos, and closes the other. Frames
// follow only that byte, so no message is lost on a redundant connection.
const selectionByte = 1

var errRedundantConnection = errors.New("the member already has a connection")

// establishConnection runs the handshake on tcpConnection and starts its reader, or closes it and
// records the error. For an inbound connection, dialedMember is unknownMember and target is nil.
func (n *Network) establishConnection(ctx context.Context, tcpConnection net.Conn, dialedMember int, target *candidate) {
	growStack[[12 << 10]byte]()
	handshakeContext, cancel := context.WithTimeout(ctx, n.limits.handshakeTimeout)
	defer cancel()
	stopTimeout := context.AfterFunc(handshakeContext, func() { tcpConnection.Close() })
	defer stopTimeout()

	if socket, isTCP := tcpConnection.(*net.TCPConn); isTCP {
		rawio.LimitUnsentBytes(socket, max(n.limits.peerAllowance, minUnsentBytes))
	}
	session, err := n.authenticator.runHandshake(&socket{Conn: rawio.WrapConnection(tcpConnection), isBuffered: true}, dialedMember)
	if session.hasProvedKey {
		source := authenticatedHost
		n.config.Addresses.HandleRecord(session.member, session.addressRecord)
		if target != nil {
			source = dialedHost
			n.config.Addresses.ConfirmAddress(session.member, target.address, tcpConnection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
		}
		n.config.MemberHosts.recordHost(n.config.Roster.Members[session.member].Name, source, tcpConnection.RemoteAddr())
	}
	switch {
	case target == nil && n.tryServeEpochProbe(tcpConnection, err):
		err = errRedundantConnection
	case errors.Is(err, errSuccessorRequest):
		n.serveSuccessor(session)
		err = errRedundantConnection
	case err == nil && n.config.IsIdle:
		err = errIdle
	case err == nil:
		if target != nil && n.config.HandleDial != nil {
			n.config.HandleDial(session.member, target.address)
		}
		err = n.selectSession(ctx, session)
	}
	if err == nil {
		return
	}
	_ = session.socket.flushRecords() // They only tell the peer why the connection ends.
	tcpConnection.Close()
	if ctx.Err() != nil || errors.Is(err, errRedundantConnection) {
		return
	}
	if handshakeContext.Err() != nil {
		err = fmt.Errorf("handshake did not complete within %s", n.limits.handshakeTimeout)
	}
	if session.member == unknownMember {
		// A canceled dial sends nothing.
		if session.socket.handshakeBytes > 0 {
			n.logLimited(slog.LevelWarn, "refused a peer connection", "remote_address", tcpConnection.RemoteAddr().String(), "error", err)
		}
		return
	}
	if peer := n.peers[session.member]; session.hasProvedKey || !peer.tryRecordCandidateError(target, err) {
		peer.recordHandshakeError(err)
	}
	if handshakeContext.Err() == nil && n.config.HandleRefusal != nil {
		n.config.HandleRefusal(session.member)
	}
}

func (n *Network) selectSession(ctx context.Context, session session) error {
	isSelector := n.config.Self < session.member
	if !isSelector {
		var selection [1]byte
		if _, err := io.ReadFull(session.stream, selection[:]); errors.Is(err, io.EOF) {
			return errRedundantConnection
		} else if err != nil {
			return fmt.Errorf("receive selection: %w", err)
		}
		if selection[0] != selectionByte {
			return fmt.Errorf("selection byte is %d, expected %d", selection[0], selectionByte)
		}
	}
	session.socket.isAuthenticated = true
	return n.peers[session.member].addConnection(ctx, session, isSelector)
}
