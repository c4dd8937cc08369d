package node

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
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

// startFromDamagedBackup starts the empty members 0 and 1 with restore_from, once member 3 has found damage.
func (c *cluster) startFromDamagedBackup() {
	c.t.Helper()
	c.startNode(c.hosts[2])
	c.startNode(c.hosts[3])
	c.waitUntil("the report of the damage", func() bool { return len(c.hosts[3].listDamage()) > 0 })
	for _, host := range c.hosts[:2] {
		host.settings.FetchesHistory, host.settings.RestoreFrom = true, c.Members[3].Name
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
	behind := c.hosts[2]
	c.waitUntil("that member 2 resumes, or waits for the member with the damage", func() bool {
		isBelowDamage := behind.store.GetHeads()[0].LastSequence == 9 && len(c.hosts[3].listDamage()) > 0
		return behind.GetHealth().CaughtUp || isBelowDamage && slices.Equal(behind.GetStatus().AwaitedPeers, []int{3})
	})
	var violation error
	if sequence := behind.store.GetHeads()[0].LastSequence; sequence < 30 {
		violation = fmt.Errorf("member 2 stays at sequence %d, expected the 30 of the newest backup", sequence)
	}
	knownbug.ExpectFailure(t, "F328", violation)
}

func TestRestoreFromKeepsItsAnchorsAfterAFailedFetch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	heads, now := make([]evidence.Head, len(c.hosts)), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	c.Deliver(heads, now, c.SignOpening(1, 1, heads[1]))
	second := c.Deliver(heads, now, c.SignBatch(1, heads[1], now, evidence.Content{}))[0]
	second.Certificate = c.Confirm(now, second.Ready)
	empty, supplier, source := c.hosts[0], c.hosts[2], c.hosts[3]
	c.storeLinks(supplier, links)
	c.storeSkippedChain(source, append(slices.Clone(links[10:]), second))
	// laterCount counts the fetches after the anchor of member 0, and isRepeated is true if one asks for it again.
	var laterCount atomic.Int64
	var isRepeated atomic.Bool
	observeFetch := func(message []byte) {
		content, isBackfill := bytes.CutPrefix(message, codec.AppendUint64([]byte{byte(KindBackfill)}, 1))
		if !isBackfill {
			return
		}
		decoded, _ := wire.Decode(c.Roster, 0, content)
		fetch, ok := decoded.(*wire.Fetch)
		if ok && laterCount.Load() < 10 { // A fetch fails after 10 attempts.
			source.droppedKind.Store(uint32(KindBackfill))
		} else if ok || content[0] == chainproof.KindQuery { // An anchor needs the digests of two peers.
			source.droppedKind.Store(0)
		}
		if ok && fetch.Heights[0] == wire.SkipSender {
			laterCount.Add(1)
		} else if ok && laterCount.Load() > 0 {
			isRepeated.Store(true)
		}
	}
	empty.observeSent.Store(&observeFetch)
	empty.settings.RestoreFrom = c.Members[3].Name
	for _, host := range []*host{supplier, source, empty} {
		c.startNode(host)
	}
	isFinished := func() bool { return isRepeated.Load() || !empty.store.IsEmpty() }
	for count := range int64(10) { // Each attempt can last maxBackfillTimeout.
		c.waitUntil("the next attempt", func() bool { return isFinished() || laterCount.Load() > count })
	}
	c.waitUntil("the start after a failed fetch", isFinished)
	if isRepeated.Load() {
		t.Fatal("the node fetches the anchor of member 0 again, expected only that of member 1")
	}
}
