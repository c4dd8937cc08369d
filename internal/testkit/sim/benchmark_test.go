package sim

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// BenchmarkDeliveryRound measures one voter of 61 from a block with a batch of each peer to their delivery.
func BenchmarkDeliveryRound(b *testing.B) {
	const memberCount, roundCount = 61, 64
	group := testroster.NewGroup(memberCount)
	heads := make([]evidence.Head, memberCount)
	for sender := range heads {
		heads[sender].Incarnation = 1
	}
	rounds := buildDeliveryRounds(group, slices.Clone(heads), roundCount)
	node := &testedNode{Group: group, t: b}
	for index := 0; b.Loop(); index++ {
		if index%roundCount == 0 {
			b.StopTimer()
			node.disk, node.elapsed = newDisk(group.Roster), -2*group.Limits.BlockLifetime
			copy(node.disk.heads, heads)
			node.rejoinEmptyGroup()
			node.electRelay(relayMember)
			node.advanceTime(group.Limits.StampWindow)
			b.StartTimer()
		}
		before := node.engine.GetCounters()
		for _, message := range rounds[index%roundCount] {
			node.engine.Step(node.readNow(), relayMember, message)
			if node.engine.HasWrite() {
				node.engine.TakeWrite(node.readNow(), false)
				node.engine.ConfirmSync(node.readNow())
			}
			node.engine.TakeOutput()
		}
		after := node.engine.GetCounters()
		if after.DeliveredBatches-before.DeliveredBatches != memberCount-1 || after.Votes-before.Votes != 2 {
			b.Fatalf("counters went from %+v to %+v, expected 2 votes and %d batches", before, after, memberCount-1)
		}
	}
}

// buildDeliveryRounds returns the two blocks and two certificates of each round, and advances heads.
func buildDeliveryRounds(group *testroster.Group, heads []evidence.Head, roundCount int) [][]wire.Message {
	rounds := make([][]wire.Message, roundCount)
	for index := range rounds {
		relayItems := func(items wire.Items) {
			block := wire.NewBlock(group.Roster, relayMember, epoch, items)
			certificate := group.NewCertificate(block.Header, group.CertifyDigests(epoch, block.Header.Entries...).Votes)
			rounds[index] = append(rounds[index], block, &wire.Certificate{Certificate: certificate})
		}
		var proposals, confirmations wire.Items
		for sender := senderMember; sender < len(heads); sender++ {
			batch := group.SignBatch(sender, heads[sender], epoch, evidence.Content{Body: []byte{1}})
			link, _ := group.BuildLink(heads[sender], batch, epoch)
			heads[sender], proposals.Proposed = link.GetHead(), append(proposals.Proposed, link)
			confirmations.Confirmations = append(confirmations.Confirmations, buildConfirmation(link, epoch).Confirmations...)
		}
		relayItems(proposals)
		relayItems(confirmations)
	}
	return rounds
}
