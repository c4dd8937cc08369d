package chainproof

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

func TestFirstLinksNeedNoReadOfTheWholeEpoch(t *testing.T) {
	countRequests := func(linkCount int) (requestCount int) {
		links, tracer := buildChain(nil, linkCount, 1), newOpenEpochTracer()
		attestChain(tracer, links)
		if err := proveFrom(t.Context(), tracer, links[:10], links, func() { requestCount++ }); err != nil {
			t.Fatal(err)
		}
		return requestCount
	}
	var violation error
	if short, long := countRequests(4000), countRequests(40_000); long > 3*short {
		violation = fmt.Errorf("the first links need %d requests, and %d in an epoch of ten times the length", short, long)
	}
	knownbug.ExpectFailure(t, "F599", violation)
}
