// Package checker judges a history against the product's promises. It sees only what
// clients sent and received, and reports a violation only where it is certain.
package checker

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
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
	Completeness     Rule = "completeness"      // a 404, a search, an export and a resumed stream omit no record
	Outcome          Rule = "outcome"           // no earlier request delivers an id that is reported as dropped
	Deadline         Rule = "deadline"          // a bulletin's interval ends by its not_after
	Chronology       Rule = "chronology"        // a record follows those that the group had delivered before it was published
	Lag              Rule = "lag"               // a live node is within the maximal lag
	Recovery         Rule = "recovery"          // a restored group keeps its backups' records, and reuses no sequence
	Resumption       Rule = "resumption"        // every service resumes once the faults end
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
	violations *Violations
	// delivered holds, by sender and in ascending order of sequence, the records that honest members streamed.
	delivered [][]deliveredRecord
	// issuedHeads holds each sender's highest sequence in any answer of an honest member.
	issuedHeads []uint64
	attempts    map[bulletinKey][]*history.Publish
	// earlier holds the checkers of the earlier generations.
	earlier []*checker
	// firstHashes is shared by all generations.
	firstHashes map[recordKey]history.Hash
}

type deliveredRecord struct {
	sequence uint64
	hash     history.Hash
	// member streamed the copy that hash comes from.
	member int
	// firstSeen is the earliest instant at which a client held the record.
	firstSeen time.Duration
	decoded   *history.Record
}

// Check returns the violations in run. outages are the spans in which the group may deliver nothing.
func Check(run *history.History, outages history.Spans) Violations {
	c := &checker{History: run, conditions: run.ComputeConditions(), violations: new(Violations)}
	if run.Cutoff == 0 {
		c.violations.Addf(Coverage, "the history ends before the load does")
	}
	var generations []*checker
	firstHashes := map[recordKey]history.Hash{}
	for index := range len(run.GroupRestores) + 1 {
		generation := &checker{
			History: run.SelectGeneration(index), conditions: c.conditions, violations: c.violations, earlier: generations,
			delivered: make([][]deliveredRecord, run.Setup.MemberCount), issuedHeads: make([]uint64, run.Setup.MemberCount),
			firstHashes: firstHashes,
		}
		generation.checkGeneration(outages)
		generations = append(generations, generation)
	}
	c.checkTimeAnswers()
	c.checkTimeFileReads()
	c.checkRounds()
	c.checkIsolation()
	c.checkVerdicts()
	c.checkRetirements()
	for _, anomaly := range run.Anomalies {
		c.failf(Contract, anomaly.Member, anomaly.At, "%s", anomaly.Description)
	}
	for _, stall := range run.Stalls {
		c.failf(Resumption, stall.Member, stall.At, "%s", stall.Description)
	}
	for _, gap := range run.CoverageGaps {
		c.violations.Addf(Coverage, "%s: %s", FormatLocation(run.Setup, gap.Member, gap.At), gap.Description)
	}
	return *c.violations
}

// checkGeneration applies the rules on bulletins.
func (c *checker) checkGeneration(outages history.Spans) {
	c.checkTotality(c.checkStreams())
	c.checkResponses()
	c.checkBulletins()
	c.checkDurability()
	c.checkReleases(outages)
	c.checkListings()
	c.checkAbsences()
	c.checkRecovery()
	if c.Setup.HasExtendedProbes {
		firstCopies := make([][]history.Deliveries, c.Setup.MemberCount)
		for member := range firstCopies {
			firstCopies[member] = c.ListFirstCopies(member)
		}
		c.checkLag(firstCopies)
		c.checkChronology(firstCopies)
	}
}

func (c *checker) computeTrueTime(instant time.Duration) evidence.Interval {
	return c.Setup.TrueTime.ComputeInterval(timeline.Span{Start: instant, End: instant})
}

// failf adds a failure that was observed at member, unless that member was Byzantine then.
func (c *checker) failf(rule Rule, member int, at time.Duration, format string, arguments ...any) {
	if c.conditions.IsHonestAt(member, at) {
		c.violations.Addf(rule, "%s: %s", FormatLocation(c.Setup, member, at), fmt.Sprintf(format, arguments...))
	}
}

// FormatLocation names a member and an instant, in scenario time.
func FormatLocation(setup history.Setup, member int, at time.Duration) string {
	name := localcluster.FormatMemberName(member)
	switch member {
	case history.FollowerMember:
		name = "the follower"
	case history.VerifierMember:
		name = "the verifying client"
	}
	return fmt.Sprintf("%s at %.3fs", name, (at - setup.LoadStart).Seconds())
}

func formatRecordName(sender int, sequence uint64) string {
	return fmt.Sprintf("record %s:%d", localcluster.FormatMemberName(sender), sequence)
}

// findDelivered returns nil if no honest member streamed the record.
func (c *checker) findDelivered(sender int, sequence uint64) *deliveredRecord {
	if record := c.findSuccessor(sender, sequence-1); record != nil && record.sequence == sequence {
		return record
	}
	return nil
}

// findSuccessor returns the first streamed record of sender above sequence, or nil.
func (c *checker) findSuccessor(sender int, sequence uint64) *deliveredRecord {
	records := c.delivered[sender]
	if sequence < uint64(len(records)) && records[sequence].sequence == sequence+1 {
		return &records[sequence]
	}
	if index := sort.Search(len(records), func(index int) bool { return records[index].sequence > sequence }); index < len(records) {
		return &records[index]
	}
	return nil
}

// getHead returns the last streamed sequence of sender, or 0.
func (c *checker) getHead(sender int) uint64 {
	if records := c.delivered[sender]; len(records) > 0 {
		return records[len(records)-1].sequence
	}
	return 0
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
		for _, accused := range slices.Concat(status.BadSources, status.Holdovers) {
			if !c.conditions.HasAny(accused.Member, past, history.SourceFaulty, history.CounterFaulty, history.Frozen, history.Byzantine) &&
				!c.conditions.HasAny(status.Member, past, history.CounterFaulty, history.Frozen) {
				c.failf(Verdict, status.Member, status.Span.End, "status calls the correct time source of %s %q",
					localcluster.FormatMemberName(accused.Member), accused.Verdict)
			}
		}
	}
}
