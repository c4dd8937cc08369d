//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The relay pauses as soon as a sender answers its echo certificate, which some members have not got.
func TestLargeGroupSendsOnlyMissingLinks(t *testing.T) {
	for name, test := range map[string]struct {
		omitsStandby, omitsVoters bool
		// expectedCounts are the links in the submissions and in the blocks.
		expectedCounts [2]int
	}{
		"nobody lacks the link":   {},
		"the next relay lacks it": {omitsStandby: true, expectedCounts: [2]int{1, 1}},
		"the voters lack it":      {omitsVoters: true, expectedCounts: [2]int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startSmallestLargeGroup(t)
			ranking := broadcast.RankRelays(g.roster)
			relay, sender, standby := g.hosts[ranking[0]], g.hosts[ranking[1]], ranking[len(ranking)-1]
			var (
				counts [2]int
				last   wire.Message
			)
			g.dropsMessage = func(from *host, to int, message wire.Message) bool {
				isOmitted := test.omitsStandby && to == standby || test.omitsVoters && to != standby && to != sender.member
				return from == relay && isOmitted && message.GetKind() == wire.KindCertificate
			}
			g.observeTraffic = func(_ *host, message wire.Message) {
				if message == last {
					return
				}
				switch last = message; message := message.(type) {
				case *wire.Submit:
					isReady := func(entry evidence.Entry) bool { _, matches := entry.(*evidence.Ready); return matches }
					if counts[0] += len(message.Links); slices.ContainsFunc(message.Entries, isReady) {
						relay.pausedUntil = g.elapsed + time.Hour
					}
				case *wire.Block:
					counts[1] += len(message.Links)
				}
			}
			sender.publish([]byte("halt"))
			if !g.runUntil(time.Second, func() bool { return len(sender.process.publisher.pending) == 0 }) {
				t.Fatal("the bulletin is undelivered after a simulated second")
			}
			if counts != test.expectedCounts {
				t.Errorf("submissions and blocks have %v links, expected %v", counts, test.expectedCounts)
			}
		})
	}
}
