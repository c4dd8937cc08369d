package epoch

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A removed member has no peer connection, so it denies no link. It may have any link of its last epoch and of the earlier ones.
// A declared loss is final, so a voter declares none of those until its operator has named that member.

// listFormerHolders returns the sorted names of the removed members outside SkippedNames that may have a bulletin of losses.
// losses is in the order of evidence.CompareLosses.
func (c *Closer) listFormerHolders(losses []evidence.Loss) (names []string) {
	first := slices.IndexFunc(losses, func(loss evidence.Loss) bool { return loss.LastSequence > loss.After.LastSequence })
	for file := c.Predecessor; first >= 0 && file != nil && file.Roster.Epoch >= losses[first].Epoch; file = file.Predecessor {
		for _, member := range file.Roster.Members {
			if _, isMember := c.Roster.FindMember(member.Name); !isMember && !slices.Contains(c.SkippedNames, member.Name) {
				names = append(names, member.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
