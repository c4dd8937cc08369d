package idlookup

import (
	"errors"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestIDIsNotNewWhileOnlySilentPeersMayStoreIt(t *testing.T) {
	const peerCount = 6
	tally := NewTally(testroster.NewGroup(peerCount+1).Roster, testQuery, LossPossible)
	for peer := 1; peer <= peerCount; peer++ {
		_, isAccepted := tally.AddReply(peer, newReply(testQuery.MinHeight))
		_, _, isSearched := tally.MergeMatches()
		if expected := peer == peerCount; isAccepted != expected || isSearched != expected {
			t.Errorf("after %d replies isAccepted is %t and isSearched is %t, expected %t", peer, isAccepted, isSearched, expected)
		}
	}
}

func TestUnconfirmedMatchAffectsOnlyItsID(t *testing.T) {
	confirmed, repeated := Match{ID: "halt", Sequence: 7}, Match{ID: "resume", Sequence: 8}
	tally := NewTally(testroster.NewGroup(4).Roster, testQuery, LossPossible)
	tally.AddReply(0, newReply(testQuery.MinHeight))
	tally.AddReply(1, newReply(testQuery.MinHeight, confirmed, repeated, repeated))
	tally.AddReply(2, newReply(testQuery.MinHeight, confirmed))
	matches, unconfirmedIDs, isSearched := tally.MergeMatches()
	if !isSearched || !slices.Equal(matches, []Match{confirmed}) || !slices.Equal(unconfirmedIDs, []string{repeated.ID}) {
		t.Errorf("the result is %v, %v and %t, expected %v, %q and true", matches, unconfirmedIDs, isSearched, confirmed, repeated.ID)
	}
}

// An absent peer may have restored the only copy of a link, so the tally cannot ignore it.
func TestAbsentHolderDoesNotBlockLookupsAfterALoss(t *testing.T) {
	lacks := newReply(testQuery.MinHeight)
	tally := NewTally(testroster.NewGroup(4).Roster, testQuery, LossPossible)
	tally.AddReply(0, lacks)
	var violation error
	if _, isAccepted := tally.AddReply(1, lacks); !isAccepted {
		violation = errors.New("the replies of all other peers give no answer")
	}
	knownbug.ExpectFailure(t, "F138", violation)
}
