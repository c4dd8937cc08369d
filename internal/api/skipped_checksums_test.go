package api

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
)

// The group has reused sequence 1, and the node has started from a checkpoint after it.
func TestPositionOfALostHistoryIsRefusedBeforeACheckpoint(t *testing.T) {
	lost, skipping := startFixture(t), newFixture(t)
	lost.deliverTexts(1, "", "XYZ halted")
	position := lost.readPosition(client.SubscribeOptions{}, 1)
	position.Cursor = ""

	group, heads := skipping.group, skipping.heads
	group.Deliver(heads, startTime, group.SignOpening(1, 1, heads[1]))
	var lastLinks []evidence.Delivery
	for _, body := range []string{"ABC halted", "ABC resumed"} {
		lastLinks = group.Deliver(heads, startTime, group.SignBatch(1, heads[1], startTime, evidence.Content{Body: []byte(body)}))
	}
	requireValue(skipping.store.StartAt(lastLinks, startTime))(t)

	var violation error
	subscription, err := skipping.startServer().client.Subscribe(t.Context(), client.SubscribeOptions{Position: position})
	if !client.HasCode(err, client.CodePositionInvalid) {
		requireNoError(t, err)
		defer subscription.Close()
		violation = fmt.Errorf("the stream skips \"ABC halted\", and continues with %q", requireValue(readNextBody(subscription))(t))
	}
	knownbug.ExpectFailure(t, "K9", violation)
}
