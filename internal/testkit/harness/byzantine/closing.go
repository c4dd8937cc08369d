package byzantine

import (
	"crypto/rand"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// filterClosing returns a filter that passes the valid messages of the closing to passes. isSent is true for the node's own.
func filterClosing(m *member, isSent bool, passes func(peer int, message epoch.Message) bool) filter {
	decoder := epoch.NewDecoder(m.settings.RosterFile.FindEpoch(m.roster.Epoch))
	return func(peer int, data []byte) bool {
		if !epoch.IsOwnKind(wire.Kind(data[0])) {
			return true
		}
		author := peer
		if isSent {
			author = m.self
		}
		message, err := decoder.Decode(author, data)
		return err != nil || passes(peer, message)
	}
}

func filterSentClosing(m *member, passes func(peer int, message epoch.Message) bool) {
	m.outgoing = append(m.outgoing, filterClosing(m, true, passes))
}

func observeClosing(m *member, observe func(peer int, message epoch.Message)) {
	m.incoming = append(m.incoming, filterClosing(m, false, func(peer int, message epoch.Message) bool {
		observe(peer, message)
		return true
	}))
}

// ignoreClosing keeps the node from sealing, so it goes on voting and relaying in the old epoch.
func ignoreClosing(m *member) {
	m.incoming = append(m.incoming, func(_ int, data []byte) bool { return !epoch.IsOwnKind(wire.Kind(data[0])) })
}

// withholdProposals competes in each draw, and neither proposes nor votes. At every second
// position only the victims get the ticket, so that the honest members wait for different proposers.
func withholdProposals(m *member) {
	filterSentClosing(m, func(peer int, message epoch.Message) bool {
		_, isStatus := message.(*epoch.Status)
		return isStatus && (m.position%2 == 0 || slices.Contains(m.victims, peer))
	})
}

// sendFalseSeals claims huge or no heads and a prepare certificate that it never shows, and hides its seal from a rejoin.
func sendFalseSeals(m *member) {
	filterSentClosing(m, func(peer int, message epoch.Message) bool {
		switch message := message.(type) {
		case *epoch.Status:
			message.PreparedBallot = message.Ballot
			message.Heights = slices.Repeat([]uint64{[]uint64{evidence.MaxSequence, 0}[peer%2]}, m.roster.GetMemberCount())
			m.transmit(peer, message.Append(nil))
		case *epoch.Answer:
			m.transmit(peer, message.Content)
		case *epoch.Proposal:
			return true
		}
		return false
	})
}

// proposeFalseHeads proposes heads that omit the epoch's bulletins, or that no link has. All faulty members vote for them.
func proposeFalseHeads(m *member) {
	var last lastValue[[]byte]
	filterSentClosing(m, func(peer int, message epoch.Message) bool {
		proposal := message.(*epoch.Proposal) // sendFalseSeals passes nothing else.
		m.transmit(peer, last.getOrCreate(proposal.Ballot, func() []byte {
			proposal.Certificate = nil
			for sender, sequence := range m.settings.RosterFile.FindEpoch(m.roster.Epoch).ComputeStartSequences() {
				if head := &proposal.Terms.Heads[sender]; m.position%2 == 0 {
					*head = evidence.Position{LastSequence: sequence}
				} else if head.Height++; sender == m.self {
					rand.Read(head.Digest[:])
				}
			}
			m.voteInBallot(proposal, m.honest, m.honest)
			return proposal.Append(nil)
		}))
		return false
	})
	observeClosing(m, func(peer int, message epoch.Message) {
		if proposal, isProposal := message.(*epoch.Proposal); isProposal && !slices.Contains(m.honest, peer) {
			m.voteInBallot(proposal, m.honest, m.honest)
		}
	})
}

// splitClosing lets only a bare quorum lock a proposal, and only one honest member decide it. As the
// proposer, it gives the victims other terms: with the rival successor if there is one, and otherwise with an invented head.
func splitClosing(m *member) {
	var (
		successors sync.Map
		last       lastValue[[2][]byte]
	)
	others := m.honest[:len(m.honest)-len(m.victims)]
	castVotes := func(proposal *epoch.Proposal, isForVictims bool) {
		if isForVictims {
			m.voteInBallot(proposal, m.victims, m.victims)
		} else {
			m.voteInBallot(proposal, others, others[:1])
		}
	}
	filterSentClosing(m, func(peer int, message epoch.Message) bool {
		proposal, isProposal := message.(*epoch.Proposal)
		if !isProposal {
			_, isVote := message.(*epoch.Vote)
			return !isVote
		}
		encoded := last.getOrCreate(proposal.Ballot, func() [2][]byte {
			conflict := buildConflict(proposal, &successors)
			castVotes(proposal, false)
			castVotes(conflict, true)
			return [2][]byte{proposal.Append(nil), conflict.Append(nil)}
		})
		if !slices.Contains(m.victims, peer) {
			m.transmit(peer, encoded[0])
		}
		if !slices.Contains(others, peer) {
			m.transmit(peer, encoded[1])
		}
		return false
	})
	// A faulty proposer's second proposal in a ballot is that of the victims.
	lastBallots := make([]evidence.Time, m.roster.GetMemberCount())
	observeClosing(m, func(peer int, message epoch.Message) {
		switch message := message.(type) {
		case *epoch.Report:
			successors.LoadOrStore(message.Successor.Roster.GetDigest(), message)
		case *epoch.Proposal:
			castVotes(message, lastBallots[peer] == message.Ballot)
			lastBallots[peer] = message.Ballot
		}
	})
}

func buildConflict(proposal *epoch.Proposal, successors *sync.Map) *epoch.Proposal {
	terms := &evidence.ClosingTerms{Successor: proposal.Terms.Successor, Heads: slices.Clone(proposal.Terms.Heads)}
	terms.Pins = proposal.Terms.Pins
	conflict := &epoch.Proposal{Ballot: proposal.Ballot, Report: proposal.Report}
	conflict.Terms, conflict.Certificate = terms, nil
	for digest, stored := range successors.Range {
		if digest != terms.Successor {
			rival := stored.(*epoch.Report)
			terms.Successor, conflict.Successor, conflict.KeyStatements = digest.(evidence.Digest), rival.Successor, rival.KeyStatements
			return conflict
		}
	}
	terms.Heads[0].Height++
	return conflict
}

// voteInBallot sends a prepare vote for proposal to preparePeers, and a commit vote to commitPeers.
func (m *member) voteInBallot(proposal *epoch.Proposal, preparePeers, commitPeers []int) {
	sendVote := func(phase epoch.Phase, block evidence.BlockHeader, peers []int) {
		start := proposal.Ballot.Add(-m.roster.Limits.BlockLifetime)
		vote := &epoch.Vote{
			Phase: phase, Ballot: proposal.Ballot, BlockDigest: m.roster.ComputeBlockDigest(&block),
			Vote: evidence.Vote{Voter: m.self, Interval: evidence.Interval{Earliest: start, Latest: start}},
		}
		m.roster.SignVote(vote.BlockDigest, &vote.Vote, m.key)
		m.sendBytes(vote.Append(nil), peers...)
	}
	sendVote(epoch.PhasePrepare, epoch.BuildPrepareBlock(m.roster, proposal.Terms, proposal.Ballot), preparePeers)
	sendVote(epoch.PhaseCommit, m.roster.BuildClosingBlock(proposal.Terms, proposal.Ballot), commitPeers)
}

// lastValue holds the value of the last ballot or round. It is safe for concurrent use.
type lastValue[T any] struct {
	mutex  sync.Mutex
	ballot evidence.Time
	value  T
}

func (l *lastValue[T]) getOrCreate(ballot evidence.Time, create func() T) T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ballot != ballot {
		l.ballot, l.value = ballot, create()
	}
	return l.value
}

func (l *lastValue[T]) getValue() T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.value
}
