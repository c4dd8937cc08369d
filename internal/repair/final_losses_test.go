package repair

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The store has the heights 3 and 4 of a run, and lacks 5, which has its certificate.
func TestListOfLossesIsProvisionalWhileAPeerOffersOneOfItsLinks(t *testing.T) {
	t.Parallel()
	group, heads, now := testroster.NewGroup(4), make([]evidence.Head, 4), evidence.Time(time.Now().UnixNano())
	links := group.Deliver(heads, now, group.SignOpening(0, 1, heads[0]))
	for len(links) < 6 {
		links = append(links, group.Deliver(heads, now, group.SignBatch(0, heads[0], now, evidence.Content{}))...)
	}
	links[2].Certificate, links[3].Certificate = nil, nil
	opened, err := store.Open(store.Options{Directory: t.TempDir(), Roster: group.Roster})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	if err := errors.Join(opened.CommitAcrossHoles(links[:4], false), opened.CommitAcrossHoles(links[5:], false)); err != nil {
		t.Fatal(err)
	}
	offeredHeight := uint64(6)
	current := &epoch{Part: &history.Part{File: group.NewRosterFile(), Store: opened}}
	loop := &Loop{epochs: []*epoch{current}, Config: Config{
		Peers: []int{1}, Logger: slog.New(slog.DiscardHandler), HasEngine: func() bool { return true },
		NewAdoption: func(*history.Part) store.Adoption { return store.Adoption{} },
		AskPeer: func(context.Context, int, []byte) []byte {
			return appendHeights(nil, []uint64{offeredHeight, noHeight, noHeight, noHeight})
		},
	}}
	isProvisional := func() bool {
		loop.RequestAdoption()
		if _, err := loop.adoptRemainingFiles(t.Context(), current); err != nil {
			t.Fatal(err)
		}
		return loop.RequestAdoption()
	}
	for isProvisional() { // The store rebuilds its index after the hole.
		time.Sleep(time.Millisecond)
	}
	if _, err := opened.FindSuppliedLink(0, 2, time.Now().Add(time.Hour)); err != nil { // A peer's survey lists 3 and 4 as damaged.
		t.Fatal(err)
	} else if !loop.RequestAdoption() {
		t.Error("the list is final after new damage, expected that the peers are asked first")
	}
	if offeredHeight = 5; !isProvisional() {
		t.Error("the list is final while a peer offers height 5, expected a provisional one")
	}
	for _, height := range []uint64{5, unknownHeight} {
		offeredHeight, loop.blockers.waits = height, nil
		requireBlockers(t, loop, func() { isProvisional() }, []int{1})
	}
}
