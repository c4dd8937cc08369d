//go:build !race

package clock

import (
	"testing"
	"time"
)

func dropAllMessages(h *host) { h.tamper = dropIf(func(int, Message) bool { return true }) }

func (s *simulation) expectWidthAtMost(maxWidth time.Duration) {
	s.t.Helper()
	if width := s.getWidthPercentile(100); width > maxWidth {
		s.t.Errorf("the greatest width is %s, expected at most %s", width, maxWidth)
	}
}

// f of 151 members are silent or stopped, and one more stops for 10 s, so that rounds fail.
func TestSilentThirdOfALargeGroupDoesNotWidenTime(t *testing.T) {
	for name, areSilent := range map[string]bool{"silent": true, "stopped": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 151, 1)
			s.pollInterval = time.Second
			faulty, honest := s.hosts[:s.roster.GetFaultBound()], s.hosts[s.roster.GetFaultBound():]
			if makeFaulty(faulty, dropAllMessages); areSilent {
				s.startHosts(s.hosts)
			} else {
				s.startHosts(honest)
			}
			s.expectRecovery(time.Minute)
			s.runForDuration(3 * time.Second)
			restarted := honest[len(honest)-1:]
			s.stopHosts(restarted)
			s.runForDuration(10 * time.Second)
			s.startHosts(restarted)
			s.expectRecovery(time.Minute)
			s.runForDuration(20 * time.Second)
			s.expectWidthAtMost(100 * time.Millisecond)
		})
	}
}

// delayPaths makes the host's rounds 2 s wide.
func delayPaths(_ int, message Message) (Message, time.Duration) {
	switch message.(type) {
	case *PingMessage, *PongMessage:
		return nil, 0
	case *PathMessage:
		return message, time.Second
	default:
		return message, 0
	}
}

// The group has narrow rounds and few pongs when the faults begin, and the leader is among the faulty members.
func TestFaultyThirdDoesNotWidenTimeWhileNarrowRoundsExpire(t *testing.T) {
	for _, behavior := range []behavior{
		{"silent", dropAllMessages},
		{"silent at random", func(h *host) {
			h.tamper = dropIf(func(int, Message) bool { return h.random.IntN(2) == 0 })
		}},
		{"late", func(h *host) { h.extraDelay = 300 * time.Millisecond }},
		{"nonces alone, or nothing", func(h *host) {
			h.tamper = dropIf(func(_ int, message Message) bool {
				return !isKind[*NonceMessage](message) || h.index%10 == h.random.IntN(10)
			})
		}},
		{"openers that delay paths", func(h *host) {
			h.tamper = delayPaths
			if h.index == 0 {
				h.scheduleRepeatedly(2500*time.Millisecond, h.forceRound)
			}
		}},
	} {
		t.Run(behavior.name, func(t *testing.T) {
			t.Parallel()
			s := startGroup(t, *largeMemberCount)
			s.hosts[0].forceRound()
			s.expectService(time.Second)
			// The faulty members answer first, and an honest round is wide too.
			for _, host := range s.hosts[len(s.hosts)-5:] {
				host.tamper = func(_ int, message Message) (Message, time.Duration) {
					return message, map[bool]time.Duration{true: 100 * time.Millisecond}[isKind[*NonceMessage](message)]
				}
			}
			makeFaulty(s.hosts[:s.roster.GetFaultBound()], behavior.apply)
			s.expectService(25 * time.Second)
			s.logStatistics(25 * time.Second)
			s.expectWidthAtMost(s.hosts[0].node.getNarrowWidth())
		})
	}
}

// Two thirds of the honest hosts stall during some verifications, as virtual machines with steal time do.
func TestHostsThatStallAtTimesKeepNarrowing(t *testing.T) {
	t.Parallel()
	s := startGroupWithWideRounds(t, *largeMemberCount)
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], dropAllMessages)
	s.expectService(10 * time.Second)
	for _, host := range s.getHonestHosts() {
		if host.index%3 > 0 {
			host.node.RecordVerifyTime(len(s.hosts), 100*time.Millisecond)
		}
	}
	s.expectService(30 * time.Second)
	s.expectWidthAtMost(s.hosts[0].node.getNarrowWidth())
}
