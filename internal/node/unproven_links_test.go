package node

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// buildBranch returns 30 confirmed links of member 0. Sequence s is at height s+1, and has the id idPrefix-s.
func (c *cluster) buildBranch(idPrefix string) (links []evidence.Delivery) {
	heads, now := make([]evidence.Head, len(c.hosts)), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	for subject := evidence.Entry(c.SignOpening(0, 1, heads[0])); len(links) < 30; now = now.Add(time.Second) {
		link := c.Deliver(heads, now, subject)[0].Link
		links = append(links, evidence.Delivery{Link: link, Certificate: c.Confirm(now, link.Ready)})
		subject = c.SignBatch(0, heads[0], now, buildContents(fmt.Sprintf("%s-%d", idPrefix, len(links)))...)
	}
	return links
}

// startLeftOutMember starts h with discarded. It discards the replies to its comparisons, so it keeps supplying those links.
func (c *cluster) startLeftOutMember(h *host, discarded []evidence.Delivery) {
	c.t.Helper()
	c.storeLinks(h, discarded)
	h.ignoresConflictReplies.Store(true)
	c.startNode(h)
}

// findSkippedRecord retries until h answers.
func (c *cluster) findSkippedRecord(h *host, id string) (record *evidence.Record) {
	c.t.Helper()
	c.waitUntil("an answer for the id "+id, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
		defer cancel()
		var err error
		record, err = h.FindSkippedRecord(ctx, id)
		return err == nil
	})
	return record
}

// Each fetch asks the left-out member first with a probability of 1/3.
func TestSingleRecordIsNotTakenFromADiscardedBranch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	discarded, links := c.buildBranch("lost"), c.buildBranch("kept")
	sender, leftOut := c.hosts[0], c.hosts[3]
	c.storeSkippedChain(sender, links[28:])
	sender.ignoresBroadcast.Store(true) // It does not become live, so it fetches no history.
	c.startNode(sender)
	c.startLeftOutMember(leftOut, discarded[:20])
	for _, host := range c.hosts[1:3] {
		c.storeLinks(host, links)
		c.startNode(host)
	}
	c.waitUntil("that the left-out member supplies links", func() bool {
		return leftOut.GetHealth().HasQuorum && !leftOut.GetHealth().IsComparing
	})
	for range 30 {
		if record := c.findSkippedRecord(sender, "kept-3"); record == nil || record.ID != "kept-3" {
			t.Errorf("FindSkippedRecord returns %+v, expected the id kept-3", record)
		}
		if record, isSupplied := c.hosts[1].FetchRecords(t.Context(), map[int]uint64{0: 3})[0]; isSupplied && record.ID != "kept-3" {
			t.Errorf("FetchRecords returns the id %s, expected kept-3", record.ID)
		}
	}
}

// Member 0 has fetched 5 links of a discarded branch, and has not confirmed the conflict.
func TestIDsAreNotJudgedByUnprovenLinks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	discarded, links, sender := c.buildBranch("lost"), c.buildBranch("kept"), c.hosts[0]
	c.storeSkippedChain(sender, links[28:])
	c.requireNoError(c.storeOlderLinks(sender, discarded[:5]))
	sender.ignoresConflictReplies.Store(true)
	c.startNode(sender)
	// Once its peers run, the member replaces those links.
	request := idRequest{Query: &idlookup.Query{MaxHeight: 5, IDs: []string{"kept-3"}}, part: sender.history.ListParts()[0]}
	message, err := request.buildReply(t.Context())
	c.requireNoError(err)
	reply, err := idlookup.ParseReply(message[len(encodeBackfillPrefix(request.part)):])
	if c.requireNoError(err); reply.SearchedHeight != 0 {
		t.Errorf("a reply from unproven links has SearchedHeight %d, expected 0", reply.SearchedHeight)
	}
	for _, host := range c.hosts[1:] {
		c.storeLinks(host, links)
		c.startNode(host)
	}
	for _, sequence := range []uint64{3, 10} {
		if result := c.publishBulletins(sender, fmt.Sprintf("kept-%d", sequence))[0]; !result.IsDuplicate || result.Sequence != sequence {
			t.Errorf("a repeated id gets sequence %d, expected a duplicate of %d", result.Sequence, sequence)
		}
	}
	if record := c.findSkippedRecord(sender, "lost-3"); record != nil {
		t.Errorf("a discarded id has sequence %d, expected no record", record.Sequence)
	}
}

// Member 0 has an empty disk. All peers run, and the left-out one is the first whose supply arrives.
func TestCatchUpTakesNoDiscardedBranchFromOnePeer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.requireNoError(c.checkCatchUpFromLeftOutMember())
}

// Member 0 has only a link of member 1, from before the fork.
func TestCatchUpOfALaggingNodeTakesNoDiscardedBranchFromOnePeer(t *testing.T) {
	t.Parallel()
	c, heads, now := newCluster(t, 4), make([]evidence.Head, 4), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	opening := c.Deliver(heads, now, c.SignOpening(1, 1, heads[1]))
	opening[0].Certificate = c.Confirm(now, opening[0].Ready)
	c.storeLinks(c.hosts[0], opening)
	c.requireNoError(c.checkCatchUpFromLeftOutMember(opening...))
}

// checkCatchUpFromLeftOutMember starts all members, and returns checkKeptRecord of member 0. Each peer also has common.
func (c *cluster) checkCatchUpFromLeftOutMember(common ...evidence.Delivery) error {
	c.t.Helper()
	discarded, links := slices.Concat(common, c.buildBranch("lost")), slices.Concat(common, c.buildBranch("kept"))
	emptied, leftOut := c.hosts[0], c.hosts[3]
	for _, host := range c.hosts[1:3] {
		host.droppedKind.Store(uint32(wire.KindSupply))
		c.storeLinks(host, links)
		c.startNode(host)
	}
	c.startLeftOutMember(leftOut, discarded[:20])
	c.startNode(emptied)
	c.waitUntil("a delivered or refused link", func() bool {
		return emptied.store.GetHeads()[0].Height > 0 || emptied.backfiller.hasRemovedLinks.Load()
	})
	for _, host := range c.hosts[1:3] {
		host.droppedKind.Store(0)
	}
	return c.checkKeptRecord(emptied, 3)
}

// checkKeptRecord waits until h has sequence of member 0, and returns an error unless its id is kept-sequence.
func (c *cluster) checkKeptRecord(h *host, sequence uint64) (violation error) {
	c.t.Helper()
	expectedID := fmt.Sprintf("kept-%d", sequence)
	c.waitUntil(fmt.Sprintf("sequence %d", sequence), func() bool {
		record, err := h.history.GetRecord(0, sequence)
		if err == nil && record.ID != expectedID {
			violation = fmt.Errorf("the member has delivered the id %s as sequence %d, expected %s", record.ID, sequence, expectedID)
		}
		return err == nil
	})
	return violation
}

// startWithFirstBackfillOfLeftOutMember starts members 0 to 2. Until member 0 has stored or refused a link,
// only member 3 sends KindBackfill to it.
func (c *cluster) startWithFirstBackfillOfLeftOutMember() {
	c.t.Helper()
	for _, host := range c.hosts[1:3] {
		host.droppedKind.Store(uint32(KindBackfill))
		c.startNode(host)
	}
	c.startNode(c.hosts[0])
	c.waitUntil("a stored or refused link of epoch 1", func() bool {
		return c.hosts[0].history.ListParts()[0].Store.GetHeads()[0].Height > 0 || c.hosts[0].backfiller.hasRemovedLinks.Load()
	})
	for _, host := range c.hosts[1:3] {
		host.droppedKind.Store(0)
	}
}

// newForkedCheckpointCluster starts only member 3. Member 0 has an empty disk. The checkpoint is the restored group's,
// and both branches reach its height.
func newForkedCheckpointCluster(t *testing.T) *cluster {
	t.Helper()
	c, heads, signedAt := newCluster(t, 4), make([]evidence.Head, 4), evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	discarded, links := c.buildBranch("lost"), c.buildBranch("kept")
	heads[0] = links[len(links)-1].GetHead()
	signed := c.SignCheckpoint(evidence.Interval{Earliest: signedAt, Latest: signedAt}, heads)
	for _, host := range c.hosts[1:3] {
		c.storeLinks(host, links)
		c.requireNoError(checkpoint.NewLog(c.Roster, host.settings.DataDirectory+"/checkpoints").Append(signed))
	}
	c.startLeftOutMember(c.hosts[3], discarded)
	c.hosts[0].settings.CatchUpLimit = 1
	return c
}

func TestStartFromACheckpointTakesNoDiscardedBranchFromOnePeer(t *testing.T) {
	t.Parallel()
	c := newForkedCheckpointCluster(t)
	emptied := c.hosts[0]
	c.startWithFirstBackfillOfLeftOutMember()
	c.waitUntil("the skipped height 30", func() bool { return emptied.store.GetSkippedHeight(0) == 30 })
	c.requireNoError(c.checkKeptRecord(emptied, 29))
}

// Until member 2 starts, only member 3 supplies links, and only member 1 contradicts them.
func TestStartFromACheckpointTakesNoBranchThatOneOfTwoPeersContradicts(t *testing.T) {
	t.Parallel()
	c := newForkedCheckpointCluster(t)
	emptied := c.hosts[0]
	c.hosts[1].dropsBackfillSupplies.Store(true)
	c.startNode(c.hosts[1])
	c.startNode(emptied)
	c.waitUntil("a stored or refused link", func() bool {
		return emptied.store.GetHeads()[0].Height > 0 || emptied.backfiller.hasRemovedLinks.Load()
	})
	c.startNode(c.hosts[2])
	c.waitUntil("the skipped height 30", func() bool { return emptied.store.GetSkippedHeight(0) == 30 })
	c.requireNoError(c.checkKeptRecord(emptied, 29))
}

// As above, but member 2 starts only after the timeout of the survey that follows the failed fetch.
func TestStartFromACheckpointOutlastsASurveyWithTooFewAnswers(t *testing.T) {
	t.Parallel()
	c := newForkedCheckpointCluster(t)
	emptied := c.hosts[0]
	c.hosts[1].dropsBackfillSupplies.Store(true)
	c.startNode(c.hosts[1])
	c.startNode(emptied)
	c.waitUntil("a refused link", emptied.backfiller.hasRemovedLinks.Load)
	time.Sleep(4 * c.Limits.BlockLifetime)
	c.startNode(c.hosts[2])
	c.waitUntil("the skipped height 30", func() bool { return emptied.store.GetSkippedHeight(0) == 30 })
	c.requireNoError(c.checkKeptRecord(emptied, 29))
}

// Member 0 has an empty disk. The discarded branch ends below the closing's head, so no digest of the closing refutes it.
func TestClosedEpochTakesNoDiscardedBranchFromOnePeer(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t, "kept-4", "kept-5", "kept-6")
	for _, host := range c.hosts[1:3] {
		c.restoreDisk(host, len(c.links))
	}
	c.startLeftOutMember(c.hosts[3], c.buildBranch("lost")[:5])
	c.startWithFirstBackfillOfLeftOutMember()
	c.requireNoError(c.checkKeptRecord(c.hosts[0], 4))
}
