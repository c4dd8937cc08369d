package node

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// archiveSecondEpoch gives h the files of sequences 1 to 4 of member 0, of which the last is of epoch 2.
// It returns the links of epoch 1.
func (c *cluster) archiveSecondEpoch(h *host, addedNames ...string) []evidence.Delivery {
	c.t.Helper()
	closedLinks, _ := c.buildLongChain(4)
	c.archiveLinks(h, closedLinks)
	first, now := testroster.Epoch{Group: c.Group, File: c.NewRosterFile()}, evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	heads := first.GetStartHeads()
	heads[0] = closedLinks[3].GetHead()
	second := first.Adopt(first.NewSuccessor(nil, addedNames), heads, now)
	heads, now = second.GetStartHeads(), now.Add(time.Second)
	links := second.Deliver(heads, now, second.SignOpening(0, 1, heads[0]))
	links = append(links, second.Deliver(heads, now, second.SignBatch(0, heads[0], now, evidence.Content{}))...)
	lost, err := store.Open(store.Options{
		Directory: c.t.TempDir(), FS: disktest.Adapt(h.disk), Roster: second.Roster, Rosters: second.File, Self: h.settings.Self,
		StartSequences: second.File.ComputeStartSequences(),
		Retention:      store.Retention{Directory: testArchiveDirectory, Period: h.settings.ArchivePeriod},
	})
	c.requireNoError(err)
	c.requireNoError(lost.Commit([]store.Write{{Deliveries: links}}))
	c.requireNoError(errors.Join(lost.ArchivePeriods(c.t.Context(), evidence.Time(time.Now().UnixNano()), nil), lost.Close()))
	return closedLinks
}

func TestRestoredGroupAdoptsTheEpochOfALaterArchiveFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.archiveSecondEpoch(c.hosts[3])
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 4)
}

// Each file is the newest of its epoch. That of epoch 2 is the only one, and is of a release that has not recorded the rosters.
func TestRestoredGroupWaitsForTheMissingNewestFileOfAnEpoch(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"/epoch-1-", "/epoch-2-"} {
		t.Run(prefix[1:], func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			archiving := c.hosts[3]
			c.archiveSecondEpoch(archiving)
			paths := listExportFiles(archiving.disk, testArchiveDirectory)
			path := slices.Max(slices.DeleteFunc(paths, func(path string) bool { return !strings.Contains(path, prefix) }))
			c.requireNoError(archiving.disk.Rename(path, "/moved"))
			c.requireNoError(archiving.disk.RemoveAll(filepath.Join(path, "../../ROSTERS")))
			c.startRestoredNodes()
			c.waitUntil("a report of the missing file", func() bool {
				return strings.Contains(fmt.Sprint(archiving.history.GetStats().RetentionError), path[strings.LastIndex(path, "_"):])
			})
			c.requireNoError(archiving.disk.Rename("/moved", path))
			c.requireLosses(c.hosts, 4)
		})
	}
}

// A restore under a release with three phases has undone the closing, and the group has delivered the sequences 4 to 6 in epoch 1.
func TestRestoredGroupAdoptsNoEpochThatAnEarlierRestoreHasUndone(t *testing.T) {
	t.Parallel()
	for name, keepLinks := range map[string]func(*cluster, *host, []evidence.Delivery){
		"data_dir": (*cluster).storeLinks, "archive_dir": (*cluster).archiveLinks,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newThreePhaseCluster(t)
			links, now := c.archiveSecondEpoch(c.hosts[3]), evidence.Time(time.Now().Add(-20*time.Second).UnixNano())
			heads := make([]evidence.Head, len(c.hosts))
			for heads[0] = links[3].GetHead(); len(links) < 7; {
				links = append(links, c.Deliver(heads, now, c.SignBatch(0, heads[0], now, evidence.Content{}))...)
			}
			keepLinks(c, c.hosts[3], links)
			c.startRestoredNodes()
			c.requireLosses(c.hosts, 6)
		})
	}
}

func TestRestoredGroupAdoptsTheSuccessorOfAThreePhaseEpoch(t *testing.T) {
	t.Parallel()
	c := newThreePhaseCluster(t)
	c.archiveSecondEpoch(c.hosts[3])
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 4)
}

func TestRestoredNodeNamesALaterFileWhoseMemberHasNoAddress(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	archiving := c.hosts[3]
	c.archiveSecondEpoch(archiving, "added")
	c.startRestoredNodes()
	c.waitUntil("a report of the file and the member", func() bool {
		message := fmt.Sprint(archiving.history.GetStats().RetentionError)
		return strings.Contains(message, "/epoch-2-") && strings.Contains(message, "member added")
	})
	if archiving.driver.state.Load().generation > 0 {
		t.Error("the node has started an engine, expected that it waits")
	}
	names, err := archiving.disk.List(testArchiveDirectory)
	c.requireNoError(err)
	for _, name := range names {
		if strings.HasPrefix(name, "epoch-2-") {
			c.requireNoError(archiving.disk.Rename(testArchiveDirectory+"/"+name, "/given-up"))
		}
	}
	c.requireLosses(c.hosts, 3)
}

func TestRestoredGroupOfOneAdoptsItsArchive(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	links, _ := c.buildLongChain(10)
	c.archiveLinks(c.hosts[0], links)
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 9)
}
