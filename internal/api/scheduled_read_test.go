package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

func TestEveryReadOfTheDiskWaitsForATimeSlice(t *testing.T) {
	f := startFixture(t).deliverSample()
	holder := f.store.GetScheduler().NewTask(timeslice.Peer)
	requireNoError(t, holder.AcquireSlice(t.Context()))
	paths := []string{"/v1/bulletins", "/v1/bulletins/node-0/1", "/v1/bulletins/node-0/1/proof", "/v1/export", "/v1/time/log"}
	for _, path := range paths {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err := http.DefaultClient.Do(f.newRequest("GET "+path, nil).WithContext(ctx)) //nolint:bodyclose // There is no response.
		cancel()
		expectEqual(t, path+" waits", errors.Is(err, context.DeadlineExceeded), true)
	}
	stream := f.openStream("from=start")
	stream.readProgress()
	stream.readProgress()
	f.sendRequest(publishLine, `{"body":"halt"}`).requireStatus(201)
	f.sendRequest("GET /v1/status", "").requireStatus(200)

	holder.ReleaseSlice()
	stream.expectBodies("a1 a2 b1 a3 c1 halt")
	f.sendRequest("GET "+paths[0], "").requireStatus(200)
}

func TestLiveStreamsShareLinesOnlyWithinOneFormat(t *testing.T) {
	f := startFixture(t)
	expectedBodies := map[*testStream]string{}
	for range 2 {
		expectedBodies[f.openStream("from=now")] = "a b c"
		expectedBodies[f.openStream("from=now", "Accept", eventStreamContentType)] = "a b c"
		expectedBodies[f.openStream("from=now&topic=halt")] = "b c"
		expectedBodies[f.openStream("from=now&sender=node-2")] = "c"
	}
	f.deliverTexts(1, "", "a")
	f.deliverTexts(1, "halt", "b")
	f.deliverTexts(2, "halt", "c")
	for stream, expected := range expectedBodies {
		stream.expectBodies(expected)
	}
}

// serveHandler serves handler on the listener of owner. ctx is the base of each request's context.
func serveHandler(ctx context.Context, owner *Server, handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Listener.Close()
	server.Listener, server.Config.ConnContext = owner.listener, attachConnection
	server.Config.BaseContext = func(net.Listener) context.Context { return ctx }
	server.Start()
	return server
}

func TestShutdownDoesNotEndATruncatedResponseNormally(t *testing.T) {
	f := newFixture(t)
	f.server = requireValue(NewServer(f.config))(t)
	holder := f.store.GetScheduler().NewTask(timeslice.Peer)
	defer holder.ReleaseSlice()
	ctx, stop := context.WithCancel(t.Context())
	handle := f.server.scheduleRead(timeslice.Request, func(response http.ResponseWriter, request *http.Request, _ *parameters) error {
		timeslice.GetTask(request.Context()).ReleaseSlice()
		err := holder.AcquireSlice(t.Context())
		stop()
		_, writeErr := response.Write(make([]byte, writeThreshold))
		expectEqual(t, "the write fails", writeErr != nil, true)
		return err
	})
	defer serveHandler(ctx, f.server, f.server.newEndpointHandler(endpoint{role: roleRead, handle: handle})).Close()
	response, err := http.DefaultClient.Do(f.newRequest("GET /", nil))
	requireNoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	expectEqual(t, "the transfer is truncated", errors.Is(err, io.ErrUnexpectedEOF), true)
}

func TestShutdownDoesNotBlameTheDiskForAWaitingRead(t *testing.T) {
	f := newFixture(t)
	f.deliverTexts(0, "", "a")
	f.server = requireValue(NewServer(f.config))(t)
	holder := f.store.GetScheduler().NewTask(timeslice.Peer)
	requireNoError(t, holder.AcquireSlice(t.Context()))
	defer holder.ReleaseSlice()
	ctx, stop := context.WithCancel(t.Context())
	stop()
	defer serveHandler(ctx, f.server, f.server.newRouter()).Close()
	if response, err := http.DefaultClient.Do(f.newRequest("GET /v1/bulletins/node-0/1", nil)); err == nil {
		response.Body.Close()
		t.Errorf("status is %d, expected a closed connection", response.StatusCode)
	}
}
