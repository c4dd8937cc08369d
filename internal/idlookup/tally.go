package idlookup

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Tally accepts the answer to one Query that f+1 peers give, since one of them is honest.
type Tally struct {
	nonce         uint64
	requiredCount int
	// replies is indexed by peer.
	replies []*Reply
}

// NewTally returns the tally of the query with nonce, among the members of roster.
func NewTally(roster *evidence.Roster, nonce uint64) *Tally {
	return &Tally{nonce: nonce, requiredCount: roster.GetFaultBound() + 1, replies: make([]*Reply, roster.GetMemberCount())}
}

// HasReplied reports whether the tally has peer's reply.
func (t *Tally) HasReplied(peer int) bool { return t.replies[peer] != nil }

// AddReply counts peer's first reply to the query, and reports whether that makes it the accepted answer.
func (t *Tally) AddReply(peer int, reply *Reply) (isAccepted bool) {
	if reply.Nonce != t.nonce || t.HasReplied(peer) {
		return false
	}
	t.replies[peer] = reply
	equalCount := 0
	for _, other := range t.replies {
		if other != nil && slices.Equal(other.Matches, reply.Matches) {
			equalCount++
		}
	}
	return equalCount == t.requiredCount
}
