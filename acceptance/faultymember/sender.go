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
	// links are the signed links above head, which is the delivered one.
	head  evidence.Head
	links []*evidence.Link
}

func (s *sender) runIncarnations() {
	for range time.Tick(replyTimeout) {
		s.node = s.service.GetNode()
		s.updateHead()
		now, hasTime := s.node.GetTimekeeper().GetInterval()
		if !hasTime {
			continue
		}
		// An opening entry that omits locked links must not get a certificate.
		if signed := s.links; drawChance(4) {
			if s.links = s.links[:rand.IntN(len(s.links)+1)]; !s.openIncarnation(now) {
				s.links = signed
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
	if index := slices.IndexFunc(s.links, func(link *evidence.Link) bool { return link.Extends(s.head) }); index >= 0 {
		s.links = s.links[index:]
	} else {
		s.links = nil
	}
}

func (s *sender) getTip() evidence.Head { return chain.ComputeHead(s.head, s.links) }

// openIncarnation numbers incarnations by the time in milliseconds, which exceeds those of earlier processes.
func (s *sender) openIncarnation(now evidence.Interval) bool {
	header := evidence.Header{Sender: s.node.GetSelf(), Incarnation: uint64(now.Earliest / 1e6)}
	return s.appendLink(&evidence.Opening{Header: header, Predecessor: s.getTip().Position})
}

func (s *sender) sendBatches() bool {
	s.updateHead()
	switch batch := s.buildBatch(); {
	case drawChance(100):
		return s.appendLink(batch, batch) // It gets two echo certificates.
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
		Height: tip.Height + 1, Predecessor: tip.Digest,
		Stamp: evidence.Stamp{Earliest: now.Earliest.Add(-time.Second), Latest: now.Latest.Add(rand.N(time.Second))},
	}
}

// appendLink tries to deliver each of subjects after the tip, and continues with the last that has a link. All
// but the last are sent to a subset of the peers, so that the others and the faulty members can vote for the next.
func (s *sender) appendLink(subjects ...evidence.Entry) bool {
	roster, ancestors := s.node.GetRoster(), s.links
	peers := listPeers(s.node)
	voterLists := slices.Repeat([][]int{peers[:1+rand.IntN(len(peers))]}, len(subjects)-1)
	voterLists = append(voterLists, peers)
	for index, subject := range subjects {
		roster.SignEntry(subject, s.node.GetSigner())
		voters := voterLists[index]
		echo := s.collectCertificate(voters, ancestors, []evidence.Entry{subject})
		if echo == nil {
			continue
		}
		if link, err := roster.NewLink(roster.DeriveReady(subject), subject, echo); err == nil {
			s.links = append(slices.Clone(ancestors), link)
			s.finishChain(voters, s.links)
		}
	}
	return len(s.links) > len(ancestors)
}

// finishChain collects the ready and the confirmation certificate of the last of links, and stops early if it withholds one.
func (s *sender) finishChain(voters []int, links []*evidence.Link) {
	ready := chain.GetTip(links)
	certificate := s.collectCertificate(voters, links, []evidence.Entry{ready})
	if certificate == nil || !s.showCertificate(voters, links, certificate) {
		return
	}
	confirmation := wire.Confirmation{Sender: ready.Sender, Ready: ready.Digest}
	if certificate = s.collectCertificate(voters, nil, nil, confirmation); certificate != nil {
		s.showCertificate(voters, links, certificate)
	}
}

// showCertificate reports whether it has sent certificate to all of peers. Otherwise it sends it to one, at
// once or after a delay. A closing shortens the delay.
func (s *sender) showCertificate(peers []int, links []*evidence.Link, certificate *evidence.Certificate) bool {
	deliveries := chain.WrapLinks(links)
	deliveries[len(links)-1].Certificate = certificate
	data := wire.Append(nil, &wire.Supply{Purpose: wire.PurposePush, Deliveries: deliveries})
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

// collectCertificate returns a certificate of the one entry or confirmation, with every accepting vote of voters, or nil.
func (s *sender) collectCertificate(
	voters []int, links []*evidence.Link, entries []evidence.Entry, confirmations ...wire.Confirmation,
) *evidence.Certificate {
	roster := s.node.GetRoster()
	now, _ := s.node.GetTimekeeper().GetInterval()
	block := wire.NewBlock(roster, s.node.GetSelf(), now.Earliest.Add(wire.ComputeVotingTime(roster)), entries, confirmations...)
	block.Links = chain.WrapLinks(links)
	votes := collectValues[evidence.Vote](&s.votes, block.Digest, len(voters), func() { s.sendData(wire.Append(nil, block), voters...) })
	votes = slices.DeleteFunc(append(votes, signVote(s.node, block.Digest)), func(vote evidence.Vote) bool { return !vote.Accepts(0) })
	if len(votes) < roster.GetQuorumSize() {
		return nil
	}
	slices.SortFunc(votes, func(a, b evidence.Vote) int { return a.Voter - b.Voter })
	return roster.NewCertificate(block.Header, votes)
}
