package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// successorProtocol is the ALPN name of one exchange between nodes that may have no roster in common. Both
// prove a key, and neither key is pinned: the answer verifies itself, and the server decides who gets one.
//
//	request: epoch u64
//	answer:  successor bytes32, empty if there is none
const successorProtocol = "quorate-successor/1"

var (
	errSuccessorRequest = errors.New("the connection is for a successor")
	errIdle             = errors.New("this node's key is not in the roster of the epoch that it knows as current")
)

func (a *authenticator) allowSuccessorRequests() {
	a.successorConfig = a.tlsConfig.Clone()
	a.successorConfig.NextProtos = []string{successorProtocol}
	a.successorConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if _, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); !ok || state.NegotiatedProtocol != successorProtocol {
			return fmt.Errorf("the peer has no Ed25519 key, or does not speak %s", successorProtocol)
		}
		return nil
	}
	a.tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, successorProtocol) {
			return a.successorConfig, nil
		}
		return nil, nil
	}
}

// getPeerKey requires a completed handshake under successorConfig.
func getPeerKey(stream *tls.Conn) evidence.PublicKey {
	return evidence.PublicKey(stream.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey))
}

// serveSuccessor runs within the timeout and the input bound of a handshake.
func (n *Network) serveSuccessor(session session) {
	var request [8]byte
	if _, err := io.ReadFull(session.stream, request[:]); err != nil {
		return
	}
	var successor []byte
	if n.config.ServeSuccessor != nil {
		successor = n.config.ServeSuccessor(getPeerKey(session.stream), binary.BigEndian.Uint64(request[:]))
	}
	session.socket.isBuffered = false
	_, _ = session.stream.Write(codec.AppendBytes32(nil, successor)) // The client reports a failure.
}

// FetchSuccessor asks the node at address for the adopted roster that follows epoch. It returns
// the unverified answer, which is empty if there is none, and the key that the node has proved.
func (n *Network) FetchSuccessor(ctx context.Context, address string, epoch uint64) ([]byte, evidence.PublicKey, error) {
	ctx, cancel := context.WithTimeout(ctx, n.limits.handshakeTimeout)
	defer cancel()
	connection, err := n.dialAddress(ctx, address)
	if err != nil {
		return nil, evidence.PublicKey{}, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	stream := tls.Client(connection, n.authenticator.successorConfig)
	var sizeField [4]byte
	if _, err = stream.Write(codec.AppendUint64(nil, epoch)); err == nil {
		_, err = io.ReadFull(stream, sizeField[:])
	}
	if err != nil {
		return nil, evidence.PublicKey{}, err
	}
	size := int64(binary.BigEndian.Uint32(sizeField[:]))
	successor, err := io.ReadAll(io.LimitReader(stream, min(size, MaxMessageSize)))
	if err == nil && int64(len(successor)) != size {
		err = fmt.Errorf("answer has %d of its %d bytes, limit is %d", len(successor), size, MaxMessageSize)
	}
	return successor, getPeerKey(stream), err
}
