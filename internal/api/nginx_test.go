package api

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/testkit/nginx"
)

// connectThroughNginx returns a client of a new nginx in front of the server. route maps nginx's address to the one to dial.
func (f *fixture) connectThroughNginx(transport *http.Transport, route func(address string) string) *client.Client {
	proxy := nginx.StartProxy(f.t, "http://"+f.server.GetAddress())
	transport.TLSClientConfig = proxy.TLSConfig
	config := client.Config{URL: "https://" + route(proxy.Address), Token: readToken, HTTPClient: &http.Client{Transport: transport}}
	return requireValue(client.New(config))(f.t)
}

// lossyWriter discards its input once isLost returns true.
type lossyWriter struct {
	io.Writer
	isLost func() bool
}

func (w lossyWriter) Write(data []byte) (int, error) {
	if w.isLost() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// startLossyForwarder forwards to target. Each increment of generation discards all later data of the open connections.
func startLossyForwarder(t *testing.T, target string, generation *atomic.Int64) string {
	t.Helper()
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialed, err := net.Dial("tcp", target)
			if err != nil {
				accepted.Close()
				continue
			}
			openedIn := generation.Load()
			isLost := func() bool { return generation.Load() != openedIn }
			go func() { _, _ = io.Copy(lossyWriter{accepted, isLost}, dialed) }()
			go func() { _, _ = io.Copy(lossyWriter{dialed, isLost}, accepted); dialed.Close(); accepted.Close() }()
		}
	}()
	return listener.Addr().String()
}

func TestSubscriptionBehindNginxLeavesAConnectionThatLosesAllPackets(t *testing.T) {
	t.Parallel()
	for name, transport := range map[string]*http.Transport{"default": client.NewTransport(), "HTTP/2": {ForceAttemptHTTP2: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.deliverTexts(1, "", "before")
			var generation atomic.Int64
			proxied := f.startServer().connectThroughNginx(transport, func(address string) string {
				return startLossyForwarder(t, address, &generation)
			})
			subscription := requireValue(proxied.Subscribe(t.Context(), client.SubscribeOptions{}))(t)
			defer subscription.Close()
			expectEqual(t, "first body", readBody(t, subscription), "before")
			generation.Add(1)
			f.deliverTexts(1, "", "after")
			expectEqual(t, "second body", readBody(t, subscription), "after")
		})
	}
}
