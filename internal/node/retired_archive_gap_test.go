package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// checkNoLoss returns an error unless the last member serves the sequences 1 to 29 of member 0 after the recovery.
func (c *cluster) checkNoLoss() error {
	c.t.Helper()
	c.waitForRecovery(c.hosts...)
	var lostSequences []uint64
	for sequence := uint64(1); sequence <= 29; sequence++ {
		c.waitUntil(fmt.Sprint("an answer for sequence ", sequence), func() bool {
			_, err := c.hosts[3].history.GetRecord(0, sequence)
			if history.IsLoss(err) {
				lostSequences = append(lostSequences, sequence)
			}
			return err == nil || history.IsLoss(err)
		})
	}
	if len(lostSequences) > 0 {
		return fmt.Errorf("the sequences %v are declared lost, expected none", lostSequences)
	}
	return nil
}

// The missing file has only links of member 1, so the closing proves each link of member 0.
func TestRetiredEpochKeepsASenderThatTheMissingFileLacks(t *testing.T) {
	t.Parallel()
	for _, renewedNames := range [][]string{nil, {"node-1", "node-2"}} {
		t.Run(fmt.Sprint(len(renewedNames), " retired keys"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			links, _ := c.buildLongChain(30)
			heads, now := make([]evidence.Head, 4), evidence.Time(time.Now().Add(-30*time.Minute).UnixNano())
			heads[0] = links[29].GetHead()
			for subject := evidence.Entry(c.SignOpening(1, 1, heads[1])); len(links) < 60; now = now.Add(time.Second) {
				link := c.Deliver(heads, now, subject)[0].Link
				links = append(links, evidence.Delivery{Link: link, Certificate: c.Confirm(now, link.Ready)})
				subject = c.SignBatch(1, heads[1], now, evidence.Content{})
			}
			c.archiveLinks(c.hosts[3], links)
			paths := listExportFiles(c.hosts[3].disk, testArchiveDirectory)
			missingIndex := slices.IndexFunc(paths, func(path string) bool {
				span, err := parseSpan(path)
				return err == nil && span.Contains(45)
			})
			c.giveUpFile(c.hosts[3], paths[missingIndex])
			first := testroster.Epoch{Group: c.Group, File: c.NewRosterFile()}
			ends := first.GetStartHeads()
			ends[0], ends[1] = links[29].GetHead(), links[59].GetHead()
			second := first.Adopt(first.NewSuccessor(nil, renewedNames), ends, evidence.Time(time.Now().Add(-time.Minute).UnixNano()))
			second.File.Addresses = c.hosts[0].settings.PeerAddresses
			for member, host := range c.hosts {
				host.settings.RosterFile, host.settings.Roster, host.settings.NodeKey = second.File, second.Roster, second.NodeKeys[member]
			}
			c.startRestoredNodes()
			if renewedNames != nil { // Nothing proves the links of member 1 below the missing file.
				c.giveUpUnprovenFiles(c.hosts[3])
			}
			c.requireNoError(c.checkNoLoss())
		})
	}
}

// The files have the heights 1 to 25, and a peer's backup has 21 to 30.
func TestRetiredEpochKeepsFilesThatLeadToABackup(t *testing.T) {
	t.Parallel()
	for _, renewedNames := range [][]string{nil, {"node-1", "node-2"}} {
		t.Run(fmt.Sprint(len(renewedNames), " retired keys"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			links, _ := c.buildLongChain(30)
			c.archiveLinks(c.hosts[3], links[:25])
			c.storeSkippedChain(c.hosts[2], links[20:])
			c.closeFirstEpoch(links[29], renewedNames...)
			c.startRestoredNodes()
			c.requireNoError(c.checkNoLoss())
		})
	}
}

// A second store's files have forged links, whose certificate follows their spans.
func TestRetiredEpochKeepsIntactFilesBesideAForgedRun(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	forged, links := c.buildBranch("forged")[:12], c.buildBranch("kept")
	for index := range 11 {
		forged[index].Certificate = nil
	}
	c.archiveLinks(c.hosts[3], forged)
	c.removeFileAndIndex(c.hosts[3], listOldFiles(c.hosts[3], 11)[0])
	c.archiveLinks(c.hosts[3], links)
	c.closeFirstEpoch(links[29], "node-1", "node-2")
	c.startRestoredNodes()
	c.requireNoError(c.checkNoLoss())
}

// The files lack an early one, and end inside a run. A peer's backup has only the rest of that run.
func TestRestoredGroupKeepsARunThatSpansAnArchiveAndABackup(t *testing.T) {
	t.Parallel()
	for _, hasHole := range []bool{false, true} {
		for _, isClosed := range []bool{false, true} {
			t.Run(fmt.Sprint("hole ", hasHole, ", closed ", isClosed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 4)
				links, _ := c.buildLongChain(30)
				archiving := c.hosts[3]
				c.archiveLinksUpToARun(archiving, links)
				last, _ := parseSpan(slices.Max(listExportFiles(archiving.disk, testArchiveDirectory)))
				c.storeSkippedChain(c.hosts[2], links[last.End:])
				var losses []evidence.SequenceRange
				if hasHole {
					path := listOldFiles(archiving, 8)[0]
					span, _ := parseSpan(path)
					losses = append(losses, evidence.SequenceRange{First: span.First, Last: span.End - 1})
					c.giveUpFile(archiving, path)
				}
				if isClosed {
					c.closeFirstEpoch(links[29])
				}
				c.startRestoredNodes()
				c.requireLosses(c.hosts, 29, losses...)
			})
		}
	}
}

func TestRestoredGroupPassesImportedFilesThatEndInsideARun(t *testing.T) {
	t.Parallel()
	for _, isClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed ", isClosed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			links, _ := c.buildLongChain(30)
			c.archiveLinksUpToARun(c.hosts[3], links)
			path := listOldFiles(c.hosts[3], 8)[0]
			span, _ := parseSpan(path)
			c.giveUpFile(c.hosts[3], path)
			if isClosed {
				c.closeFirstEpoch(links[29])
			}
			c.startRestoredNodes()
			missing := evidence.SequenceRange{First: span.First, Last: span.End - 1}
			c.requireLosses(c.hosts, 29, missing, evidence.SequenceRange{First: 20, Last: 29})
		})
	}
}

// The files lack an early one, so the node imports the others. They also lack the one in which a run ends, and have later ones.
func TestImportKeepsARunThatABackupCompletesBetweenTwoFiles(t *testing.T) {
	t.Parallel()
	for _, hasBackup := range []bool{false, true} {
		for _, isClosed := range []bool{false, true} {
			t.Run(fmt.Sprint("backup ", hasBackup, ", closed ", isClosed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 4)
				links, _ := c.buildLongChain(45)
				archiving, archived := c.hosts[3], slices.Clone(links)
				for index := 20; index < 29; index++ {
					archived[index].Certificate = nil
				}
				c.archiveLinksAcrossRuns(archiving, archived)
				var losses []evidence.SequenceRange
				for _, path := range []string{listOldFiles(archiving, 8)[0], listOldFiles(archiving, 29)[0]} {
					span, _ := parseSpan(path)
					losses = append(losses, evidence.SequenceRange{First: span.First, Last: span.End - 1})
					c.giveUpFile(archiving, path)
				}
				if hasBackup {
					c.storeSkippedChain(c.hosts[2], links[losses[1].First:])
					losses = losses[:1]
				} else {
					losses[1].First = 20
				}
				if isClosed {
					c.closeFirstEpoch(links[44])
				}
				c.startRestoredNodes()
				c.requireLosses(c.hosts, 44, losses...)
			})
		}
	}
}

func TestRetiredEpochWaitsForTheOnlyBackupThatProvesItsFiles(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.archiveLinks(c.hosts[3], links[:25])
	c.storeSkippedChain(c.hosts[2], links[20:])
	c.closeFirstEpoch(links[29], "node-1", "node-2")
	c.hosts[2].droppedKind.Store(uint32(KindBackfill))
	c.startRestoredNodes()
	c.waitUntil("a quorum", func() bool { return c.hosts[3].GetHealth().HasQuorum })
	time.Sleep(15 * time.Second) // The queries time out.
	c.hosts[2].droppedKind.Store(0)
	c.requireNoError(c.checkNoLoss())
}

// The file with sequence 20 has the certificate of sequence 29 among its trailing links.
func TestRestoredGroupKeepsTheLinksThatAFileProvesBeforeALostOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.archiveLinksUpToARun(c.hosts[3], links)
	c.startRestoredNodes()
	c.waitForRecovery(c.hosts...)
	var err error
	c.waitUntil("an answer for sequence 20", func() bool {
		_, err = c.hosts[3].history.GetRecord(0, 20)
		return err == nil || history.IsLoss(err)
	})
	knownbug.ExpectFailure(t, "K255", err)
}

// waitForUnconfirmedRecord waits until h has written the bulletin with sequence to its directory of unretained links.
func (c *cluster) waitForUnconfirmedRecord(h *host, sequence uint64) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("a copy of sequence ", sequence), func() bool {
		paths, _ := filepath.Glob(filepath.Join(h.settings.DataDirectory, reconfig.UnretainedDirectoryName, "*.jsonl"))
		return slices.ContainsFunc(paths, func(path string) bool {
			lines, _ := os.ReadFile(path)
			return strings.Contains(string(lines), fmt.Sprintf(`"sequence":%d,`, sequence))
		})
	})
}

// The links of the sequences 20 to 27 are intact. The file with the rest of their run is the last one, or later ones follow it.
func TestRestoredNodeWritesOutIntactLinksWhoseCertificateIsLost(t *testing.T) {
	t.Parallel()
	for _, linkCount := range []int{30, 45} {
		t.Run(fmt.Sprint(linkCount, " links"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			archiving := c.hosts[3]
			links, _ := c.buildLongChain(linkCount)
			for index := 20; index < 29; index++ {
				links[index].Certificate = nil
			}
			c.archiveLinksAcrossRuns(archiving, links)
			c.giveUpFile(archiving, listOldFiles(archiving, 29)[0])
			c.startRestoredNodes()
			for sequence := uint64(20); sequence <= 27; sequence++ {
				c.waitForUnconfirmedRecord(archiving, sequence)
			}
		})
	}
}
