//go:build !race

package clock

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var largeMemberCount = flag.Int("large-members", 130, "member count for TestLargeGroupNarrowsWideRounds")

// startGroupWithWideRounds returns a group with round trips of 3 ms, whose rounds are 200 ms wide.
func startGroupWithWideRounds(t *testing.T, memberCount int) *simulation {
	t.Helper()
	s := newSimulation(t, memberCount, 1)
	s.minDelay = 1500 * time.Microsecond
	for _, host := range s.hosts {
		host.tamper = func(_ int, message Message) (Message, time.Duration) {
			return message, map[bool]time.Duration{true: 100 * time.Millisecond}[isKind[*PathMessage](message)]
		}
	}
	s.startHosts(s.hosts)
	s.expectRecovery(2 * time.Second)
	return s
}

func TestLargeGroupNarrowsWideRounds(t *testing.T) {
	const duration = 12 * time.Second
	for _, behavior := range []behavior{
		{"none", func(*host) {}},
		{"no pings or pongs", func(h *host) {
			h.tamper = dropIf(func(_ int, message Message) bool {
				return isKind[*PingMessage](message) || isKind[*PongMessage](message)
			})
		}},
		{"precise lie", func(h *host) { h.tamper = h.lieInReadings(false, 3*time.Millisecond, 0) }},
		{"two-faced readings and pongs", func(h *host) { h.tamper = h.lieInReadings(true, 3*time.Millisecond, 0) }},
	} {
		t.Run(fmt.Sprintf("n=%d/%s", *largeMemberCount, behavior.name), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithWideRounds(t, *largeMemberCount)
			makeFaulty(s.hosts[:s.roster.GetFaultBound()], func(h *host) {
				delayPaths := h.tamper
				behavior.apply(h)
				lie := h.tamper
				h.tamper = func(peer int, message Message) (Message, time.Duration) {
					if isKind[*PathMessage](message) {
						return delayPaths(peer, message)
					}
					return lie(peer, message)
				}
			})
			s.expectService(duration)
			s.expectService(duration)
			s.logStatistics(duration)
			if width := s.getWidthPercentile(99); width > 12*time.Millisecond {
				t.Errorf("p99 width is %s, expected at most 12ms", width)
			}
		})
	}
}
