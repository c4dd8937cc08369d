package node

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// changeEpoch makes the group adopt a successor with the same members and the default rate.
func (c *cluster) changeEpoch() {
	c.t.Helper()
	terms := c.RosterTerms
	terms.Epoch, terms.PreviousDigest = 2, c.GetDigest()
	terms.Limits.SenderBytesPerSecond = evidence.ComputeDefaultLimits(len(c.hosts)).SenderBytesPerSecond
	successor, err := c.hosts[0].settings.RosterFile.NewSuccessor(terms, c.hosts[0].settings.PeerAddresses)
	c.requireNoError(err)
	for _, key := range c.IdentityKeys {
		_, err := successor.Sign(key)
		c.requireNoError(err)
	}
	c.waitUntil("the adoption", func() bool { return c.hosts[0].ApplyRoster(c.t.Context(), successor) == nil })
	for _, host := range c.hosts {
		c.waitUntil("the next epoch", func() bool { return host.service.GetNode().roster.Epoch == 2 })
	}
}

// startEpochCluster is startCluster for a first epoch with senderBytesPerSecond. Its successor has the default.
func startEpochCluster(t *testing.T, senderBytesPerSecond int64) *cluster {
	t.Helper()
	c := newCluster(t, 4)
	limits := c.Limits
	limits.SenderBytesPerSecond = senderBytesPerSecond
	c.Group = testroster.NewGroupWithLimits(4, limits)
	for _, host := range c.hosts {
		host.settings.Roster, host.settings.RosterFile = c.Roster, c.NewRosterFile()
		host.settings.RosterFile.Addresses = host.settings.PeerAddresses
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntilReady(host)
	}
	return c
}

// publishAcrossClosing publishes contents at the last host, and changes the epoch once isDue holds.
func (c *cluster) publishAcrossClosing(contents []evidence.Content, isDue func(sender *host) bool) {
	c.t.Helper()
	sender, done := c.hosts[len(c.hosts)-1], make(chan error, 1)
	var results []publish.Result
	go func() {
		var err error
		results, err = sender.Publish(c.t.Context(), slices.Clone(contents))
		done <- err
	}()
	c.waitUntil("the moment for the closing", func() bool { return isDue(sender) })
	c.changeEpoch()
	for _, host := range c.hosts {
		host.droppedKind.Store(0)
	}
	c.requireNoError(<-done)
	for index, result := range results {
		for _, host := range c.hosts {
			c.waitUntil("the delivery", func() bool {
				record, err := host.history.GetRecord(sender.self, uint64(index+1))
				return err == nil && record.Digest == result.Digest && record.ID == contents[index].ID
			})
		}
	}
	if sequences := sender.history.ListLastSequences(); sequences[sender.self] != uint64(len(contents)) {
		c.t.Errorf("last sequences are %v, expected %d for the sender", sequences, len(contents))
	}
}

func TestBatchThatAClosingOmitsIsPublishedInTheNextEpoch(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	for _, host := range c.hosts {
		host.droppedKind.Store(uint32(wire.KindVote))
	}
	c.publishAcrossClosing(buildContents("halt"), func(sender *host) bool {
		return sender.publisher.GetStats().BatchCount > 0
	})
	if head := c.hosts[3].store.GetHeads()[3]; head.LastSequence != 0 {
		t.Errorf("epoch 1 has %d bulletins, expected none", head.LastSequence)
	}
}

func TestRequestThatAClosingSplitsKeepsItsOrder(t *testing.T) {
	t.Parallel()
	// At this rate the request would take minutes.
	c := startEpochCluster(t, 32<<10)
	contents := make([]evidence.Content, 60)
	for index := range contents {
		contents[index] = evidence.Content{ID: fmt.Sprint("id-", index), Body: make([]byte, 200<<10)}
	}
	c.publishAcrossClosing(contents, func(sender *host) bool { return sender.store.GetHeads()[sender.self].LastSequence > 0 })
	if count := c.hosts[3].store.GetHeads()[3].LastSequence; count == uint64(len(contents)) {
		t.Errorf("epoch 1 has all %d bulletins, expected a part", count)
	}
}

func TestKeyLearnsOfEpochsUpToItsRemoval(t *testing.T) {
	first := testroster.NewFirstEpoch(4)
	second := first.Adopt(first.NewSuccessor([]string{"node-0"}, []string{"elm"}), first.GetStartHeads(), 0)
	service := &Service{adopted: second.Adopt(second.NewSuccessor(nil, nil), second.GetStartHeads(), 0).File}
	for name, test := range map[string]struct {
		key      evidence.PrivateKey
		expected []uint64
	}{
		"removed": {first.NodeKeys[0], []uint64{1}},
		"added":   {second.NodeKeys[3], []uint64{1, 2}},
		"unknown": {first.IdentityKeys[1], nil},
	} {
		answered := slices.DeleteFunc([]uint64{0, 1, 2, 3, 4}, func(epoch uint64) bool {
			return service.serveSuccessor(test.key.GetPublicKey(), epoch) == nil
		})
		if !slices.Equal(answered, test.expected) {
			t.Errorf("the %s key gets the successors of the epochs %v, expected %v", name, answered, test.expected)
		}
	}
}

// The removed member's roster has more senders than the store of the last epoch.
func TestRemovedMemberRunsWithACheckpointOfItsLargerRoster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	removed, instant := c.hosts[4], c.getTimeAfter(0)
	signed := c.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: instant}, make([]evidence.Head, len(c.hosts)))
	successor := c.signSuccessor(c.hosts[0].settings.RosterFile, evidence.ComputeDefaultLimits(4), 4)
	c.waitUntil("the adoption", func() bool { return c.hosts[0].ApplyRoster(t.Context(), successor) == nil })
	c.waitUntil("the removal", func() bool { return removed.service.GetNode().settings.IsIdle })
	removed.stop()
	c.requireNoError(os.RemoveAll(removed.getEpochPath(1, "checkpoints")))
	c.requireNoError(removed.getCheckpointLog(c.Roster).Append(signed))
	c.startNode(removed)
	_, err := removed.Publish(t.Context(), buildContents(""))
	requireError(t, err, nodeerror.ErrIdle)
}
