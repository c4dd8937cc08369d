package wire

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestLongSupplyMayExceedTheLinkCountOfAMessage(t *testing.T) {
	const now = evidence.Time(1_800_000_000e9)
	group, heads := testroster.NewGroup(4), make([]evidence.Head, 4)
	var links []evidence.Delivery
	for incarnation := range uint64(MaxSupplyLinkCount + 1) {
		opening := group.SignOpening(0, incarnation+1, heads[0])
		link := group.SignLink(heads[0], opening, group.Certify(now, opening))
		links, heads[0] = append(links, evidence.Delivery{Link: link}), link.GetHead()
	}
	links[MaxSupplyLinkCount].Certificate = group.Confirm(now, links[MaxSupplyLinkCount].Ready)
	encoding := Append(nil, &Supply{Purpose: PurposeCatchUp, Deliveries: links})
	if supply, err := DecodeLongSupply(group.Roster, encoding); err != nil || !slices.Equal(Append(nil, supply), encoding) {
		t.Errorf("error is %v, expected the same supply", err)
	}
	for name, invalid := range map[string]*Supply{
		"a push":               {Purpose: PurposePush, Deliveries: links[MaxSupplyLinkCount:]},
		"an uncertified chain": {Purpose: PurposeCatchUp, Deliveries: links[:2]},
	} {
		if _, err := DecodeLongSupply(group.Roster, Append(nil, invalid)); err == nil {
			t.Errorf("%s is accepted, expected an error", name)
		}
	}
}
