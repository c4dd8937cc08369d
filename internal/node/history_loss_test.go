package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// skipFetchTimeout lets historyFetchTimeout pass for w.
func (w *historyWatch) skipFetchTimeout() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.advancedAt -= historyFetchTimeout
}

func TestApplyGivesUpLostBulletinsOnlyWithTheOperatorsFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	confirmed, _ := c.buildLongChain(5)
	for _, host := range c.hosts {
		host.settings.RosterFile.Addresses = host.settings.PeerAddresses
		c.storeLinks(host, confirmed)
		c.requireNoError(host.disk.Remove(filepath.Join(host.settings.DataDirectory, "archive-000000")))
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntil("that no peer supplies the history", func() bool {
			host.historyWatch.skipFetchTimeout()
			return host.historyWatch.hasStalled()
		})
	}
	for _, host := range c.hosts[1:] {
		c.waitForServiceState(host, transport.StateHistoryUnavailable)
	}
	first := c.hosts[0]
	successor := c.signSuccessor(first.settings.RosterFile, c.Limits, 4)
	path := filepath.Join(first.settings.DataDirectory, acceptedLossName)
	c.requireRefusal(successor, path)
	c.requireNoError(os.WriteFile(path, nil, 0o600))
	c.waitUntil("that the successor passes", func() bool {
		_, err := first.checkSuccessor(t.Context(), successor, successor)
		return err == nil
	})

	// With a disk that blocks the repair, the wait says nothing about the peers.
	blocked := c.hosts[4]
	blocked.isDiskBroken.Store(true)
	defer blocked.isDiskBroken.Store(false)
	c.waitUntil("that the wait ends", func() bool { return !blocked.historyWatch.hasStalled() && blocked.GetHealth().HasQuorum })
}

func TestRepeatedReplyDoesNotEndTheWaitForHistory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.publishBulletins(c.hosts[0], "a")
	c.requireStream(c.hosts[0], "a")
	// The watch of the running node has another user.
	node := &Node{backfiller: c.hosts[3].backfiller, historyWatch: new(historyWatch)}
	node.counter = c.hosts[3].counter
	fetch := node.newFetchFunc(c.hosts[3].history.GetLastPart())
	for _, isProgress := range []bool{true, false} {
		c.waitUntil("a reply", func() bool {
			node.historyWatch.advancedAt = time.Duration(-1)
			_, err := fetch(t.Context(), []uint64{0, wire.SkipSender, wire.SkipSender, wire.SkipSender})
			return err == nil
		})
		if actual := node.historyWatch.advancedAt >= 0; actual != isProgress {
			t.Errorf("the reply counts as progress: %t, expected %t", actual, isProgress)
		}
	}
}
