package harness

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/harness/timeline"
)

const agreementTimeout = 30 * time.Second

// RunReference serves the run's instants over UDP and its initial relay over TCP, both at address, until ctx ends.
// The load starts plan.Startup from now.
func RunReference(ctx context.Context, plan *scenario.Scenario, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: &relayRegister{memberCount: plan.Nodes, relay: noRelay}, ReadTimeout: agreementTimeout}
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // after an error the members fail, and name the reference
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	return timeline.ServeInstants(ctx, socket, timeline.NewLocalClock(-plan.Startup.Duration))
}

// relayRegister answers each proposal with the first one that was not noRelay.
type relayRegister struct {
	memberCount int
	mutex       sync.Mutex
	relay       int
}

func (g *relayRegister) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	proposal, err := strconv.Atoi(request.URL.Query().Get("relay"))
	if err != nil || proposal < noRelay || proposal >= g.memberCount {
		http.Error(response, fmt.Sprintf("expected a relay from %d to %d", noRelay, g.memberCount-1), http.StatusBadRequest)
		return
	}
	g.mutex.Lock()
	if g.relay == noRelay {
		g.relay = proposal
	}
	relay := g.relay
	g.mutex.Unlock()
	fmt.Fprintln(response, relay)
}

// agreeOnRelay sends proposal, which may be noRelay, to the reference at address, and returns the agreed relay.
func agreeOnRelay(ctx context.Context, address string, proposal int) (relay int, err error) {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://%s/?relay=%d", address, proposal), http.NoBody)
	if err != nil {
		return 0, err
	}
	// The default transport would follow the environment's HTTP_PROXY.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		_, err = fmt.Fscan(response.Body, &relay)
	}
	if err != nil {
		return 0, fmt.Errorf("get the relay from the reference at %s over TCP: %w", address, err)
	}
	return relay, nil
}
