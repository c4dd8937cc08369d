package node

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// storeLinks gives the stopped node of h the delivered links.
func (c *cluster) storeLinks(h *host, links []evidence.Delivery) {
	c.t.Helper()
	opened, err := store.Open(store.Options{
		Directory: h.settings.DataDirectory, Roster: c.Roster, Self: h.settings.Self, FS: disktest.Adapt(h.disk),
	})
	c.requireNoError(err)
	c.listStore(h, opened)
	c.requireNoError(opened.Commit([]store.Write{{Deliveries: links}}))
	c.requireNoError(opened.Close())
}

// buildLongChain returns past links of member 0: each with its confirmation, and with only the last one.
func (c *cluster) buildLongChain(linkCount int) (confirmed, stripped []evidence.Delivery) {
	heads, now := make([]evidence.Head, len(c.hosts)), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	for subject := evidence.Entry(c.SignOpening(0, 1, heads[0])); len(confirmed) < linkCount; now = now.Add(time.Second) {
		link := c.Deliver(heads, now, subject)[0].Link
		confirmed = append(confirmed, evidence.Delivery{Link: link, Certificate: c.Confirm(now, link.Ready)})
		stripped, subject = append(stripped, evidence.Delivery{Link: link}), c.SignBatch(0, heads[0], now, evidence.Content{})
	}
	stripped[linkCount-1] = confirmed[linkCount-1]
	return confirmed, stripped
}

func TestNodeCatchesUpAlthoughEveryPeerHasAStrippedCopy(t *testing.T) {
	t.Parallel()
	const linkCount = 3000 // The shortest reply exceeds wire.MaxSupplyBytes.
	c := newCluster(t, 4)
	_, stripped := c.buildLongChain(linkCount)
	for member, host := range c.hosts {
		if member < 3 {
			c.storeLinks(host, stripped)
		}
		c.startNode(host)
	}
	c.waitUntil("the catch-up", func() bool { return c.hosts[3].store.GetHeads()[0].Height >= linkCount })
}

// Member 0 alone has the prompt confirmations. The others have a copy with only the last one.
func TestStrippedCertificatesAreFetchedFromAnotherPeer(t *testing.T) {
	t.Parallel()
	const linkCount = 200
	c := newCluster(t, 4)
	confirmed, stripped := c.buildLongChain(linkCount)
	for member, links := range [][]evidence.Delivery{confirmed, stripped, stripped, stripped} {
		c.storeLinks(c.hosts[member], links)
	}
	for _, host := range c.hosts[:2] {
		c.startNode(host)
	}
	hasPromptReleases := func(h *host) bool {
		links, err := h.store.ReadDeliveries([]uint64{0, wire.SkipSender, wire.SkipSender, wire.SkipSender}, wire.MaxSupplyBytes)
		return err == nil && len(links) >= linkCount && !releasetime.HasSuspectLink(c.Roster, links[:linkCount])
	}
	// Two members hold the certificates before any n-f-1 peers can answer.
	for member, host := range c.hosts[1:] {
		if member > 0 {
			c.startNode(host)
		}
		c.waitUntil("that every release is prompt", func() bool { return hasPromptReleases(host) })
	}
}
