package reconfig

import (
	"context"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// readLastLinks returns each sender's last intact link in part. It fails if a read proves nothing about a link.
// No peer repairs a link of a rolled-back epoch, so it passes wrong ones, in steps that double.
func readLastLinks(ctx context.Context, part *history.Part) (links []evidence.Delivery, _ error) {
	reader := part.Store.NewLinkReader()
	for sender, head := range part.Store.GetHeads() {
		for distance := uint64(0); part.Store.GetSkippedHeight(sender)+distance < head.Height; distance = 2*distance + 1 {
			link, err := reader.ReadLink(ctx, sender, head.Height-distance)
			if outcome := part.Store.ClassifyRead(err); outcome == store.ReadUnknown {
				return links, fmt.Errorf("read the last link of %s: %w", part.File.Roster.Members[sender].Name, err)
			} else if outcome == store.ReadValid {
				links = append(links, link)
				break
			}
		}
	}
	return links, ctx.Err()
}

// HasPostdatedLinks is epoch.Config.HasPostdatedLinks, for the epochs since the last recovery. A link that it cannot read may be one.
func HasPostdatedLinks(ctx context.Context, stored *history.History) bool {
	floor := stored.GetLastPart().File.GetSequenceFloor()
	isPostdated := func(link evidence.Delivery) bool {
		return link.GetHead().LastSequence > evidence.ComputeSequenceLimit(link.Stamp.Latest)
	}
	return slices.ContainsFunc(stored.ListParts(), func(part *history.Part) bool {
		if part.File.GetSequenceFloor() != floor {
			return false
		}
		links, err := readLastLinks(ctx, part)
		return err != nil || slices.ContainsFunc(links, isPostdated)
	})
}
