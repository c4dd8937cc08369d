package epoch

import (
	"errors"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// LossStatement is a member's signature that fewer than n-q+1 members have all their votes of the epoch.
// f+1 of them include an honest one, and seal every member for a recovery.
type LossStatement struct {
	Member    int
	Signature evidence.Signature
}

// Append appends: kind u8 | loss statement.
func (s *LossStatement) Append(buffer []byte) []byte {
	return appendLossStatement(append(buffer, kindLossStatement), *s)
}

// appendLossStatement appends: member u16 | signature [64].
func appendLossStatement(buffer []byte, statement LossStatement) []byte {
	return append(evidence.AppendMember(buffer, statement.Member), statement.Signature[:]...)
}

func readLossStatement(roster *evidence.Roster, reader *codec.Reader) LossStatement {
	statement := LossStatement{Member: roster.ReadMember(reader)}
	reader.ReadInto(statement.Signature[:])
	return statement
}

// buildCheck has the signed message, which is the prefix with TagLossStatement.
func (s *LossStatement) buildCheck(roster *evidence.Roster) evidence.SignatureCheck {
	return evidence.SignatureCheck{Member: s.Member, Message: roster.AppendPrefix(nil, evidence.TagLossStatement), Signature: s.Signature}
}

// verifyLossStatements requires those of f+1 members for a self-successor, unless a quorum has prepared it, or it is only an upgrade.
func verifyLossStatements(roster *evidence.Roster, report *Report) error {
	statements, expectedCount := report.LossStatements, 0
	successor := report.Successor.Roster
	isUpgrade := !roster.IsTwoPhase() && report.getReason() == ReasonUpgrade && len(successor.Losses) == 0
	if successor.IsSelfSuccessor && report.Certificate == nil && !isUpgrade {
		expectedCount = roster.GetFaultBound() + 1
	}
	if len(statements) != expectedCount {
		return fmt.Errorf("report has %d loss statements, expected %d", len(statements), expectedCount)
	}
	var checks []evidence.SignatureCheck
	for index, statement := range statements {
		if index > 0 && statement.Member <= statements[index-1].Member {
			return errors.New("loss statements are not in strictly ascending order of member")
		}
		checks = append(checks, statement.buildCheck(roster))
	}
	if !roster.VerifySignatures(checks) {
		return fmt.Errorf("loss statement: %w", evidence.ErrInvalidSignature)
	}
	return nil
}
