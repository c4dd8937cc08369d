package election

import "github.com/hillcrest-clearing/quorate/internal/wire"

// maxTermDistance bounds the tickets that a faulty member can save for IsCandidate.
const maxTermDistance = 16

// IsCandidate follows each message of member, which is of kind. It reports whether other members may follow member as the relay,
// because it has shown a low ticket for the current or the next term. A faulty member with a lower one can split the group until
// all have proof of its equivocation. A ticket for another term counts once, since the blocks of the terms that this member has
// missed during a pause or a partition arrive in any order. It verifies at most one invalid ticket of member in each term.
func (e *Election) IsCandidate(member int, kind wire.Kind) bool {
	t := &e.terms
	isOpen := func(term uint64) bool { return term != 0 && term-t.current <= 1 }
	statement, term := &t.statements[member], &t.candidateTerms[member]
	// The verification of all open tickets would delay a change of relay. Large blocks can be dropped before this call.
	if kind != wire.KindBlock && (kind != wire.KindTerm || isOpen(statement.Number)) || t.isExposed(member) {
		return false
	}
	if isOpen(*term) {
		return kind == wire.KindBlock
	}
	isNear := max(statement.Number, t.current)-min(statement.Number, t.current) <= maxTermDistance
	if statement.Number <= *term || !isNear || getOwner(statement.Ticket) != member || !t.mayWin(statement.Ticket) || t.hasForged[member] {
		return false
	}
	if t.hasForged[member] = !t.lottery.VerifyTicket(statement.Number, statement.Ticket); !t.hasForged[member] {
		*term = statement.Number
	}
	return !t.hasForged[member]
}
