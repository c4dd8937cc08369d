package node

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/origin"
)

// restoreOldBackups returns a stopped cluster in which only the last member has the bulletin "halt" of member 0.
// The others have restored earlier backups, and marked them as the runbook says.
func restoreOldBackups(t *testing.T) *cluster {
	t.Helper()
	c := newCluster(t, 4)
	var backups []vfs.FS
	for _, host := range c.hosts {
		host.disk = vfs.NewCrashableMem()
		c.startNode(host)
	}
	c.publishBulletins(c.hosts[0], "open")
	c.requireStream(c.hosts[0], "open")
	for _, host := range c.hosts[:3] {
		backup := host.disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		file, err := backup.Create(filepath.Join(host.settings.DataDirectory, origin.FileName), vfs.WriteCategoryUnspecified)
		c.requireNoError(err)
		c.requireNoError(file.Close())
		backups = append(backups, backup)
	}
	c.publishBulletins(c.hosts[0], "halt")
	c.requireStream(c.hosts[0], "open", "halt")
	for index, host := range c.hosts {
		if host.stop(); index < len(backups) {
			host.disk = backups[index]
		}
	}
	return c
}

func TestRestoredGroupContinuesFromTheBackupThatStartsLast(t *testing.T) {
	t.Parallel()
	c := restoreOldBackups(t)
	for _, host := range c.hosts[:3] {
		c.startNode(host)
	}
	for _, host := range c.hosts[:3] {
		c.waitUntil("that a restored member stops waiting or names member 3", func() bool {
			return host.GetHealth().CaughtUp || slices.Equal(host.GetStatus().AwaitedPeers, []int{3})
		})
		if host.GetHealth().CaughtUp {
			t.Fatalf("member %d votes, expected it to wait for member 3", host.self)
		}
	}
	c.startNode(c.hosts[3])
	c.publishBulletins(c.hosts[0], "resume")
	c.requireStream(c.hosts[0], "open", "halt", "resume")
}
