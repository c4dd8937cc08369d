package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

// Both branches start with four common epochs. A long address in the first one stands for the hundreds of epochs of an old group.
func TestRollbackIsFoundInRostersThatExceedOneMessage(t *testing.T) {
	t.Parallel()
	c, now := newCluster(t, 4), evidence.Time(time.Now().UnixNano())
	common := testroster.Epoch{Group: c.Group, File: c.hosts[0].settings.RosterFile}
	recoverAt := func(closed testroster.Epoch, floorOffset time.Duration) testroster.Epoch {
		recovery := evidence.Recovery{SequenceFloor: evidence.ComputeSequenceLimit(now.Add(floorOffset))}
		return closed.Recover(recovery, closed.GetStartHeads(), now.Add(floorOffset))
	}
	for index := range 3 {
		common = recoverAt(common, time.Duration(index-9)*time.Hour)
	}
	undone, restored := recoverAt(common, -3*time.Hour).File, recoverAt(recoverAt(common, -2*time.Hour), -time.Hour).File
	for index, host := range c.hosts[:3] {
		file := restored
		if index == 0 {
			file = undone
		}
		host.settings.RosterFile, host.settings.Roster = file, file.Roster
		(&closedCluster{cluster: c}).restoreDisk(host, 0)
	}
	padded, err := restored.MergeEpochs(restored) // A copy of each epoch.
	c.requireNoError(err)
	padded.FindEpoch(1).Addresses = slices.Repeat([]string{strings.Repeat("a", transport.MaxMessageSize/4)}, 4)
	for _, host := range c.hosts[1:3] {
		c.startNode(host)
		host.service.mutex.Lock()
		host.service.adopted = padded
		host.service.mutex.Unlock()
	}
	service, err := Open(c.hosts[0].settings, Environment{Counter: counter.NewRaw(), Logger: slog.New(slog.DiscardHandler)})
	c.requireNoError(err)
	stop := c.runUntilStopped(func(ctx context.Context) error {
		if err := service.Run(ctx); !errors.Is(err, nodeerror.ErrRolledBack) {
			t.Errorf("the error of Run is %v, expected %v", err, nodeerror.ErrRolledBack)
		}
		return nil
	})
	c.waitUntil("that the member has found the rollback", func() bool { return service.rival.Load() != nil })
	stop()
	adopted, err := config.ReadSignedRoster(c.hosts[0].settings.GetAdoptedRosterPath())
	c.requireNoError(err)
	if adopted.Roster.GetDigest() != restored.Roster.GetDigest() {
		t.Errorf("the adopted roster is another one of epoch %d, expected that of epoch %d", adopted.Roster.Epoch, restored.Roster.Epoch)
	}
}
