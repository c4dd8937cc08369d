package idlookup

import (
	"bytes"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

var testQuery = &Query{Nonce: 1, MinHeight: 3, MaxHeight: 10}

func newReply(searchedHeight uint64, matches ...Match) *Reply {
	return &Reply{Nonce: testQuery.Nonce, SearchedHeight: searchedHeight, Matches: matches}
}

func TestIDIsNotNewBecauseAllPeersLackItsLinks(t *testing.T) {
	for _, searchedHeight := range []uint64{testQuery.MinHeight, testQuery.MinHeight + 1, testQuery.MaxHeight} {
		tally := NewTally(testroster.NewGroup(4).Roster, testQuery)
		for peer, reply := range []*Reply{newReply(testQuery.MinHeight), newReply(testQuery.MinHeight), newReply(searchedHeight)} {
			if tally.AddReply(peer, reply) {
				t.Errorf("reply %d with the searched height %d is accepted", peer, reply.SearchedHeight)
			}
		}
	}
}

func TestFaultyPeersCannotHideOrInventAnID(t *testing.T) {
	roster, used := testroster.NewGroup(7).Roster, []Match{{ID: "halt", Sequence: 7}}
	for _, answers := range [][2][]Match{{used, nil}, {nil, used}, {used, {{ID: "halt", Sequence: 8}}}} {
		tally, honest, forged := NewTally(roster, testQuery), newReply(10, answers[0]...), newReply(10, answers[1]...)
		outdated := &Reply{Nonce: 2, SearchedHeight: 10, Matches: forged.Matches}
		for step, input := range []struct {
			peer  int
			reply *Reply
		}{{1, forged}, {2, forged}, {2, forged}, {3, outdated}, {3, honest}, {4, honest}, {1, honest}} {
			if tally.AddReply(input.peer, input.reply) {
				t.Fatalf("step %d accepts %v, expected no answer before f+1 equal replies", step, input.reply.Matches)
			}
		}
		if !tally.AddReply(5, honest) {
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
