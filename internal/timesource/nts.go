package timesource

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/beevik/ntp"
	"github.com/beevik/nts"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
)

// The delay between two key exchanges doubles within these bounds until one leads to a sample (RFC 8915, section 4.2).
const minExchangeDelay, maxExchangeDelay = 250 * time.Millisecond, 16 * time.Second

// ntsSource is an NTP server that is authenticated by NTS (RFC 8915). It uses no reply that is not, even a kiss-of-death.
type ntsSource struct {
	counter counter.Counter
	// address is that of the key exchange. caFile is empty for the host's roots.
	address, caFile string
	socket          querySocket

	// session is nil if the next sample needs a key exchange. certificate is that of its server.
	session     *nts.Session
	certificate *verifiedLeaf
	// lastError is repeated without a session until the counter value exchangeAt, which is exchangeDelay after the last exchange.
	lastError                 error
	exchangeAt, exchangeDelay time.Duration
}

func (s *ntsSource) ReadSample(ctx context.Context) (clock.Sample, error) {
	if s.session == nil && s.counter.Read() < s.exchangeAt {
		return clock.Sample{}, s.lastError
	}
	sample, err := s.readAuthenticatedSample(ctx)
	if err != nil {
		s.lastError = fmt.Errorf("nts://%s: %w", s.address, err)
		return clock.Sample{}, s.lastError
	}
	s.exchangeAt, s.exchangeDelay = 0, 0
	return sample, nil
}

func (s *ntsSource) readAuthenticatedSample(ctx context.Context) (clock.Sample, error) {
	if s.session == nil {
		s.exchangeDelay = min(max(2*s.exchangeDelay, minExchangeDelay), maxExchangeDelay)
		s.exchangeAt = s.counter.Read() + s.exchangeDelay
		if err := s.exchangeKeys(ctx); err != nil {
			return clock.Sample{}, err
		}
	}
	sample, err := readNTPSample(ctx, &s.socket, s.session.Address(), s.counter, s.querySession)
	if err == nil {
		err = s.certificate.checkTime(sample.Earliest.Add(sample.GetClaimedWidth() / 2).ToTime())
	}
	if errors.Is(err, nts.ErrNoCookies) || errors.Is(err, nts.ErrAuthFailedOnServer) || errors.Is(err, errOutsideValidity) {
		s.session = nil
	}
	return sample, err
}

func (s *ntsSource) exchangeKeys(ctx context.Context) error {
	roots, err := readRoots(s.caFile)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	host, _, _ := net.SplitHostPort(s.address)
	s.session, err = nts.NewSessionWithOptions(s.address, &nts.SessionOptions{
		TLSConfig: &tls.Config{
			InsecureSkipVerify: true, // VerifyConnection replaces the default verification, which reads the wall clock.
			VerifyConnection: func(state tls.ConnectionState) (err error) {
				s.certificate, err = verifyCertificates(state.PeerCertificates, roots, host)
				return err
			},
		},
		Dialer: func(network, address string, config *tls.Config) (*tls.Conn, error) {
			if s.session != nil {
				// Package nts would repeat the exchange within a query, with no timeout and no delay.
				return nil, nts.ErrNoCookies
			}
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			context.AfterFunc(ctx, func() { _ = socket.Close() })
			connection := tls.Client(socket, config)
			return connection, connection.HandshakeContext(ctx)
		},
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("key exchange: no response: %w", ctx.Err())
	}
	return err
}

func (s *ntsSource) querySession(_ string, options ntp.QueryOptions) (_ *ntp.Response, err error) {
	// Package nts panics on a truncated reply and on a nonce of the wrong size, which anyone on the path can send.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", nts.ErrInvalidFormat, cause)
		}
	}()
	return s.session.QueryWithOptions(&options)
}
