package node

import (
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
)

var errForgottenVote = errors.New("a peer has a vote of this member that data_dir lacks, as after the restore of a snapshot")

// voteAudit finds a rollback that no file shows, from the member's own signatures in what its peers supply.
type voteAudit struct {
	superblock *superblock.Superblock
	roster     *evidence.Roster
	self       int
	// heads and locks are what the disk had at the start of the engine: the delivered heads, and the digests of the links above them.
	heads []evidence.Head
	locks map[evidence.Digest]bool
	// ownIncarnation is the highest one of the member's own links among those.
	ownIncarnation uint64
	// getPreparedTerms returns the terms of the closing for which the member's seal has a prepare certificate, or nil.
	getPreparedTerms func() *evidence.ClosingTerms
}

// startVoteAudit precedes the start of an engine from state, in the epoch of file. It audits the closings at once.
func startVoteAudit(
	listed *superblock.Superblock, file *evidence.RosterFile, self int, state *store.State, getPreparedTerms func() *evidence.ClosingTerms,
) *voteAudit {
	for _, successor := range file.ListEpochs()[1:] {
		closed := successor.Predecessor.Roster
		voter, isMember := closed.FindMember(file.Roster.Members[self].Name)
		if isMember && findVote(successor.PreviousClosing.Certificate, voter) != nil {
			listed.ReportClosingVote(closed.Epoch)
		}
	}
	audit := &voteAudit{superblock: listed, roster: file.Roster, self: self, getPreparedTerms: getPreparedTerms}
	audit.loadState(state)
	return audit
}

func (a *voteAudit) loadState(state *store.State) {
	a.heads, a.locks, a.ownIncarnation = slices.Clone(state.Heads), map[evidence.Digest]bool{}, state.Heads[a.self].Incarnation
	for _, lock := range state.Certified {
		if a.locks[lock.Ready.Digest] = true; lock.Ready.Sender == a.self {
			a.ownIncarnation = max(a.ownIncarnation, lock.Ready.Incarnation)
		}
	}
}

// checkWrite takes the writes before the rejoin. It returns errForgottenVote if write ends the state wire.VoterIntact,
// which the engine has relied on.
func (a *voteAudit) checkWrite(write *store.Write) error {
	if !a.superblock.GetState().HasAllVotes() || !a.provesRollback(write) {
		return nil
	}
	a.superblock.RecordLoss()
	return errForgottenVote
}

// provesRollback reports whether write has a signature of the member that follows a sync which the disk lacked.
// An echo vote and an opening entry follow no sync.
func (a *voteAudit) provesRollback(write *store.Write) bool {
	return slices.ContainsFunc(slices.Concat(write.Certified, write.Deliveries), func(link evidence.Delivery) bool {
		return a.hasOwnLaterBatch(link) || a.hasForgottenReadyVote(link)
	})
}

// hasOwnLaterBatch relies on this: a sender signs a batch only after a sync of its opening link.
func (a *voteAudit) hasOwnLaterBatch(link evidence.Delivery) bool {
	batch := link.GetBatch()
	return batch != nil && batch.Sender == a.self && batch.Incarnation > a.ownIncarnation
}

// hasForgottenReadyVote counts only a vote in a confirmation certificate. Without a quorum, a rival may have replaced the lock.
func (a *voteAudit) hasForgottenReadyVote(link evidence.Delivery) bool {
	ready := link.Ready
	if ready.Height <= a.heads[ready.Sender].Height || a.locks[ready.Digest] || !a.roster.IsConfirmed(link) {
		return false
	}
	// The certificate of a closing confirms its heads too. A commit vote follows a sync of the seal, and not of those links.
	terms := a.getPreparedTerms()
	if terms != nil && link.Certificate.Entries[0] == a.roster.ComputeClosingDigest(evidence.TagClosing, terms) {
		return false
	}
	vote := findVote(link.Certificate, a.self)
	return vote != nil && vote.Accepts(slices.Index(link.Certificate.Entries, a.roster.ComputeConfirmationDigest(ready.Digest)))
}

// findVote returns nil if certificate has no vote of voter.
func findVote(certificate *evidence.Certificate, voter int) *evidence.Vote {
	if index := slices.IndexFunc(certificate.Votes, func(vote evidence.Vote) bool { return vote.Voter == voter }); index >= 0 {
		return &certificate.Votes[index]
	}
	return nil
}
