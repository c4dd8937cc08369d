package epoch

import (
	"errors"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Statement is a member's signature in favor of a self-successor: a LossStatement, or one of BuildUpgradeMessage.
type Statement struct {
	Member    int
	Signature evidence.Signature
}

// appendStatement appends: member u16 | signature [64].
func appendStatement(buffer []byte, statement Statement) []byte {
	return append(evidence.AppendMember(buffer, statement.Member), statement.Signature[:]...)
}

func readStatement(roster *evidence.Roster, reader *codec.Reader) Statement {
	statement := Statement{Member: roster.ReadMember(reader)}
	reader.ReadInto(statement.Signature[:])
	return statement
}

// BuildCheck returns the check that s signs message.
func (s Statement) BuildCheck(message []byte) evidence.SignatureCheck {
	return evidence.SignatureCheck{Member: s.Member, Message: message, Signature: s.Signature}
}

// LossStatement is a member's signature that fewer than n-q+1 members have all their votes of the epoch.
// f+1 of them include an honest one, and seal every member. They cause a recovery only while their signers repeat them.
type LossStatement Statement

// Append appends: kind u8 | statement.
func (s *LossStatement) Append(buffer []byte) []byte {
	return appendStatement(append(buffer, kindLossStatement), Statement(*s))
}

func (s *LossStatement) buildCheck(roster *evidence.Roster) evidence.SignatureCheck {
	return Statement(*s).BuildCheck(roster.AppendPrefix(nil, evidence.TagLossStatement))
}

// BuildUpgradeMessage returns what a member signs if its operator has staged a program of protocol:
// prefix with TagUpgradeStatement | protocol u64.
func BuildUpgradeMessage(roster *evidence.Roster, protocol uint64) []byte {
	return codec.AppendUint64(roster.AppendPrefix(nil, evidence.TagUpgradeStatement), protocol)
}

// ComputeUpgradeThreshold returns the number of statements that seal every member for a later protocol: a quorum and half of
// the other members. The upgraded group then keeps a margin, and no single member can block the upgrade.
func ComputeUpgradeThreshold(roster *evidence.Roster) int {
	return (roster.GetQuorumSize() + roster.GetMemberCount()) / 2
}

// verifyStatements requires those that authorize the successor of report. It needs none
// if identity keys have signed it, if a quorum has prepared it, or if it only ends a three-phase epoch.
func verifyStatements(roster *evidence.Roster, report *Report) error {
	statements, successor := report.Statements, report.Successor.Roster
	expectedCount, kind, message := 0, "loss", roster.AppendPrefix(nil, evidence.TagLossStatement)
	switch {
	case !successor.IsSelfSuccessor || report.Certificate != nil:
	case report.Successor.ChangesProtocol():
		expectedCount, kind, message = ComputeUpgradeThreshold(roster), "upgrade", BuildUpgradeMessage(roster, successor.Protocol)
	case roster.IsTwoPhase() || len(statements) > 0 || len(successor.Losses) > 0:
		expectedCount = roster.GetFaultBound() + 1
	}
	if len(statements) != expectedCount {
		return fmt.Errorf("report has %d %s statements, expected %d", len(statements), kind, expectedCount)
	}
	var checks []evidence.SignatureCheck
	for index, statement := range statements {
		if index > 0 && statement.Member <= statements[index-1].Member {
			return errors.New("statements are not in strictly ascending order of member")
		}
		checks = append(checks, statement.BuildCheck(message))
	}
	if !roster.VerifySignatures(checks) {
		return fmt.Errorf("statement: %w", evidence.ErrInvalidSignature)
	}
	return nil
}
