package rejoin

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// restoreGuard keeps a member from voting after more than f members have lost state, as when all restore their backups.
// The answers can then miss a certificate, and the group would certify another link at its height.
//
// It delays nothing for long while at most f members lie, are absent or have lost state: the other n-f >= n-q+1+f have all their votes.
type restoreGuard struct {
	member  *local.Member
	getHead func(sender int) evidence.Head
	// sources is indexed by peer. It outlasts a query, since merged state stays merged.
	sources []source
	// isCopy is true if the data directory is a marked or recognized copy.
	isCopy bool
	// hadLinks is true if this member had a link before the queries that sources have answered.
	hadLinks bool
	// fetchingUntil is one AnswerWindow after the last call of RecordUnlockedLink.
	fetchingUntil time.Duration
	// isFloorPostdated is true once the epoch's sequence floor has exceeded the trusted time. More than f sources were
	// ahead during that recovery, so the floor does not show whether it followed this member's start.
	isFloorPostdated bool
}

// source is what a member has merged from one peer.
type source struct {
	// isSkipped is true if the operator has given up the peer's state.
	isSkipped, isMerged bool
	// hasAllVotes is true once a merged answer had wire.VoterState.HasAllVotes, and isRestored once one had wire.VoterRestored.
	hasAllVotes, isRestored bool
}

func (s *source) recordAnswer(state wire.VoterState) {
	s.isMerged, s.hasAllVotes, s.isRestored = true, s.hasAllVotes || state.HasAllVotes(), s.isRestored || state == wire.VoterRestored
}

// verdict is what a member does that has merged q-1 answers.
type verdict int

const (
	verdictWait verdict = iota
	verdictVote
	verdictRecover
)

func newRestoreGuard(member *local.Member, getHead func(sender int) evidence.Head) restoreGuard {
	return restoreGuard{member: member, getHead: getHead, sources: make([]source, member.Roster.GetMemberCount())}
}

// getIntersectionSize returns n-q+1: so many members include a signer of every certificate.
func (g *restoreGuard) getIntersectionSize() int {
	return g.member.Roster.GetMemberCount() - g.member.Roster.GetQuorumSize() + 1
}

func (g *restoreGuard) hasLinks() bool {
	for sender := range g.sources {
		if g.getHead(sender).Height > 0 {
			return true
		}
	}
	return false
}

// startQuery discards the answers that may precede the epoch's first link, when an empty directory has lost nothing.
func (g *restoreGuard) startQuery() {
	if !g.hadLinks && g.hasLinks() {
		g.hadLinks = true
		for peer := range g.sources {
			g.sources[peer].isMerged = g.sources[peer].hasAllVotes || g.sources[peer].isRestored
		}
	}
}

// computeVerdict also returns the peers whose state verdictWait awaits. The answers of pending count as merged.
func (g *restoreGuard) computeVerdict(pending []*answer) (_ verdict, awaited []int) {
	completeCount, restoredCount, unskippedRestoredCount := 0, 0, 0
	for peer, source := range g.sources {
		if peer == g.member.Self {
			source.recordAnswer(g.member.VoterState)
		} else if pending != nil && pending[peer] != nil {
			source.recordAnswer(pending[peer].state)
		}
		switch {
		case source.hasAllVotes:
			completeCount++
		case source.isRestored:
			if restoredCount++; !source.isSkipped {
				unskippedRestoredCount++
			}
		case !source.isMerged && !source.isSkipped:
			awaited = append(awaited, peer)
		}
	}
	faultBound, requiredCount := g.member.Roster.GetFaultBound(), g.getIntersectionSize()
	// More than f reports prove that the fault bound is exceeded, and the awaited peers of a copy may add such reports.
	// f claims can then be false. A member that has all its votes needs no margin, since it contradicts none of them.
	if !g.member.VoterState.HasAllVotes() && (unskippedRestoredCount > faultBound || g.isCopy && awaited != nil) {
		requiredCount += faultBound
	}
	hasHonestRestore := restoredCount > faultBound
	isFirstStart := !hasHonestRestore && g.member.VoterState != wire.VoterRestored && !g.hasLinks()
	switch {
	case completeCount >= requiredCount || isFirstStart:
		return verdictVote, nil
	case awaited == nil && (hasHonestRestore || g.hadLinks):
		return verdictRecover, nil
	}
	return verdictWait, awaited
}

// isFetching reports whether deliveries still arrive that the merged answers did not cover, although the group
// does not vote. That shows backups of different ages that their members could not recognize, such as block-level snapshots.
func (g *restoreGuard) isFetching(answers []*answer) bool {
	if g.member.Now.Counter >= g.fetchingUntil {
		return false
	}
	isOther := func(answer *answer) bool { return answer == nil || answer.state != wire.VoterRejoined }
	return len(slices.DeleteFunc(slices.Clone(answers), isOther)) < g.getIntersectionSize()
}

// RecordUnlockedLink follows the fetch of a delivered link that this member had not locked.
// Once q-1 answers are merged, only a voting quorum or a loss of state beyond the fault bound yields such a link.
func (r *Rejoin) RecordUnlockedLink() {
	r.guard.fetchingUntil = r.member.Now.Counter + r.member.Timing.AnswerWindow
}

// SkipPeer ends the wait for the state of peer, at the operator's request. It does not replace one of the q-1 answers.
func (r *Rejoin) SkipPeer(peer int) { r.guard.sources[peer].isSkipped = true }

// MarkAsCopy records that the data directory is a marked or recognized copy, as in a restore of the whole group.
func (r *Rejoin) MarkAsCopy() { r.guard.isCopy = true }

// ListAwaitedPeers returns the peers whose state alone keeps the rejoin from completing, or nil. The result is immutable.
func (r *Rejoin) ListAwaitedPeers() []int { return r.awaitedPeers }

// ListPeersWithLostState returns the peers whose answers to the open query lack some of their votes. It is nil after the rejoin.
// An empty directory can be a first start, which is no fault, so it counts only if the answers call for a recovery.
func (r *Rejoin) ListPeersWithLostState() (peers []int) {
	pendingVerdict, _ := r.guard.computeVerdict(r.answers)
	for peer, answer := range r.answers {
		if answer != nil && (answer.state == wire.VoterRestored || answer.state == wire.VoterEmpty && pendingVerdict == verdictRecover) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// NeedsRecovery reports whether the epoch may have lost votes, and the member has the state of every awaited peer on disk.
// It then helps to close the epoch, and votes in it only if enough members turn out to have all their votes.
func (r *Rejoin) NeedsRecovery() bool { return r.hasMergedAll && !r.IsComplete() }

// admitNewRecovery makes the member intact if it started before the recovery that has begun its epoch. No earlier start has voted in that.
func (r *Rejoin) admitNewRecovery() {
	member, floor := r.member, r.member.Roster.SequenceFloor
	if member.Now.HasTime && floor > evidence.ComputeSequenceLimit(member.Now.Time.Latest) {
		r.guard.isFloorPostdated = true
	}
	if !r.guard.isFloorPostdated && !member.VoterState.HasAllVotes() && evidence.ComputeSequenceLimit(r.wait.startedBy) < floor {
		member.VoterState = wire.VoterIntact
	}
}
