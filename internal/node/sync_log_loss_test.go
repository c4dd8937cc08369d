package node

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
)

func TestSynchronizationLogOutlastsTheLossOfItsDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	wiped := c.hosts[3]
	measureLog := func(h *host, span evidence.Interval) int {
		var output bytes.Buffer
		c.requireNoError(h.WriteSyncLog(&output, 0, span))
		return output.Len()
	}
	emptySize, beforeLoss := measureLog(wiped, evidence.Interval{}), evidence.Interval{}
	for _, host := range c.hosts {
		c.waitUntil("an archived round", func() bool {
			now, hasTime := host.timekeeper.GetInterval()
			beforeLoss.Latest = now.Latest
			return hasTime && measureLog(host, beforeLoss) > emptySize
		})
	}
	wiped.stop()
	// A round that the new process archives lies after beforeLoss.
	c.waitUntil("the end of the earlier rounds", func() bool {
		now, hasTime := c.hosts[0].timekeeper.GetInterval()
		return hasTime && now.Earliest > beforeLoss.Latest.Add(c.Limits.MaxReadingWidth)
	})
	wiped.disk, wiped.settings.DataDirectory = vfs.NewMem(), t.TempDir()
	c.startNode(wiped)
	c.waitUntilReady(wiped)
	var violation error
	if measureLog(wiped, beforeLoss) == emptySize {
		violation = errors.New("the ready node has no round from before the loss of its disk, and each of its peers has one")
	}
	knownbug.ExpectFailure(t, "K11", violation)
}
