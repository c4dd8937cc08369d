package idlookup

import (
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
	// LossDeclared means that every peer has replied to this query that it lacks the link too.
	LossDeclared
)

// Tally accepts the answer to one Query that f+1 peers with all its links give, since one of them is honest.
//
// After a declared loss no member has or can fetch all those links. The answer is then every match in the replies of all peers,
// once f+1 confirm each. So an id counts as new only if no honest member stores it.
// Replies to earlier queries never count, since a peer can gain links at any time, by a restore or a fetch.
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
	matches, unconfirmedIDs, isSearched := t.MergeMatches()
	return matches, isSearched && len(unconfirmedIDs) == 0
}

func (t *Tally) countReplies(isCounted func(*Reply) bool) (count int) {
	for _, reply := range t.replies {
		if isCounted(reply) {
			count++
		}
	}
	return count
}

// MergeMatches returns the matches that f+1 replies have, in any order, and the ids of the other matches. isSearched
// is true if the loss is declared, so that all remaining ids count as new.
func (t *Tally) MergeMatches() (matches []Match, unconfirmedIDs []string, isSearched bool) {
	if t.loss != LossDeclared {
		return nil, nil, false
	}
	replyCounts := map[Match]int{}
	for _, reply := range t.replies {
		for index, match := range reply.Matches {
			if !slices.Contains(reply.Matches[:index], match) {
				replyCounts[match]++
			}
		}
	}
	for match, replyCount := range replyCounts {
		if replyCount > t.roster.GetFaultBound() {
			matches = append(matches, match)
		} else {
			unconfirmedIDs = append(unconfirmedIDs, match.ID)
		}
	}
	return matches, unconfirmedIDs, true
}
