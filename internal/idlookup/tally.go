package idlookup

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Loss is what the asking member knows of the first link of its Query.
type Loss int

const (
	// LossExcluded means that the member itself may store the link, and cannot read it.
	LossExcluded Loss = iota
	// LossPossible means that the member lacks the link.
	LossPossible
	// LossDeclared means that every member has stated that it lacks the link.
	LossDeclared
)

// Tally accepts the answer to one Query that f+1 peers with all its links give, since one of them is honest.
//
// After a declared loss no member has or can fetch all those links. The answer is then every match in the replies of a quorum,
// once f+1 peers confirm each. So an id counts as new only if none of them knows it.
type Tally struct {
	query  *Query
	roster *evidence.Roster
	loss   Loss
	// replies is keyed by peer.
	replies map[int]*Reply
}

// NewTally returns the tally of query among the members of roster. The asking member does not reply.
func NewTally(roster *evidence.Roster, query *Query, loss Loss) *Tally {
	return &Tally{query: query, roster: roster, loss: loss, replies: map[int]*Reply{}}
}

// HasReplied reports whether the tally has peer's reply.
func (t *Tally) HasReplied(peer int) bool { return t.replies[peer] != nil }

// GetLoss returns the argument of NewTally, as the replies have changed it.
func (t *Tally) GetLoss() Loss { return t.loss }

// AddReply counts peer's first reply to the query, and returns the answer if the tally now accepts one.
func (t *Tally) AddReply(peer int, reply *Reply) (matches []Match, isAccepted bool) {
	if reply.Nonce != t.query.Nonce || t.HasReplied(peer) {
		return nil, false
	}
	t.replies[peer] = reply
	isEqual := func(other *Reply) bool {
		return other.SearchedHeight == t.query.MaxHeight && slices.Equal(other.Matches, reply.Matches)
	}
	if t.countReplies(isEqual) > t.roster.GetFaultBound() {
		return reply.Matches, true
	}
	lacksFirstLink := func(other *Reply) bool { return other.SearchedHeight == t.query.MinHeight }
	if t.loss == LossPossible && t.countReplies(lacksFirstLink) == t.roster.GetMemberCount()-1 {
		t.loss = LossDeclared
	}
	if t.loss != LossDeclared || len(t.replies)+1 < t.roster.GetMemberCount()-t.roster.GetFaultBound() {
		return nil, false
	}
	return t.mergeMatches()
}

func (t *Tally) countReplies(isCounted func(*Reply) bool) (count int) {
	for _, reply := range t.replies {
		if isCounted(reply) {
			count++
		}
	}
	return count
}

// mergeMatches returns the matches of all replies, in any order, if f+1 replies have each.
func (t *Tally) mergeMatches() (matches []Match, isConfirmed bool) {
	confirmed := map[Match]bool{}
	for _, reply := range t.replies {
		for _, match := range reply.Matches {
			hasMatch := func(other *Reply) bool { return slices.Contains(other.Matches, match) }
			if !confirmed[match] && t.countReplies(hasMatch) <= t.roster.GetFaultBound() {
				return nil, false
			}
			confirmed[match] = true
		}
	}
	return slices.Collect(maps.Keys(confirmed)), true
}
