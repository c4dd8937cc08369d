package node

import (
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
	for _, host := range c.hosts {
		c.startNode(host)
	}
	for _, instant := range expected {
		c.waitUntil("the checkpoint at "+instant.String(), func() bool {
			found := getLog(c.hosts[3]).Find(checkpoint.Search{Limit: instant, IsForward: true})
			return found != nil && found.Earliest == instant
		})
	}
}
