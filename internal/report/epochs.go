package report

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func newRosterFacts(roster *evidence.Roster) rosterFacts {
	return rosterFacts{
		Digest: roster.GetDigest(), ClusterID: roster.ClusterID, Epoch: roster.Epoch,
		MemberCount: roster.GetMemberCount(), FaultBound: roster.GetFaultBound(), QuorumSize: roster.GetQuorumSize(),
	}
}

func (f *rosterFacts) describeSigners() string {
	if f.Epoch == 1 {
		return fmt.Sprintf("%d, who all signed this roster (epoch 1)", f.MemberCount)
	}
	return fmt.Sprintf("%d, in a roster that a quorum of its predecessor approved (epoch %d)", f.MemberCount, f.Epoch)
}

// selectRosters records the rosters of the evidence, and makes the last one current.
func (r *reporter) selectRosters(rosters ...*evidence.Roster) {
	r.roster = rosters[len(rosters)-1]
	if len(rosters) == 1 && r.roster.GetDigest() == r.trusted.Roster.GetDigest() {
		return
	}
	for _, roster := range rosters {
		r.summary.Epochs = append(r.summary.Epochs, newRosterFacts(roster))
	}
}

// selectParts is selectRosters for an export. It returns the members of all its epochs, and its number of bulletins.
func (r *reporter) selectParts(parts []evidence.ExportPart) (names []string, bulletinCount uint64) {
	var rosters []*evidence.Roster
	for _, part := range parts {
		_, heldCount := describeRanges(part.Held)
		rosters, bulletinCount = append(rosters, part.Roster), bulletinCount+heldCount
		for _, member := range part.Roster.Members {
			if len(rosters) == 1 || !slices.Contains(names, member.Name) {
				names = append(names, member.Name)
			}
		}
	}
	r.selectRosters(rosters...)
	return names, bulletinCount
}

func writeEpochs(page *page, epochs []rosterFacts) {
	if len(epochs) == 0 {
		return
	}
	page.writeHeading("Epochs of this evidence")
	table := [][]string{{"Epoch", "Members", "Tolerates", "Roster digest"}}
	for _, epoch := range epochs {
		table = append(table, []string{
			strconv.FormatUint(epoch.Epoch, 10), strconv.Itoa(epoch.MemberCount), strconv.Itoa(epoch.FaultBound), epoch.Digest.String(),
		})
	}
	page.writeTable(table)
	page.writeParagraph("These rosters and the given one have one origin, and a quorum of each epoch approved the next. " +
		"The findings hold if none of those epochs had more faulty members than it tolerates.")
}
