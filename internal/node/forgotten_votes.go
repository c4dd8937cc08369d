package node

import (
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
)

var errForgottenVote = errors.New("a peer has a vote of this member that data_dir lacks, as after the restore of a snapshot")

// voteAudit finds a rollback that no file shows, from the member's own votes in the certificates that its peers supply.
type voteAudit struct {
	superblock *superblock.Superblock
	roster     *evidence.Roster
	self       int
	// certifiedHeights has, by sender, the height of the last certified link that the disk had at the start of the engine.
	certifiedHeights []uint64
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
	for _, head := range state.Heads {
		audit.certifiedHeights = append(audit.certifiedHeights, head.Height)
	}
	for _, link := range state.Certified {
		audit.certifiedHeights[link.Ready.Sender] = max(audit.certifiedHeights[link.Ready.Sender], link.Ready.Height)
	}
	return audit
}

// checkLinks takes the links that arrive before the rejoin. It returns errForgottenVote if they end the state wire.VoterIntact,
// which the engine has relied on.
func (a *voteAudit) checkLinks(links []evidence.Delivery) error {
	if !a.superblock.GetState().HasAllVotes() || !slices.ContainsFunc(links, a.isForgotten) {
		return nil
	}
	a.superblock.RecordLoss()
	return errForgottenVote
}

// isForgotten reports whether the member has confirmed link, which it does only after a sync of that link, and its disk lacked it.
func (a *voteAudit) isForgotten(link evidence.Delivery) bool {
	if link.Certificate == nil || link.Ready.Height <= a.certifiedHeights[link.Ready.Sender] {
		return false
	}
	vote := findVote(link.Certificate, a.self)
	if vote == nil {
		return false
	}
	entryIndex := slices.Index(link.Certificate.Entries, a.roster.ComputeConfirmationDigest(link.Ready.Digest))
	return entryIndex >= 0 && vote.Accepts(entryIndex)
}

// findVote returns nil if certificate has no vote of voter.
func findVote(certificate *evidence.Certificate, voter int) *evidence.Vote {
	if index := slices.IndexFunc(certificate.Votes, func(vote evidence.Vote) bool { return vote.Voter == voter }); index >= 0 {
		return &certificate.Votes[index]
	}
	return nil
}
