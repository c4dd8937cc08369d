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
	stripped := links[pointHeight-2:]
	stripped[0].Certificate, stripped[1].Certificate = nil, nil
	search := newAnchorSearch(&startPoint{part: &history.Part{File: group.NewRosterFile()}, heights: []uint64{pointHeight, 0, 0, 0}})
	requireHeight := func(expected uint64) {
		t.Helper()
		if heights := search.listHeights(); heights[0] != expected || slices.Min(heights[1:]) != wire.SkipSender {
			t.Fatalf("heights are %v, expected %d for sender 0 alone", heights, expected)
		}
	}
	for range missesPerDistance {
		requireHeight(pointHeight - 2)
		search.addReply(stripped)
	}
	requireHeight(pointHeight - 1 - distanceFactor)
	search.resetDistances()
	requireHeight(pointHeight - 2)
	stripped[2].Certificate = group.Confirm(1e18, stripped[2].Ready)
	search.addReply(stripped)
	if requireHeight(wire.SkipSender); !slices.Equal(search.anchors, stripped) {
		t.Errorf("there are %d anchors, expected the %d links up to the confirmation", len(search.anchors), len(stripped))
	}
}
