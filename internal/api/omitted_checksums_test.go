package api

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
)

// The response waits 12 s for the records whose checksums the position lacks, and the client waits 10 s for it.
func TestStreamStartsWithoutChecksumsOnASlowDisk(t *testing.T) {
	t.Parallel()
	f, position, _ := startSlowDiskFixture(t)
	position.Checksums = nil
	subscription, err := f.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position})
	requireNoError(t, err)
	defer subscription.Close()
	expectEqual(t, "the checksums of the position", len(subscription.GetPosition().Checksums), memberCount)
	expectEqual(t, "the next body", readBody(t, subscription), "next")
}
