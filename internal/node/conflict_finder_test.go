package node

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/conflict"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

func TestConflictQueryYieldsItsSlice(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	confirmed, _ := c.buildLongChain(3)
	h := c.hosts[0]
	c.storeLinks(h, confirmed)
	c.startNode(h)
	c.waitUntil("the stored links", func() bool { return h.store.GetHeads()[0].Height == 3 })
	request := conflictRequest{part: h.history.ListParts()[0], query: []conflict.Claim{{Height: 1}}}
	query, reader := h.history.GetScheduler().NewTask(timeslice.Peer), h.history.GetScheduler().NewTask(timeslice.Request)
	c.requireNoError(query.AcquireSlice(t.Context()))
	defer query.ReleaseSlice()
	hasRead := make(chan error, 1)
	go func() {
		hasRead <- reader.AcquireSlice(t.Context())
		reader.ReleaseSlice()
	}()
	c.waitUntil("a slice for another task during a query", func() bool {
		_, err := request.buildReply(timeslice.WithTask(t.Context(), query))
		c.requireNoError(err)
		return len(hasRead) > 0
	})
	c.requireNoError(<-hasRead)
}
