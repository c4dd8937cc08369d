package chainproof

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// Retired keys can sign a link with any stamp, so no endorsement replaces the trace.
func TestFirstLinksOfAForgeableEpochNeedNoReadOfAllOfIt(t *testing.T) {
	countRequests := func(linkCount int) (requestCount int) {
		links := buildChain(nil, linkCount, 1)
		tracer := newTracer(links, "node-0", "node-1", "node-2")
		if err := proveFrom(t.Context(), tracer, links[:10], links, func() { requestCount++ }); err != nil {
			t.Fatal(err)
		}
		return requestCount
	}
	var violation error
	if short, long := countRequests(4000), countRequests(40_000); long > 3*short {
		violation = fmt.Errorf("the first links need %d requests, and %d in an epoch of ten times the length", short, long)
	}
	knownbug.ExpectFailure(t, "F690", violation)
}
