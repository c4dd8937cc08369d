package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// In these tests the last member has lost data_dir, and its archive_dir has the only copy of some links.

// archiveLinks gives the stopped node of h an archive_dir with the files of links, which are of epoch 1, and an empty data_dir.
func (c *cluster) archiveLinks(h *host, links []evidence.Delivery) {
	c.t.Helper()
	h.settings.ArchiveDirectory, h.settings.ArchivePeriod, h.settings.LocalRetention = testArchiveDirectory, 5*time.Second, time.Minute
	c.requireNoError(periodfile.MarkRoot(disktest.Adapt(h.disk), testArchiveDirectory))
	lost, err := store.Open(store.Options{
		Directory: c.t.TempDir(), FS: disktest.Adapt(h.disk), Roster: c.Roster, Self: h.settings.Self,
		Retention: store.Retention{Directory: testArchiveDirectory, Period: h.settings.ArchivePeriod},
	})
	c.requireNoError(err)
	c.requireNoError(lost.Commit([]store.Write{{Deliveries: links}}))
	c.requireNoError(lost.ArchivePeriods(c.t.Context(), evidence.Time(time.Now().UnixNano()), nil))
	c.requireNoError(lost.Close())
}

// failArchiveReads makes each opening of an archive file of h fail while isFailing is true, and counts those.
func failArchiveReads(h *host) (isFailing *atomic.Bool, failureCount *atomic.Int64) {
	isFailing, failureCount = new(atomic.Bool), new(atomic.Int64)
	isFailing.Store(true)
	h.disk = errorfs.Wrap(h.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpOpen || !strings.HasSuffix(operation.Path, ".export") || !isFailing.Load() {
			return nil
		}
		failureCount.Add(1)
		return &fs.PathError{Op: "open", Path: operation.Path, Err: syscall.ESTALE}
	}))
	return isFailing, failureCount
}

// No peer has the links at which an empty store of that epoch would start.
func TestRestoredGroupKeepsAClosedEpochAboveTheCatchUpLimitFromOneArchive(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t, "fourth", "fifth")
	c.archiveLinks(c.hosts[3], c.links)
	for _, host := range c.hosts {
		host.settings.CatchUpLimit = 1
	}
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 5)
}

// The other members seal the epoch meanwhile.
func TestRecoveryWaitsForASlowAdoptionOfAClosedEpoch(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t, "fourth", "fifth")
	slow := c.hosts[3]
	c.archiveLinks(slow, c.links)
	isFailing, _ := failArchiveReads(slow)
	c.startRestoredNodes()
	c.waitUntil("the seal", func() bool { return slow.driver.isSealed.Load() })
	time.Sleep(3 * c.Limits.BlockLifetime) // Three ballots would decide a recovery.
	isFailing.Store(false)
	c.requireLosses(c.hosts, 5)
}

func TestRestoredMemberRepeatsAFailedReadOfItsArchive(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.archiveLinks(c.hosts[3], links)
	isFailing, failureCount := failArchiveReads(c.hosts[3])
	c.startRestoredNodes()
	c.waitUntil("a failed read", func() bool { return failureCount.Load() > 1 })
	isFailing.Store(false)
	c.requireLosses(c.hosts, 29)
}

func TestRestoredMemberRepeatsAnUnansweredComparisonOfItsArchive(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.archiveLinks(c.hosts[3], links)
	for _, host := range c.hosts[:2] {
		host.droppedKind.Store(uint32(KindBackfill))
	}
	c.startRestoredNodes()
	c.waitUntil("a quorum", func() bool { return c.hosts[3].GetHealth().HasQuorum })
	time.Sleep(10 * time.Second) // The queries time out.
	for _, host := range c.hosts[:2] {
		host.droppedKind.Store(0)
	}
	c.requireLosses(c.hosts, 29)
}

// The member was about to adopt its skipped links when the group was restored.
func TestRecoveryKeepsSkippedLinksThatAnArchiveHas(t *testing.T) {
	t.Parallel()
	c, links := newClusterWithGap(t)
	c.archiveLinks(c.hosts[3], links[:28])
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 29)
}

// damageFileStart overwrites the first bytes of the file at path, and keeps its size.
func (c *cluster) damageFileStart(h *host, path string) {
	c.t.Helper()
	file, err := h.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	c.requireNoError(err)
	_, err = file.WriteAt([]byte("damaged"), 0)
	c.requireNoError(errors.Join(err, file.Close()))
}

func TestRestoredGroupKeepsTheFilesAboveADamagedOne(t *testing.T) {
	t.Parallel()
	for _, isClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed ", isClosed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			links, _ := c.buildLongChain(30)
			archiving := c.hosts[3]
			c.archiveLinks(archiving, links)
			path := listOldFiles(archiving, 12)[0]
			c.damageFileStart(archiving, path)
			if isClosed {
				c.closeFirstEpoch(links[29])
			}
			c.startRestoredNodes()
			span, _ := parseSpan(path)
			c.requireLosses(c.hosts, 29, evidence.SequenceRange{First: span.First, Last: span.End - 1})
		})
	}
}

func TestRestoredGroupKeepsTheFilesThatAreNewerThanEveryBackup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.archiveLinks(c.hosts[3], links)
	for _, host := range c.hosts {
		c.storeLinks(host, links[:12])
	}
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 29)
}

// closeFirstEpoch gives the stopped nodes a roster of epoch 2, whose closing has last as the head of member 0.
func (c *cluster) closeFirstEpoch(last evidence.Delivery, renewedNames ...string) {
	first := testroster.Epoch{Group: c.Group, File: c.NewRosterFile()}
	heads := first.GetStartHeads()
	heads[0] = last.GetHead()
	second := first.Adopt(first.NewSuccessor(nil, renewedNames), heads, evidence.Time(time.Now().Add(-time.Minute).UnixNano()))
	second.File.Addresses = c.hosts[0].settings.PeerAddresses
	for member, host := range c.hosts {
		host.settings.RosterFile, host.settings.Roster, host.settings.NodeKey = second.File, second.Roster, second.NodeKeys[member]
	}
}

// removeFileAndIndex leaves the archive of h as it was before the node wrote the file at path.
func (c *cluster) removeFileAndIndex(h *host, path string) {
	c.t.Helper()
	indexPath := h.disk.PathJoin(h.disk.PathDir(path), ".index", h.disk.PathBase(path)+".idx")
	c.requireNoError(errors.Join(h.disk.Remove(path), h.disk.Remove(indexPath)))
}

// archiveLinksUpToARun gives h the files of all links but the last, which has the only certificate above sequence 19.
func (c *cluster) archiveLinksUpToARun(h *host, links []evidence.Delivery) {
	c.t.Helper()
	links = slices.Clone(links)
	for index := 20; index < len(links)-1; index++ {
		links[index].Certificate = nil
	}
	c.archiveLinksAcrossRuns(h, links)
	c.removeFileAndIndex(h, listOldFiles(h, 29)[0])
}

// archiveLinksAcrossRuns is archiveLinks with files of four links, which can end inside a run like those of the third release.
func (c *cluster) archiveLinksAcrossRuns(h *host, links []evidence.Delivery) {
	c.t.Helper()
	c.archiveLinks(h, nil)
	path := testArchiveDirectory + "/" + periodfile.NamePrefix + "1-0000000000000001"
	files := periodfile.NewDirectory(disktest.Adapt(h.disk), path, h.settings.RosterFile, 1<<24)
	c.requireNoError(files.Create())
	for first := 0; first < len(links); first += 4 {
		end := min(first+4, len(links))
		plan := periodfile.Plan{
			Span:      periodfile.Span{First: uint64(first), End: uint64(end)},
			StartTime: links[first].Stamp.Latest, Ranges: make([]evidence.SequenceRange, len(c.hosts)),
		}
		plan.Ranges[0] = evidence.SequenceRange{First: uint64(max(first, 1)), Last: uint64(end - 1)}
		for links[end-1].Certificate == nil {
			end++
		}
		c.requireNoError(files.WriteFile(c.t.Context(), &plan, func(write func(evidence.Delivery) error) (err error) {
			for _, link := range links[first:end] {
				err = errors.Join(err, write(link))
			}
			return err
		}))
	}
}

func TestRestoredGroupContinuesFromAnArchiveThatEndsInsideARun(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.archiveLinksUpToARun(c.hosts[3], links)
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 29, evidence.SequenceRange{First: 20, Last: 29})
}

func TestRestoredGroupPassesAnArchiveThatEndsInsideARunOfAClosedEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.archiveLinksUpToARun(c.hosts[3], links)
	c.closeFirstEpoch(links[29])
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 29, evidence.SequenceRange{First: 20, Last: 29})
}

func TestRestoredMemberFetchesTheRestOfARunInWhichItsArchiveEnds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	restored := c.hosts[3]
	c.archiveLinksUpToARun(restored, links)
	c.markRestored(restored, restored.disk)
	for _, host := range c.hosts[:3] {
		c.storeLinks(host, links)
	}
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.publishBulletins(restored, "resume")
	c.waitForRecords(restored, 1, 20, 24, 29)
	c.waitUntil("a store without damage", func() bool { return len(restored.listDamage()) == 0 })
}

func TestSingleRestoredNodeFetchesTheLinksOfAMissingFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	restored := c.hosts[3]
	for _, host := range c.hosts[:3] {
		c.storeLinks(host, links)
	}
	c.archiveLinks(restored, links)
	c.requireNoError(restored.disk.Remove(listOldFiles(restored, 8)[0]))
	c.markRestored(restored, restored.disk)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.waitUntilReady(restored)
	for sequence := uint64(1); sequence < 30; sequence++ {
		c.waitUntil("each record", func() bool {
			_, err := restored.history.GetRecord(0, sequence)
			return err == nil
		})
	}
	if restored.service.GetNode().roster.IsRecovery() {
		t.Error("the group has recovered, expected a rejoin")
	}
}
