package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The run stands for two that a repair has joined, each of which arrived without certificates in one message.
func TestRunWithoutCertificatesThatExceedsAMessageIsFetched(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	heads, now := make([]evidence.Head, 4), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	links, content := c.Deliver(heads, now, c.SignOpening(0, 1, heads[0])), evidence.Content{Body: make([]byte, evidence.MaxBodySize)}
	for range max(transport.MaxMessageSize, wire.ComputeMaxChainSize(c.Roster))/evidence.MaxBodySize + 1 {
		links[len(links)-1].Certificate = nil
		links = append(links, c.Deliver(heads, now, c.SignBatch(0, heads[0], now, content))...)
	}
	for member, host := range c.hosts {
		if member < 3 {
			c.storeLinks(host, links)
		}
		c.startNode(host)
	}
	late := c.hosts[3]
	c.waitUntil("the catch-up", func() bool { return late.store.GetHeads()[0].Height >= uint64(len(links)) })

	heights := []uint64{0, wire.SkipSender, wire.SkipSender, wire.SkipSender}
	c.waitUntil("the backfill", func() bool {
		fetched, _ := late.backfiller.fetchChains(t.Context(), late.history.GetLastPart(), &wire.Fetch{Heights: heights})
		return len(fetched) == len(links)
	})

	late.stop() // It writes the archive.
	c.requireNoError(late.disk.Remove(filepath.Join(late.settings.DataDirectory, "archive-000000")))
	c.startNode(late)
	c.waitUntil("the repair", func() bool { return late.store.GetStats().DamageCount > 0 && late.store.HasAllLinks() })
	_, err := late.store.GetProofChain(0, 1)
	c.requireNoError(err)
}

func TestFaultyPeersCannotEnlargeADownload(t *testing.T) {
	t.Parallel()
	runs := newRunFetcher(newIdleNode(testroster.NewGroup(7)))
	addOffer := func(peer int, size uint64) { runs.offers[peer], runs.maxSizes[peer] = &runOffer{size: size}, size }
	addOffer(1, 1<<40)
	addOffer(2, 1<<40)
	if runs.takeOffer(1) != nil {
		t.Error("the offer of f peers is taken, expected that it waits for another")
	}
	addOffer(3, 9<<20)
	if runs.takeOffer(1) != nil || runs.takeOffer(3) == nil {
		t.Error("expected that only the offer of the smallest size is taken")
	}
}

// A faulty peer can ask for the fragment after the end of any reply, which is read in full.
func TestEmptyFragmentCostsAFullReply(t *testing.T) {
	t.Parallel()
	if charge := (storeFetch{fragmentOffset: new(uint64(1 << 40))}).computeMinCharge(0); charge < wire.MaxSupplyBytes {
		t.Errorf("charge is %d bytes, expected at least %d", charge, wire.MaxSupplyBytes)
	}
}
