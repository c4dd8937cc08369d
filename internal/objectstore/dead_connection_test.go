package objectstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// lossyListener discards the input of the connections from before an increase of generation, like a NAT that lost its state.
type lossyListener struct {
	net.Listener
	generation, discardedSize atomic.Int64
}

type lossyConnection struct {
	net.Conn
	listener   *lossyListener
	generation int64
}

func (l *lossyListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return &lossyConnection{Conn: socket, listener: l, generation: l.generation.Load()}, err
}

func (c *lossyConnection) Read(buffer []byte) (int, error) {
	for {
		size, err := c.Conn.Read(buffer)
		if err != nil || c.generation == c.listener.generation.Load() {
			return size, err
		}
		c.listener.discardedSize.Add(int64(size))
	}
}

// openTLSBucket returns a client that trusts server, and has the protocols of NewBucket.
func openTLSBucket(t *testing.T, server *httptest.Server) *Bucket {
	t.Helper()
	path := filepath.Join(t.TempDir(), "credentials")
	settings := Settings{URL: "s3://bucket/archive", Endpoint: server.URL, Region: "test", CredentialsFile: path}
	if err := os.WriteFile(path, []byte("aws_access_key_id = id\naws_secret_access_key = secret\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	bucket, err := NewBucket(settings)
	if err != nil {
		t.Fatal(err)
	}
	base := bucket.transport.base
	base.CloseIdleConnections() // It selects the protocols, which a TLSClientConfig would otherwise restrict.
	base.TLSClientConfig = cmp.Or(base.TLSClientConfig, new(tls.Config))
	base.TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	return bucket
}

// With HTTP/2, the request in progress would keep the one dead connection in use. With HTTP/1, a further idle one is dead.
func TestRequestAfterATimeoutUsesNoDeadConnection(t *testing.T) {
	const connectionCount, longTimeout = 3, 30 * time.Second
	var requestCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		wait.ForCondition(request.Context(), time.Millisecond, func() bool { return requestCount.Load() >= connectionCount })
		_, _ = io.WriteString(response, "<ListBucketResult></ListBucketResult>")
	}))
	listener := &lossyListener{Listener: server.Listener}
	server.Listener, server.EnableHTTP2 = listener, true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	defer server.CloseClientConnections()
	bucket := openTLSBucket(t, server)
	listBucket := func(ctx context.Context, timeout time.Duration) error {
		return bucket.sendRequest(ctx, timeout, "list", bucket.root, func(ctx context.Context, key string) error {
			for object := range bucket.client.ListObjectsIter(ctx, bucket.name, minio.ListObjectsOptions{Prefix: key}) {
				return object.Err
			}
			return nil
		})
	}
	var requests sync.WaitGroup
	for range connectionCount {
		requests.Go(func() {
			if err := listBucket(t.Context(), longTimeout); err != nil {
				t.Error(err)
			}
		})
	}
	requests.Wait()

	listener.generation.Add(1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*longTimeout)
	defer requests.Wait()
	defer cancel()
	requests.Go(func() { _ = listBucket(ctx, uploadTimeout) })
	wait.ForCondition(ctx, time.Millisecond, func() bool { return listener.discardedSize.Load() > 0 })
	if listBucket(ctx, 100*time.Millisecond) == nil {
		t.Fatal("a request on a dead connection has succeeded, expected a timeout")
	}
	bucket.retryAt.Store(nil)
	if err := listBucket(ctx, longTimeout); err != nil {
		t.Errorf("the request after the timeout has the error %v, expected a new connection", err)
	}
}
