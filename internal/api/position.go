package api

import (
	"context"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// positionCheckTimeout is half of the silence after which the Go client takes a stream for broken.
const positionCheckTimeout = 5 * time.Second

// checkCluster refuses a position that names another cluster, whose sequences mean other bulletins.
func (s *Server) checkCluster(query *parameters) error {
	var clusterID evidence.Digest
	switch text := query.readText("cluster"); {
	case text == "":
	case clusterID.UnmarshalText([]byte(text)) != nil:
		return newInvalidRequest("parameter cluster is %.100q, expected the 64 hex digits of the header %s", text, client.ClusterHeader)
	case clusterID != s.clusterID:
		return newProblem(client.CodePositionInvalid, "the position is of cluster %s, but this node is of cluster %s: "+
			"connect to a node of that cluster, or start without the position", clusterID, s.clusterID)
	}
	return nil
}

// positionCheck refuses a position that is ahead of the group, since its stream would skip bulletins that nobody has read.
// If the position is ahead of this node, only the peers can tell. The check asks them in the background, so the progress lines continue.
type positionCheck struct {
	server *Server
	stream *history.Stream
	// completion is the result of the running WaitUntilComplete, or nil if none runs.
	completion  chan error
	isConfirmed bool
}

// startCompletion runs WaitUntilComplete in the background, and returns the channel of its result.
func (s *Server) startCompletion(ctx context.Context) chan error {
	completion := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, defaultWaitTimeout)
		defer cancel()
		_, err := s.getSource().WaitUntilComplete(ctx)
		completion <- err
	}()
	return completion
}

// confirmPosition waits for the peers only if mayWait is set, for at most positionCheckTimeout. ctx ends with the stream.
func (c *positionCheck) confirmPosition(ctx context.Context, mayWait bool) error {
	if _, _, _, isAhead := c.stream.FindUndeliveredSequence(); c.isConfirmed || !isAhead {
		c.isConfirmed = true
		return nil
	}
	if c.completion == nil {
		c.completion = c.server.startCompletion(ctx)
	}
	if len(c.completion) == 0 && !mayWait {
		return nil
	}
	waitContext, cancel := context.WithTimeout(ctx, positionCheckTimeout)
	defer cancel()
	err, hasEnded := wait.ForValue(waitContext, c.completion)
	if c.completion = nil; !hasEnded {
		return nil
	}
	sender, sequence, lastSequence, isAhead := c.stream.FindUndeliveredSequence()
	if c.isConfirmed = !isAhead; err != nil || !isAhead {
		return nil //nolint:nilerr // The next call asks again.
	}
	return newProblem(client.CodePositionInvalid, "the position is after %s sequence %d, but the group has delivered only %d: "+
		"it is of another cluster or mistyped", c.server.history.ListSenderNames()[sender], sequence, lastSequence)
}
