package evidence_test

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// maxOraclePoint bounds the intervals of the property tests, so that endpoints often coincide.
const maxOraclePoint = 24

// intersectByBruteForce counts the coverage of every point.
func intersectByBruteForce(roster *evidence.Roster, intervals []evidence.Interval) (result evidence.Interval, hasTime bool) {
	var points []evidence.Time
	for point := range evidence.Time(maxOraclePoint + 1) {
		coverage := 0
		for _, interval := range intervals {
			if interval.Earliest <= point && point <= interval.Latest {
				coverage++
			}
		}
		if missingCount := roster.GetMemberCount() - len(intervals); coverage+missingCount >= roster.GetAgreementSize() {
			points = append(points, point)
		}
		hasTime = hasTime || coverage >= roster.GetAgreementSize()
	}
	if !hasTime {
		return evidence.Interval{}, false
	}
	return evidence.Interval{Earliest: points[0], Latest: points[len(points)-1]}, true
}

func drawIntervalAround(t *rapid.T, point int) evidence.Interval {
	return evidence.Interval{
		Earliest: evidence.Time(rapid.IntRange(0, point).Draw(t, "earliest")),
		Latest:   evidence.Time(rapid.IntRange(point, maxOraclePoint).Draw(t, "latest")),
	}
}

func TestIntersectMatchesBruteForceAndContainsTrueTime(t *testing.T) {
	for memberCount := 1; memberCount <= 13; memberCount++ {
		roster := testroster.NewGroup(memberCount).Roster
		rapid.Check(t, func(t *rapid.T) {
			trueTime := rapid.IntRange(0, maxOraclePoint).Draw(t, "trueTime")
			count := memberCount - rapid.IntRange(0, min(memberCount, roster.GetFaultBound()+1)).Draw(t, "missingCount")
			liarCount := rapid.IntRange(0, count).Draw(t, "liarCount")
			intervals := make([]evidence.Interval, count)
			for index := range intervals {
				point := trueTime
				if index < liarCount {
					point = rapid.IntRange(0, maxOraclePoint).Draw(t, "lie")
				}
				intervals[index] = drawIntervalAround(t, point)
			}
			result, hasTime := roster.Intersect(intervals)
			if expected, expectsTime := intersectByBruteForce(roster, intervals); result != expected || hasTime != expectsTime {
				t.Fatalf("Intersect is %d, %t; expected %d, %t", result, hasTime, expected, expectsTime)
			}
			if hasTime && liarCount <= roster.GetFaultBound() && (int(result.Earliest) > trueTime || int(result.Latest) < trueTime) {
				t.Fatalf("Intersect is %d, expected it to contain %d", result, trueTime)
			}
		})
	}
}

func TestIntersectIsNotMaximumOverlap(t *testing.T) {
	roster := testroster.NewGroup(4).Roster
	intervals := []evidence.Interval{
		{Earliest: 105, Latest: 106}, {Earliest: 90, Latest: 110}, {Earliest: 95, Latest: 108},
		{Earliest: 98, Latest: 112},
	}
	for count, expected := range map[int]evidence.Interval{4: {Earliest: 98, Latest: 108}, 3: {Earliest: 95, Latest: 108}} {
		if result, _ := roster.Intersect(intervals[:count]); result != expected {
			t.Errorf("Intersect of %d intervals is %d, expected %d", count, result, expected)
		}
	}
}
