package main

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// blsCiphersuite has signatures in G1 and keys in G2, which makes signing, aggregation and hashing cheapest.
// It assumes a proof of possession for each key, checked once with the roster.
var blsCiphersuite = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")

const blsSignatureSize = 48

// blsCurve is a BLS12-381 library that holds the keys of a group. Signatures are compressed.
type blsCurve interface {
	signMessage(member int, message []byte) []byte
	// addSignatures returns nil if a signature is no point of the curve. It leaves the subgroup check to verifySum.
	addSignatures(signatures [][]byte) []byte
	// verifySum reports whether signature is the sum of those of signers[i] on messages[i], for all i.
	verifySum(signature []byte, messages [][]byte, signers [][]int) bool
}

type blsLibrary struct {
	name     string
	newCurve func(secretKeys [][]byte) blsCurve
}

// blsLibraries also gets blst if cgo is enabled.
var blsLibraries = []blsLibrary{{"BLS gnark", newGnarkCurve}}

// blsScheme sums the signatures of all votes. Verification takes one pairing for each different interval.
type blsScheme struct {
	*evidence.Roster
	curve       blsCurve
	blockDigest evidence.Digest
}

func (l blsLibrary) newScheme(group *testroster.Group) scheme {
	// A big-endian number of 31 bytes is below the order of the subgroup.
	secretKeys := make([][]byte, len(group.NodeKeys))
	for member, key := range group.NodeKeys {
		secretKeys[member] = append([]byte{0}, key[:31]...)
	}
	blockDigest := group.ComputeBlockDigest(&blockHeader)
	return &blsScheme{Roster: group.Roster, curve: l.newCurve(secretKeys), blockDigest: blockDigest}
}

// voteClass is the voters that signed one interval, and so one message.
type voteClass struct {
	interval evidence.Interval
	voters   []int
}

// buildMessage returns the message of an Ed25519 vote with 0 for the voter, so that voters can share it.
func (s *blsScheme) buildMessage(interval evidence.Interval) []byte {
	return s.BuildVoteCheck(s.blockDigest, &evidence.Vote{Interval: interval}).Message
}

func (s *blsScheme) signVote(voter int, interval evidence.Interval) vote {
	return vote{voter: voter, interval: interval, signature: s.curve.signMessage(voter, s.buildMessage(interval))}
}

func (s *blsScheme) aggregateVotes(votes []vote) (classes []voteClass, signature []byte) {
	classIndexes, signatures := map[evidence.Interval]int{}, make([][]byte, len(votes))
	for index, v := range votes {
		if _, exists := classIndexes[v.interval]; !exists {
			classIndexes[v.interval], classes = len(classes), append(classes, voteClass{interval: v.interval})
		}
		class := &classes[classIndexes[v.interval]]
		class.voters, signatures[index] = append(class.voters, v.voter), v.signature
	}
	return classes, s.curve.addSignatures(signatures)
}

// class count u32 | classes: interval, rejected bytes8, voter count u16, voters u16 | signature [48]
func (s *blsScheme) buildCertificate(votes []vote) []byte {
	classes, signature := s.aggregateVotes(votes)
	return append(codec.AppendList(nil, classes, func(buffer []byte, class voteClass) []byte {
		buffer = codec.AppendBytes8(evidence.AppendInterval(buffer, class.interval), "")
		buffer = codec.AppendUint16(buffer, uint16(len(class.voters)))
		for _, voter := range class.voters {
			buffer = evidence.AppendMember(buffer, voter)
		}
		return buffer
	}), signature...)
}

func (s *blsScheme) verifyCertificate(certificate []byte) bool {
	reader, voters := codec.NewReader(certificate), map[int]bool{}
	classes := codec.ReadList(reader, "class", s.GetMemberCount(), func() voteClass {
		class := voteClass{interval: evidence.ReadInterval(reader)}
		reader.ReadBytes8()
		for range reader.ReadUint16() {
			voter := s.ReadMember(reader)
			class.voters, voters[voter] = append(class.voters, voter), true
		}
		return class
	})
	signature := make([]byte, blsSignatureSize)
	reader.ReadInto(signature)
	return reader.Err() == nil && len(voters) >= s.GetQuorumSize() && s.verifyClasses(classes, signature)
}

func (s *blsScheme) verifyVotes(votes []vote) bool { return s.verifyClasses(s.aggregateVotes(votes)) }

func (s *blsScheme) verifyClasses(classes []voteClass, signature []byte) bool {
	messages, signers := make([][]byte, len(classes)), make([][]int, len(classes))
	for index, class := range classes {
		messages[index], signers[index] = s.buildMessage(class.interval), class.voters
	}
	return s.curve.verifySum(signature, messages, signers)
}
