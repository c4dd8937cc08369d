package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPeriodsThatDivideEachOtherEndTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shortPeriod, shortPeriodCount = 250 * time.Millisecond, 4
		ForPeriod(t.Context(), shortPeriodCount*shortPeriod)
		startedAt := time.Now()
		for range shortPeriodCount {
			time.Sleep(time.Millisecond)
			ForPeriod(t.Context(), shortPeriod)
		}
		elapsed, nextDelay := time.Since(startedAt), ComputePeriodDelay(shortPeriodCount*shortPeriod)
		if elapsed != shortPeriodCount*shortPeriod || nextDelay != elapsed {
			t.Errorf("%d periods of %s took %s, and the long one ends in %s, expected one long period for both",
				shortPeriodCount, shortPeriod, elapsed, nextDelay)
		}
	})
}
