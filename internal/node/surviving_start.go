package node

import (
	"context"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// startClosedEpoch starts the empty store of point's part near the end of what the group has, and reports whether a fetch may follow.
// point is that of the closing. If a restore has lost its heads, the peers may have skipped the first links too.
func (n *Node) startClosedEpoch(ctx context.Context, point *startPoint) bool {
	losses, closed := n.backfiller.losses, n.service.closed
	var anchors []evidence.Delivery
	var err error
	if losses.lacksClosingHeads(point.part) {
		point.heights, point.isOffered = losses.listSurvivingHeights(point.part), true
		anchors, err = n.fetchAnchors(ctx, point)
	} else {
		anchors, err = losses.fetchClosingAnchors(ctx, point)
	}
	if err == nil && (len(anchors) > 0 || !point.isOffered) {
		err = closed.startAt(point, anchors)
	}
	closed.deliverLinks(point.part, nil) // It logs a failed disk.
	return err == nil
}

// listSurvivingHeights returns, for each member of a closed part, the greatest height that f+1 peers have stated. An honest one
// has delivered it.
func (s *lossSurvey) listSurvivingHeights(part *history.Part) []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	heights := make([]uint64, part.File.Roster.GetMemberCount())
	for member, end := range part.GetRetainedHeads() {
		statedHeights := make([]uint64, len(s.holdings))
		for peer, stated := range s.holdings {
			if stated.part == part {
				statedHeights[peer] = stated.heights[member]
			}
		}
		slices.Sort(statedHeights)
		heights[member] = min(end.Height, statedHeights[len(statedHeights)-1-s.node.roster.GetFaultBound()])
	}
	return heights
}
