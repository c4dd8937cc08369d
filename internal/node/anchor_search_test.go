package node

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestRepliesWithoutCertificatesCannotHoldAStartBelowThePeersHistory(t *testing.T) {
	const pointHeight = 100
	group, heads := testroster.NewGroup(4), make([]evidence.Head, 4)
	var links []evidence.Delivery
	for len(links) <= pointHeight {
		links = append(links, group.Deliver(heads, 1e18, group.SignOpening(0, heads[0].Incarnation+1, heads[0]))...)
	}
	stripped := links[pointHeight-1:]
	stripped[0].Certificate = nil
	search := newAnchorSearch(&startPoint{part: &history.Part{File: group.NewRosterFile()}, heights: []uint64{pointHeight, 0, 0, 0}})
	if search.heights[0] != pointHeight-1 || slices.Min(search.heights[1:]) != wire.SkipSender {
		t.Fatalf("heights are %v, expected %d for sender 0 alone", search.heights, pointHeight-1)
	}
	if search.addReply(stripped); search.heights[0] != wire.SkipSender || !slices.Equal(search.anchors, stripped[:1]) {
		t.Errorf("there are %d anchors and the heights are %v, expected only the link at the point", len(search.anchors), search.heights)
	}
}
