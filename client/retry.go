package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/upstream"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
)

// isTransient reports whether the same request can succeed later.
func isTransient(err error) bool {
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		return problem.Status == http.StatusTooManyRequests || problem.Status >= http.StatusInternalServerError
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch) && !errors.Is(err, errMalformedLine) &&
		!errors.Is(err, upstream.ErrUnprovenRollback)
}

// isForeign reports whether err is a response of something other than a node, such as a proxy.
func isForeign(err error) bool { return HasCode(err, "") || errors.Is(err, errForeignStream) }

// backoff produces exponentially growing delays with jitter. The zero value is ready to use.
type backoff struct {
	delay time.Duration
}

// waitForRetry sleeps for the next delay. It returns false if ctx ends first.
func (b *backoff) waitForRetry(ctx context.Context) bool {
	b.delay = min(max(2*b.delay, minRetryDelay), maxRetryDelay)
	select {
	case <-ctx.Done():
		return false
	case <-time.After(b.delay/2 + rand.N(b.delay/2)):
		return true
	}
}
