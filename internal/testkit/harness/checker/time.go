package checker

import (
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// maxCounterSlowdown is the inverse of the largest rate error that a correct counter may have, with slack.
const maxCounterSlowdown = 1000

// computeRoundSpan returns the span that holds the instant of the round in answer.
func (c *checker) computeRoundSpan(answer history.TimeAnswer) timeline.Span {
	if answer.IsFresh {
		return answer.Span
	}
	return timeline.Span{Start: answer.Span.Start - c.Setup.MaxRoundAge - c.Setup.MaxRoundAge/maxCounterSlowdown, End: answer.Span.End}
}

// checkTimeAnswers checks TimeInterval and RoundOverlap.
func (c *checker) checkTimeAnswers() {
	// On a line, intervals overlap pairwise exactly if their intersection is not empty.
	intersections := map[string]evidence.Interval{}
	for _, answer := range c.TimeAnswers {
		member, at, roundSpan := answer.Member, answer.Span.End, c.computeRoundSpan(answer)
		if !answer.IsSuccess() || c.conditions.HasAny(member, roundSpan, history.Byzantine) {
			continue
		}
		checkInterval := func(subject string, interval evidence.Interval, span timeline.Span) {
			if trueTime := c.Setup.TrueTime.ComputeInterval(span); interval.GetWidth() < 0 || !interval.Overlaps(trueTime) {
				c.failf(TimeInterval, member, at, "%s is %v, but true time was within %v", subject, interval, trueTime)
			}
		}
		checkInterval("the time answer", answer.Interval, answer.Span)
		if !c.conditions.HasAny(member, roundSpan, history.CounterFaulty) { // The counter measures the round's age.
			checkInterval("the round of the time answer", answer.RoundInterval, roundSpan)
		}

		intersection, isKnown := intersections[answer.RoundID]
		if !isKnown {
			intersection = answer.RoundInterval
		}
		if !intersection.Overlaps(answer.RoundInterval) {
			c.failf(RoundOverlap, member, at, "round %q is %v, which misses %v of other answers",
				answer.RoundID, answer.RoundInterval, intersection)
			continue
		}
		intersections[answer.RoundID] = evidence.Interval{
			Earliest: max(intersection.Earliest, answer.RoundInterval.Earliest),
			Latest:   min(intersection.Latest, answer.RoundInterval.Latest),
		}
	}
}

// checkRounds recomputes each round from its readings, independently of the product's code.
func (c *checker) checkRounds() {
	for _, round := range c.Rounds {
		member, at := round.Member, round.Span.End
		if !round.IsSuccess() {
			if round.StatusCode != 0 && !c.conditions.HasAny(member, round.Span, history.Impaired) {
				c.failf(RoundRule, member, at, "answered %d for round %q, which it had just served", round.StatusCode, round.ID)
			}
			continue
		}
		var failures []string
		for _, memberCount := range c.ListMemberCounts(round.Span) {
			failures = append(failures, describeRoundFailure(round, memberCount))
		}
		if !slices.Contains(failures, "") {
			c.failf(RoundRule, member, at, "round %q %s", round.ID, failures[0])
		}
	}
}

// describeRoundFailure returns "" if round follows from its readings in a group of memberCount.
func describeRoundFailure(round history.Round, memberCount int) string {
	faultBound, readings := history.Setup{MemberCount: memberCount}.GetFaultBound(), round.CountedReadings
	if _, exists := encloseCoveredPoints(readings, memberCount-faultBound); !exists {
		return fmt.Sprintf("has no point that n-f of its %d readings cover", len(readings))
	}
	if expected, _ := encloseCoveredPoints(readings, len(readings)-faultBound); round.Interval != expected {
		return fmt.Sprintf("is %v, but its readings give %v", round.Interval, expected)
	}
	return ""
}

// encloseCoveredPoints returns the smallest interval that encloses every point in at least threshold readings.
func encloseCoveredPoints(readings []evidence.Interval, threshold int) (enclosure evidence.Interval, exists bool) {
	var coveredPoints []evidence.Time
	for _, reading := range readings {
		for _, point := range []evidence.Time{reading.Earliest, reading.Latest} {
			coverCount := 0
			for _, other := range readings {
				if other.Earliest <= point && point <= other.Latest {
					coverCount++
				}
			}
			if coverCount >= threshold {
				coveredPoints = append(coveredPoints, point)
			}
		}
	}
	if len(coveredPoints) == 0 {
		return evidence.Interval{}, false
	}
	return evidence.Interval{Earliest: slices.Min(coveredPoints), Latest: slices.Max(coveredPoints)}, true
}
