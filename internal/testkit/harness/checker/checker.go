// Package checker judges a history against the product's promises. It sees only what
// clients sent and received, and reports a violation only where it is certain.
package checker

import (
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// Rule names one checked property.
type Rule string

// The rules, with the promise that each belongs to.
const (
	Agreement        Rule = "agreement"         // 1: one record for each sender and sequence
	Durability       Rule = "durability"        // 1: a confirmed record stays on that node's disk
	Integrity        Rule = "integrity"         // 1: a record has the content that its sender published
	Order            Rule = "order"             // 2: per-sender order, without gaps or repeats
	Totality         Rule = "totality"          // 2: every honest node delivers every confirmed record
	BulletinInterval Rule = "bulletin_interval" // 3: a bulletin's interval contains true time
	TimeInterval     Rule = "time_interval"     // 3: a time answer and its round contain true time
	RoundRule        Rule = "round_rule"        // 3: a round's interval follows from its readings
	RoundOverlap     Rule = "round_overlap"     // 4: intervals of one round overlap
	Isolation        Rule = "isolation"         // 5: no new answer without a quorum
	Release          Rule = "release"           // a proof's release time is that of the first honest delivery
	Refusal          Rule = "refusal"           // a refused publish is never delivered
	Idempotency      Rule = "idempotency"       // one record for each sender and id
	Retirement       Rule = "retirement"        // a key that the roster has dropped publishes nothing and has no connection
	Verdict          Rule = "verdict"           // neither status nor the log accuses an honest member
	Contract         Rule = "contract"          // well-formed responses, valid proofs, no crash
	Coverage         Rule = "coverage"          // the history is complete enough for the other rules
)

const maxExampleCount = 5

// Violation holds the failures of one rule.
type Violation struct {
	Rule     Rule     `json:"rule"`
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Violations lists the rules that failed, in the order of their first failure.
type Violations []Violation

// Addf adds one failure of rule.
func (v *Violations) Addf(rule Rule, format string, arguments ...any) {
	index := 0
	for index < len(*v) && (*v)[index].Rule != rule {
		index++
	}
	if index == len(*v) {
		*v = append(*v, Violation{Rule: rule})
	}
	violation := &(*v)[index]
	if violation.Count++; violation.Count <= maxExampleCount {
		violation.Examples = append(violation.Examples, fmt.Sprintf(format, arguments...))
	}
}

type checker struct {
	*history.History
	conditions history.Conditions
	violations Violations
	// delivered holds, by sender and sequence-1, the records that honest members streamed.
	delivered [][]deliveredRecord
}

type deliveredRecord struct {
	hash history.Hash
	// member streamed the copy that hash comes from.
	member int
	// firstSeen is the earliest instant at which a client held the record.
	firstSeen time.Duration
	decoded   *history.Record
}

// Check returns the violations in run. outages are the spans in which the group may deliver nothing.
func Check(run *history.History, outages history.Spans) Violations {
	c := &checker{History: run, conditions: run.ComputeConditions(), delivered: make([][]deliveredRecord, run.Setup.MemberCount)}
	if run.Cutoff == 0 {
		c.violations.Addf(Coverage, "the history ends before the load does")
	}
	c.checkTotality(c.checkStreams())
	c.checkResponses()
	c.checkDurability()
	c.checkBulletins()
	c.checkReleases(outages)
	c.checkTimeAnswers()
	c.checkRounds()
	c.checkIsolation()
	c.checkVerdicts()
	c.checkRetirements()
	for _, anomaly := range run.Anomalies {
		c.failf(Contract, anomaly.Member, anomaly.At, "%s", anomaly.Description)
	}
	for _, gap := range run.CoverageGaps {
		c.violations.Addf(Coverage, "%s: %s", FormatLocation(run.Setup, gap.Member, gap.At), gap.Description)
	}
	return c.violations
}

// failf adds a failure that was observed at member, unless that member was Byzantine then.
func (c *checker) failf(rule Rule, member int, at time.Duration, format string, arguments ...any) {
	if c.conditions.IsHonestAt(member, at) {
		c.violations.Addf(rule, "%s: %s", FormatLocation(c.Setup, member, at), fmt.Sprintf(format, arguments...))
	}
}

// FormatLocation names a member and an instant, in scenario time.
func FormatLocation(setup history.Setup, member int, at time.Duration) string {
	return fmt.Sprintf("%s at %.3fs", localcluster.FormatMemberName(member), (at - setup.LoadStart).Seconds())
}

func formatRecordName(sender int, sequence uint64) string {
	return fmt.Sprintf("record %s:%d", localcluster.FormatMemberName(sender), sequence)
}

// findDelivered returns nil if no honest member streamed the record.
func (c *checker) findDelivered(sender int, sequence uint64) *deliveredRecord {
	if sequence == 0 || sequence > uint64(len(c.delivered[sender])) {
		return nil
	}
	return &c.delivered[sender][sequence-1]
}

// checkVerdicts requires that status and the logs name only members that had the fault.
func (c *checker) checkVerdicts() {
	for _, accusation := range c.Accusations {
		if c.conditions.IsHonest(accusation.Accused) {
			c.failf(Verdict, accusation.Member, accusation.At, "blames the honest %s: %s",
				localcluster.FormatMemberName(accusation.Accused), accusation.Text)
		}
	}
	for _, status := range c.Statuses {
		for _, accused := range status.Equivocators {
			if c.conditions.IsHonest(accused) {
				c.failf(Verdict, status.Member, status.Span.End, "status names the honest %s as an equivocator",
					localcluster.FormatMemberName(accused))
			}
		}
		past := timeline.Span{Start: -timeline.Forever, End: status.Span.End}
		for _, accused := range status.BadSources {
			if !c.conditions.HasAny(accused.Member, past, history.SourceFaulty, history.CounterFaulty, history.Byzantine) &&
				!c.conditions.HasAny(status.Member, past, history.CounterFaulty) {
				c.failf(Verdict, status.Member, status.Span.End, "status calls the correct time source of %s %q",
					localcluster.FormatMemberName(accused.Member), accused.Verdict)
			}
		}
	}
}
