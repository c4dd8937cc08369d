package wire

import (
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// earlyVoteCount is the number of signatures that are verified in parallel lanes.
const earlyVoteCount = 8

// earlyVotes has the votes on this member's last block. They are verified while the quorum
// is incomplete, so that only the last few delay the certificate and the next block.
type earlyVotes struct {
	mutex sync.Mutex
	// received has at most one vote of each voter, in order of arrival.
	received []evidence.Vote
	// verified has the block's digest and valid votes, in order of voter. It is replaced and never changed.
	verified *evidence.Certificate
	// unmerged are the valid votes that verified lacks.
	unmerged []evidence.Vote
}

// ExpectVotes takes the digest of each block that this member sends.
func (v *Verifier) ExpectVotes(blockDigest evidence.Digest) {
	v.early.mutex.Lock()
	defer v.early.mutex.Unlock()
	v.early.received, v.early.unmerged, v.early.verified = nil, nil, &evidence.Certificate{BlockDigest: blockDigest}
}

// VerifyVoteEarly may verify vote and earlier ones. It checks fewer than a quorum of signatures for each call of ExpectVotes.
func (v *Verifier) VerifyVoteEarly(vote *Vote) {
	// The member's own vote is not received, and the one that completes the quorum starts FindInvalidVoters.
	votes := v.early.addVote(vote, v.roster.GetQuorumSize()-2)
	if len(votes) == 0 {
		return
	}
	checks := make([]evidence.SignatureCheck, len(votes))
	for index := range votes {
		checks[index] = v.roster.BuildVoteCheck(vote.BlockDigest, &votes[index])
	}
	if v.roster.VerifySignatures(checks) {
		v.early.recordValidity(vote.BlockDigest, votes)
	}
}

// addVote returns the group that vote completes, if it is among the first maxCount.
func (e *earlyVotes) addVote(vote *Vote, maxCount int) []evidence.Vote {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.verified == nil || e.verified.BlockDigest != vote.BlockDigest || len(e.received) >= maxCount ||
		slices.ContainsFunc(e.received, func(other evidence.Vote) bool { return other.Voter == vote.Vote.Voter }) {
		return nil
	}
	if e.received = append(e.received, vote.Vote); len(e.received)%earlyVoteCount != 0 {
		return nil
	}
	return e.received[len(e.received)-earlyVoteCount:]
}

func (e *earlyVotes) recordValidity(blockDigest evidence.Digest, votes []evidence.Vote) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.verified.BlockDigest == blockDigest {
		e.unmerged = append(e.unmerged, votes...)
	}
}

// getVerified returns nil before the first block.
func (e *earlyVotes) getVerified() *evidence.Certificate {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.unmerged) > 0 {
		votes := slices.Concat(e.verified.Votes, e.unmerged)
		slices.SortFunc(votes, func(a, b evidence.Vote) int { return a.Voter - b.Voter })
		e.verified, e.unmerged = &evidence.Certificate{BlockDigest: e.verified.BlockDigest, Votes: votes}, nil
	}
	return e.verified
}
