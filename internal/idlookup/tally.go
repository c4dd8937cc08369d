package idlookup

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Tally accepts the answer to one Query that f+1 peers with all its retained links give, since one of them is honest.
type Tally struct {
	query  *Query
	roster *evidence.Roster
	// replies is keyed by peer.
	replies map[int]*Reply
}

// NewTally returns the tally of query among the members of roster. The asking member does not reply.
func NewTally(roster *evidence.Roster, query *Query) *Tally {
	return &Tally{query: query, roster: roster, replies: map[int]*Reply{}}
}

// HasReplied reports whether the tally has peer's reply.
func (t *Tally) HasReplied(peer int) bool { return t.replies[peer] != nil }

// AddReply counts peer's first reply to the query, and reports whether the tally now accepts its Matches.
func (t *Tally) AddReply(peer int, reply *Reply) bool {
	if reply.Nonce != t.query.Nonce || t.HasReplied(peer) {
		return false
	}
	t.replies[peer] = reply
	equalCount := 0
	for _, other := range t.replies {
		if other.SearchedHeight == t.query.MaxHeight && slices.Equal(other.Matches, reply.Matches) {
			equalCount++
		}
	}
	return equalCount > t.roster.GetFaultBound()
}
