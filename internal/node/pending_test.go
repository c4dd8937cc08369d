package node

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWipedNodeDoesNotCallTheRetryOfADeliveredIDPending(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	wiped := c.hosts[3]
	c.publishBulletins(wiped, "halt")
	for _, host := range c.hosts {
		host.stop()
	}
	wiped.disk = vfs.NewMem()
	c.startNode(wiped)
	ctx, endArrival := wiped.BeginPublish(t.Context())
	defer endArrival()
	retry := &publishCall{contents: buildContents("halt"), firstIndexes: map[string]int{"halt": 0}}
	c.requireNoError(wiped.service.calls.admitCall(ctx, retry))
	if isPending, err := wiped.IsPending("halt"); isPending || !errors.Is(err, ErrCatchingUp) {
		t.Errorf("IsPending returns %t and %v, expected false and ErrCatchingUp", isPending, err)
	}
}
