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
	// LossDeclared means that every member has stated that it lacks the link.
	LossDeclared
)

// Tally accepts the answer to one Query that f+1 peers with all its links give, since one of them is honest.
//
// After a declared loss no member has or can fetch all those links. The answer is then every match in the replies of a quorum,
// once f+1 peers confirm each. It also waits for each peer with links that fewer than f+1 of those replies cover.
// So an id counts as new only if no honest member stores it.
type Tally struct {
	query  *Query
	roster *evidence.Roster
	loss   Loss
	// replies is keyed by peer.
	replies map[int]*Reply
	// heldCounts has, for each peer's latest reply, the number of the query's links from the first that the peer has.
	heldCounts map[int]uint64
}

// NewTally returns the tally of query among the members of roster. The asking member does not reply.
func NewTally(roster *evidence.Roster, query *Query, loss Loss) *Tally {
	return &Tally{query: query, roster: roster, loss: loss, replies: map[int]*Reply{}, heldCounts: map[int]uint64{}}
}

// NewNextTally returns the tally of a later query about the same links. It shares what the peers have stated about them.
func (t *Tally) NewNextTally(query *Query) *Tally {
	next := NewTally(t.roster, query, t.loss)
	next.heldCounts = t.heldCounts
	return next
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
	t.replies[peer], t.heldCounts[peer] = reply, reply.SuffixCount
	if reply.SearchedHeight > t.query.MinHeight {
		t.heldCounts[peer] = t.query.MaxHeight - t.query.MinHeight
	}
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

// hasUnsearchedLinks reports whether a peer that has not replied may be the only honest one with some link.
func (t *Tally) hasUnsearchedLinks() bool {
	for peer, heldCount := range t.heldCounts {
		coversPeer := func(reply *Reply) bool {
			return reply.SearchedHeight == t.query.MaxHeight || reply.SuffixCount >= heldCount
		}
		if heldCount > 0 && !t.HasReplied(peer) && t.countReplies(coversPeer) <= t.roster.GetFaultBound() {
			return true
		}
	}
	return false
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
// is true if the loss is declared and the replies suffice to count all remaining ids as new.
func (t *Tally) MergeMatches() (matches []Match, unconfirmedIDs []string, isSearched bool) {
	if t.loss != LossDeclared || len(t.replies)+1 < t.roster.GetMemberCount()-t.roster.GetFaultBound() || t.hasUnsearchedLinks() {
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
