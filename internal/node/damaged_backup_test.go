package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// storeDamagedLinks gives the stopped node of h links, and damages the bulletins with damagedIDs.
func (c *cluster) storeDamagedLinks(h *host, links []evidence.Delivery, damagedIDs ...string) {
	c.t.Helper()
	c.storeLinks(h, links)
	c.storeLinks(h, nil) // The recovery moves the links from the log to the archive.
	for _, id := range damagedIDs {
		if !c.tryDamageArchive(h, id) {
			c.t.Fatalf("the archive lacks id %q", id)
		}
	}
}

// newClusterWithDamagedBackup returns a stopped cluster. Member 3 has "bulletin-01" to "bulletin-30" of member 0,
// and member 2 the first five.
func newClusterWithDamagedBackup(t *testing.T, damagedIDs ...string) *cluster {
	t.Helper()
	c := newCluster(t, 4)
	heads, now := make([]evidence.Head, len(c.hosts)), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	links := c.Deliver(heads, now, c.SignOpening(0, 1, heads[0]))
	for sequence := 1; sequence <= 30; sequence++ {
		batch := c.SignBatch(0, heads[0], now, buildContents(fmt.Sprintf("bulletin-%02d", sequence))...)
		links = append(links, c.Deliver(heads, now, batch)...)
	}
	for index := range links {
		links[index].Certificate = c.Confirm(now, links[index].Ready)
	}
	for _, host := range c.hosts {
		host.disk = vfs.NewCrashableMem()
	}
	c.storeLinks(c.hosts[2], links[:6])
	c.storeDamagedLinks(c.hosts[3], links, damagedIDs...)
	return c
}

// startFromDamagedBackup starts the empty members 0 and 1, once member 3 has found damage.
func (c *cluster) startFromDamagedBackup() {
	c.t.Helper()
	c.startNode(c.hosts[2])
	c.startNode(c.hosts[3])
	c.waitUntil("the report of the damage", func() bool { return len(c.hosts[3].listDamage()) > 0 })
	for _, host := range c.hosts[:2] {
		host.settings.FetchesHistory = true
		c.startNode(host)
	}
}

func TestEmptyNodeGetsBothSidesOfDamagedLinks(t *testing.T) {
	t.Parallel()
	c := newClusterWithDamagedBackup(t, "bulletin-10", "bulletin-11")
	c.startFromDamagedBackup()
	for _, host := range c.hosts[:2] {
		c.waitForRecords(host, 30, 12, 1, 9)
	}
}

func TestEmptyNodeGetsBothSidesOfADamagedLinkInAClosedEpoch(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t, "fourth", "fifth", "sixth", "seventh")
	c.storeLinks(c.hosts[2], c.links[:2])
	c.storeDamagedLinks(c.hosts[3], c.links, "fourth")
	c.startFromDamagedBackup()
	for _, host := range c.hosts[:2] {
		c.waitForRecords(host, 7, 5, 1, 3)
	}
}

func TestGroupContinuesFromANewestBackupWithADamagedLink(t *testing.T) {
	t.Parallel()
	c := newClusterWithDamagedBackup(t)
	for _, host := range c.hosts[:2] {
		c.storeLinks(host, nil)
	}
	for _, host := range c.hosts {
		host.disk = c.cloneAsBackup(host)
	}
	c.storeDamagedLinks(c.hosts[3], nil, "bulletin-10") // A clone would omit the unsynced damage.
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.requireLosses(c.hosts, 30, evidence.SequenceRange{First: 10, Last: 10})
}

func TestRestoredGroupKeepsTheBulletinsBetweenDamagedOnes(t *testing.T) {
	t.Parallel()
	c := newClusterWithDamagedBackup(t, "bulletin-03", "bulletin-10", "bulletin-11", "bulletin-20")
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 30, evidence.SequenceRange{First: 10, Last: 11}, evidence.SequenceRange{First: 20, Last: 20})
	if results := c.publishBulletins(c.hosts[0], "bulletin-15", "bulletin-20"); results[0].Sequence != 15 || results[1].Sequence <= 30 {
		t.Errorf("results are %+v, expected sequence 15 and a new one", results)
	}
}

func TestRestoredGroupPassesDamageInAndAtTheEndOfAClosedEpoch(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t, "fourth", "fifth", "sixth", "seventh")
	c.storeLinks(c.hosts[2], c.links[:2])
	c.storeDamagedLinks(c.hosts[3], c.links, "fourth", "seventh")
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 7, evidence.SequenceRange{First: 4, Last: 4}, evidence.SequenceRange{First: 7, Last: 7})
}

func TestGroupContinuesFromANewestBackupWithADamagedHead(t *testing.T) {
	t.Parallel()
	c := newClusterWithDamagedBackup(t, "bulletin-10", "bulletin-29", "bulletin-30")
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 30, evidence.SequenceRange{First: 10, Last: 10}, evidence.SequenceRange{First: 29, Last: 30})
	if results := c.publishBulletins(c.hosts[0], "bulletin-28", "bulletin-30"); results[0].Sequence != 28 || results[1].Sequence <= 30 {
		t.Errorf("results are %+v, expected sequence 28 and a new one", results)
	}
}

// No member has delivered an intact copy, so member 3 lowers its head. The lock looks like one that the lost history has outranked.
func TestRestoredGroupDeliversNoLockOfABackup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	heads, now := make([]evidence.Head, len(c.hosts)), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	links := c.Deliver(heads, now, c.SignOpening(0, 1, heads[0]))
	last, err := c.BuildLink(heads[0], c.SignBatch(0, heads[0], now, buildContents("locked")...), now)
	c.requireNoError(err)
	c.storeDamagedLinks(c.hosts[3], append(links, evidence.Delivery{Link: last, Certificate: c.Confirm(now, last.Ready)}), "locked")
	locks := store.Locks{Certified: []evidence.Delivery{{Link: last, Certificate: c.Certify(now, last.Ready)}}}
	c.startWithWrite(c.hosts[2], store.Write{Deliveries: links, Locks: locks})
	c.hosts[2].stop()
	c.startRestoredNodes()
	c.requireLosses(c.hosts, 1, evidence.SequenceRange{First: 1, Last: 1})
	var keptIDs []string
	for _, host := range c.hosts {
		paths, _ := filepath.Glob(filepath.Join(host.settings.DataDirectory, reconfig.UnretainedDirectoryName, "*.jsonl"))
		for _, path := range paths {
			var record evidence.Record
			line, err := os.ReadFile(path)
			c.requireNoError(errors.Join(err, record.UnmarshalJSON(line)))
			keptIDs = append(keptIDs, record.ID)
		}
	}
	if !slices.Equal(slices.Compact(keptIDs), []string{"locked"}) {
		t.Errorf("the members keep the unconfirmed bulletins %q, expected the locked one", keptIDs)
	}
}
