package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

// getApplicationProtocol returns the ALPN name of this package's hello and frames, and of the messages and voting rules
// above them. Members with different names must not connect, since their rules are not safe together.
func getApplicationProtocol() string { return fmt.Sprint("quorate/", version.GetProtocol()) }

// formatProtocolAdvice returns a text that is also offered as an ALPN name, because a server of any release logs the names that it refuses.
func formatProtocolAdvice() string {
	return "the members run different releases, and one needs peer protocol " + getApplicationProtocol() +
		": upgrade the older node, as CHANGELOG.md describes"
}

// unknownMember stands for the peer of an inbound connection until it is authenticated.
const unknownMember = -1

var errRosterMismatch = errors.New("roster mismatch")

// isRefusal reports whether a handshake failed because of a key or a roster, and so fails again until one side changes them.
func isRefusal(err error) bool {
	operation, isOperation := errors.AsType[*net.OpError](err)
	// crypto/tls reports the peer's alert as this operation.
	return errors.Is(err, errRosterMismatch) || errors.Is(err, errUnknownKey) || isOperation && operation.Op == "remote error"
}

var errUnknownKey = errors.New("is no node key")

// processID distinguishes the processes that use one member's key. It is random.
type processID [16]byte

// authenticator runs the handshake: mutual TLS 1.3, and then a hello in each direction.
//
//	hello: roster digest [32] | process id [16] | address record bytes16
type authenticator struct {
	roster        *evidence.Roster
	self          int
	processID     processID
	addressRecord []byte
	// successorConfig is for the connections of FetchSuccessor.
	tlsConfig, successorConfig *tls.Config
	membersByKey               map[evidence.PublicKey]int
}

// session is the result of a handshake.
type session struct {
	socket *socket
	stream *tls.Conn
	// member is unknownMember if an inbound handshake failed before the peer proved its key.
	member       int
	hasProvedKey bool
	processID    processID
	// addressRecord is nil unless the peer's hello has arrived.
	addressRecord []byte
}

func newAuthenticator(roster *evidence.Roster, self int, key evidence.PrivateKey) (*authenticator, error) {
	// The certificate only carries the public key. Its validity period is left zero, and nothing checks it.
	signer, template := ed25519.PrivateKey(key), &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	if err != nil {
		return nil, fmt.Errorf("create the TLS certificate of the node key: %w", err)
	}
	a := &authenticator{roster: roster, self: self, membersByKey: map[evidence.PublicKey]int{}}
	rand.Read(a.processID[:])
	for index, member := range roster.Members {
		a.membersByKey[member.NodeKey] = index
	}
	a.tlsConfig = &tls.Config{
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: []tls.CurveID{tls.X25519},
		NextProtos:       []string{getApplicationProtocol(), formatProtocolAdvice()},
		Certificates:     []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: signer}},
		ClientAuth:       tls.RequireAnyClientCert,
		// VerifyConnection pins the key, in place of chain, name and expiry checks.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := a.identifyMember(state)
			return err
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	a.allowSuccessorRequests()
	return a, nil
}

// identifyMember returns the member whose key is in the peer's certificate. The peer has
// proved possession of that key only once the TLS handshake is complete.
func (a *authenticator) identifyMember(state tls.ConnectionState) (int, error) {
	if state.NegotiatedProtocol != getApplicationProtocol() {
		return 0, fmt.Errorf("application protocol is %q, expected %q", state.NegotiatedProtocol, getApplicationProtocol())
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return 0, fmt.Errorf("certificate key type is %s, expected Ed25519", state.PeerCertificates[0].PublicKeyAlgorithm)
	}
	member, ok := a.membersByKey[evidence.PublicKey(key)]
	if !ok {
		return 0, fmt.Errorf("key %x %w in roster %s: check the peer's address and roster",
			[]byte(key), errUnknownKey, a.roster.GetDigest())
	}
	if member == a.self {
		return 0, errors.New("the peer has this member's own node key: check the peer's address")
	}
	return member, nil
}

// runHandshake authenticates socket. dialedMember is unknownMember for an inbound connection.
func (a *authenticator) runHandshake(socket *socket, dialedMember int) (session, error) {
	result := session{socket: socket, member: dialedMember}
	if dialedMember == unknownMember {
		result.stream = tls.Server(socket, a.tlsConfig)
	} else {
		result.stream = tls.Client(socket, a.tlsConfig)
	}
	if err := result.stream.Handshake(); err != nil {
		// crypto/tls has no error type for a refused ALPN name, at either side.
		if strings.Contains(err.Error(), "application protocol") {
			return result, fmt.Errorf("%s (TLS handshake: %w)", formatProtocolAdvice(), err)
		}
		return result, fmt.Errorf("TLS handshake: %w", err)
	}
	if result.stream.ConnectionState().NegotiatedProtocol == successorProtocol {
		return result, errSuccessorRequest
	}
	member, err := a.identifyMember(result.stream.ConnectionState())
	if err != nil {
		return result, err
	}
	if dialedMember != unknownMember && member != dialedMember {
		return result, fmt.Errorf("%s has the key of member %q, expected %q: correct peer_address or the roster's address",
			socket.RemoteAddr(), a.roster.Members[member].Name, a.roster.Members[dialedMember].Name)
	}
	result.member, result.hasProvedKey = member, true
	err = a.exchangeHellos(&result)
	return result, err
}

// exchangeHellos sets the fields of result that the peer's hello has.
func (a *authenticator) exchangeHellos(result *session) error {
	digest := a.roster.GetDigest()
	hello := codec.AppendBytes16(slices.Concat(digest[:], a.processID[:]), a.addressRecord)
	if _, err := result.stream.Write(hello); err != nil {
		return fmt.Errorf("send hello: %w", err)
	}
	header := hello[:len(hello)-len(a.addressRecord)]
	if _, err := io.ReadFull(result.stream, header); err != nil {
		return fmt.Errorf("receive hello: %w", err)
	}
	record := make([]byte, binary.BigEndian.Uint16(header[len(digest)+len(a.processID):]))
	if _, err := io.ReadFull(result.stream, record); err != nil {
		return fmt.Errorf("receive address record: %w", err)
	}
	result.processID, result.addressRecord = processID(header[len(digest):]), record
	if peerDigest := evidence.Digest(header); peerDigest != digest {
		return fmt.Errorf("%w: the peer's roster digest is %s, expected %s: "+
			"unless one member is about to enter the other's epoch, install the same roster file at both",
			errRosterMismatch, peerDigest, digest)
	}
	return nil
}
