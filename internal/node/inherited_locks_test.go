package node

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

const lateMember = 3

// startUpgradedCluster starts three members that have only the ready lock of a bulletin, which its absent sender has delivered.
// If isPromised, they have also promised a later incarnation, so no vote can certify that lock without the sender.
func startUpgradedCluster(t *testing.T, isPromised bool) *cluster {
	t.Helper()
	c, now := newCluster(t, 4), evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	heads := make([]evidence.Head, 4)
	write := store.Write{Deliveries: c.Deliver(heads, now, c.SignOpening(lateMember, 1, heads[lateMember]))}
	locked := c.Deliver(heads, now, c.SignBatch(lateMember, heads[lateMember], now, buildContents("halt")...))
	if write.Locks = (durable.Locks{Links: []*evidence.Link{locked[0].Link}}); isPromised {
		write.Openings = append(write.Openings, c.SignOpening(lateMember, 2, heads[lateMember]))
	}
	c.hosts = c.hosts[:lateMember]
	for member, host := range c.hosts {
		directory := host.settings.DataDirectory
		opened, err := store.Open(store.Options{Directory: directory, FS: disktest.Adapt(host.disk), Roster: c.Roster, Self: member})
		c.requireNoError(err)
		c.listStore(host, opened)
		c.requireNoError(errors.Join(opened.Commit([]store.Write{write}), opened.Close()))
		c.requireNoError(os.WriteFile(filepath.Join(directory, history.InheritedLocksName), nil, 0o600))
		host.settings.RosterFile.Addresses = host.settings.PeerAddresses
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntil("a live node", func() bool { return host.GetHealth().Live })
	}
	return c
}

func TestCompleteAnswerWaitsForAnInheritedLock(t *testing.T) {
	t.Parallel()
	c := startUpgradedCluster(t, false)
	for _, host := range c.hosts {
		c.waitUntil("completeness", func() bool {
			_, err := host.WaitUntilComplete(t.Context())
			return err == nil
		})
		if _, err := host.history.GetRecord(lateMember, 1); err != nil {
			t.Errorf("member %d is complete, and the read of the bulletin has the error: %v", host.self, err)
		}
		c.waitUntil("the end of the upgrade", func() bool {
			_, err := os.Stat(filepath.Join(host.settings.DataDirectory, history.InheritedLocksName))
			return errors.Is(err, os.ErrNotExist)
		})
	}
}

func TestClosingDeliversAnInheritedLockWithoutItsSender(t *testing.T) {
	t.Parallel()
	c := startUpgradedCluster(t, true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := c.hosts[0].WaitUntilComplete(ctx); err == nil || !c.hosts[0].history.IsUnsettled(lateMember, 1) {
		t.Error("the node would deny the bulletin")
	}
	c.changeEpoch()
	for _, host := range c.hosts {
		c.waitUntil("the closed epoch", host.history.HasClosedEpochs)
		proof, err := host.history.BuildProof(lateMember, 1)
		c.requireNoError(err)
		encoded, err := json.Marshal(proof)
		c.requireNoError(err)
		_, err = c.VerifyProof(encoded)
		c.requireNoError(err)
	}
}

// The test ends the wait of searches at once, in place of inheritedLifetimeCount block lifetimes.
func TestSearchCoversAnInheritedLockThatStaysUnsettled(t *testing.T) {
	t.Parallel()
	c := startUpgradedCluster(t, true)
	host := c.hosts[0]
	host.service.hasInheritanceExpired.Store(true)
	c.waitUntil("completeness", func() bool {
		_, err := host.WaitUntilComplete(t.Context())
		return err == nil
	})
	lockedAt := evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	period := evidence.Interval{Earliest: lockedAt.Add(-testTimeout), Latest: lockedAt}
	if senders := host.history.ListUnsettledSenders(&period); !slices.Equal(senders, []int{lateMember}) {
		t.Errorf("searches of the lock's time are refused for the senders %v, expected %d", senders, lateMember)
	}
	period = evidence.Interval{Earliest: lockedAt.Add(time.Minute), Latest: math.MaxInt64}
	if senders := host.history.ListUnsettledSenders(&period); senders != nil {
		t.Errorf("searches of later times are refused for the senders %v, expected none", senders)
	}
}
