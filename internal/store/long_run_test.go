package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The run stands for two that a repair has joined, each of which arrived without certificates in one message.
func TestSupplyOfARunWithoutCertificatesFitsOneMessage(t *testing.T) {
	t.Parallel()
	heads, content := make([]evidence.Head, testGroup.GetMemberCount()), evidence.Content{Body: make([]byte, evidence.MaxBodySize)}
	links := testGroup.Deliver(heads, startTime, testGroup.SignOpening(0, 1, heads[0]))
	for range transport.MaxMessageSize/evidence.MaxBodySize + 1 {
		links[len(links)-1].Certificate = nil
		links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignBatch(0, heads[0], startTime, content))...)
	}
	supplied, err := openStoreWithLinks(t, vfs.NewMem(), links).ReadDeliveries(make([]uint64, len(heads)), wire.MaxSupplyBytes)
	requireNoError(t, err)
	var violation error
	limit := max(transport.MaxMessageSize, wire.ComputeMaxChainSize(testGroup.Roster))
	if size := len(wire.Append(nil, &wire.Supply{Deliveries: supplied})); size > limit {
		violation = fmt.Errorf("the reply to a fetch has %d bytes, and the transport's limit is %d", size, limit)
	}
	knownbug.ExpectFailure(t, "F10", violation)
}
