package api

import (
	"io"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestPositionAheadOfTheGroupIsRefused(t *testing.T) {
	f := startFixture(t).deliverSample()
	cursor := f.openStream("from=now").readProgress().Cursor
	for _, query := range []string{"after=node-0:4", "after=node-1:1,node-0:4&topic=halt", "after=node-0:4&cursor=" + cursor} {
		f.sendRequest("GET /v1/stream?"+query, "").expectProblem(client.CodePositionInvalid,
			"after node-0 sequence 4, but the group has delivered only 3")
	}
	expectEqual(t, "live at the head", f.openStream("after=node-0:3").readProgress().Live, true)
}

func TestPositionAheadOfOnlyThisNodeResumes(t *testing.T) {
	f := newFixture(t)
	f.catchUp = func() {
		_, _ = f.deliverBatch(3, evidence.Content{Body: []byte("d1")}, evidence.Content{Body: []byte("d2")})
	}
	f.startServer().openStream("after=node-3:1").expectBodies("d2")
}

func TestPositionAheadOfTheGroupEndsTheStreamOnceTheNodeIsLive(t *testing.T) {
	f := newFixture(t).deliverSample()
	f.status.Live = false
	stream := f.startServer().openStream("after=node-0:999")
	cursor := stream.readProgress().Cursor
	f.updateState(func() { f.status.Live = true })
	expectEqual(t, "some line is live", strings.Contains(string(requireValue(io.ReadAll(stream.lines))(t)), `"live":true`), false)
	f.sendRequest("GET /v1/stream?cursor="+cursor, "").expectProblem(client.CodePositionInvalid, "sequence 999")
}

func TestPositionNamesItsCluster(t *testing.T) {
	f := startFixture(t).deliverSample()
	subscription := requireValue(f.client.Subscribe(t.Context(), client.SubscribeOptions{}))(t)
	defer subscription.Close()
	position := subscription.GetPosition()
	expectEqual(t, "cluster", position.Cluster, f.group.ClusterID.String())
	position.Cluster = strings.Repeat("ab", 32)
	_, err := f.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position})
	expectEqual(t, "another cluster is position_invalid", client.HasCode(err, client.CodePositionInvalid), true)
	f.sendRequest("GET /v1/stream?cluster=x", "").expectProblem(client.CodeInvalidRequest, `cluster is "x"`)
}
