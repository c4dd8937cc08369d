package wire_test

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestEarlyVerificationVouchesOnlyForTheValidVotesOfTheLastBlock(t *testing.T) {
	const now = evidence.Time(1_800_000_000e9)
	group := testroster.NewGroup(31) // Its quorum is 21.
	valid, other := group.CertifyDigests(now, evidence.Digest{1}), group.CertifyDigests(now, evidence.Digest{2})
	forgedVotes := slices.Clone(valid.Votes)
	forgedVotes[12].Interval.Latest++
	forged, replayed := group.NewCertificate(valid.BlockHeader, forgedVotes), group.NewCertificate(other.BlockHeader, valid.Votes)
	for name, test := range map[string]struct {
		sent, received, checked                  *evidence.Certificate
		expectedCheckCount, expectedInvalidCount int
	}{
		"valid":                  {valid, valid, valid, 5, 0},
		"forged on arrival":      {valid, forged, forged, 13, 1},
		"forged afterwards":      {valid, valid, forged, 6, 1},
		"of an unexpected block": {other, valid, valid, 21, 0},
		"moved to another block": {valid, valid, replayed, 21, 21},
	} {
		verifier := wire.NewVerifier(group.Roster)
		verifier.ExpectVotes(test.sent.BlockDigest)
		for _, vote := range slices.Backward(slices.Concat(test.received.Votes, test.received.Votes[20:])) {
			verifier.VerifyVoteEarly(&wire.Vote{BlockDigest: test.received.BlockDigest, Vote: vote})
		}
		checkCount := verifier.Prepare(&wire.Certificate{Certificate: test.checked}).GetSignatureCount()
		invalidCount := len(verifier.FindInvalidVoters(test.checked))
		if checkCount != test.expectedCheckCount || invalidCount != test.expectedInvalidCount {
			t.Errorf("%s: certificate has %d checks and %d invalid voters, expected %d and %d",
				name, checkCount, invalidCount, test.expectedCheckCount, test.expectedInvalidCount)
		}
	}
}
