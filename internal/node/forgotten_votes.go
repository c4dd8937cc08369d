package node

import (
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

var errForgottenVote = errors.New("a peer has a vote of this member that data_dir lacks, as after the restore of a snapshot")

// voteAudit finds a rollback that no file shows, from the member's own signatures in what its peers supply.
type voteAudit struct {
	superblock *superblock.Superblock
	roster     *evidence.Roster
	self       int
	// streams has, by sender, what the disk had at the start of the engine.
	streams []storedStream
	// locks is the set of the digests of the batches and ready entries that the disk had locked then.
	locks map[evidence.Digest]bool
}

// storedStream has what releases a lock of one sender.
type storedStream struct {
	// head ends the certified chain, and promise is at least its incarnation.
	head    evidence.Head
	promise uint64
	// batchCount is at least the number of echo locks.
	batchCount int
	// isEquivocator is true if a proof may stand for omitted locks.
	isEquivocator bool
}

// startVoteAudit precedes the start of an engine from state, in the epoch of file. It audits the closings at once.
func startVoteAudit(listed *superblock.Superblock, file *evidence.RosterFile, self int, state *store.State) *voteAudit {
	for _, successor := range file.ListEpochs()[1:] {
		closed := successor.Predecessor.Roster
		voter, isMember := closed.FindMember(file.Roster.Members[self].Name)
		if isMember && findVote(successor.PreviousClosing.Certificate, voter) != nil {
			listed.ReportClosingVote(closed.Epoch)
		}
	}
	audit := &voteAudit{superblock: listed, roster: file.Roster, self: self}
	audit.loadState(state)
	return audit
}

func (a *voteAudit) loadState(state *store.State) {
	a.locks = map[evidence.Digest]bool{}
	for _, head := range state.Heads {
		a.streams = append(a.streams, storedStream{head: head, promise: head.Incarnation})
	}
	for _, link := range state.Certified {
		if stream := &a.streams[link.Ready.Sender]; link.Ready.Height > stream.head.Height {
			stream.head, stream.promise = link.GetHead(), link.Ready.Incarnation
		}
	}
	for _, opening := range state.Openings {
		a.streams[opening.Sender].promise = max(a.streams[opening.Sender].promise, opening.Incarnation)
	}
	for _, batch := range state.Batches {
		a.locks[batch.Digest] = true
		a.streams[batch.Sender].batchCount++
	}
	for _, link := range state.Links {
		a.locks[link.Ready.Digest], a.locks[link.Ready.Subject] = true, true
	}
	for _, proof := range state.Equivocations {
		a.streams[proof.First.GetHeader().Sender].isEquivocator = true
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
func (a *voteAudit) provesRollback(write *store.Write) bool {
	return slices.ContainsFunc(write.Batches, a.isOwnLaterBatch) || slices.ContainsFunc(write.Links, a.hasForgottenEcho) ||
		slices.ContainsFunc(write.Certified, a.hasForgottenVote) || slices.ContainsFunc(write.Deliveries, a.hasForgottenVote)
}

// isOwnLaterBatch relies on this: a sender signs a batch only after a sync of its opening link. An opening entry follows no sync.
func (a *voteAudit) isOwnLaterBatch(batch *evidence.Batch) bool {
	return batch.Sender == a.self && batch.Incarnation > a.streams[a.self].head.Incarnation
}

// hasForgottenEcho reports whether link has such a batch, or the member's echo vote without a lock. link may be stripped.
func (a *voteAudit) hasForgottenEcho(link *evidence.Link) bool {
	stream, batch, subject := a.streams[link.Ready.Sender], link.GetBatch(), link.Ready.Subject
	if batch == nil {
		return link.Ready.Incarnation > stream.promise && a.hasVoted(link.Echo, subject)
	}
	mayBeEvicted := stream.batchCount >= wire.MaxSummaryEchoLockCount
	return a.isOwnLaterBatch(batch) || !mayBeEvicted && a.lacksLock(batch) && a.hasVoted(link.Echo, subject)
}

// hasForgottenVote adds the ready vote, and the confirmation, which follows a sync of link itself.
func (a *voteAudit) hasForgottenVote(link evidence.Delivery) bool {
	ready := link.Ready
	return ready.Height > a.streams[ready.Sender].head.Height && (a.hasForgottenEcho(link.Link) ||
		a.lacksLock(ready) && a.hasVoted(link.Certificate, ready.Digest) ||
		a.hasVoted(link.Certificate, a.roster.ComputeConfirmationDigest(ready.Digest)))
}

// lacksLock reports whether the disk had neither a lock of entry, nor anything that releases one.
func (a *voteAudit) lacksLock(entry evidence.Entry) bool {
	header := entry.GetHeader()
	stream := a.streams[header.Sender]
	return !a.locks[header.Digest] && header.Incarnation >= stream.promise && !stream.isEquivocator && !chain.IsObsolete(stream.head, entry)
}

// hasVoted reports whether certificate, which may be nil, has the member's vote for digest.
func (a *voteAudit) hasVoted(certificate *evidence.Certificate, digest evidence.Digest) bool {
	if certificate == nil {
		return false
	}
	vote, entryIndex := findVote(certificate, a.self), slices.Index(certificate.Entries, digest)
	return vote != nil && entryIndex >= 0 && vote.Accepts(entryIndex)
}

// findVote returns nil if certificate has no vote of voter.
func findVote(certificate *evidence.Certificate, voter int) *evidence.Vote {
	if index := slices.IndexFunc(certificate.Votes, func(vote evidence.Vote) bool { return vote.Voter == voter }); index >= 0 {
		return &certificate.Votes[index]
	}
	return nil
}
