package main

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// ed25519Scheme is the product's: a list of votes, verified by evidence.Roster.VerifySignatures.
type ed25519Scheme struct {
	*testroster.Group
	blockDigest evidence.Digest
}

func newEd25519Scheme(group *testroster.Group) scheme {
	return &ed25519Scheme{Group: group, blockDigest: group.ComputeBlockDigest(&blockHeader)}
}

func (s *ed25519Scheme) signVote(voter int, interval evidence.Interval) vote {
	signed := evidence.Vote{Voter: voter, Interval: interval}
	s.SignVote(s.blockDigest, &signed, s.NodeKeys[voter])
	return vote{voter: voter, interval: interval, signature: signed.Signature[:]}
}

func convertVote(v vote) evidence.Vote {
	return evidence.Vote{Voter: v.voter, Interval: v.interval, Signature: evidence.Signature(v.signature)}
}

func (*ed25519Scheme) buildCertificate(votes []vote) []byte {
	return codec.AppendList(nil, votes, func(buffer []byte, v vote) []byte {
		return evidence.AppendVote(buffer, convertVote(v))
	})
}

func (s *ed25519Scheme) verifyCertificate(certificate []byte) bool {
	reader := codec.NewReader(certificate)
	checks := codec.ReadList(reader, "vote", s.GetMemberCount(), func() evidence.SignatureCheck {
		return s.BuildVoteCheck(s.blockDigest, new(s.ReadVote(reader)))
	})
	return reader.Err() == nil && len(checks) >= s.GetQuorumSize() && s.VerifySignatures(checks)
}

func (s *ed25519Scheme) verifyVotes(votes []vote) bool {
	checks := make([]evidence.SignatureCheck, len(votes))
	for index, v := range votes {
		checks[index] = s.BuildVoteCheck(s.blockDigest, new(convertVote(v)))
	}
	return s.VerifySignatures(checks)
}
