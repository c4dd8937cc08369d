package main

import (
	"math/rand/v2"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/node"
)

// decodeProposal returns nil unless data is a valid proposal in n's epoch.
func decodeProposal(n *node.Node, data []byte) *epoch.Proposal {
	message, _ := epoch.NewDecoder(n.GetHistory().GetLastPart().File).Decode(0, data)
	proposal, _ := message.(*epoch.Proposal)
	return proposal
}

// truncateProposal returns data, or if that is a proposal, one that omits all links of a random sender.
func (m *member) truncateProposal(n *node.Node, data []byte) []byte {
	proposal := decodeProposal(n, data)
	if proposal == nil {
		return data
	}
	proposal.Certificate, proposal.Terms.Heads = nil, slices.Clone(proposal.Terms.Heads)
	proposal.Terms.Heads[rand.IntN(len(proposal.Terms.Heads))] = evidence.Position{}
	data = proposal.Append(nil)
	m.voteForProposal(n, data)
	return data
}

// voteForProposal sends a prepare vote to all peers and a commit vote to some, if data is a proposal.
func (m *member) voteForProposal(n *node.Node, data []byte) {
	proposal := decodeProposal(n, data)
	if proposal == nil {
		return
	}
	roster, peers := n.GetRoster(), listPeers(n)
	sendVote := func(phase epoch.Phase, block evidence.BlockHeader, peers []int) {
		digest := roster.ComputeBlockDigest(&block)
		vote := &epoch.Vote{Phase: phase, Ballot: proposal.Ballot, BlockDigest: digest, Vote: signVote(n, digest)}
		m.sendData(vote.Append(nil), peers...)
	}
	prepareDigest := roster.ComputeClosingDigest(evidence.TagClosingPrepare, proposal.Terms)
	sendVote(epoch.PhasePrepare, evidence.BlockHeader{Expiry: proposal.Ballot, Entries: []evidence.Digest{prepareDigest}}, peers)
	sendVote(epoch.PhaseCommit, roster.BuildClosingBlock(proposal.Terms, proposal.Ballot), peers[:rand.IntN(len(peers))])
}
