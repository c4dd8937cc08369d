package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// startCrashableCluster starts the first runningCount of four members, on disks for takeSnapshot.
func startCrashableCluster(t *testing.T, runningCount int) *cluster {
	t.Helper()
	c := newCluster(t, 4)
	for _, host := range c.hosts[:runningCount] {
		host.disk, host.settings.RosterFile.Addresses = vfs.NewCrashableMem(), host.settings.PeerAddresses
		c.startNode(host)
	}
	for _, host := range c.hosts[:runningCount] {
		c.waitUntilReady(host)
	}
	return c
}

// takeSnapshot returns an unmarked block-level snapshot, which is also what a power loss leaves.
func (h *host) takeSnapshot() vfs.FS { return h.disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}) }

// Member 3 is absent, so each certificate has the votes of all others.
func TestUnmarkedSnapshotsCountAsLostIfAPeerHasTheirLaterVotes(t *testing.T) {
	t.Parallel()
	c := startCrashableCluster(t, 3)
	snapshots := []vfs.FS{c.hosts[0].takeSnapshot(), c.hosts[1].takeSnapshot()}
	c.publishBulletins(c.hosts[2], "halt")
	for _, host := range c.hosts[:3] {
		host.stop()
	}
	for index, snapshot := range append(snapshots, c.hosts[2].disk) {
		c.hosts[index].disk = snapshot
		c.startNode(c.hosts[index])
	}
	for _, host := range c.hosts[:2] {
		c.waitUntil("that the member has lost state, and waits for member 3", func() bool {
			return !host.superblock.GetState().HasAllVotes() && slices.Equal(host.GetStatus().AwaitedPeers, []int{3})
		})
	}
	c.hosts[3].settings.RosterFile.Addresses = c.hosts[3].settings.PeerAddresses
	c.startNode(c.hosts[3])
	c.waitForRecovery(c.hosts...)
	c.publishBulletins(c.hosts[2], "resume")
}

func TestPowerLossOfAllMembersLosesNoState(t *testing.T) {
	t.Parallel()
	c := startCrashableCluster(t, 3)
	c.publishBulletins(c.hosts[2], "halt")
	for _, host := range c.hosts[:3] {
		host.isDiskBroken.Store(true)
	}
	snapshots := []vfs.FS{c.hosts[0].takeSnapshot(), c.hosts[1].takeSnapshot(), c.hosts[2].takeSnapshot()}
	for _, host := range c.hosts[:3] {
		host.isDiskBroken.Store(false)
		host.stop()
	}
	for index, host := range c.hosts[:3] {
		host.disk = snapshots[index]
		if c.startNode(host); !host.superblock.GetState().HasAllVotes() {
			t.Errorf("member %d has lost state", host.self)
		}
	}
	c.publishBulletins(c.hosts[0], "resume")
}

// The others have no backup, and would start from the damaged member's checkpoint, whose links nobody has.
func TestGroupRecoversIfADamagedMemberHasACheckpointOfLostLinks(t *testing.T) {
	t.Parallel()
	c := startCrashableCluster(t, 4)
	for _, host := range c.hosts {
		host.stop()
		c.requireNoError(os.RemoveAll(host.settings.DataDirectory + "/checkpoints"))
	}
	damaged := c.hosts[3]
	c.requireNoError(checkpoint.NewLog(c.Roster, damaged.settings.DataDirectory+"/checkpoints").Append(c.signPastCheckpoint(2)))
	c.removeDataFiles(damaged, "manifest-")
	for _, host := range c.hosts {
		if host.settings.CatchUpLimit = 1; host != damaged {
			host.disk = vfs.NewMem()
			c.markRestored(host, host.disk)
		}
		c.startNode(host)
	}
	c.waitForRecovery(c.hosts...)
	c.publishBulletins(c.hosts[0], "open")
}

// No peer runs after the restore, so only archive_dir shows it.
func TestArchiveAheadOfASnapshotCountsAsLostState(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	restored := c.hosts[0]
	restored.disk, restored.settings.ArchiveDirectory, restored.settings.ArchivePeriod = vfs.NewCrashableMem(), "/archive", time.Second
	c.requireNoError(periodfile.MarkRoot(disktest.Adapt(restored.disk), "/archive"))
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.publishBulletins(restored, "open")
	settings, publishCount := *restored.settings, 0
	snapshots := []vfs.FS{restored.takeSnapshot(), restored.takeSnapshot(), restored.takeSnapshot()}
	waitForFiles := func(prefix string) (directory string) {
		c.waitUntil("three files in "+prefix, func() bool {
			publishCount++
			c.publishBulletins(restored, fmt.Sprint(publishCount))
			paths := listExportFiles(restored.disk, "/archive")
			paths = slices.DeleteFunc(paths, func(path string) bool { return !strings.HasPrefix(path, prefix) })
			if len(paths) > 0 {
				directory = filepath.Dir(filepath.Dir(paths[0]))
			}
			return len(paths) >= 3
		})
		return directory
	}
	directories := []string{"", waitForFiles("/archive/epoch-1-")}
	c.changeEpoch()
	directories = append(directories, waitForFiles("/archive/epoch-2-"))
	for _, host := range c.hosts {
		host.stop()
	}
	for index, directory := range directories {
		if directory != "" {
			_, err := vfs.Clone(restored.disk, snapshots[index], directory, directory)
			c.requireNoError(err)
		}
		service, err := openStores(&settings, Environment{FS: disktest.Adapt(snapshots[index])})
		c.requireNoError(err)
		if isIntact := service.superblock.GetState().HasAllVotes(); isIntact != (directory == "") {
			t.Errorf("HasAllVotes is %t with the later files of %q", isIntact, directory)
		}
		c.requireNoError(service.history.Close())
	}
}
