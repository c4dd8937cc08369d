package node

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
)

// The late member's comparisons are dropped, which prolongs the time before the replies of f+1 peers.
func TestMemberThatTheRestoreLeftOutNeverServesItsBranch(t *testing.T) {
	t.Parallel()
	c := startForkedGroup(t, "settle")
	late := c.hosts[3]
	late.droppedKind.Store(uint32(KindBackfill))
	c.startNode(late)
	c.waitUntil("a quorum", func() bool { return late.GetHealth().HasQuorum })
	expected, err := c.hosts[0].history.GetRecord(0, 2)
	c.requireNoError(err)
	var violation error
	if record, err := late.history.GetRecord(0, 2); err == nil && !isFirstMemberRefused(late.Node) && record.Digest != expected.Digest {
		violation = fmt.Errorf("the member serves id %q as sequence 2, and the group id %q", record.ID, expected.ID)
	}
	knownbug.ExpectFailure(t, "F108", violation)
}
