package node

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
