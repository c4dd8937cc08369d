package checker

import (
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// checkTimeFileReads checks TimeInterval. On a virtual machine neither a freeze nor a faulty counter excuses a wrong time.
func (c *checker) checkTimeFileReads() {
	for _, read := range c.TimeFileReads {
		// A record rests on evidence of up to max_round_age and two polls.
		recordSpan := timeline.Span{Start: read.Span.Start - c.Setup.MaxRoundAge*3/2, End: read.Span.End}
		isExcused := c.conditions.HasAny(read.Member, recordSpan, history.Byzantine) ||
			history.IsPhysicalMachine(read.Member) && c.conditions.HasAny(read.Member, recordSpan, history.Frozen, history.CounterFaulty)
		trueTime := c.Setup.TrueTime.ComputeInterval(read.Span)
		isCorrect := read.Interval.GetWidth() >= 0 && read.Interval.Overlaps(trueTime)
		if !isCorrect && !isExcused {
			c.failf(TimeInterval, read.Member, read.Span.End, "time_file gave %v, but true time was within %v", read.Interval, trueTime)
		}
	}
}
