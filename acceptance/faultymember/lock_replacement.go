package main

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// replacementInterval is below the time for which a lock is young, and below the pause after a replacement.
	replacementInterval = 25 * time.Millisecond
	maxHiddenCount      = 1200
)

// replaceLocks collects hidden echo certificates of many stamps of one entry, and reveals one after another. With "root" it leaves
// the relay on the first, which is then outranked. With "child" it replaces only the relay's lock, above one that all peers hold.
func (s *sender) replaceLocks(target string) {
	for range time.Tick(replyTimeout) {
		s.node = s.service.GetNode()
		if s.updateHead(); !s.node.GetHealth().Live {
			continue
		}
		relay := []int{int(s.lastRelay.Load())}
		others := slices.DeleteFunc(listPeers(s.node), func(peer int) bool { return peer == relay[0] })
		root := s.signOpening(s.head)
		if target == "root" {
			hidden := s.collectHiddenChains(listPeers(s.node), nil, root, func() bool { return true })
			s.revealChains(relay, hidden[:min(1, len(hidden))])
			s.revealChains(others, hidden)
		} else if parents, isEchoed := s.collectChain(others, nil, root); isEchoed {
			// The relay's later echo of a rival keeps it from confirming the parent without another echo.
			s.revealChains(relay, s.collectHiddenChains(others, parents, s.signOpening(parents[0].GetHead()), func() bool {
				block := s.buildBlock(s.head, root)
				votes := collectValues[evidence.Vote](&s.votes, block.Digest, 1, func() { s.sendData(wire.Append(nil, block), relay...) })
				return len(votes) == 1 && votes[0].Accepts(0)
			}))
		}
	}
}

func (s *sender) signOpening(head evidence.Head) *evidence.Opening {
	header := evidence.Header{Sender: s.node.GetSelf(), Incarnation: head.Incarnation + 1}
	opening := &evidence.Opening{Header: header, Predecessor: head.Position}
	s.node.GetRoster().SignEntry(opening, s.node.GetSigner())
	return opening
}

// buildBlock returns a block with a fresh link of opening, which continues from head.
func (s *sender) buildBlock(head evidence.Head, opening *evidence.Opening) *wire.Block {
	now, _ := s.node.GetTimekeeper().GetInterval()
	link, _ := s.node.GetRoster().BuildLink(head, opening, max(1, now.Earliest)) // An opening entry has no limit of time.
	block := wire.NewBlock(s.node.GetRoster(), s.node.GetSelf(), link.Ready.Time, wire.Items{Proposed: []*evidence.Link{link}})
	return block.SignSelfProposal(s.node.GetRoster(), s.node.GetSigner())
}

// collectChain returns parents and a fresh link of opening with its echo certificate.
func (s *sender) collectChain(voters []int, parents []evidence.Delivery, opening *evidence.Opening) (_ []evidence.Delivery, isEchoed bool) {
	block := s.buildBlock(evidence.Head{Position: opening.Predecessor}, opening)
	lock := evidence.Delivery{Link: block.Proposed[0], Certificate: s.collectCertificate(voters, block.Round, block.Items, parents)}
	return append(slices.Clone(parents), lock), s.node.GetRoster().IsEchoed(lock)
}

// collectHiddenChains returns conflicting chains in ascending order of their rounds, while isUsable holds after each.
func (s *sender) collectHiddenChains(
	voters []int, parents []evidence.Delivery, opening *evidence.Opening, isUsable func() bool,
) (hidden [][]evidence.Delivery) {
	for range maxHiddenCount {
		locks, isEchoed := s.collectChain(voters, parents, opening)
		if !isUsable() {
			break
		} else if isEchoed {
			hidden = append(hidden, locks)
		}
	}
	return hidden
}

// revealChains attaches each chain to a block, which also takes the relay's privilege. It ends with the next delivery.
func (s *sender) revealChains(peers []int, hidden [][]evidence.Delivery) {
	for _, locks := range hidden {
		if s.node.GetHistory().GetLastPart().Store.GetHeads()[s.node.GetSelf()] != s.head {
			return
		}
		block := s.buildBlock(s.head, locks[0].GetOpening())
		block.Locks = locks
		s.sendData(wire.Append(nil, block), peers...)
		time.Sleep(replacementInterval)
	}
}
