package epoch

import (
	"fmt"
	"slices"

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

// ListMissingKeys returns the next node keys, by member, for which this member's report has no statement, if its peers
// would ignore that report. That happens only with a seal that an earlier release began.
func (c *Closer) ListMissingKeys() (nextKeys map[int]evidence.PublicKey, isProofMissing bool) {
	if c.report == nil || c.provesStayingHosts(c.report) {
		return nil, false
	}
	successor, nextKeys := c.report.Successor.Roster, map[int]evidence.PublicKey{}
	for index, member := range c.Roster.Members {
		if next, isFound := successor.FindMember(member.Name); isFound && successor.Members[next].NodeKey != member.NodeKey {
			nextKeys[index] = successor.Members[next].NodeKey
		}
	}
	for _, statement := range c.report.KeyStatements {
		delete(nextKeys, statement.Member)
	}
	return nextKeys, true
}

// AddKeyStatement adds statement to this member's report if it is valid for a key of ListMissingKeys.
// The peers that are not sealed request the report after each status.
func (c *Closer) AddKeyStatement(statement KeyStatement) {
	nextKeys, _ := c.ListMissingKeys()
	if nextKey, isMissing := nextKeys[statement.Member]; isMissing && c.Roster.VerifySignature(statement.BuildCheck(c.Roster, nextKey)) {
		c.report = &Report{Successor: c.report.Successor, KeyStatements: append(slices.Clip(c.report.KeyStatements), statement)}
	}
}

// provesStayingHosts reports whether every member admits report.
// A prepare certificate proves that an honest member has admitted the successor.
func (c *Closer) provesStayingHosts(report *Report) bool {
	return report.Certificate != nil || c.countLeavingHosts(report) <= ComputeMaxLeavingCount(c.Roster)
}

// admitReport records the successor of a verified report of member from, and reports whether few enough hosts leave in it.
//
// f+1 reports, or this member's own, also prove that an honest member has admitted the successor,
// which is how a closing ends that an earlier release began without key statements.
func (c *Closer) admitReport(from int, report *Report) bool {
	digest, reporterCount := report.Successor.Roster.GetDigest(), 0
	c.peers[from].successor = digest
	for index := range c.peers {
		if c.peers[index].successor == digest {
			reporterCount++
		}
	}
	return c.report != nil && c.report.Successor.Roster.GetDigest() == digest ||
		reporterCount > c.Roster.GetFaultBound() || c.provesStayingHosts(report)
}
