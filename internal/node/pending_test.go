package node

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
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
	// The lookup blocks, so the retry stays in progress.
	member := blockedMember{publishingMember{wiped.Node}}
	process := publish.NewProcess()
	retried := process.NewPublisher(publish.Config{Roster: c.Roster, Member: member, History: wiped.history})
	retried.EndPause()
	process.SetCurrent(retried)
	go func() { _, _ = process.Publish(t.Context(), buildContents("halt")) }()
	c.waitUntil("the retry", func() bool { return process.CountCalls("halt") == 1 })
	if isPending, err := retried.IsPending("halt", true); isPending || !errors.Is(err, nodeerror.ErrCatchingUp) {
		t.Errorf("IsPending returns %t and %v, expected false and ErrCatchingUp", isPending, err)
	}
}

type blockedMember struct{ publishingMember }

func (blockedMember) FindOwnIDs(ctx context.Context, _ []string, _ func(*evidence.Record) error) error {
	<-ctx.Done()
	return ctx.Err()
}
