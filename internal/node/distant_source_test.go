package node

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/ntpserver"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// Only member 0 has a distant source. Once member 3 is down, each quorum needs its vote, which waits for a sample.
func TestDistantSourceSlowsNoPublishWhileAMemberIsDown(t *testing.T) {
	t.Parallel()
	const roundTrip, maxPublishCount, slowRunLength = 400 * time.Millisecond, 100, 4
	c, readClock := newCluster(t, 4), ntpserver.NewSteadyClock(time.Now())
	source, err := ntpserver.Listen("127.0.0.1:0", func(client netip.AddrPort) (ntpserver.Reading, bool) {
		reading, shouldReply := readClock(client)
		reading.ReplyDelay = roundTrip
		return reading, shouldReply
	})
	c.requireNoError(err)
	c.runUntilStopped(source.Run)
	c.hosts[0].settings.TimeSource = source.GetURL()
	for _, host := range c.hosts {
		host.settings.TimePollInterval, _ = config.ComputeDefaultTiming(len(c.hosts))
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntilReady(host)
	}
	publishCount := 0
	isPublishSlow := func() bool {
		startedAt := time.Now()
		publishCount++
		c.publishBulletins(c.hosts[1], fmt.Sprint("bulletin-", publishCount))
		return time.Since(startedAt) >= roundTrip
	}
	c.waitUntil("a publish within one round trip while all members run", func() bool { return !isPublishSlow() })
	c.hosts[3].stop()

	// The stop alone can slow one publish, by a change of relay. A busy host can only add to a run of slow ones.
	var violation error
	for runLength, end := 0, publishCount+maxPublishCount; violation == nil && publishCount < end; {
		if runLength++; !isPublishSlow() {
			runLength = 0
			time.Sleep(roundTrip / 4) // A backoff of the source, during which votes wait for no sample, must end within the loop.
		} else if runLength == slowRunLength {
			violation = fmt.Errorf("%d publishes in a row take at least the source's round trip of %s, expected less", runLength, roundTrip)
		}
	}
	knownbug.ExpectFailure(t, "F605", violation)
}
