//go:build !race

package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// stallTrial is a large group on virtual machines that stall, as those of a shared cloud do.
type stallTrial struct {
	*largeGroup
	// absent are the f members with the fault of the trial.
	absent []*host
}

// startStallTrial returns a group under the reference load. Only the q members that are not absent publish.
func startStallTrial(t *testing.T, memberCount int) *stallTrial {
	t.Helper()
	const timeError, slowdown = 20 * time.Millisecond, 2
	s := &stallTrial{largeGroup: newHealthyGroup(t, memberCount)}
	s.skipsChecks, s.maxDelay, s.network.byteTime = true, 4*time.Millisecond, 8*time.Nanosecond
	for _, h := range s.hosts {
		h.clock.addedError = timeError
	}
	s.startGroup()
	s.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(s.hosts, func(h *host) bool { return !h.isCurrent() }) })
	s.runFor(time.Second)
	s.network.costs = computeMachineCosts(slowdown)
	s.senders, s.absent = s.listNextRelays(s.roster.GetQuorumSize())
	s.random.Shuffle(len(s.senders), func(i, j int) { s.senders[i], s.senders[j] = s.senders[j], s.senders[i] })
	s.queuedCounts = s.queuedCounts[:len(s.senders)]
	return s
}

// stallMachines stops the members of each machine together, for 5 ms to maxStall. A tenth of the machines lose
// 30% of their time, and the others 5%.
func (s *stallTrial) stallMachines(maxStall time.Duration) {
	const membersPerMachine, minStall = 8, 5 * time.Millisecond
	ratio := float64(maxStall) / float64(minStall)
	meanStall := float64(maxStall-minStall) / math.Log(ratio)
	for index, machine := range slices.Collect(slices.Chunk(s.senders, membersPerMachine)) {
		share := 0.05
		if index%10 == 5 {
			share = 0.3
		}
		s.scheduleRepeatedly(time.Duration(meanStall/share), func() bool {
			length := time.Duration(float64(minStall) * math.Pow(ratio, s.random.Float64()))
			for _, h := range machine {
				h.pausedUntil = max(h.pausedUntil, s.elapsed+length)
			}
			return true
		})
	}
}

// Every quorum needs the slowest honest member. The faulty ones also drop or delay the copies that they should forward.
func TestLargeGroupOnStallingHostsKeepsItsRelayAndItsLoad(t *testing.T) {
	t.Parallel()
	const memberCount, maxChangeCount = 301, 1
	s := startStallTrial(t, memberCount)
	s.stallMachines(300 * time.Millisecond)
	s.generateZipfLoad()
	s.runFor(2 * time.Second)
	s.dropsMessage = func(from *host, _ int, message wire.Message) bool {
		return message.GetKind() == wire.KindVote && slices.Contains(s.absent, from)
	}
	s.interceptsTransfer = func(from *host, transfer dissemination.Transfer, send func()) bool {
		kind := wire.Kind(transfer.Data[0])
		isWithheld := slices.Contains([]wire.Kind{dissemination.KindEnvelope, dissemination.KindBundle, wire.KindVote}, kind)
		if !isWithheld || !slices.Contains(s.absent, from) {
			return false
		}
		if kind == dissemination.KindEnvelope && from.member%2 == 0 {
			s.schedule(s.drawDuration(200*time.Millisecond), nil, send)
		}
		return true
	}
	initialCount := s.senders[0].getCounters().TermChanges
	if err := s.findRefusal(10 * time.Second); err != nil {
		t.Error(err)
	}
	if count := s.senders[0].getCounters().TermChanges - initialCount; count > maxChangeCount {
		t.Errorf("%d changes of relay, expected at most %d", count, maxChangeCount)
	}
}
