package main

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxWithholdingTime exceeds a rejoin, so that a certificate can outlast the disks of its voters.
const maxWithholdingTime = 8 * time.Second

// sender relays its own entries. It signs conflicting ones, and shows their certificates late, to a few peers, or never.
type sender struct {
	*member
	node *node.Node
	// locks are the echoed links above head, which is the delivered one.
	head  evidence.Head
	locks []evidence.Delivery
}

func (s *sender) runIncarnations() {
	for range time.Tick(replyTimeout) {
		s.node = s.service.GetNode()
		s.updateHead()
		now, hasTime := s.node.GetTimekeeper().GetInterval()
		if !hasTime {
			continue
		}
		// An opening entry that omits a confirmed link must not get a certificate.
		if echoed := s.locks; drawChance(4) {
			if s.locks = s.locks[:rand.IntN(len(s.locks)+1)]; !s.openIncarnation(now) {
				s.locks = echoed
				continue
			}
		} else if !s.openIncarnation(now) {
			continue
		}
		for !drawChance(20) && s.sendBatches() {
			time.Sleep(rand.N(50 * time.Millisecond))
		}
	}
}

// updateHead reads the delivered head, and keeps the links that continue it.
func (s *sender) updateHead() {
	s.head = s.node.GetHistory().GetLastPart().Store.GetHeads()[s.node.GetSelf()]
	if index := slices.IndexFunc(s.locks, func(lock evidence.Delivery) bool { return lock.Extends(s.head) }); index >= 0 {
		s.locks = s.locks[index:]
	} else {
		s.locks = nil
	}
}

func (s *sender) getTip() evidence.Head { return chain.ComputeHead(s.head, chain.UnwrapLinks(s.locks)) }

// openIncarnation numbers incarnations by the time in milliseconds, which exceeds those of earlier processes.
func (s *sender) openIncarnation(now evidence.Interval) bool {
	header := evidence.Header{Sender: s.node.GetSelf(), Incarnation: uint64(now.Earliest / 1e6)}
	return s.appendLink(&evidence.Opening{Header: header, Predecessor: s.getTip().Position})
}

func (s *sender) sendBatches() bool {
	s.updateHead()
	switch batch := s.buildBatch(); {
	case drawChance(20):
		return s.appendLink(batch, batch) // It gets two stamps.
	case drawChance(10):
		return s.appendLink(batch, s.buildBatch())
	default:
		return s.appendLink(batch)
	}
}

// buildBatch returns a backdated batch, whose body starts with a time before its creation.
func (s *sender) buildBatch() *evidence.Batch {
	now, _ := s.node.GetTimekeeper().GetInterval()
	bulletin := evidence.Bulletin{Accepted: now.Earliest.Add(-rand.N(31 * time.Second))}
	bulletin.Body = fmt.Appendf(nil, "%d faulty %s", int64(now.Earliest), cryptorand.Text())
	payload, tip := evidence.AppendBulletin(nil, &bulletin), s.getTip()
	summary, _ := evidence.SummarizePayload(payload) // The bulletin is valid.
	return &evidence.Batch{
		Header:  evidence.Header{Sender: s.node.GetSelf(), Incarnation: tip.Incarnation},
		Opening: tip.Opening, FirstSequence: tip.LastSequence + 1, PayloadSummary: summary, Payload: payload,
	}
}

// appendLink tries to deliver each of subjects after the tip, and continues with the last that has a link. All
// but the last are sent to a subset of the peers, so that the others and the faulty members can vote for the next.
func (s *sender) appendLink(subjects ...evidence.Entry) bool {
	roster, tip, ancestors := s.node.GetRoster(), s.getTip(), s.locks
	peers := listPeers(s.node)
	voterLists := slices.Repeat([][]int{peers[:1+rand.IntN(len(peers))]}, len(subjects)-1)
	voterLists = append(voterLists, peers)
	for index, subject := range subjects {
		roster.SignEntry(subject, s.node.GetSigner())
		link, err := roster.BuildLink(tip, subject, s.drawRound())
		if err != nil {
			continue // The batch is too old for any link.
		}
		voters, items := voterLists[index], wire.Items{Proposed: []*evidence.Link{link}}
		lock := evidence.Delivery{Link: link, Certificate: s.collectCertificate(voters, link.Ready.Time, items, ancestors)}
		if roster.IsEchoed(lock) {
			s.locks = append(slices.Clone(ancestors), lock)
			s.finishChain(voters, s.locks)
		}
	}
	return len(s.locks) > len(ancestors)
}

// drawRound returns a time that is mostly just ahead, and sometimes so old that the stamp ends before the batch exists.
func (s *sender) drawRound() evidence.Time {
	now, _ := s.node.GetTimekeeper().GetInterval()
	if drawChance(20) {
		return now.Earliest.Add(-rand.N(time.Second))
	}
	return now.Latest.Add(rand.N(replyTimeout/4) >> rand.IntN(4))
}

// finishChain shows the echo certificate of the last of locks and collects its confirmation certificate, unless it withholds the first.
func (s *sender) finishChain(voters []int, locks []evidence.Delivery) {
	if !s.showSupply(voters, &wire.Supply{Locks: locks}) {
		return
	}
	roster, tip := s.node.GetRoster(), locks[len(locks)-1]
	confirmation := wire.Confirmation{Sender: tip.Ready.Sender, Ready: tip.Ready.Digest, Round: tip.Ready.Time}
	tip.Certificate = s.collectCertificate(voters, s.drawRound(), wire.Items{Confirmations: []wire.Confirmation{confirmation}}, nil)
	if roster.IsConfirmed(tip) {
		deliveries := chain.WrapLinks(chain.UnwrapLinks(locks))
		deliveries[len(locks)-1] = tip
		s.showSupply(voters, &wire.Supply{Deliveries: deliveries})
	}
}

// showSupply reports whether it has pushed supply to all of peers. Otherwise it pushes it to one, at
// once or after a delay. A closing shortens the delay.
func (s *sender) showSupply(peers []int, supply *wire.Supply) bool {
	data := wire.Append(nil, supply)
	if !drawChance(4) {
		s.sendData(data, peers...)
		return true
	}
	go func() {
		for end := time.Now().Add(rand.N(maxWithholdingTime) >> (8 * rand.IntN(2))); time.Now().Before(end) && !s.isClosing.Load(); {
			time.Sleep(rand.N(replyTimeout))
		}
		s.sendData(data, peers[0])
	}()
	return false
}

// collectCertificate returns a certificate of the one item, with every accepting vote of voters, or nil. The voters first take locks.
func (s *sender) collectCertificate(voters []int, round evidence.Time, items wire.Items, locks []evidence.Delivery) *evidence.Certificate {
	roster := s.node.GetRoster()
	block := wire.NewBlock(roster, s.node.GetSelf(), round, items).SignSelfProposal(roster, s.node.GetSigner())
	block.Locks = locks
	votes := collectValues[evidence.Vote](&s.votes, block.Digest, len(voters), func() { s.sendData(wire.Append(nil, block), voters...) })
	votes = slices.DeleteFunc(append(votes, signVote(s.node, block.Digest)), func(vote evidence.Vote) bool { return !vote.Accepts(0) })
	if len(votes) < roster.GetQuorumSize() {
		return nil
	}
	slices.SortFunc(votes, func(a, b evidence.Vote) int { return a.Voter - b.Voter })
	return roster.NewCertificate(block.Header, votes)
}
