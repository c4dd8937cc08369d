package wire_test

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// BenchmarkPrepareBlock measures a voter's work on a block of 30 batches and 30 confirmations, without the checks themselves.
func BenchmarkPrepareBlock(b *testing.B) {
	group := testroster.NewGroup(61)
	var openings []evidence.Entry
	var items wire.Items
	for sender := range 30 {
		openings = append(openings, group.SignOpening(sender, 1, evidence.Head{}))
	}
	previous, content := group.Certify(testTime, openings...), evidence.Content{Topic: "halt", Body: make([]byte, 600)}
	for sender, opening := range openings {
		link := group.SignLink(evidence.Head{}, opening, previous)
		batch := group.SignBatch(sender, link.GetHead(), testTime, content, content)
		items.Proposed = append(items.Proposed, group.SignLink(link.GetHead(), batch, previous))
		items.Confirmations = append(items.Confirmations, wire.Confirmation{Sender: sender, Ready: link.Ready.Digest, Round: testTime})
	}
	block := wire.NewBlock(group.Roster, 0, testTime, items).SignSelfProposal(group.Roster, group.NodeKeys[0])
	block.Previous = previous
	data, verifier := wire.Append(nil, block), wire.NewVerifier(group.Roster)
	b.ReportAllocs()
	for b.Loop() {
		message, err := wire.Decode(group.Roster, 0, data)
		if err != nil {
			b.Fatal(err)
		}
		verifier.Prepare(message)
	}
}
