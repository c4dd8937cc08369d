package node

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// The sender, member 2, signed two ready entries for one batch. With its vote and that of member 0, the absent member has
// delivered one of them under the first release. Member 1 has locked the other. The three wait for the absent one.
func TestUpgradeKeepsTheDeliveredOneOfTwoReadyEntries(t *testing.T) {
	t.Parallel()
	const sender = 2
	c, now := newThreePhaseCluster(t), evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	heads := make([]evidence.Head, 4)
	opening := c.Deliver(heads, now, c.SignOpening(sender, 1, heads[sender]))
	batch := c.SignBatch(sender, heads[sender], now, buildContents("halt")...)
	links := []*evidence.Link{
		c.SignLink(heads[sender], batch, c.Certify(now, batch)),
		c.SignLink(heads[sender], batch, c.Certify(now.Add(time.Millisecond), batch)),
	}
	if bytes.Compare(links[0].Ready.Digest[:], links[1].Ready.Digest[:]) > 0 {
		slices.Reverse(links)
	}
	for member, host := range c.hosts[:lateMember] {
		c.startWithWrite(host, store.Write{Deliveries: opening, Locks: durable.Locks{Links: []*evidence.Link{links[min(member, 1)]}}})
	}
	time.Sleep(5 * time.Second) // A quorum that does not wait for the absent member closes within this time.
	delivered := evidence.Delivery{Link: links[0], Certificate: c.Certify(now, links[0].Ready)}
	c.startWithWrite(c.hosts[lateMember], store.Write{Deliveries: append(slices.Clip(opening), delivered)})
	c.waitForEpoch(2, c.hosts...)
	if actual, expected := c.hosts[0].GetRosterFile().PreviousClosing.Heads[sender], links[0].GetHead().Position; actual != expected {
		t.Errorf("the closing has the head %v, expected the delivered link %v", actual, expected)
	}
}
