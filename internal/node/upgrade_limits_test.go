package node

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

const forkedSender = 2

// startWithTwoReadyEntries starts all members but lateMember, and returns the links of that one. forkedSender has signed two ready
// entries for one batch. With its vote and that of member 0, lateMember has delivered one under the first release. Member 1 has the other.
func startWithTwoReadyEntries(t *testing.T, restoreWithout ...string) (c *cluster, deliveries []evidence.Delivery) {
	t.Helper()
	c = newThreePhaseCluster(t)
	now := evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	heads := make([]evidence.Head, 4)
	opening := c.Deliver(heads, now, c.SignOpening(forkedSender, 1, heads[forkedSender]))
	batch := c.SignBatch(forkedSender, heads[forkedSender], now, buildContents("halt")...)
	links := []*evidence.Link{
		c.SignLink(heads[forkedSender], batch, c.Certify(now, batch)),
		c.SignLink(heads[forkedSender], batch, c.Certify(now.Add(time.Millisecond), batch)),
	}
	if bytes.Compare(links[0].Ready.Digest[:], links[1].Ready.Digest[:]) > 0 {
		slices.Reverse(links)
	}
	for member, host := range c.hosts[:lateMember] {
		host.settings.RestoreWithout = restoreWithout
		c.startWithWrite(host, store.Write{Deliveries: opening, Locks: durable.Locks{Links: []*evidence.Link{links[min(member, 1)]}}})
	}
	return c, append(slices.Clip(opening), evidence.Delivery{Link: links[0], Certificate: c.Certify(now, links[0].Ready)})
}

func TestUpgradeKeepsTheDeliveredOneOfTwoReadyEntries(t *testing.T) {
	t.Parallel()
	c, deliveries := startWithTwoReadyEntries(t)
	time.Sleep(5 * time.Second) // A quorum that does not wait for the absent member closes within this time.
	c.startWithWrite(c.hosts[lateMember], store.Write{Deliveries: deliveries})
	c.waitForEpoch(2, c.hosts...)
	actual, expected := c.hosts[0].GetRosterFile().PreviousClosing.Heads[forkedSender], deliveries[1].GetHead().Position
	if actual != expected {
		t.Errorf("the closing has the head %v, expected the delivered link %v", actual, expected)
	}
}

func TestUpgradeWithoutAMemberDeliversNoRivalOfItsBulletin(t *testing.T) {
	t.Parallel()
	c, deliveries := startWithTwoReadyEntries(t, "node-3")
	c.waitForRecovery(c.hosts[:lateMember]...)
	c.waitForUnconfirmedRecord(c.hosts[0], 1)
	late := c.hosts[lateMember]
	c.startWithWrite(late, store.Write{Deliveries: deliveries})
	c.waitForRecovery(late)
	c.waitUntil("the export of the bulletin", func() bool {
		paths, _ := filepath.Glob(filepath.Join(late.settings.DataDirectory, reconfig.UnretainedDirectoryName, "*.export"))
		return len(paths) == 1
	})
	record, err := c.hosts[0].history.GetRecord(forkedSender, 1)
	if delivered := deliveries[1].Stamp; !history.IsLoss(err) && record.Interval.Earliest != delivered.Earliest {
		t.Fatalf("the record is %+v with the error %v, expected a loss or the stamp %v", record, err, delivered)
	}
	knownbug.ExpectFailure(t, "K300", err)
}
