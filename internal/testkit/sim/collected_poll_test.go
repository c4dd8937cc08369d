package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

var pollKinds = []wire.Kind{
	wire.KindProgressRequest, wire.KindProgress,
	wire.KindPollRequest, wire.KindPollProposal, wire.KindPollSignature, wire.KindPollCertificate,
}

// startSilentPolls returns a large group in which f members take no part in any poll.
func startSilentPolls() (s *simulation, faulty, honest []*host) {
	s = startSimulationWithLifetime(evidence.MaxSmallGroupSize+1, referenceLifetime)
	faulty, honest = s.listNextRelays(s.roster.GetFaultBound())
	corruptHosts(faulty, indexSet{}, behaviors{})
	s.dropsMessage = func(from *host, _ int, message wire.Message) bool {
		return !from.isHonest() && slices.Contains(pollKinds, message.GetKind())
	}
	return s, faulty, honest
}

func TestPollsOfALargeGroupTakeFewMessagesDespiteFaultyCollectors(t *testing.T) {
	t.Parallel()
	// Without collectors a member sends 122 requests and replies a second.
	const maxRate = 12
	s, _, honest := startSilentPolls()
	messageCount, duration := 0, 2*broadcast.ComputeMaxLag(s.roster)
	s.observeTraffic = func(from *host, message wire.Message) {
		if from.isHonest() && slices.Contains(pollKinds, message.GetKind()) {
			messageCount++
		}
	}
	if behindTime := s.measureBehindTime(honest, duration); behindTime > 0 {
		t.Errorf("a member is not current for %s, expected 0s", behindTime)
	}
	rate := float64(messageCount) / float64(len(honest)) / duration.Seconds()
	if t.Logf("%.1f messages a second for each member", rate); rate > maxRate {
		t.Errorf("a member sends %.1f messages a second, expected at most %d", rate, maxRate)
	}
}

func TestPollCertificatesPassThroughTheTree(t *testing.T) {
	t.Parallel()
	const treeMemberCount = 25
	settings := buildHealthySettings(treeMemberCount)
	settings.runsPeerLayer, settings.forcesCollectors = true, true
	s := newSimulation(settings, rand.New(rand.NewPCG(0, 0)), nil)
	s.dropsMessage = func(_ *host, _ int, message wire.Message) bool {
		return message.GetKind() == wire.KindHeads || message.GetKind() == wire.KindProgress
	}
	s.startHosts()
	s.runFor(3 * time.Second)
	if behindTime := s.measureBehindTime(s.hosts, broadcast.ComputeMaxLag(s.roster)); behindTime > 0 {
		t.Errorf("a member is not current for %s, expected 0s", behindTime)
	}
}

// Every certificate needs the signature of the member that alone holds the lock.
func TestLargeGroupStaysCurrentIfOneMemberHoldsAHiddenLock(t *testing.T) {
	t.Parallel()
	s, faulty, honest := startSilentPolls()
	for index, sender := range faulty[1:3] {
		head := honest[0].disk.heads[sender.member]
		addConcealer(sender).certifyOpening([]int{honest[index].member})
		if behindTime := s.measureBehindTime(honest, broadcast.ComputeMaxLag(s.roster)*3/4+time.Duration(index)*lagStep); behindTime > 0 {
			t.Errorf("a member is not current for %s after lock %d, expected 0s", behindTime, index)
		}
		if honest[0].disk.heads[sender.member] == head {
			t.Errorf("lock %d is undelivered, expected its delivery", index)
		}
	}
}
