package sim

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// placeholderLottery stands for the verifiable random function. Unless isFair, the members win
// in turn from member 0 on, which lets a test predict the relay and the adversary win f times in a row.
type placeholderLottery struct {
	self, memberCount int
	isFair            bool
}

func (l placeholderLottery) computeTicket(term uint64, member int) *wire.Ticket {
	ticket, memberCount := &wire.Ticket{Member: member}, uint64(l.memberCount)
	binary.BigEndian.PutUint64(ticket.Output[:], (uint64(member)+memberCount-term%wire.FirstTermSpacing%memberCount)%memberCount)
	if l.isFair {
		ticket.Output = evidence.Digest(sha256.Sum256(binary.BigEndian.AppendUint64(ticket.Output[:], term)))
	}
	return ticket
}

// DrawTicket returns this member's ticket.
func (l placeholderLottery) DrawTicket(term uint64) *wire.Ticket {
	return l.computeTicket(term, l.self)
}

// VerifyTicket accepts what DrawTicket returns to the ticket's member.
func (l placeholderLottery) VerifyTicket(term uint64, ticket *wire.Ticket) bool {
	return *ticket == *l.computeTicket(term, ticket.Member)
}

// listMembers returns the members in the order in which they win an unfair lottery.
func listMembers(roster *evidence.Roster) []int {
	members := make([]int, roster.GetMemberCount())
	for member := range members {
		members[member] = member
	}
	return members
}
