package byzantine

import (
	"bytes"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/dispersal"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestFiltersApplyToDispersedBlocks(t *testing.T) {
	roster := testroster.NewGroup(13).Roster
	role := scenario.Role{Faulty: []int{0}, Honest: []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}}
	block := append([]byte{byte(wire.KindBlock)}, make([]byte, 64<<10)...)
	var receivers []int
	m := newMember(t.Context(), &config.Node{Roster: roster}, role, func(peer int, data []byte) bool {
		if receivers = append(receivers, peer); !bytes.Equal(data, block) {
			t.Errorf("member %d gets a message of kind %d, expected the block", peer, data[0])
		}
		return true
	})
	m.outgoing = append(m.outgoing, dropKinds(role.Honest[2:], wire.KindBlock))
	for index, shard := range dispersal.NewCode(roster).SplitBlock(0, block)[1:] {
		m.handleOutgoing(1+index, shard)
	}
	if expected := role.Honest[:2]; !slices.Equal(receivers, expected) {
		t.Errorf("the receivers are %v, expected %v", receivers, expected)
	}
}
