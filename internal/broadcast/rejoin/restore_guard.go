package rejoin

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// restoreGuard prolongs a rejoin after more than f members have lost state, as when all restore their backups. Then q-1
// answers can miss what another member holds, and the group would certify other links at the same heights.
//
// Within the fault bound it delays nothing for long: of the q signers of any certificate, at least
// q-f >= n-q+1 are honest and running, and have all their votes.
type restoreGuard struct {
	member  *local.Member
	getHead func(sender int) evidence.Head
	// sources is indexed by peer. It outlasts a query, since merged state stays merged.
	sources []source
	// fetchingUntil is one AnswerWindow after the last call of RecordUnlockedLink.
	fetchingUntil time.Duration
}

// source is what a member has merged from one peer.
type source struct {
	// isSettled is true once an answer of the peer is merged, or if the operator has given up the peer's state.
	isSettled bool
	// hasAllVotes is true once a merged answer had wire.VoterState.HasAllVotes.
	hasAllVotes bool
}

func (s *source) recordAnswer(state wire.VoterState) {
	s.isSettled, s.hasAllVotes = true, s.hasAllVotes || state.HasAllVotes()
}

func newRestoreGuard(member *local.Member, getHead func(sender int) evidence.Head) restoreGuard {
	guard := restoreGuard{member: member, getHead: getHead, sources: make([]source, member.Roster.GetMemberCount())}
	guard.sources[member.Self].recordAnswer(member.VoterState)
	return guard
}

// getIntersectionSize returns n-q+1: so many members include a signer of every certificate.
func (g *restoreGuard) getIntersectionSize() int {
	return g.member.Roster.GetMemberCount() - g.member.Roster.GetQuorumSize() + 1
}

// listAwaitedPeers returns the peers whose state this member lacks, or nil if it needs none of them: because n-q+1
// members with all their votes have answered, or because the epoch is new. The answers of pending count as merged.
func (g *restoreGuard) listAwaitedPeers(pending []*answer) (awaited []int) {
	completeCount, hasLinks := 0, false
	for peer, source := range g.sources {
		if pending != nil && pending[peer] != nil {
			source.recordAnswer(pending[peer].state)
		}
		if source.hasAllVotes {
			completeCount++
		} else if !source.isSettled {
			awaited = append(awaited, peer)
		}
		hasLinks = hasLinks || g.getHead(peer).Height > 0
	}
	if completeCount >= g.getIntersectionSize() || !hasLinks && g.member.VoterState != wire.VoterRestored {
		return nil
	}
	return awaited
}

// isFetching reports whether certified links still arrive that the merged answers did not cover, although the group
// does not vote. That shows backups of different ages that their members could not recognize, such as block-level snapshots.
func (g *restoreGuard) isFetching(answers []*answer) bool {
	if g.member.Now.Counter >= g.fetchingUntil {
		return false
	}
	isOther := func(answer *answer) bool { return answer == nil || answer.state != wire.VoterRejoined }
	return len(slices.DeleteFunc(slices.Clone(answers), isOther)) < g.getIntersectionSize()
}

// RecordUnlockedLink follows the fetch of a certified link that this member had not locked, of a sender without a known
// fork. Once q-1 answers are merged, only a voting quorum or a loss of state beyond the fault bound yields such a link.
func (r *Rejoin) RecordUnlockedLink() {
	r.guard.fetchingUntil = r.member.Now.Counter + r.member.Timing.AnswerWindow
}

// SkipPeer ends the wait for the state of peer, at the operator's request. It does not replace one of the q-1 answers.
func (r *Rejoin) SkipPeer(peer int) { r.guard.sources[peer].isSettled = true }

// ListAwaitedPeers returns the peers whose state alone keeps the rejoin from completing, or nil. The result is immutable.
func (r *Rejoin) ListAwaitedPeers() []int { return r.awaitedPeers }
