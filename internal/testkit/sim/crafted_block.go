package sim

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// craftedBlock is a block of one item that no Engine built, with the accepting votes received so far.
type craftedBlock struct {
	*wire.Block
	votes []evidence.Vote
	// handleQuorum is called once, when votes are a quorum.
	handleQuorum func(*craftedBlock)
}

// craftBlock returns a block of h that has the votes of all faulty members, who state false times.
func (h *host) craftBlock(round evidence.Time, items wire.Items, handleQuorum func(*craftedBlock)) *craftedBlock {
	block := &craftedBlock{Block: wire.NewBlock(h.roster, h.member, round, items), handleQuorum: handleQuorum}
	for member := range h.adversary.faultyMembers.iterateDifference(&indexSet{}) {
		block.votes = append(block.votes, h.adversary.buildFalseVote(member))
	}
	h.craftedBlocks[block.Digest] = block
	return block
}

func (h *host) receiveCraftedVote(message *wire.Vote) {
	block, vote := h.craftedBlocks[message.BlockDigest], message.Vote
	if block == nil || h.adversary.isStopped || !vote.Accepts(0) || vote.Signature != validSignature ||
		slices.ContainsFunc(block.votes, func(other evidence.Vote) bool { return other.Voter == vote.Voter }) {
		return
	}
	if block.votes = append(block.votes, vote); len(block.votes) == h.roster.GetQuorumSize() {
		block.handleQuorum(block)
	}
}

// drawCertificate returns a certificate from a random quorum of the votes of block, which must have one.
func (h *host) drawCertificate(block *craftedBlock) *evidence.Certificate {
	votes := slices.Clone(block.votes)
	h.random.Shuffle(len(votes), func(i, j int) { votes[i], votes[j] = votes[j], votes[i] })
	votes = votes[:h.roster.GetQuorumSize()]
	slices.SortFunc(votes, func(a, b evidence.Vote) int { return a.Voter - b.Voter })
	return h.roster.NewCertificate(block.Header, votes)
}

// computeTimelyRound returns a round whose stamp covers the arrival of a block that h sends now, if the links are fast.
func (h *host) computeTimelyRound() evidence.Time {
	return h.getTrueTime().Add(max(0, h.maxDelay+h.siteDelay+maxSourceError-h.roster.Limits.StampWindow))
}

func buildProposal(link *evidence.Link) wire.Items {
	return wire.Items{Proposed: []*evidence.Link{link}}
}

func buildRepetition(link *evidence.Link) wire.Items {
	return wire.Items{Repetitions: []wire.Repetition{{Sender: link.Ready.Sender, Ready: link.Ready.Digest}}}
}

func buildConfirmation(link *evidence.Link, round evidence.Time) wire.Items {
	return wire.Items{Confirmations: []wire.Confirmation{{Sender: link.Ready.Sender, Ready: link.Ready.Digest, Round: round}}}
}

// buildPush returns a Supply of chain, whose links up to the last confirmed one are deliveries.
func buildPush(roster *evidence.Roster, chain ...evidence.Delivery) *wire.Supply {
	count := len(chain)
	for count > 0 && !roster.IsConfirmed(chain[count-1]) {
		count--
	}
	supply := &wire.Supply{Deliveries: slices.Clone(chain[:count]), Locks: slices.Clone(chain[count:])}
	for index, link := range supply.Deliveries {
		if !roster.IsConfirmed(link) {
			supply.Deliveries[index].Certificate = nil
		}
	}
	return supply
}

// signOpening returns a new opening entry after head that the Engine of h does not know.
func (h *host) signOpening(head evidence.Head) *evidence.Opening {
	opening := &evidence.Opening{
		Header: evidence.Header{Sender: h.member, Incarnation: head.Incarnation + 1}, Nonce: h.drawSeed(), Predecessor: head.Position,
	}
	h.roster.SignEntry(opening, placeholderSigner{})
	return opening
}

// signBatch returns a batch after head that the Engine of h does not know.
func (h *host) signBatch(head evidence.Head, accepted evidence.Time, bodies ...[]byte) *evidence.Batch {
	batch := &evidence.Batch{
		Header:  evidence.Header{Sender: h.member, Incarnation: head.Incarnation},
		Opening: head.Opening, FirstSequence: head.LastSequence + 1,
	}
	batch.Payload, batch.PayloadSummary = h.buildPayload(accepted, bodies...)
	h.roster.SignEntry(batch, placeholderSigner{})
	return batch
}
