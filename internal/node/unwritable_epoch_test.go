package node

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestNodeFollowsARosterChangeThatItCannotStore(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	blocked := c.hosts[3]
	c.publishBulletins(blocked, "first")
	// No file can be renamed to a directory.
	path := blocked.settings.GetAdoptedRosterPath()
	c.requireNoError(os.Mkdir(path, 0o700))
	c.changeEpoch()
	blocked.Node = blocked.service.GetNode()
	c.waitUntil("time without storage", func() bool {
		health := blocked.GetHealth()
		return health.HasTime && !health.HasStorage
	})
	_, err := blocked.history.GetRecord(blocked.self, 1)
	c.requireNoError(err)
	if err := blocked.store.GetStats().WriteError; err == nil {
		t.Error("the store of epoch 2 is writable, expected that it waits for the rosters")
	}

	c.requireNoError(os.Remove(path))
	c.publishBulletins(blocked, "second")
	if info, err := os.Stat(path); err != nil || info.Size() == 0 {
		t.Errorf("%s is missing or empty after a publish: %v", path, err)
	}
}

func TestFinishedStoreRecoversAfterAStartOnAnUnwritableDisk(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	restarted := c.hosts[3]
	c.publishBulletins(restarted, "first")
	c.changeEpoch()
	c.waitUntil("the links of epoch 1", restarted.history.HasClosedEpochs)
	restarted.settings = restarted.service.GetNode().settings
	restarted.stop()
	var isReadOnly atomic.Bool
	isReadOnly.Store(true)
	restarted.disk = errorfs.Wrap(restarted.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isReadOnly.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			return syscall.EROFS
		}
		return nil
	}))
	c.startNode(restarted)
	closed := restarted.history.ListParts()[0].Store
	if closed.GetStats().WriteError == nil {
		t.Fatal("the store of epoch 1 is writable on a read-only disk")
	}
	isReadOnly.Store(false)
	c.waitUntil("that the store of epoch 1 is writable", func() bool { return closed.GetStats().WriteError == nil })
}
