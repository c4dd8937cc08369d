package harness

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

const agreementTimeout = 30 * time.Second

// RunReference serves the run's instants over UDP and its initial relay and leader over TCP, both at address, until ctx ends.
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

// relayRegister answers each proposal with the first one whose relay was not noRelay.
type relayRegister struct {
	memberCount   int
	mutex         sync.Mutex
	relay, leader int
}

func (g *relayRegister) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	proposal, err := strconv.Atoi(request.URL.Query().Get("relay"))
	proposedLeader, leaderErr := strconv.Atoi(request.URL.Query().Get("leader"))
	if err != nil || leaderErr != nil || min(proposal, proposedLeader) < noRelay || max(proposal, proposedLeader) >= g.memberCount {
		http.Error(response, fmt.Sprintf("expected a relay and a leader from %d to %d", noRelay, g.memberCount-1), http.StatusBadRequest)
		return
	}
	g.mutex.Lock()
	if g.relay == noRelay {
		g.relay, g.leader = proposal, proposedLeader
		if proposedLeader == noRelay {
			g.leader = proposal
		}
	}
	relay, leader := g.relay, g.leader
	g.mutex.Unlock()
	fmt.Fprintln(response, relay, leader)
}

// agreeOnRoles sends a proposal, which may be noRelay, to the reference at address, and returns the agreed relay and leader.
func agreeOnRoles(ctx context.Context, address string, proposedRelay, proposedLeader int) (relay, leader int, err error) {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	url := fmt.Sprintf("http://%s/?relay=%d&leader=%d", address, proposedRelay, proposedLeader)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, http.NoBody)
	if err != nil {
		return 0, 0, err
	}
	// The default transport would follow the environment's HTTP_PROXY.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		_, err = fmt.Fscan(response.Body, &relay, &leader)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("get the relay from the reference at %s over TCP: %w", address, err)
	}
	return relay, leader, nil
}
