package idlookup

import (
	"errors"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
)

// Six peers have declared the loss, with the numbers of last links in suffixCounts. Then only the first four reply.
func TestIDIsNotNewWhileOnlySilentPeersMayStoreIt(t *testing.T) {
	for name, test := range map[string]struct {
		suffixCounts [6]uint64
		isAccepted   bool
	}{
		"no peer has a link":                {[6]uint64{}, true},
		"the only holder replies":           {[6]uint64{5}, true},
		"the only holder is silent":         {[6]uint64{5: 1}, false},
		"f other holders reply":             {[6]uint64{5, 5, 0, 0, 0, 5}, false},
		"f+1 other holders reply":           {[6]uint64{6, 5, 5, 0, 5, 5}, true},
		"the silent holder has older links": {[6]uint64{5, 5, 5, 5, 0, 6}, false},
	} {
		tally := NewTally(testroster.NewGroup(7).Roster, testQuery, LossPossible)
		addReplies := func(first, end int) (isAccepted bool) {
			for peer := first; peer < end; peer++ {
				reply := newReply(testQuery.MinHeight)
				reply.SuffixCount = test.suffixCounts[peer]
				_, isAccepted = tally.AddReply(peer, reply)
			}
			return isAccepted
		}
		if !addReplies(0, 6) {
			t.Fatalf("%s: the replies of all peers give no answer", name)
		}
		tally = tally.NewNextTally(testQuery)
		if isAccepted := addReplies(0, 4); isAccepted != test.isAccepted {
			t.Errorf("%s: isAccepted is %t, expected %t", name, isAccepted, test.isAccepted)
		}
		if !addReplies(4, 6) {
			t.Errorf("%s: the late replies give no answer", name)
		}
	}
}

func TestUnconfirmedMatchAffectsOnlyItsID(t *testing.T) {
	confirmed, repeated := Match{ID: "halt", Sequence: 7}, Match{ID: "resume", Sequence: 8}
	tally := NewTally(testroster.NewGroup(4).Roster, testQuery, LossDeclared)
	tally.AddReply(1, newReply(testQuery.MinHeight, confirmed, repeated, repeated))
	tally.AddReply(2, newReply(testQuery.MinHeight, confirmed))
	matches, unconfirmedIDs, isSearched := tally.MergeMatches()
	if !isSearched || !slices.Equal(matches, []Match{confirmed}) || !slices.Equal(unconfirmedIDs, []string{repeated.ID}) {
		t.Errorf("the result is %v, %v and %t, expected %v, %q and true", matches, unconfirmedIDs, isSearched, confirmed, repeated.ID)
	}
}

// The asking member does not copy the links that follow a lost one, so it depends on their holder.
func TestAbsentHolderDoesNotBlockLookupsAfterALoss(t *testing.T) {
	lacks := newReply(testQuery.MinHeight)
	holds := &Reply{Nonce: testQuery.Nonce, SearchedHeight: testQuery.MinHeight, SuffixCount: 1}
	tally := NewTally(testroster.NewGroup(4).Roster, testQuery, LossPossible)
	for peer, reply := range []*Reply{lacks, lacks, holds} {
		tally.AddReply(peer, reply)
	}
	tally = tally.NewNextTally(testQuery)
	tally.AddReply(0, lacks)
	var violation error
	if _, isAccepted := tally.AddReply(1, lacks); !isAccepted {
		violation = errors.New("the replies of all other peers give no answer")
	}
	knownbug.ExpectFailure(t, "F138", violation)
}
