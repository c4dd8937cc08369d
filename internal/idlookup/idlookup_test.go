package idlookup

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

var testQuery = &Query{Nonce: 1, MinHeight: 3, MaxHeight: 10}

func newReply(searchedHeight uint64, matches ...Match) *Reply {
	return &Reply{Nonce: testQuery.Nonce, SearchedHeight: searchedHeight, Matches: matches}
}

func TestOnlyIDsThatEveryMemberLacksCountAsNew(t *testing.T) {
	used := Match{ID: "halt", Sequence: 7}
	lacks, knows := newReply(testQuery.MinHeight), newReply(testQuery.MinHeight, used)
	for name, test := range map[string]struct {
		loss       Loss
		replies    []*Reply
		isAccepted bool
		expected   []Match
	}{
		"a peer is silent":             {LossPossible, []*Reply{lacks, lacks}, false, nil},
		"a peer has the first link":    {LossPossible, []*Reply{lacks, lacks, newReply(4)}, false, nil},
		"one peer has every link":      {LossPossible, []*Reply{lacks, lacks, newReply(10)}, false, nil},
		"the member may have the link": {LossExcluded, []*Reply{lacks, lacks, lacks}, false, nil},
		"all lack it":                  {LossPossible, []*Reply{lacks, lacks, lacks}, true, nil},
		"one peer knows a later id":    {LossPossible, []*Reply{lacks, lacks, knows}, false, nil},
		"f+1 peers know a later id":    {LossPossible, []*Reply{lacks, knows, knows}, true, []Match{used}},
		"too few replies":              {LossPossible, []*Reply{lacks}, false, nil},
	} {
		tally := NewTally(testroster.NewGroup(4).Roster, testQuery, test.loss)
		for peer, reply := range test.replies {
			matches, isAccepted := tally.AddReply(peer, reply)
			isExpected := test.isAccepted && peer == len(test.replies)-1
			if isAccepted != isExpected || isAccepted && !slices.Equal(matches, test.expected) {
				t.Errorf("%s: reply %d gives %v and %t, expected %v and %t", name, peer, matches, isAccepted, test.expected, isExpected)
			}
		}
	}
}

func TestFaultyPeersCannotHideOrInventAnID(t *testing.T) {
	roster, used := testroster.NewGroup(7).Roster, []Match{{ID: "halt", Sequence: 7}}
	for _, answers := range [][2][]Match{{used, nil}, {nil, used}, {used, {{ID: "halt", Sequence: 8}}}} {
		tally, honest, forged := NewTally(roster, testQuery, LossPossible), newReply(10, answers[0]...), newReply(10, answers[1]...)
		outdated := &Reply{Nonce: 2, SearchedHeight: 10, Matches: forged.Matches}
		for step, input := range []struct {
			peer  int
			reply *Reply
		}{{1, forged}, {2, forged}, {2, forged}, {3, outdated}, {3, honest}, {4, honest}, {1, honest}} {
			if _, isAccepted := tally.AddReply(input.peer, input.reply); isAccepted {
				t.Fatalf("step %d accepts %v, expected no answer before f+1 equal replies", step, input.reply.Matches)
			}
		}
		if matches, isAccepted := tally.AddReply(5, honest); !isAccepted || !slices.Equal(matches, honest.Matches) {
			t.Errorf("f+1 replies with %v are not accepted", honest.Matches)
		}
	}
}

func FuzzParseMessages(f *testing.F) {
	f.Add((&Query{Nonce: 1, MinHeight: 2, MaxHeight: 3, IDs: []string{"a", "b"}}).Append(nil)[1:])
	f.Add((&Reply{Nonce: 1, Matches: []Match{{ID: "a", Sequence: 2}}}).Append(nil)[1:])
	f.Fuzz(func(t *testing.T, fields []byte) {
		data := append([]byte{0}, fields...)
		if query, err := ParseQuery(data); err == nil && !bytes.Equal(query.Append(nil)[1:], fields) {
			t.Errorf("query %+v has another encoding than %x", query, fields)
		}
		if reply, err := ParseReply(data); err == nil && !bytes.Equal(reply.Append(nil)[1:], fields) {
			t.Errorf("reply %+v has another encoding than %x", reply, fields)
		}
	})
}

// A match that one peer reports may be the last copy of a bulletin, so the tally cannot ignore it.
func TestInventedMatchDoesNotBlockLookupsAfterALoss(t *testing.T) {
	tally := NewTally(testroster.NewGroup(4).Roster, testQuery, LossPossible)
	violation := errors.New("the replies of all honest peers give no answer")
	for peer, reply := range []*Reply{newReply(testQuery.MinHeight, Match{ID: "halt", Sequence: 7}), newReply(3), newReply(3)} {
		if _, isAccepted := tally.AddReply(1+peer, reply); isAccepted {
			violation = nil
		}
	}
	knownbug.ExpectFailure(t, "F138", violation)
}
