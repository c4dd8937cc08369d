package report

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

var cutoffVerdicts = []evidence.CutoffVerdict{
	evidence.CutoffBefore, evidence.CutoffLateRelease, evidence.CutoffUnprovenRelease, evidence.CutoffStraddles, evidence.CutoffAfter,
}

// cutoffTerms is what a verdict depends on, besides the bulletin.
type cutoffTerms struct {
	cutoff evidence.Time
	// minLifetime and maxLifetime enclose the BlockLifetime of the bulletins' epochs: see evidence.CutoffBefore.
	minLifetime, maxLifetime time.Duration
}

// getCutoffTerms returns the terms for bulletins of rosters, or nil without a cutoff or a roster.
func (r *reporter) getCutoffTerms(rosters ...*evidence.Roster) *cutoffTerms {
	if r.Cutoff == nil || len(rosters) == 0 {
		return nil
	}
	var lifetimes []time.Duration
	for _, roster := range rosters {
		lifetimes = append(lifetimes, roster.Limits.BlockLifetime)
	}
	return &cutoffTerms{cutoff: *r.Cutoff, minLifetime: slices.Min(lifetimes), maxLifetime: slices.Max(lifetimes)}
}

// compareWithCutoff returns an empty verdict without a cutoff.
func (r *reporter) compareWithCutoff(bulletin *evidence.ExportedBulletin) evidence.CutoffVerdict {
	if r.Cutoff == nil {
		return ""
	}
	return bulletin.CompareWithCutoff(r.roster, *r.Cutoff)
}

func formatVerdict(verdict evidence.CutoffVerdict) string {
	return strings.ToUpper(strings.ReplaceAll(string(verdict), "_", " "))
}

func (c *cutoffTerms) describeVerdict(verdict evidence.CutoffVerdict) string {
	return map[evidence.CutoffVerdict]string{
		evidence.CutoffBefore: fmt.Sprintf("The bulletin is proven to have existed by the cutoff, and to have been released "+
			"by then or within %s of the end of its interval.", c.maxLifetime),
		evidence.CutoffLateRelease: fmt.Sprintf("The bulletin existed by the cutoff, but its release time is after the cutoff and "+
			"more than %s after its interval. Its sender may have withheld it and decided later, or an outage may have delayed it. "+
			"Another member's evidence may prove an earlier release.", c.minLifetime),
		evidence.CutoffUnprovenRelease: "The bulletin existed by the cutoff, but this file has no release time for it, so its sender " +
			"may have withheld it for any time. Another member's evidence may have one, unless the given roster " +
			"has retired so many keys of its epoch that their votes prove none.",
		evidence.CutoffStraddles: "The cutoff lies inside the interval. The bulletin is not proven to have existed by then, " +
			"so it does not meet the cutoff.",
		evidence.CutoffAfter: "The whole interval lies after the cutoff. The bulletin does not meet it.",
	}[verdict]
}

// cutoffFindings summarizes the verdicts on one sender's bulletins.
type cutoffFindings struct {
	Counts map[evidence.CutoffVerdict]uint64 `json:"cutoff_counts,omitempty"`
	// LateReleases and UnprovenReleases list the bulletins with these verdicts, in sequence order.
	LateReleases     []releaseRun `json:"late_releases,omitempty"`
	UnprovenReleases []releaseRun `json:"unproven_releases,omitempty"`
}

// releaseRun is consecutive sequences with one release time, which is zero if it is unproven.
type releaseRun struct {
	FirstSequence uint64        `json:"first_sequence"`
	LastSequence  uint64        `json:"last_sequence"`
	ReleasedBy    evidence.Time `json:"released_by,omitzero"`
}

func (c *cutoffFindings) addVerdict(bulletin *evidence.ExportedBulletin, verdict evidence.CutoffVerdict) {
	if c.Counts == nil {
		c.Counts = map[evidence.CutoffVerdict]uint64{}
		for _, verdict := range cutoffVerdicts {
			c.Counts[verdict] = 0
		}
	}
	c.Counts[verdict]++
	if verdict == evidence.CutoffLateRelease {
		c.LateReleases = appendSequence(c.LateReleases, bulletin.Sequence, bulletin.Release.Latest)
	}
	if verdict == evidence.CutoffUnprovenRelease {
		c.UnprovenReleases = appendSequence(c.UnprovenReleases, bulletin.Sequence, 0)
	}
}

func appendSequence(runs []releaseRun, sequence uint64, releasedBy evidence.Time) []releaseRun {
	if last := len(runs) - 1; last >= 0 && runs[last].LastSequence+1 == sequence && runs[last].ReleasedBy == releasedBy {
		runs[last].LastSequence = sequence
		return runs
	}
	return append(runs, releaseRun{FirstSequence: sequence, LastSequence: sequence, ReleasedBy: releasedBy})
}

func formatSequences(first, last uint64) string { return fmt.Sprintf("%d to %d", first, last) }

func (c *cutoffTerms) writeCounts(page *page, senders []*senderCoverage) {
	page.writeHeading("Cutoff " + c.cutoff.String())
	table := [][]string{{"Sender", "Before", "Late release", "Unproven release", "Straddles", "After"}}
	for _, sender := range senders {
		cells := []string{sender.Name}
		if sender.sharesName {
			cells[0] += fmt.Sprintf(" (%s)", formatSequences(sender.FirstSequence, sender.LastSequence))
		}
		for _, verdict := range cutoffVerdicts {
			cells = append(cells, strconv.FormatUint(sender.Counts[verdict], 10))
		}
		table = append(table, cells)
	}
	page.writeTable(table)
	for _, verdict := range cutoffVerdicts {
		page.writeListItem("%s: %s", formatVerdict(verdict), c.describeVerdict(verdict))
	}
	if c.minLifetime != c.maxLifetime {
		page.writeParagraph("The bound on a release is the block lifetime of the bulletin's own epoch, which is %s to %s in this file.",
			c.minLifetime, c.maxLifetime)
	}
}

func (c *cutoffTerms) writeReleases(page *page, senders []*senderCoverage) {
	lateTable, unprovenTable := [][]string{{"Sender", "Sequences", "Released by", "After the cutoff"}}, [][]string{{"Sender", "Sequences"}}
	for _, sender := range senders {
		for _, run := range sender.LateReleases {
			lateTable = append(lateTable, []string{
				sender.Name, formatSequences(run.FirstSequence, run.LastSequence), run.ReleasedBy.String(),
				evidence.Interval{Earliest: c.cutoff, Latest: run.ReleasedBy}.GetWidth().String(),
			})
		}
		for _, run := range sender.UnprovenReleases {
			unprovenTable = append(unprovenTable, []string{sender.Name, formatSequences(run.FirstSequence, run.LastSequence)})
		}
	}
	if len(lateTable) > 1 {
		page.writeHeading("Late releases")
		page.writeTable(lateTable)
	}
	if len(unprovenTable) > 1 {
		page.writeHeading("Unproven releases")
		page.writeTable(unprovenTable)
	}
}
