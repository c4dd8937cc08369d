// Package reconfig has the work of a recovery on a member's stores. It lists the links that the member lacks, and keeps
// those that the group has not retained: the last links of an epoch, or whole epochs that a later restore has rolled back.
package reconfig

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// ListMissingLinks is epoch.Config.ListMissingLinks. A member stays behind if no backup has the links above its heads.
// During a rebuild, beside an awaited file, or if hasUnreadLinks, the list would omit holes.
// So it has every link instead, and is provisional.
func ListMissingLinks(stored *history.History, isBehind, hasUnreadLinks bool) (missing []evidence.Loss, isProvisional bool) {
	parts := stored.ListParts()
	isRebuilding := func(part *history.Part) bool { return part.Store.IsRebuilding() }
	isProvisional = hasUnreadLinks || slices.ContainsFunc(parts, isRebuilding)
	missing, hasOmittedHole := stored.ListMissingLinks()
	if isProvisional = isProvisional || hasOmittedHole || slices.ContainsFunc(parts, isRebuilding); isProvisional {
		missing = nil
		for _, part := range parts {
			missing = appendLinksAbove(missing, part, make([]evidence.Head, part.File.Roster.GetMemberCount()))
		}
	} else if part := stored.GetLastPart(); isBehind {
		missing = appendLinksAbove(missing, part, part.Store.GetHeads())
	}
	return history.MergeLosses(missing), isProvisional
}

func appendLinksAbove(missing []evidence.Loss, part *history.Part, heads []evidence.Head) []evidence.Loss {
	for member, head := range heads {
		missing = append(missing, evidence.Loss{
			Epoch: part.File.Roster.Epoch, Sender: part.File.Roster.Members[member].Name,
			After: head.Position, LastHeight: evidence.MaxSequence, LastSequence: evidence.MaxSequence,
		})
	}
	return missing
}
