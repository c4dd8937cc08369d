package catchup

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

// fakeChains implements LockedChains. Its maps are keyed by sender.
type fakeChains struct {
	delivered, promises map[int]uint64
	certified           map[int][]evidence.Delivery
	locks               map[int][]*evidence.Link
}

func newFakeChains() *fakeChains {
	return &fakeChains{
		delivered: map[int]uint64{}, promises: map[int]uint64{},
		certified: map[int][]evidence.Delivery{}, locks: map[int][]*evidence.Link{},
	}
}

func (c *fakeChains) GetHead(sender int) evidence.Head {
	return evidence.Head{Position: evidence.Position{Height: c.delivered[sender] + uint64(len(c.certified[sender]))}}
}

func (c *fakeChains) GetDeliveredHeight(sender int) uint64        { return c.delivered[sender] }
func (c *fakeChains) GetCertified(sender int) []evidence.Delivery { return c.certified[sender] }
func (c *fakeChains) GetLockedChain(sender int) []*evidence.Link  { return c.locks[sender] }
func (c *fakeChains) GetPromise(sender int) uint64                { return c.promises[sender] }

// buildHeights returns heights that are 0 for every sender but roletest.Sender.
func buildHeights(f *roletest.Fixture, height uint64) []uint64 {
	heights := make([]uint64, f.GetMemberCount())
	heights[roletest.Sender] = height
	return heights
}
