package node

import (
	"errors"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// startFromSkippedBackups starts members 0 to 2, of which backupCount have a backup. It has skipped the first link, and ends at sequence 4.
func startFromSkippedBackups(t *testing.T, backupCount int) *closedCluster {
	t.Helper()
	c := newClosedCluster(t, "fourth", "fifth", "sixth", "seventh")
	for _, host := range c.hosts[:backupCount] {
		opened, err := store.Open(store.Options{
			Directory: host.settings.DataDirectory, FS: disktest.Adapt(host.disk), Roster: c.Roster, Self: host.settings.Self,
		})
		c.requireNoError(err)
		_, err = opened.StartAt(c.links[1:5], evidence.Time(time.Now().UnixNano()))
		c.requireNoError(errors.Join(err, opened.Close()))
	}
	for _, host := range c.hosts[:3] {
		host.settings.CatchUpLimit, host.settings.RestoreWithout = 1, []string{c.Members[3].Name}
		c.markRestored(host, host.disk)
		c.startNode(host)
	}
	c.waitForRecovery(c.hosts[:backupCount]...)
	return c
}

func TestEmptyNodeStartsInAClosedEpochThatHasLostBothItsEnds(t *testing.T) {
	t.Parallel()
	c := startFromSkippedBackups(t, 2)
	empty := c.hosts[2]
	c.waitForRecovery(empty)
	c.requireLastRecord(empty, 4)
	if _, err := empty.history.GetRecord(0, 5); !history.IsLoss(err) {
		t.Errorf("the error for sequence 5 is %v, expected a loss", err)
	}
	c.publishBulletins(empty, "resume")
}

func TestEmptyNodeStartsInAClosedEpochThatOnlyOneBackupHas(t *testing.T) {
	t.Parallel()
	c := startFromSkippedBackups(t, 1)
	c.requireLastRecord(c.hosts[0], 4)
	c.waitForRecovery(c.hosts[2])
	c.requireLastRecord(c.hosts[2], 4)
}
