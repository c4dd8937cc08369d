package api

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// The response waits 12 s for the records whose checksums the position lacks, and the client waits 10 s for it.
func TestStreamStartsWithoutChecksumsOnASlowDisk(t *testing.T) {
	t.Parallel()
	f, position, _ := startSlowDiskFixture(t)
	position.Checksums = nil
	subscription, err := f.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position})
	if err == nil {
		subscription.Close()
	}
	knownbug.ExpectFailure(t, "K291", err)
}
