package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

func TestOutageExcusesAnEarlyReleaseTimeOnlyWithAStall(t *testing.T) {
	for deliveryInterval, isViolationExpected := range map[time.Duration]bool{time.Second / 2: true, 2 * time.Second: false} {
		changed := newValidHistory()
		changed.Reads[0].IsProof, changed.Reads[0].Release = true, new(newInterval(-10_000, -9800))
		var earlier history.Stream
		for at := -12 * time.Second; at <= 0; at += deliveryInterval {
			sequence := uint64(len(earlier.Deliveries) + 1)
			earlier.Deliveries = append(earlier.Deliveries, history.Delivery{At: at, Sender: 1, Sequence: sequence})
		}
		changed.Streams = append(changed.Streams, earlier)
		violations := checker.Check(changed, history.Spans{{Start: -timeline.Forever, End: timeline.Forever}})
		isRelease := func(violation checker.Violation) bool { return violation.Rule == checker.Release }
		if slices.ContainsFunc(violations, isRelease) != isViolationExpected {
			t.Errorf("with a delivery every %s the violations are %+v, expected the rule release among them: %t",
				deliveryInterval, violations, isViolationExpected)
		}
	}
}
