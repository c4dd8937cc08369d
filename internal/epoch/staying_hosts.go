package epoch

import (
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Only the hosts that stay in a successor serve the closed epoch, so an honest one of the closing's voters must be among them.
// A member stays if it keeps its node key, or has signed a KeyStatement for its new one. Every member can verify both,
// so a report that seals one honest member seals all.

// KeyStatement is a member's signature, with its current node key, that its host holds its next node key.
type KeyStatement struct {
	Member    int
	Signature evidence.Signature
}

// BuildKeyStatementMessage returns what a member of roster signs in a KeyStatement: prefix with TagKeyStatement | nextKey [32].
func BuildKeyStatementMessage(roster *evidence.Roster, nextKey evidence.PublicKey) []byte {
	return append(roster.AppendPrefix(nil, evidence.TagKeyStatement), nextKey[:]...)
}

// BuildCheck returns the check that s is a statement for nextKey.
func (s KeyStatement) BuildCheck(roster *evidence.Roster, nextKey evidence.PublicKey) evidence.SignatureCheck {
	return evidence.SignatureCheck{Member: s.Member, Message: BuildKeyStatementMessage(roster, nextKey), Signature: s.Signature}
}

// ComputeMaxLeavingCount returns the number of hosts of roster that may leave in one change.
func ComputeMaxLeavingCount(roster *evidence.Roster) int {
	return roster.GetQuorumSize() - roster.GetFaultBound() - 1
}

// appendKeyStatement appends: member u16 | signature [64].
func appendKeyStatement(buffer []byte, statement KeyStatement) []byte {
	return append(evidence.AppendMember(buffer, statement.Member), statement.Signature[:]...)
}

func readKeyStatements(roster *evidence.Roster, reader *codec.Reader) []KeyStatement {
	if len(reader.GetRemaining()) == 0 { // The seal file of an earlier release ends here.
		return nil
	}
	return codec.ReadList(reader, "key statement", roster.GetMemberCount(), func() KeyStatement {
		statement := KeyStatement{Member: roster.ReadMember(reader)}
		reader.ReadInto(statement.Signature[:])
		return statement
	})
}

// verifyKeyStatements requires that the statements of report are by distinct members, for the new keys that its successor gives them.
func verifyKeyStatements(roster *evidence.Roster, report *Report) error {
	var checks []evidence.SignatureCheck
	successor, hasStatement := report.Successor.Roster, make([]bool, roster.GetMemberCount())
	for _, statement := range report.KeyStatements {
		member := roster.Members[statement.Member]
		next, isFound := successor.FindMember(member.Name)
		if !isFound || successor.Members[next].NodeKey == member.NodeKey || hasStatement[statement.Member] {
			return fmt.Errorf("key statement of %s is repeated, or the successor gives that member no new key", member.Name)
		}
		hasStatement[statement.Member] = true
		checks = append(checks, statement.BuildCheck(roster, successor.Members[next].NodeKey))
	}
	if !roster.VerifySignatures(checks) {
		return fmt.Errorf("key statement: %w", evidence.ErrInvalidSignature)
	}
	return nil
}

func (c *Closer) countLeavingHosts(report *Report) int {
	successor, leavingCount := report.Successor.Roster, c.Roster.GetMemberCount()-len(report.KeyStatements)
	for _, member := range c.Roster.Members {
		if next, isFound := successor.FindMember(member.Name); isFound && successor.Members[next].NodeKey == member.NodeKey {
			leavingCount--
		}
	}
	return leavingCount
}

// admitReport records the successor of a verified report of member from, and reports whether few enough hosts leave in it.
//
// A prepare certificate proves that an honest member has admitted the successor. So do f+1 reports, or this member's own,
// which is how a closing ends that an earlier release began without key statements.
func (c *Closer) admitReport(from int, report *Report) bool {
	digest, reporterCount := report.Successor.Roster.GetDigest(), 0
	c.peers[from].successor = digest
	for index := range c.peers {
		if c.peers[index].successor == digest {
			reporterCount++
		}
	}
	return report.Certificate != nil || c.report != nil && c.report.Successor.Roster.GetDigest() == digest ||
		reporterCount > c.Roster.GetFaultBound() || c.countLeavingHosts(report) <= ComputeMaxLeavingCount(c.Roster)
}
