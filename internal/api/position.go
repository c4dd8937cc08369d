package api

import (
	"context"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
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

// checkPosition refuses a position that is ahead of the group, since its stream would skip bulletins that nobody has
// read. If the position is ahead of this node, and the node is not live, it cannot tell yet: isConfirmed is false.
func (s *Server) checkPosition(ctx context.Context, stream *history.Stream) (isConfirmed bool, err error) {
	if _, _, _, isAhead := stream.FindUndeliveredSequence(); !isAhead {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, positionCheckTimeout)
	defer cancel()
	_, err = s.getBackend().WaitUntilComplete(ctx)
	sender, sequence, lastSequence, isAhead := stream.FindUndeliveredSequence()
	if err != nil || !isAhead {
		return !isAhead, nil //nolint:nilerr // The caller asks again.
	}
	return false, newProblem(client.CodePositionInvalid, "the position is after %s sequence %d, but the group has delivered only %d: "+
		"it is of another cluster or mistyped", s.history.ListSenderNames()[sender], sequence, lastSequence)
}
