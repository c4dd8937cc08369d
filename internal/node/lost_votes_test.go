package node

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
)

// removeDataFiles removes the entries of the data directory of h whose names start with prefix.
func (c *cluster) removeDataFiles(h *host, prefix string) {
	c.t.Helper()
	names, err := h.disk.List(h.settings.DataDirectory)
	c.requireNoError(err)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			c.requireNoError(h.disk.RemoveAll(filepath.Join(h.settings.DataDirectory, name)))
		}
	}
}

func TestNodeThatHasLostVotesDoesNotCountAsIntact(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		prefixes  []string
		isRunning bool
	}{
		"manifest":          {prefixes: []string{"manifest-"}},
		"log":               {prefixes: []string{"log-"}},
		"log and sync mark": {prefixes: []string{"log-", "synced-"}},
		"sync mark":         {prefixes: []string{"synced-"}},
		"superblock":        {prefixes: []string{superblock.FileName}},
		"epoch directory":   {prefixes: []string{"epoch-2"}},
		"log at run time":   {prefixes: []string{"log-"}, isRunning: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startEpochCluster(t, 32<<20)
			damaged, restored, absent := c.hosts[0], c.hosts[1], c.hosts[3]
			if test.prefixes[0] == "epoch-2" {
				c.changeEpoch()
				for _, host := range c.hosts {
					host.Node = host.service.GetNode()
					host.settings = host.Node.settings
				}
			}
			c.publishBulletins(damaged, "open")
			absent.stop()
			restored.stop()
			c.markRestored(restored, restored.disk)

			// The failed disk keeps the log from being moved into a checkpoint.
			damaged.isDiskBroken.Store(true)
			damaged.store.ReportWriteFailure(syscall.EIO)
			// Close returns the error of a store that has not failed before.
			if first := damaged.history.ListParts()[0]; first.IsClosed() && first.Store.Commit([]store.Write{{}}) == nil {
				t.Fatal("a commit to the closed epoch succeeds, expected the error of the disk")
			}
			c.waitUntil("the end of the engine", damaged.driver.hasStorageFailed.Load)
			if !test.isRunning {
				damaged.stop()
			}
			for _, prefix := range test.prefixes {
				c.removeDataFiles(damaged, prefix)
			}
			damaged.isDiskBroken.Store(false)
			if !test.isRunning {
				c.startNode(damaged)
				damaged.stop() // The second start finds no damage.
				c.startNode(damaged)
			}
			c.startNode(restored)
			c.waitUntil("that the restored member rejoins or names member 3", func() bool {
				return restored.superblock.GetState().HasAllVotes() || slices.Equal(restored.GetStatus().AwaitedPeers, []int{3})
			})
			if damaged.superblock.GetState().HasAllVotes() {
				t.Fatal("member 0 counts as intact, expected the group to wait for member 3")
			}
			c.startNode(absent)
			c.publishBulletins(damaged, "resume")
		})
	}
}

// Without ORIGIN the directory is that of an earlier release, so nothing records that the member has voted in epoch 2.
func TestEpochDirectoryDeletedBeforeAnUpgradeCountsAsLost(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	c.changeEpoch()
	damaged := c.hosts[0]
	damaged.Node = damaged.service.GetNode()
	damaged.settings = damaged.Node.settings
	c.publishBulletins(damaged, "open")
	for _, host := range c.hosts {
		host.stop()
	}
	c.removeDataFiles(damaged, superblock.FileName)
	c.removeDataFiles(damaged, "epoch-2")
	c.startNode(damaged)
	if damaged.superblock.GetState().HasAllVotes() {
		t.Error("member 0 counts as intact without its votes of epoch 2")
	}
}

func TestNodeThatHasLostItsSealDoesNotCountAsIntact(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	c.publishBulletins(c.hosts[0], "open")
	sealed := c.hosts[0]
	c.requireNoError(sealed.superblock.RecordSeal(1))
	for _, host := range c.hosts {
		host.stop()
	}
	if c.startNode(sealed); sealed.superblock.GetState().HasAllVotes() {
		t.Error("member 0 counts as intact without the seal that its superblock lists")
	}
}

// listStore gives the stopped node of h the superblock of a rejoin on opened, its store of epoch 1.
func (c *cluster) listStore(h *host, opened *store.Store) *superblock.Superblock {
	c.t.Helper()
	listed := superblock.Open(superblock.Options{
		FS: disktest.Adapt(h.disk), Directory: h.settings.DataDirectory, LastEpoch: 1,
		FindStore: func(uint64) (superblock.StoreVersion, bool) { return opened.GetVersion(), true },
	})
	c.requireNoError(listed.PrepareCommit(1, true))
	return listed
}
