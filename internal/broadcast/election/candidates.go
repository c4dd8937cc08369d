package election

// IsCandidate reports whether other members may follow member as the relay, because it has shown a low ticket for the current
// or the next term. A faulty member with a lower one can split the group until all have proof of its equivocation.
// It verifies at most one invalid ticket of member in each term.
func (e *Election) IsCandidate(member int) bool {
	t := &e.terms
	isOpen := func(term uint64) bool { return term != 0 && term-t.current <= 1 }
	statement, term := &t.statements[member], &t.candidateTerms[member]
	if ticket := statement.Ticket; !isOpen(*term) && isOpen(statement.Number) && getOwner(ticket) == member &&
		t.mayWin(ticket) && !t.hasForged[member] {
		if t.hasForged[member] = !t.lottery.VerifyTicket(statement.Number, ticket); !t.hasForged[member] {
			*term = statement.Number
		}
	}
	return isOpen(*term) && !t.isExposed(member)
}
