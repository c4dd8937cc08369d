package node

import (
	"bytes"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// logMatcher records whether a write has had text.
type logMatcher struct {
	text      string
	isMatched atomic.Bool
}

func (m *logMatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(m.text)) {
		m.isMatched.Store(true)
	}
	return len(line), nil
}

// startRestoreOfRetiredEpoch gives the last holderCount members the first links of a branch, which is the closing's if idPrefix is "kept".
// Two replaced keys and f members are a quorum of that epoch. Each other member has a matcher for its request to judge member 3.
func startRestoreOfRetiredEpoch(t *testing.T, idPrefix string, holderCount int) (c *cluster, matchers []*logMatcher) {
	t.Helper()
	c = newCluster(t, 4)
	branches := map[string][]evidence.Delivery{"kept": c.buildBranch("kept"), "forged": c.buildBranch("forged")}
	for member, host := range c.hosts {
		if member >= len(c.hosts)-holderCount {
			c.storeLinks(host, branches[idPrefix][:12])
		} else {
			matchers = append(matchers, &logMatcher{text: `or else in restore_without" members=[node-3]`})
			host.logHandler = slog.NewTextHandler(matchers[member], nil)
		}
	}
	c.closeFirstEpoch(branches["kept"][29], "node-1", "node-2")
	c.startRestoredNodes()
	return c, matchers
}

// restoreOnlyBackupOfRetiredEpoch requires that members 0 to 2 wait for their operators, and restarts them after configure.
func restoreOnlyBackupOfRetiredEpoch(t *testing.T, idPrefix string, configure func(*host)) *cluster {
	t.Helper()
	c, matchers := startRestoreOfRetiredEpoch(t, idPrefix, 1)
	for member, matcher := range matchers {
		c.waitUntil("the request to judge the only backup", func() bool {
			if c.hosts[member].service.GetNode().roster.IsRecovery() {
				t.Fatalf("member %d has adopted a recovery with the unproven backup", member)
			}
			return matcher.isMatched.Load() && slices.Equal(c.hosts[member].service.GetNode().GetStatus().UnprovenHolders, []int{3})
		})
	}
	for _, host := range c.hosts[:3] {
		host.stop()
		configure(host)
		c.startNode(host)
	}
	return c
}

func TestRestoredGroupKeepsTheOnlyBackupOfAnEpochWithRetiredKeys(t *testing.T) {
	t.Parallel()
	c := restoreOnlyBackupOfRetiredEpoch(t, "kept", func(h *host) { h.settings.RestoreTrusted = []string{"node-3"} })
	c.requireLosses(c.hosts, 29, evidence.SequenceRange{First: 12, Last: 29})
}

func TestRestoredGroupKeepsTwoBackupsOfAnEpochWithRetiredKeysByItself(t *testing.T) {
	t.Parallel()
	c, _ := startRestoreOfRetiredEpoch(t, "kept", 2)
	c.requireLosses(c.hosts, 29, evidence.SequenceRange{First: 12, Last: 29})
}

func TestRestoredGroupTakesNoBackupThatRetiredKeysHaveSigned(t *testing.T) {
	t.Parallel()
	c := restoreOnlyBackupOfRetiredEpoch(t, "forged", func(h *host) { h.settings.RestoreWithout = []string{"node-3"} })
	c.requireLosses(c.hosts[:3], 29, evidence.SequenceRange{First: 1, Last: 29})
}
