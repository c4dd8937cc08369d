package catchup

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

// fakeChains implements Chains. Its maps are keyed by sender.
type fakeChains struct {
	delivered map[int]uint64
	certified map[int][]evidence.Delivery
	// lockedAt is when all of certified was locked.
	lockedAt evidence.Time
}

func newFakeChains() *fakeChains {
	return &fakeChains{delivered: map[int]uint64{}, certified: map[int][]evidence.Delivery{}}
}

func (c *fakeChains) GetHead(sender int) evidence.Head { return c.GetLockedHead(sender, c.lockedAt) }

func (c *fakeChains) GetLockedHead(sender int, lockedBy evidence.Time) (head evidence.Head) {
	if head.Height = c.delivered[sender]; lockedBy >= c.lockedAt {
		head.Height += uint64(len(c.certified[sender]))
	}
	return head
}

func (c *fakeChains) GetDeliveredHeight(sender int) uint64        { return c.delivered[sender] }
func (c *fakeChains) GetCertified(sender int) []evidence.Delivery { return c.certified[sender] }

// buildHeights returns heights that are 0 for every sender but roletest.Sender.
func buildHeights(f *roletest.Fixture, height uint64) []uint64 {
	heights := make([]uint64, f.GetMemberCount())
	heights[roletest.Sender] = height
	return heights
}
