package acceptance

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

// faultyUpstream is a proxy of a member's API. Once isFaulty is set, it ends the open streams and applies its fault.
type faultyUpstream struct {
	*node
	isFaulty atomic.Bool
	server   *httptest.Server
	// attestation is the last response from before the fault.
	attestation atomic.Pointer[[]byte]
}

// upstreamFault may change request, and returns true if it has written the response.
type upstreamFault func(u *faultyUpstream, response http.ResponseWriter, request *http.Request) (isHandled bool)

// replacingReader replaces a text that does not span two reads.
type replacingReader struct {
	io.ReadCloser
	old, replacement string
}

func (r replacingReader) Read(buffer []byte) (int, error) {
	size, err := r.ReadCloser.Read(buffer)
	copy(buffer, bytes.ReplaceAll(buffer[:size], []byte(r.old), []byte(r.replacement)))
	return size, err
}

func startFaultyUpstream(t *testing.T, member *node, fault upstreamFault) *faultyUpstream {
	t.Helper()
	target, err := url.Parse(member.url)
	requireNoError(t, err)
	u, proxy := &faultyUpstream{}, httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(response http.ResponseWriter, _ *http.Request, _ error) {
		response.WriteHeader(http.StatusBadGateway)
	}
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Header.Get("Forge") != "" {
			response.Body = replacingReader{response.Body, "halt", "sell"}
		} else if strings.HasSuffix(response.Request.URL.Path, "/attestation") && response.StatusCode == http.StatusOK {
			body, err := io.ReadAll(response.Body)
			u.attestation.Store(&body)
			response.Body = io.NopCloser(bytes.NewReader(body))
			return err
		}
		return nil
	}
	u.server = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !u.isFaulty.Load() || !fault(u, response, request) {
			proxy.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(u.server.Close)
	u.node = &node{url: u.server.URL, token: member.token}
	return u
}

func (u *faultyUpstream) startFault() {
	u.isFaulty.Store(true)
	u.server.CloseClientConnections()
}

func changeParameter(request *http.Request, name string, change func(string) string) {
	if query := request.URL.Query(); query.Has(name) {
		query.Set(name, change(query.Get(name)))
		request.URL.RawQuery = query.Encode()
	}
}

func withholdFirstSender(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
	changeParameter(request, "heights", func(heights string) string { return strings.TrimLeft(heights, "0123456789") })
	return false
}

var upstreamFaults = map[string]upstreamFault{
	"withholds one sender": withholdFirstSender,
	"withholds, and replays an attestation": func(u *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, "/attestation") {
			return withholdFirstSender(u, response, request)
		}
		_, _ = response.Write(*u.attestation.Load())
		return true
	},
	"attests another nonce": func(u *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		changeParameter(request, "nonce", func(string) string { return strings.Repeat("0", 64) })
		return withholdFirstSender(u, response, request)
	},
	"forges a body": func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
		request.Header.Set("Forge", "true")
		return false
	},
	"skips a link": func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
		changeParameter(request, "heights", func(heights string) string { return "9" + heights })
		return false
	},
	"is silent": func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
		<-request.Context().Done()
		return true
	},
	"sends garbage without end": func(_ *faultyUpstream, response http.ResponseWriter, _ *http.Request) bool {
		for {
			if _, err := response.Write(bytes.Repeat([]byte{1}, 1<<16)); err != nil {
				return true
			}
		}
	},
}

func TestFaultyUpstreamCausesOnlyRefusals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	var upstreams []*faultyUpstream
	var isolated, redundant []*node
	for name, fault := range upstreamFaults {
		u := startFaultyUpstream(t, c.nodes[1], fault)
		upstreams = append(upstreams, u)
		isolated = append(isolated, startFollower(t, c, name, u.node))
		redundant = append(redundant, startFollower(t, c, name+", with an honest one", u.node, c.nodes[2]))
	}
	for _, u := range upstreams {
		u.startFault()
	}
	halt := c.nodes[0].publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	for _, n := range isolated {
		t.Run(n.name, func(t *testing.T) {
			for _, path := range []string{halt.getPath(), "/v1/bulletins", "/v1/export", "/readyz"} {
				checkProblem(t, n.sendRequest(path, ""), http.StatusServiceUnavailable, "no_quorum", "catching_up")
			}
			checkEqual(t, "live", n.isLive(t.Context()), false)
			n.waitForProblem(t, "upstream_failed")
		})
	}
	for _, n := range redundant {
		n.waitForRecords(t, halt)
		waitUntilReady(t, n)
	}

	// A follower that is not live must not let a later bulletin pass the withheld one.
	resume := c.nodes[3].publishBulletin(t, object{"body": "resume"}, http.StatusCreated)
	for _, n := range redundant {
		n.waitForRecords(t, resume)
	}
	for index, n := range isolated {
		checkProblem(t, n.sendRequest(resume.getPath(), ""), http.StatusServiceUnavailable, "no_quorum", "catching_up")
		upstreams[index].isFaulty.Store(false)
	}
	for _, n := range isolated {
		n.openStream(t, "from=start").checkRecords(t, "stream of "+n.name, halt, resume)
	}
}
