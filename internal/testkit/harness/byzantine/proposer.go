package byzantine

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// voteTimeout bounds the wait for the votes on a block, from its round on.
	voteTimeout = 500 * time.Millisecond
	// extraVoteTimeout bounds the wait for further votes once a quorum has voted, but has not accepted every item.
	extraVoteTimeout = 20 * time.Millisecond
)

// getNode returns nil unless the node runs in the member's epoch.
func (m *member) getNode() *node.Node {
	if service := m.service.Load(); service != nil && service.GetNode().GetRoster().GetDigest() == m.roster.GetDigest() {
		return service.GetNode()
	}
	return nil
}

// getInterval returns the node's trusted time, or the first instant of 1970 while it has none.
func (m *member) getInterval() evidence.Interval {
	if n := m.getNode(); n != nil {
		if now, hasTime := n.GetTimekeeper().GetInterval(); hasTime {
			return now
		}
	}
	return evidence.Interval{Earliest: 1, Latest: 1}
}

func (m *member) getTime() evidence.Time { return m.getInterval().Earliest }

// getHeads returns the delivered heads on the node's disk, by sender.
func (m *member) getHeads() []evidence.Head {
	if n := m.getNode(); n != nil {
		if heads := n.GetHistory().GetLastPart().Store.GetHeads(); len(heads) == m.roster.GetMemberCount() {
			return heads
		}
	}
	return make([]evidence.Head, m.roster.GetMemberCount())
}

func (m *member) getHead(sender int) evidence.Head { return m.getHeads()[sender] }

// pickRound returns a round whose stamp probably covers the arrival of its block. adjustLead follows each such block.
func (m *member) pickRound() evidence.Time {
	return m.getInterval().Latest.Add(time.Duration(m.roundLead.Load()))
}

// adjustLead moves the next rounds ahead if certificate has missed the stamp of link, and otherwise slightly back.
func (m *member) adjustLead(link *evidence.Link, certificate *evidence.Certificate) {
	lead := time.Duration(m.roundLead.Load())
	if m.roster.Certifies(certificate, link.Ready.Digest) && !m.isEchoed(link, certificate) {
		lead = 2*lead + m.roster.Limits.StampWindow
	}
	m.roundLead.Store(int64(min(lead-lead/16, voteTimeout)))
}

func (m *member) isEchoed(link *evidence.Link, certificate *evidence.Certificate) bool {
	return m.roster.IsEchoed(evidence.Delivery{Link: link, Certificate: certificate})
}

// buildChain returns the links that append subjects to head in round, up to the first whose stamp would be invalid.
func (m *member) buildChain(head evidence.Head, round evidence.Time, subjects ...evidence.Entry) (links []*evidence.Link) {
	for _, subject := range subjects {
		link, err := m.roster.BuildLink(head, subject, round)
		if err != nil {
			break
		}
		links, head = append(links, link), link.GetHead()
	}
	return links
}

// buildInvalidLink is for a subject that buildChain refuses. The result has only the fields that a block encodes.
func buildInvalidLink(head evidence.Head, round evidence.Time, subject evidence.Entry) *evidence.Link {
	return &evidence.Link{Ready: &evidence.Ready{Height: head.Height + 1, Predecessor: head.Digest, Time: round}, Subject: subject}
}

// buildBlock returns this member's block of items in round. The voters first take locks.
func (m *member) buildBlock(round evidence.Time, items wire.Items, locks ...evidence.Delivery) *wire.Block {
	block := wire.NewBlock(m.roster, m.self, round, items).SignSelfProposal(m.roster, m.key)
	block.Locks = locks
	return block
}

// sendBlock sends block to peers. waitForCertificate must follow once, and returns nil unless they and this member make a quorum.
func (m *member) sendBlock(peers []int, block *wire.Block) (waitForCertificate func() *evidence.Certificate) {
	if block.CountItems() == 0 {
		return func() *evidence.Certificate { return nil }
	}
	replies := make(chan evidence.Vote, 2*len(peers))
	m.tallies.Store(block.Digest, replies)
	m.sendMessage(block, peers...)
	return func() *evidence.Certificate {
		defer m.tallies.Delete(block.Digest)
		votes := m.collectVotes(block, replies, len(peers))
		if len(votes) < m.roster.GetQuorumSize() {
			return nil
		}
		return m.roster.NewCertificate(block.Header, votes)
	}
}

// collectVotes returns once a quorum accepts all items of block, or no further vote is expected.
func (m *member) collectVotes(block *wire.Block, replies <-chan evidence.Vote, peerCount int) []evidence.Vote {
	votes, acceptanceCount := []evidence.Vote{m.signVote(block.Digest, block.Round)}, 1
	timer := time.NewTimer(voteTimeout + min(max(0, time.Duration(block.Round-m.getTime())), m.roster.Limits.BlockLifetime))
	defer timer.Stop()
	for acceptanceCount < m.roster.GetQuorumSize() && len(votes) <= peerCount {
		select {
		case vote := <-replies:
			if slices.ContainsFunc(votes, func(other evidence.Vote) bool { return other.Voter == vote.Voter }) ||
				!slices.Contains(m.honest, vote.Voter) && !m.roster.VerifySignature(m.roster.BuildVoteCheck(block.Digest, &vote)) {
				continue
			}
			if votes = replaceVote(votes, vote); len(vote.Rejected) == 0 {
				acceptanceCount++
			}
			if len(votes) == m.roster.GetQuorumSize() {
				timer.Reset(extraVoteTimeout)
			}
		case <-timer.C:
			return votes
		}
	}
	return votes
}

// takeVote reports whether data is a vote on a block of sendBlock.
func (m *member) takeVote(peer int, data []byte) bool {
	const digestEnd = 1 + len(evidence.Digest{})
	if wire.Kind(data[0]) != wire.KindVote || len(data) < digestEnd {
		return false
	}
	replies, isOwn := m.tallies.Load(evidence.Digest(data[1:digestEnd]))
	if !isOwn {
		return false
	}
	if message, err := wire.Decode(m.roster, peer, data); err == nil {
		select {
		case replies.(chan evidence.Vote) <- message.(*wire.Vote).Vote:
		default:
		}
	}
	return true
}

// proposeChain sends links, which are fresh and may be empty, to peers. waitForLocks must follow once. It
// returns them with the echo certificate of the last, which no other member has yet, or nil.
func (m *member) proposeChain(peers []int, links []*evidence.Link, locks ...evidence.Delivery) (waitForLocks func() []evidence.Delivery) {
	if len(links) == 0 {
		return func() []evidence.Delivery { return nil }
	}
	tip := links[len(links)-1]
	waitForCertificate := m.sendBlock(peers, m.buildBlock(tip.Ready.Time, wire.Items{Proposed: links}, locks...))
	return func() []evidence.Delivery {
		certificate := waitForCertificate()
		if certificate == nil {
			return nil
		}
		if m.adjustLead(tip, certificate); !m.isEchoed(tip, certificate) {
			return nil
		}
		return attachCertificate(links, certificate)
	}
}

// echoSubjects is proposeChain and its wait, for the links that append subjects to head.
func (m *member) echoSubjects(peers []int, head evidence.Head, subjects ...evidence.Entry) []evidence.Delivery {
	return m.proposeChain(peers, m.buildChain(head, m.pickRound(), subjects...))()
}

// confirmChain shows locks, which may be nil, to peers. It returns their links with the confirmation certificate of the last, or nil.
func (m *member) confirmChain(peers []int, locks []evidence.Delivery) []evidence.Delivery {
	if locks == nil {
		return nil
	}
	tip := locks[len(locks)-1]
	items := wire.Items{Confirmations: []wire.Confirmation{m.buildConfirmation(tip)}}
	if tip.Certificate = m.sendBlock(peers, m.buildBlock(m.getTime(), items, locks...))(); !m.roster.IsConfirmed(tip) {
		return nil
	}
	return append(slices.Clone(locks[:len(locks)-1]), tip)
}

func (m *member) buildConfirmation(lock evidence.Delivery) wire.Confirmation {
	round := m.roster.ComputeRound(&lock.Certificate.BlockHeader)
	return wire.Confirmation{Sender: lock.Ready.Sender, Ready: lock.Ready.Digest, Round: round}
}

// deliverChain has peers confirm and deliver locks, as far as their votes allow.
func (m *member) deliverChain(peers []int, locks []evidence.Delivery) {
	if confirmed := m.confirmChain(peers, locks); confirmed != nil {
		m.pushChain(confirmed, peers...)
		m.pushChain(confirmed, m.self)
	}
}

// pushChain sends links, of which the last has a certificate of either phase, to peers. The member's own index stands for its node.
func (m *member) pushChain(links []evidence.Delivery, peers ...int) {
	supply := &wire.Supply{Purpose: wire.PurposePush, Locks: links}
	if m.roster.IsConfirmed(links[len(links)-1]) {
		supply.Deliveries, supply.Locks = links, nil
	}
	if slices.Equal(peers, []int{m.self}) {
		_ = m.handle(m.peers[0], wire.Append(nil, supply)) // It is valid.
	} else {
		m.sendMessage(supply, peers...)
	}
}

func attachCertificate(links []*evidence.Link, certificate *evidence.Certificate) (locks []evidence.Delivery) {
	for _, link := range links {
		locks = append(locks, evidence.Delivery{Link: link})
	}
	locks[len(locks)-1].Certificate = certificate
	return locks
}

// signVote returns this member's vote for all items of a block, at votedTime.
func (m *member) signVote(blockDigest evidence.Digest, votedTime evidence.Time) evidence.Vote {
	vote := evidence.Vote{Voter: m.self, Interval: evidence.Interval{Earliest: votedTime, Latest: votedTime}}
	m.roster.SignVote(blockDigest, &vote, m.key)
	return vote
}

// replaceVote returns a copy of votes, in order of voter, that has vote as the only one of its voter.
func replaceVote(votes []evidence.Vote, vote evidence.Vote) []evidence.Vote {
	votes = append(slices.DeleteFunc(slices.Clone(votes), func(other evidence.Vote) bool { return other.Voter == vote.Voter }), vote)
	slices.SortFunc(votes, func(a, b evidence.Vote) int { return a.Voter - b.Voter })
	return votes
}
