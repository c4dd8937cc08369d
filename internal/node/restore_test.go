package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/conflict"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// cloneAsBackup returns a copy of the crashable disk of h, marked as the runbook says.
func (c *cluster) cloneAsBackup(h *host) vfs.FS {
	c.t.Helper()
	backup := h.disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	c.markRestored(h, backup)
	return backup
}

// markRestored marks the data directory of h on disk as the runbook says.
func (c *cluster) markRestored(h *host, disk vfs.FS) {
	c.t.Helper()
	c.requireNoError(disk.MkdirAll(h.settings.DataDirectory, 0o700))
	file, err := disk.Create(filepath.Join(h.settings.DataDirectory, superblock.FileName), vfs.WriteCategoryUnspecified)
	c.requireNoError(err)
	c.requireNoError(file.Close())
}

// restoreOldBackups returns a stopped cluster in which only the last member has the bulletin "halt" of member 0.
// The others have restored earlier backups, and if isMarked have marked them as the runbook says.
func restoreOldBackups(t *testing.T, isMarked bool) *cluster {
	t.Helper()
	c := newCluster(t, 4)
	var backups []vfs.FS
	for _, host := range c.hosts {
		host.disk = vfs.NewCrashableMem()
		c.startNode(host)
	}
	for _, id := range []string{"first", "second", "third"} {
		c.publishBulletins(c.hosts[1], id)
	}
	c.publishBulletins(c.hosts[0], "open")
	c.requireStream(c.hosts[0], "open")
	c.requireStream(c.hosts[1], "first", "second", "third")
	for _, host := range c.hosts[:3] {
		// An opening entry that the backups lack would fork its sender too.
		c.waitUntil("every opening entry", func() bool {
			return !slices.ContainsFunc(host.store.GetHeads(), func(head evidence.Head) bool { return head.Height == 0 })
		})
		if isMarked {
			backups = append(backups, c.cloneAsBackup(host))
		} else {
			backups = append(backups, host.disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
		}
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

func TestMemberThatTheRestoreLeftOutStopsServingTheForkedSender(t *testing.T) {
	t.Parallel()
	c := startForkedGroup(t, "settle")
	first, late := c.hosts[0], c.hosts[3]
	c.startNode(late)
	hasConflict := func(h *host, expected conflict.Conflict) bool {
		isExpected := func(found conflict.Conflict) bool { return reflect.DeepEqual(found, expected) }
		return slices.ContainsFunc(h.GetStatus().Conflicts, isExpected)
	}
	c.waitUntil("that both sides report the conflict", func() bool {
		return hasConflict(late, conflict.Conflict{Peers: []int{0, 1, 2}, IsConfirmed: true}) &&
			hasConflict(first, conflict.Conflict{Peers: []int{3}})
	})
	if health := late.GetHealth(); !health.HasConflict || health.CaughtUp || first.GetHealth().HasConflict {
		t.Errorf("the health is %+v and %+v, expected a conflict at the late member only", health, first.GetHealth())
	}
	fetch := late.conflicts.omitConflicts(storeFetch{Fetch: &wire.Fetch{Heights: make([]uint64, 4)}, store: late.store})
	if !slices.Equal(fetch.Heights, []uint64{wire.SkipSender, 0, 0, 0}) {
		t.Errorf("the late member supplies the links above %v, expected none of member 0", fetch.Heights)
	}
	c.publishBulletins(first, "resume")
}

// startForkedGroup returns a cluster whose stopped last member has another sequence 2 of member 0 than the running others.
// They have restored unmarked snapshots, which nothing tells from a power loss.
func startForkedGroup(t *testing.T, settledIDs ...string) *cluster {
	t.Helper()
	c := restoreOldBackups(t, false)
	for _, host := range c.hosts[:3] {
		c.startNode(host)
	}
	for _, id := range settledIDs {
		c.publishBulletins(c.hosts[0], id)
	}
	return c
}

func isFirstMemberRefused(node *Node) bool {
	isRefused := func(each conflict.Conflict) bool { return each.Sender == 0 && each.IsConfirmed }
	return slices.ContainsFunc(node.GetStatus().Conflicts, isRefused)
}

// requireConflict requires that node refuses member 0, and supplies none of its links of epoch 1.
func requireConflict(t *testing.T, node *Node) {
	t.Helper()
	first := node.history.ListParts()[0]
	fetch := node.conflicts.omitConflicts(storeFetch{Fetch: &wire.Fetch{Heights: make([]uint64, 4)}, store: first.Store})
	if !isFirstMemberRefused(node) || fetch.Heights[0] != wire.SkipSender {
		t.Fatalf("conflicts are %+v and links above %v are supplied, expected none of member 0", node.GetStatus().Conflicts, fetch.Heights)
	}
}

func TestConflictOutlastsARestartAndItsEpoch(t *testing.T) {
	t.Parallel()
	c := startForkedGroup(t, "settle-1", "settle-2")
	late := c.hosts[3]
	c.startNode(late)
	c.waitUntil("the conflict", func() bool { return isFirstMemberRefused(late.Node) })
	late.stop()
	late.droppedKind.Store(uint32(KindBackfill))
	c.startNode(late)
	requireConflict(t, late.Node)
	c.changeEpoch()
	requireConflict(t, late.service.GetNode())
}

func TestIDQueryOfAForkedSenderGetsNoReply(t *testing.T) {
	t.Parallel()
	c := startForkedGroup(t, "settle")
	late := c.hosts[3]
	c.startNode(late)
	c.waitUntil("the conflict", func() bool { return isFirstMemberRefused(late.Node) })
	c.waitUntil("the end of the comparison", func() bool { return !late.GetHealth().IsComparing })
	idSupplier := newSupplier(late.Node) // That of the node has another user.
	for sender, expected := range []bool{false, true} {
		idSupplier.enqueueFetch(sender, idRequest{part: late.history.GetLastPart(), sender: sender})
		if fetch, _ := idSupplier.takeFetch(sender); (fetch != nil) != expected {
			t.Errorf("the id query of member %d is answered: %t, expected %t", sender, fetch != nil, expected)
		}
	}
}

func TestConflictOfAClosedEpochIsFound(t *testing.T) {
	t.Parallel()
	c := startForkedGroup(t, "settle-1", "settle-2")
	late := c.hosts[3]
	late.droppedKind.Store(uint32(KindBackfill))
	c.startNode(late)
	c.changeEpoch()
	late.droppedKind.Store(0)
	c.waitUntil("the conflict", func() bool { return isFirstMemberRefused(late.service.GetNode()) })
	requireConflict(t, late.service.GetNode())
}

func TestRestoredGroupContinuesFromTheBackupThatStartsLast(t *testing.T) {
	t.Parallel()
	c := restoreOldBackups(t, true)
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
	floor := c.waitForRecovery(c.hosts...)
	c.publishBulletins(c.hosts[0], "resume")
	for _, host := range c.hosts {
		c.requireRecords(host, map[uint64]string{1: "open", 2: "halt", floor + 1: "resume"})
	}
}

// waitForRecovery gives each of hosts its node of a recovery epoch, once that can publish, and returns the sequence floor.
func (c *cluster) waitForRecovery(hosts ...*host) (floor uint64) {
	c.t.Helper()
	for _, host := range hosts {
		c.waitUntil("a recovery", func() bool {
			host.Node = host.service.GetNode()
			return host.roster.IsRecovery() && host.GetHealth().CanPublish
		})
	}
	return hosts[0].roster.SequenceFloor
}

// requireRecords waits until h has the bulletins of member 0 with the sequences of expectedIDs.
func (c *cluster) requireRecords(h *host, expectedIDs map[uint64]string) {
	c.t.Helper()
	for sequence, expected := range expectedIDs {
		c.waitUntil("the bulletin "+expected, func() bool {
			record, err := h.history.GetRecord(0, sequence)
			if err == nil && record.ID != expected {
				c.t.Fatalf("member %d has the id %q at sequence %d, expected %q", h.self, record.ID, sequence, expected)
			}
			return err == nil
		})
	}
}

func TestNodeRenewsItsOriginWhileItCommitsAndWhenItStops(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	first := c.hosts[0]
	for _, host := range c.hosts[1:] {
		c.startNode(host)
	}
	service, err := Open(first.settings, Environment{Counter: counter.NewRaw(), Logger: slog.New(slog.DiscardHandler)})
	c.requireNoError(err)
	first.Node, first.stop = service.GetNode(), c.runUntilStopped(service.Run)
	readLine := func() string {
		line, err := os.ReadFile(filepath.Join(first.settings.DataDirectory, superblock.FileName))
		c.requireNoError(err)
		return string(line)
	}
	c.publishBulletins(first, "open")
	backup := readLine()
	c.publishBulletins(first, "halt")
	c.waitUntil("a new origin", func() bool { return readLine() != backup })
	backup = readLine()
	c.publishBulletins(first, "resume")
	if first.stop(); readLine() == backup {
		t.Errorf("the origin after the stop is %q, expected another than in a backup that lacks a bulletin", backup)
	}
}
