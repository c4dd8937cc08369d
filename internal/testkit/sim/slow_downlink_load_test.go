package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// checkCatchUpUnderLoad returns an error unless a member that lacks 4 MB catches up with a load of 30% of its downlink.
func checkCatchUpUnderLoad(t *testing.T, memberCount, bytesPerMillisecond int) error {
	t.Helper()
	const linkSize, backlogCount, duration = 250_000, 16, 2 * time.Minute
	settings := buildHealthySettings(memberCount)
	settings.maxSupplyLength = wire.MaxSupplyBytes / linkSize
	s := newSimulation(settings, rand.New(rand.NewPCG(0, 0)), nil)
	s.startHosts()
	s.runFor(time.Second)
	lagging, publishedCount := s.hosts[listMembers(s.roster)[1]], uint64(0)
	publishLink := func(interval time.Duration) {
		s.hosts[listMembers(s.roster)[2]].publish(make([]byte, linkSize))
		publishedCount++
		s.runFor(interval)
	}
	s.partitionHosts(buildSet(lagging.member), false)
	for range backlogCount {
		publishLink(100 * time.Millisecond)
	}
	link := limitDownlink(lagging, bytesPerMillisecond)
	s.healPartitions()
	countMissingLinks := func() uint64 { return publishedCount - lagging.process.engine.GetCounters().DeliveredBatches }
	for healedAt := s.elapsed; s.elapsed < healedAt+duration; {
		publishLink(time.Duration(linkSize/bytesPerMillisecond) * time.Millisecond * 100 / 30)
		if countMissingLinks() == 0 {
			t.Logf("caught up after %s and %d supplied bytes", s.elapsed-healedAt, link.suppliedBytes)
			return nil
		}
	}
	return fmt.Errorf("after %s and %d supplied bytes the member lacks %d links, expected 0",
		duration, link.suppliedBytes, countMissingLinks())
}

func TestMemberOnSlowDownlinkCatchesUpUnderLoad(t *testing.T) {
	for _, test := range [][2]int{{7, 200}, {13, 300}} {
		t.Run(fmt.Sprintf("%d members", test[0]), func(t *testing.T) {
			if err := checkCatchUpUnderLoad(t, test[0], 5*test[1]); err != nil {
				t.Errorf("at five times the rate: %v", err)
			}
			if err := checkCatchUpUnderLoad(t, test[0], test[1]); err != nil {
				t.Error(err)
			}
		})
	}
}
