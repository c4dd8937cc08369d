package node

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// startPartialRestore restores the first restoredCount of 4 members from backups that lack sequence 2 of member 0, and stops those.
func startPartialRestore(t *testing.T, restoredCount int) *cluster {
	t.Helper()
	c := newCluster(t, 4)
	for _, host := range c.hosts {
		host.disk = vfs.NewCrashableMem()
		c.startNode(host)
	}
	c.publishBulletins(c.hosts[0], "open")
	c.requireStream(c.hosts[0], "open")
	var backups []vfs.FS
	for _, host := range c.hosts[:restoredCount] {
		backups = append(backups, c.cloneAsBackup(host))
	}
	c.publishBulletins(c.hosts[0], "halt")
	c.requireStream(c.hosts[0], "open", "halt")
	for index, backup := range backups {
		c.hosts[index].stop()
		c.hosts[index].disk = backup
	}
	return c
}

// The restored members cannot tell whether one of the two others lies about its disk.
func TestRestoreOfMoreThanFaultBoundMembersStartsARecovery(t *testing.T) {
	t.Parallel()
	c := startPartialRestore(t, 2)
	c.startNode(c.hosts[0])
	c.waitUntil("the wait for member 1", func() bool { return slices.Equal(c.hosts[0].GetStatus().AwaitedPeers, []int{1}) })
	c.startNode(c.hosts[1])
	floor := c.waitForRecovery(c.hosts...)
	c.publishBulletins(c.hosts[0], "settle")
	for _, host := range c.hosts {
		c.requireRecords(host, map[uint64]string{1: "open", 2: "halt", floor + 1: "settle"})
	}
}

func TestRestoredMemberContinuesWithoutAGapOnceAnAbsentMemberIsLeftOut(t *testing.T) {
	t.Parallel()
	c := startPartialRestore(t, 1)
	c.hosts[3].stop()
	c.hosts[0].settings.RestoreWithout = []string{c.Members[3].Name}
	c.startNode(c.hosts[0])
	c.publishBulletins(c.hosts[0], "settle")
	c.requireRecords(c.hosts[0], map[uint64]string{1: "open", 2: "halt", 3: "settle"})
}
