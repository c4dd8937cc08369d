package upstream

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestOnlyConfirmedLinksOfAnUnforgeableEpochAreListedForAnEndorsement(t *testing.T) {
	first, now := testroster.NewFirstEpoch(4), evidence.Time(1_800_000_000*time.Second)
	heads, firstHeights := first.GetStartHeads(), []uint64{2, 0, 0, 0}
	links := first.Deliver(heads, now, first.SignOpening(0, 1, heads[0]))
	retireKeys := func(names ...string) *evidence.RosterFile {
		return first.Adopt(first.NewSuccessor(nil, names), heads, now).File
	}
	if list := listLastLinks(retireKeys("node-1"), first.Roster, links, firstHeights); list == nil || len(list.Links) != 1 {
		t.Errorf("with one retired key the list is %v, expected one link", list)
	}
	if list := listLastLinks(retireKeys("node-1", "node-2"), first.Roster, links, firstHeights); list != nil {
		t.Errorf("in a forgeable epoch the list is %v, expected none", list)
	}
	if list := listLastLinks(first.File, first.Roster, []evidence.Delivery{{Link: links[0].Link}}, firstHeights); list != nil {
		t.Errorf("without a confirmation the list is %v, expected none", list)
	}
}
