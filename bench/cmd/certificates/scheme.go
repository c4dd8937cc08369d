package main

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// vote is a vote of any scheme, as it arrives at the relay.
type vote struct {
	voter     int
	interval  evidence.Interval
	signature []byte
}

// scheme signs and verifies the votes of one group on blockHeader.
type scheme interface {
	signVote(voter int, interval evidence.Interval) vote
	// buildCertificate returns the encoding of votes' certificate, without the block header.
	// It does not verify them. votes are in ascending order of voter.
	buildCertificate(votes []vote) []byte
	// verifyCertificate decodes certificate, and reports whether a quorum has signed it.
	verifyCertificate(certificate []byte) bool
	// verifyVotes reports whether votes are valid together.
	verifyVotes(votes []vote) bool
}

// variant is one row of the table for each group size.
type variant struct {
	name      string
	newScheme func(group *testroster.Group) scheme
	// intervalCount is the number of different intervals among the votes, or 0 if each vote has its own.
	intervalCount int
}

var blockHeader = evidence.BlockHeader{Entries: []evidence.Digest{{1}}}

func listVariants() []variant {
	variants := []variant{{name: "Ed25519, own intervals", newScheme: newEd25519Scheme}}
	for _, library := range blsLibraries {
		variants = append(variants,
			variant{library.name + ", own intervals", library.newScheme, 0},
			variant{library.name + ", 8 intervals", library.newScheme, 8},
			variant{library.name + ", 1 interval", library.newScheme, 1})
	}
	return variants
}

// signQuorum returns the votes of the first q members.
func (v variant) signQuorum(signer scheme, quorumSize int) []vote {
	votes := make([]vote, quorumSize)
	for voter := range votes {
		earliest := evidence.Time(voter)
		if v.intervalCount > 0 {
			earliest %= evidence.Time(v.intervalCount)
		}
		votes[voter] = signer.signVote(voter, evidence.Interval{Earliest: earliest, Latest: earliest + 1})
	}
	return votes
}

// falsifyVotes returns votes with count evenly spaced signatures that are well formed and invalid, and their voters.
func falsifyVotes(signer scheme, votes []vote, count int) (falsified []vote, voters []int) {
	falsified = append(falsified, votes...)
	for index := range count {
		target := &falsified[(2*index+1)*len(votes)/(2*count)]
		target.signature = signer.signVote(target.voter, evidence.Interval{Earliest: -1}).signature
		voters = append(voters, target.voter)
	}
	return falsified, voters
}

// findInvalidByBisection returns the invalid voters of votes, which are known to be invalid together.
func findInvalidByBisection(verifier scheme, votes []vote) []int {
	if len(votes) == 1 {
		return []int{votes[0].voter}
	}
	first, second := votes[:len(votes)/2], votes[len(votes)/2:]
	if verifier.verifyVotes(first) {
		return findInvalidByBisection(verifier, second)
	}
	voters := findInvalidByBisection(verifier, first)
	if !verifier.verifyVotes(second) {
		voters = append(voters, findInvalidByBisection(verifier, second)...)
	}
	return voters
}

// findInvalidSingly verifies each vote by itself, which is faster than bisection if many are invalid.
func findInvalidSingly(verifier scheme, votes []vote) (voters []int) {
	for index := range votes {
		if !verifier.verifyVotes(votes[index : index+1]) {
			voters = append(voters, votes[index].voter)
		}
	}
	return voters
}
