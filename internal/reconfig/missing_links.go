// Package reconfig has the work of a recovery on a member's stores. It lists the links that the member lacks, and keeps
// those that the group has not retained: the last links of an epoch, or whole epochs that a later restore has rolled back.
package reconfig

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// ListMissingLinks is epoch.Config.ListMissingLinks. A member stays behind if no backup has the links above its heads.
func ListMissingLinks(stored *history.History, isBehind bool) []evidence.Loss {
	missing, part := stored.ListMissingLinks(), stored.GetLastPart()
	if !isBehind {
		return missing
	}
	for member, head := range part.Store.GetHeads() {
		missing = append(missing, evidence.Loss{
			Epoch: part.File.Roster.Epoch, Sender: part.File.Roster.Members[member].Name,
			After: head.Position, LastHeight: evidence.MaxSequence, LastSequence: evidence.MaxSequence,
		})
	}
	return history.MergeLosses(missing)
}
