package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// downlink shares a rate equally among the connections to one host that have data.
type downlink struct {
	// queues is indexed by the sending member.
	queues        [][]queuedMessage
	suppliedBytes int
}

type queuedMessage struct {
	wire.Message
	remainingBytes int
}

func limitDownlink(receiver *host, bytesPerMillisecond int) *downlink {
	link := &downlink{queues: make([][]queuedMessage, len(receiver.hosts))}
	receiver.dropsMessage = func(from *host, to int, message wire.Message) bool {
		if to == receiver.member {
			size := len(wire.Append(nil, message))
			link.queues[from.member] = append(link.queues[from.member], queuedMessage{message, size})
			if message.GetKind() == wire.KindSupply {
				link.suppliedBytes += size
			}
		}
		return to == receiver.member
	}
	from := 0
	receiver.scheduleRepeatedly(time.Millisecond, func() bool {
		const packetSize = 1500
		for budget, idleCount := bytesPerMillisecond, 0; budget > 0 && idleCount <= len(link.queues); idleCount++ {
			if from = (from + 1) % len(link.queues); len(link.queues[from]) == 0 {
				continue
			}
			first := &link.queues[from][0]
			size := min(packetSize, budget, first.remainingBytes)
			budget, idleCount = budget-size, 0
			if first.remainingBytes -= size; first.remainingBytes == 0 {
				link.queues[from] = link.queues[from][1:]
				receiver.process.receiveMessage(from, first.Message)
			}
		}
		return true
	})
	return link
}

const missedLinkSize, missedLinkCount = wire.MaxSupplyBytes >> wire.MaxSizeShift, 400

// startPartitionedHost returns a host that is cut off, and has missed missedLinkCount links.
func startPartitionedHost(memberCount int) *host {
	settings := buildHealthySettings(memberCount)
	settings.maxSupplyLength = wire.MaxSupplyBytes / missedLinkSize
	s := newSimulation(settings, rand.New(rand.NewPCG(0, 0)), nil)
	s.startHosts()
	s.runFor(time.Second)
	ranking := listMembers(s.roster)
	s.partitionHosts(buildSet(ranking[1]), false)
	for range missedLinkCount {
		s.hosts[ranking[2]].publish(make([]byte, missedLinkSize))
		s.runFor(10 * time.Millisecond)
	}
	return s.hosts[ranking[1]]
}

func (h *host) requireCatchUp(t *testing.T) {
	t.Helper()
	h.healPartitions()
	healedAt := h.elapsed
	h.runUntil(5*time.Minute, h.isCurrent)
	if count := h.process.engine.GetCounters().DeliveredBatches; count != missedLinkCount {
		t.Fatalf("%d members: the node has %d links, expected %d", len(h.hosts), count, missedLinkCount)
	}
	t.Logf("%d members: caught up after %s", len(h.hosts), h.elapsed-healedAt)
}

func TestCatchUpOverSlowDownlinkFetchesFewDuplicates(t *testing.T) {
	for _, test := range [][2]int{{7, 500}, {25, 2000}, {25, 10_000}, {61, 500}, {61, 2000}} {
		memberCount, bytesPerMillisecond := test[0], test[1]
		lagging := startPartitionedHost(memberCount)
		link := limitDownlink(lagging, bytesPerMillisecond)
		lagging.requireCatchUp(t)
		copyCount := float64(link.suppliedBytes) / (missedLinkCount * missedLinkSize)
		if t.Logf("%d kB/s: %.2f copies of each link", bytesPerMillisecond, copyCount); copyCount > 4 {
			t.Error("expected at most 4 copies")
		}
	}
}

func TestLateRepliesOverFastDownlinkKeepTheirSize(t *testing.T) {
	lagging := startPartitionedHost(7)
	var longestLength int
	lagging.dropsMessage = func(from *host, to int, message wire.Message) bool {
		supply, isSupply := message.(*wire.Supply)
		if !isSupply || to != lagging.member {
			return false
		}
		if lagging.process.engine.GetCounters().DeliveredBatches > missedLinkCount/2 {
			longestLength = max(longestLength, len(supply.Deliveries))
		}
		lagging.schedule(700*time.Millisecond, lagging, func() { lagging.process.receiveMessage(from.member, message) })
		return true
	}
	lagging.requireCatchUp(t)
	if longestLength < lagging.maxSupplyLength {
		t.Errorf("the later replies have at most %d links, expected %d", longestLength, lagging.maxSupplyLength)
	}
}

// A reply has at least one link, so only the retry timeout can limit the copies.
func TestCatchUpOfLargeLinksOverSlowDownlinkFetchesFewDuplicates(t *testing.T) {
	const linkSize, linkCount, bytesPerMillisecond, maxCopyCount = 256 << 10, 60, 400, 2.0
	for _, memberCount := range []int{4, 13, 61} {
		settings := buildHealthySettings(memberCount)
		settings.maxSupplyLength = wire.MaxSupplyBytes / linkSize
		s := newSimulation(settings, rand.New(rand.NewPCG(0, 0)), nil)
		s.startHosts()
		s.runFor(time.Second)
		ranking := listMembers(s.roster)
		lagging, sender := s.hosts[ranking[1]], s.hosts[ranking[2]]
		s.partitionHosts(buildSet(lagging.member), false)
		for range linkCount {
			sender.publish(make([]byte, linkSize))
			s.runFor(100 * time.Millisecond)
		}
		link := limitDownlink(lagging, bytesPerMillisecond)
		s.healPartitions()
		s.runUntil(2*time.Minute, lagging.isCurrent)
		batchCount, copyCount := lagging.process.engine.GetCounters().DeliveredBatches, float64(link.suppliedBytes)/(linkCount*linkSize)
		t.Logf("%d members: %d links, and %.2f copies of each", memberCount, batchCount, copyCount)
		if batchCount != linkCount || copyCount > maxCopyCount {
			t.Errorf("expected %d links, and at most %.2f copies", linkCount, maxCopyCount)
		}
	}
}
