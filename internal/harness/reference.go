package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/internal/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/harness/timeline"
)

const agreementTimeout = 30 * time.Second

// RunReference serves the run's instants over UDP and its initial relays over TCP, both at address, until ctx ends.
// The load starts plan.Startup from now.
func RunReference(ctx context.Context, plan *scenario.Scenario, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: &relayRegister{memberCount: plan.Nodes}, ReadTimeout: agreementTimeout}
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // after an error the members fail, and name the reference
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	return timeline.ServeInstants(ctx, socket, timeline.NewLocalClock(-plan.Startup.Duration))
}

// relayRegister answers each list of relays with the first one that was not empty.
type relayRegister struct {
	memberCount int
	mutex       sync.Mutex
	relays      []int
}

func (g *relayRegister) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var proposal []int
	err := json.UnmarshalRead(http.MaxBytesReader(response, request.Body, int64(8*g.memberCount)), &proposal)
	for _, member := range proposal {
		if member < 0 || member >= g.memberCount {
			err = fmt.Errorf("member is %d, expected 0 to %d", member, g.memberCount-1)
		}
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	g.mutex.Lock()
	if len(g.relays) == 0 {
		g.relays = proposal
	}
	relays := g.relays
	g.mutex.Unlock()
	_ = json.MarshalWrite(response, relays) // the member reports a broken connection
}

// agreeOnRelays proposes a list of relays, which may be empty, to the reference at address, and returns the agreed one.
func agreeOnRelays(ctx context.Context, address string, proposal []int) (relays []int, err error) {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	body, marshalErr := json.Marshal(proposal)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address, bytes.NewReader(body))
	if err = errors.Join(marshalErr, err); err != nil {
		return nil, err
	}
	// The default transport would follow the environment's HTTP_PROXY.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		err = json.UnmarshalRead(response.Body, &relays)
	}
	if err == nil && len(relays) == 0 {
		err = errors.New("no member's status names one")
	}
	if err != nil {
		return nil, fmt.Errorf("get the relay from the reference at %s over TCP: %w", address, err)
	}
	return relays, nil
}
