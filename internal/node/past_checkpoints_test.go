package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
)

func TestEmptyNodeFetchesTheCheckpointsThatEnclosePastDays(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	today := computeNextMidnight(evidence.Time(time.Now().UnixNano())).Add(-dayDuration)
	getLog := func(h *host) *checkpoint.Log {
		return checkpoint.NewLog(c.Roster, h.settings.DataDirectory+"/checkpoints")
	}
	var expected []evidence.Time
	for _, age := range []time.Duration{9 * dayDuration, 3 * dayDuration, 2 * dayDuration} {
		for _, hour := range []time.Duration{8, 12, 17} {
			instant := today.Add(hour*time.Hour - age)
			signed := c.SignCheckpoint(evidence.Interval{Earliest: instant, Latest: instant + 1}, make([]evidence.Head, len(c.hosts)))
			for _, holder := range c.hosts[:2] {
				c.requireNoError(getLog(holder).Append(signed))
			}
			if hour != 12 {
				expected = append(expected, instant)
			}
		}
	}
	// This date was stored under a time in the future.
	wrongDate := today.Add(9 * dayDuration).ToTime().Format(time.DateOnly)
	c.requireNoError(os.WriteFile(filepath.Join(c.hosts[2].settings.DataDirectory, pastCheckpointsName), []byte(wrongDate), 0o600))
	for _, host := range c.hosts {
		c.startNode(host)
	}
	for _, instant := range expected {
		for _, host := range c.hosts[2:] {
			c.waitUntil("the checkpoint at "+instant.String(), func() bool {
				found := getLog(host).Find(checkpoint.Search{Limit: instant, IsForward: true})
				return found != nil && found.Earliest == instant
			})
		}
	}
}
