package admission

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dispersal"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const forwarderIndex, leafIndex = 9, 10

// forwardingMember is the tree and the budgets of one honest member.
type forwardingMember struct {
	*Controller
	tree *dissemination.Tree
}

func newForwardingMember(index int) forwardingMember {
	controller := newTestController(61)
	controller.self = index
	return forwardingMember{controller, dissemination.NewTree(controller.roster, index, [32]byte{byte(index)})}
}

// receiveData handles data as a node does, and returns what it then sends to recipient.
func (m forwardingMember) receiveData(now time.Duration, peer int, data []byte, recipient int) (sent [][]byte) {
	message, err := dissemination.ParseMessage(m.roster, peer, data)
	arrival := m.tree.HandleMessage(now, message)
	isAdmitted := m.AdmitArrival(now, peer, data, arrival, err)
	if m.tree.SendReceipt(now, arrival); isAdmitted {
		m.tree.Forward(arrival)
	}
	if _, isAwaited := m.tree.TakeReplies(); isAwaited {
		m.RefundBundle(now, peer, len(data))
	}
	for _, transfer := range m.tree.TakeTransfers() {
		if transfer.To == recipient {
			sent = append(sent, transfer.Data)
		}
	}
	return sent
}

// floodMember has the last f members use up their shares of member's control budget.
func floodMember(member *Controller, now time.Duration) {
	for peer := 41; peer < 61; peer++ {
		for !member.IsPaused(now, peer) {
			member.ChargeMessage(now, peer, wire.KindHeads, 1<<20, Work{})
		}
	}
}

func TestFaultyRootCannotMakeAMemberPauseAnHonestForwarder(t *testing.T) {
	for name, attack := range map[string]struct{ root, size, countPerStep int }{
		"short envelopes of a member": {other, 2, 100},
		"short envelopes of a relay":  {current, 2, 100},
		"long envelopes of a relay":   {current, 256 << 10, 1},
	} {
		forwarder, leaf, forwardedCount := newForwardingMember(forwarderIndex), newForwardingMember(leafIndex), 0
		data := dissemination.EncodeEnvelope(&dissemination.Envelope{
			Root: attack.root, Routes: []dissemination.Route{{Member: leafIndex, Parent: forwarderIndex}},
			Message: buildMessage(wire.MaxKind+1, attack.size),
		})
		for now := time.Duration(0); now < 12*time.Second && !leaf.IsPaused(now, forwarderIndex); now += 10 * time.Millisecond {
			floodMember(leaf.Controller, now)
			for range attack.countPerStep {
				for _, forwarded := range forwarder.receiveData(now, attack.root, data, leafIndex) {
					forwardedCount++
					for _, reply := range leaf.receiveData(now, forwarderIndex, forwarded, forwarderIndex) {
						forwarder.receiveData(now, leafIndex, reply, leafIndex)
					}
				}
			}
			if leaf.IsPaused(now, forwarderIndex) || forwardedCount == 0 {
				t.Errorf("%s: after %s and %d copies, expected some copies and no pause of the forwarder", name, now, forwardedCount)
			}
		}
	}
}

func TestFaultyRelaysShardsCannotMakeAMemberPauseTheirOwner(t *testing.T) {
	for _, blockSize := range []int{4 << 10, 1 << 20} {
		owner, leaf := newForwardingMember(forwarderIndex), newForwardingMember(leafIndex)
		code := dispersal.NewCode(owner.roster)
		data := code.SplitBlock(current, make([]byte, blockSize))[forwarderIndex]
		shard, err := code.ParseShard(forwarderIndex, current, data)
		if err != nil {
			t.Fatal(err)
		}
		for now := time.Duration(0); now < 5*time.Second; now += 100 * time.Microsecond {
			if floodMember(leaf.Controller, now); owner.AdmitShard(now, current, data, shard) {
				leaf.AdmitShard(now, forwarderIndex, data, shard)
			}
			if leaf.IsPaused(now, forwarderIndex) {
				t.Fatalf("shards of %d bytes pause their honest owner after %s", len(data), now)
			}
		}
	}
}

// Nine in ten members of a large tree are leaves, so they get most references.
func TestLeafResolvesReferencesToTheRelaysOverlappingBlocks(t *testing.T) {
	const recipient, blockCount = 9, 3
	block := buildMessage(wire.KindBlock, 2<<20)
	for root, expectedCount := range map[int]int{current: 1, other: 0} {
		leaf := newForwardingMember(self)
		for sequence := range uint64(blockCount) {
			envelope := &dissemination.Envelope{Root: root, Sequence: sequence, Message: block}
			leaf.receiveData(0, root, dissemination.EncodeEnvelope(envelope), recipient)
		}
		routes := []dissemination.Route{{Member: recipient, Parent: self}}
		reference := &dissemination.Envelope{Root: root, Routes: routes, Message: block[:1]}
		if sent := leaf.receiveData(0, root, dissemination.EncodeEnvelope(reference), recipient); len(sent) != expectedCount {
			t.Errorf("the leaf sends %d copies for member %d, expected %d", len(sent), root, expectedCount)
		}
	}
}
