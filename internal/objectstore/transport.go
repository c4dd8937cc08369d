package objectstore

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// maxClockSkew is well within the 15 minutes by which a store lets the time of a signature differ from its own.
const maxClockSkew = time.Minute

// scopePattern finds the region and the service in the header Authorization.
var scopePattern = regexp.MustCompile(`/([^/]*)/([^/]*)/aws4_request, *SignedHeaders=`)

// storeTransport reports progress to withProgressTimeout, and signs with the store's time if the store refuses the host's.
type storeTransport struct {
	base        *http.Transport
	credentials credentialsFile
	// clockOffset is the store's time minus the host's, in nanoseconds.
	clockOffset atomic.Int64
}

// newStoreTransport takes no proxy from the environment. It omits HTTP/2, whose requests would all stay on one dead connection.
func newStoreTransport(credentials credentialsFile) *storeTransport {
	base := &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute, Protocols: new(http.Protocols)}
	base.Protocols.SetHTTP1(true)
	return &storeTransport{base: base, credentials: credentials}
}

func (t *storeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	offset := time.Duration(t.clockOffset.Load())
	response, err := t.sendAtOffset(request, offset)
	if err != nil || response.StatusCode != http.StatusForbidden {
		return response, err
	}
	storeTime, dateError := http.ParseTime(response.Header.Get("Date"))
	if dateError != nil || (time.Until(storeTime)-offset).Abs() <= maxClockSkew {
		return response, nil
	}
	offset = time.Until(storeTime)
	if t.clockOffset.Store(int64(offset)); request.Body != nil { // A read precedes each upload, so a body is seldom lost.
		return response, nil
	}
	response.Body.Close()
	return t.sendAtOffset(request, offset)
}

// sendAtOffset replaces the signature of minio, which knows only the host's clock, if offset is large.
func (t *storeTransport) sendAtOffset(request *http.Request, offset time.Duration) (*http.Response, error) {
	ctx := request.Context()
	if scope := scopePattern.FindStringSubmatch(request.Header.Get("Authorization")); scope != nil && offset.Abs() > maxClockSkew {
		value, err := t.credentials.Retrieve()
		if request = request.Clone(ctx); err == nil {
			keys := aws.Credentials{
				AccessKeyID: value.AccessKeyID, SecretAccessKey: value.SecretAccessKey, SessionToken: value.SessionToken,
			}
			err = v4.NewSigner().SignHTTP(ctx, keys, request, request.Header.Get("X-Amz-Content-Sha256"), scope[2], scope[1],
				time.Now().Add(offset), func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
		}
		if err != nil {
			return nil, err
		}
	}
	response, err := t.base.RoundTrip(request)
	if reportProgress, hasTimeout := ctx.Value(progressKey{}).(func()); hasTimeout && err == nil && response.StatusCode/100 == 2 {
		response.Body = progressReader{response.Body, reportProgress}
	}
	return response, err
}

type progressKey struct{}

// withProgressTimeout returns a context that ends with the cause context.DeadlineExceeded
// once none of its successful responses has supplied a byte for timeout.
func withProgressTimeout(ctx context.Context, timeout time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, progressKey{}, func() { timer.Reset(timeout) }), func() {
		timer.Stop()
		cancel(nil)
	}
}

type progressReader struct {
	io.ReadCloser
	reportProgress func()
}

func (r progressReader) Read(destination []byte) (int, error) {
	count, err := r.ReadCloser.Read(destination)
	if count > 0 {
		r.reportProgress()
	}
	return count, err
}
