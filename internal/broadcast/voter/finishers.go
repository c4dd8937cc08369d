package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A finisher that is rejected because a lock is young tries again only after a backoff. Its sender could replace the lock and
// restore it in between, so that the finisher never meets a rival, and keeps its link in complete answers without end.
// The voter therefore pushes the next rival to it.

// rejectedFinisher is a member without a privilege that has asked for an echo of the young lock at height.
type rejectedFinisher struct {
	member int
	height uint64
}

// replacement is the least height at which a certificate has replaced the locks of stream.
type replacement struct {
	stream *stream
	height uint64
}

// recordRejectedFinisher keeps one entry for each member.
func (s *stream) recordRejectedFinisher(added rejectedFinisher) {
	isSameMember := func(known rejectedFinisher) bool { return known.member == added.member }
	s.rejectedFinishers = append(slices.DeleteFunc(s.rejectedFinishers, isSameMember), added)
}

// pushReplacements sends the new locks to each rejected finisher whose link they have replaced, within finisherRates.
func (v *Voter) pushReplacements() {
	member := v.state.member
	for _, replaced := range v.state.replacements {
		stream := replaced.stream
		stream.rejectedFinishers = slices.DeleteFunc(stream.rejectedFinishers, func(finisher rejectedFinisher) bool {
			if finisher.height < replaced.height {
				return false
			}
			index := stream.findHeight(replaced.height)
			if index >= 0 && v.finisherRates.GetDebt(member.Now.Counter, finisher.member) == 0 {
				locks := slices.Clone(stream.locks[:stream.countRankingLocks(index)])
				v.chargeFinisher(finisher.member, locks)
				member.Send(finisher.member, &wire.Supply{Purpose: wire.PurposePush, Locks: locks})
			}
			return true
		})
	}
	v.state.replacements = v.state.replacements[:0]
}
