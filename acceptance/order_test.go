package acceptance

import (
	"net/http"
	"slices"
	"testing"
)

// The halt is its sender's last bulletin, and each publish returns before the next one starts.
func TestWipedNodeServesAHaltBeforeItsCorrection(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		catchUpLimit string
		closesEpoch  bool
	}{
		"catch-up": {"0", false}, "checkpoint": {"10", false}, "closed epoch": {"0", true}, "skipped closed epoch": {"10", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 4)
			n, halting, resuming := c.nodes[0], c.nodes[3], c.nodes[1]
			halt := publishLinks(t, "halt", 1, halting)
			for _, member := range c.nodes {
				member.waitForRecords(t, halt...)
			}
			expected := slices.Concat(halt, publishLinks(t, "resume", 1, resuming), publishLinks(t, "quote", 20, n, resuming))
			if test.closesEpoch {
				applyRoster(t, resuming, signSuccessor(t, resuming, listKeyDirectories(c.nodes...), "--max-stamp-width", "22s"))
				waitForEpoch(t, 2, c.nodes...)
			}
			wipeNode(t, c, n, "--catch-up-limit", test.catchUpLimit)
			n.waitForRecords(t, expected...)
			n.openStream(t, "from=start").checkRecords(t, "the stream", expected...)
			found := decodeResponse[recordList](t, n.waitForSuccess(t, "/v1/bulletins?limit=100"), http.StatusOK)
			checkEqual(t, "the search", found.Bulletins, expected)
		})
	}
}
