package sim

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// equivocator is a Byzantine sender and its own relay. It signs a tree of links, sends each
// block to some voters, and holds the votes and certificates for as long as it likes.
type equivocator struct {
	*host
	// links holds the member's links that the equivocator has signed.
	links  []*evidence.Link
	blocks []*openBlock
	// withholdsCertificates keeps all voters at one head, where conflicting entries stay acceptable.
	withholdsCertificates bool
	// awaitsWipes times some blocks around the wipe of a voter.
	awaitsWipes bool
}

// openBlock is a block of one entry, with the votes received so far.
type openBlock struct {
	*wire.Block
	// predecessor is the head that the entry's link extends.
	predecessor evidence.Head
	// link is nil unless the entry is its ready entry.
	link        *evidence.Link
	votes       []evidence.Vote
	isCertified bool
}

func (a *adversary) addEquivocator(owner *host) {
	a.logf("%s equivocates", owner)
	added := &equivocator{host: owner, withholdsCertificates: a.drawChance(2), awaitsWipes: a.drawChance(3)}
	owner.equivocator = added
	a.scheduleRepeatedly(drawElement(a.random, 20*time.Millisecond, 60*time.Millisecond), added.takeAction)
}

func (e *equivocator) takeAction() bool {
	switch action := e.random.IntN(100); {
	case e.adversary.isStopped:
		return false
	case action < 10 || len(e.blocks) == 0:
		e.proposeOpening()
	case action < 30:
		e.proposeBatch(0)
	case action < 31:
		for offset := range uint64(maxPendingCount / 4) {
			e.proposeBatch(offset << (e.random.IntN(2) * 20))
		}
	case action < 50:
		e.useVotes(e.drawBlock())
	case action < 60:
		e.sendBlock(e.drawBlock())
	default:
		old := e.drawBlock()
		e.openBlock(old.Entries[0], old.predecessor, old.link)
	}
	return true
}

// drawBlock favors recent blocks.
func (e *equivocator) drawBlock() *openBlock {
	return e.blocks[len(e.blocks)-1-e.random.IntN(min(len(e.blocks), 2<<e.random.IntN(5)))]
}

// drawHead returns the delivered head or the head after one of the recent links.
func (e *equivocator) drawHead() evidence.Head {
	if len(e.links) == 0 || e.drawChance(2) {
		return e.disk.heads[e.member]
	}
	return drawElement(e.random, e.links[max(0, len(e.links)-4):]...).GetHead()
}

func (e *equivocator) proposeOpening() {
	head := e.drawHead()
	incarnation := max(head.Incarnation+1, e.disk.getPromise(e.member)+e.random.Uint64N(2))
	opening := &evidence.Opening{
		Header: evidence.Header{Sender: e.member, Incarnation: incarnation}, Nonce: e.drawSeed(),
		Predecessor: head.Position,
	}
	e.roster.SignEntry(opening, placeholderSigner{})
	e.openBlock(opening, head, nil)
}

// proposeBatch proposes a batch that starts gap sequences late, and may be backdated or postdated.
func (e *equivocator) proposeBatch(gap uint64) {
	head, accepted := e.drawHead(), e.getTrueTime()
	if e.drawChance(4) {
		accepted = e.adversary.drawFalseInterval().Earliest
	}
	head.LastSequence += gap
	e.openBlock(e.signBatch(head, accepted, e.drawBodies()...), head, nil)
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

// openBlock sends entry in a new block, whose expiry is sometimes later than a voter may accept.
func (e *equivocator) openBlock(entry evidence.Entry, predecessor evidence.Head, link *evidence.Link) {
	lifetime := e.roster.Limits.BlockLifetime
	votingTime := wire.ComputeVotingTime(e.roster)
	expiry := e.getTrueTime().Add(drawElement(e.random, lifetime/2, votingTime, votingTime, votingTime, 4*lifetime))
	opened := &openBlock{Block: wire.NewBlock(e.roster, e.member, expiry, []evidence.Entry{entry}), predecessor: predecessor, link: link}
	for member := range e.roster.GetMemberCount() {
		if e.adversary.faultyMembers.containsIndex(member) {
			opened.votes = append(opened.votes, e.adversary.buildFalseVote(member))
		}
	}
	e.blocks = append(e.blocks, opened)
	if e.awaitsWipes && !e.isRepaired && e.drawChance(4) {
		e.holdVoteOverWipe(opened, drawElement(e.random, e.hosts...))
	} else {
		e.sendBlock(opened)
	}
}

// holdVoteOverWipe gets the vote of victim, which then loses its disk and restarts
// at once. The other voters receive block only just before it expires.
func (e *equivocator) holdVoteOverWipe(block *openBlock, victim *host) {
	e.sendBlockTo(block, victim.member)
	e.schedule(2*e.maxDelay+2*e.maxSyncTime, nil, func() {
		if !e.isRepaired && victim.canBecomeFaulty() && !victim.hasLostState {
			victim.replaceDisk(newDisk(e.roster))
			victim.start()
		}
	})
	e.schedule(time.Duration(block.Header.Expiry-e.getTrueTime())-e.maxDelay-maxSourceError, nil, func() { e.sendBlock(block) })
}

// sendBlock sends block to about as many members as its certificate needs.
func (e *equivocator) sendBlock(block *openBlock) {
	memberCount := e.roster.GetMemberCount()
	receiverCount := min(memberCount, e.roster.GetQuorumSize()+e.random.IntN(3)-1)
	e.sendBlockTo(block, e.random.Perm(memberCount)[:receiverCount]...)
}

func (e *equivocator) sendBlockTo(block *openBlock, members ...int) {
	if block.link != nil {
		e.adversary.sendCrafted(e.host, &wire.Supply{Deliveries: e.getChain(block.link)}, members...)
	}
	e.adversary.sendCrafted(e.host, block.Block, members...)
}

// getChain returns link and its nearest ancestors, oldest first.
func (e *equivocator) getChain(link *evidence.Link) []evidence.Delivery {
	const maxLength = 4
	chain := []evidence.Delivery{{Link: link}}
	for _, older := range slices.Backward(e.links) {
		if older.Ready.Digest == chain[0].Ready.Predecessor && len(chain) < maxLength {
			chain = slices.Insert(chain, 0, evidence.Delivery{Link: older})
		}
	}
	return chain
}

// supplyForks sends a rejoining member many stamps of the newest link's subject, and returns them as tips.
func (e *equivocator) supplyForks(member int) (tips []wire.Tip) {
	for remaining := e.random.IntN(8); remaining > 0 && len(e.links) > 0; remaining-- {
		original := e.links[len(e.links)-1]
		ready, echo := *original.Ready, e.varyCertificate(original.Echo)
		ready.Certificate = echo.Digest
		e.roster.SignEntry(&ready, placeholderSigner{})
		if link, err := e.roster.NewLink(&ready, original.Subject, echo); err == nil {
			e.adversary.sendCrafted(e.host, &wire.Supply{Deliveries: e.getChain(link)}, member)
			tips = append(tips, wire.Tip{Height: ready.Height, Digest: ready.Digest})
		}
	}
	return tips
}

// signEchoLocks returns no batches, or enough to fill a rejoining member's echo locks.
// They start at the next sequence or later.
func (e *equivocator) signEchoLocks() (locks []*evidence.Batch) {
	head := e.disk.heads[e.member]
	if head.Incarnation == 0 || e.drawChance(2) {
		return nil
	}
	head.LastSequence += drawElement[uint64](e.random, 0, 1, 1000)
	for range wire.MaxSummaryEchoLockCount {
		locks = append(locks, e.signBatch(head, e.getTrueTime(), []byte{1}).StripPayload())
		head.LastSequence++
	}
	return locks
}

func (e *equivocator) receiveVote(vote *wire.Vote) {
	if e.adversary.isStopped || !vote.Vote.Accepts(0) || vote.Vote.Signature != validSignature {
		return
	}
	for _, block := range slices.Backward(e.blocks) {
		if block.Digest != vote.BlockDigest {
			continue
		}
		if !slices.ContainsFunc(block.votes, func(other evidence.Vote) bool { return other.Voter == vote.Vote.Voter }) {
			block.votes = append(block.votes, vote.Vote)
		}
		if !block.isCertified {
			e.useVotes(block)
		}
		return
	}
}

// useVotes builds a certificate from a random quorum of block's votes. It signs a ready
// entry for an echo certificate, and shows a ready certificate to one member.
func (e *equivocator) useVotes(block *openBlock) {
	quorumSize := e.roster.GetQuorumSize()
	if len(block.votes) < quorumSize {
		return
	}
	e.random.Shuffle(len(block.votes), func(i, j int) { block.votes[i], block.votes[j] = block.votes[j], block.votes[i] })
	votes := slices.SortedFunc(slices.Values(block.votes[:quorumSize]), func(a, b evidence.Vote) int { return a.Voter - b.Voter })
	certificate := e.roster.NewCertificate(block.Header, votes)
	block.isCertified = true
	if block.link != nil {
		if !e.withholdsCertificates {
			chain := e.getChain(block.link)
			chain[len(chain)-1].Certificate = certificate
			e.adversary.sendCrafted(e.host, &wire.Supply{Deliveries: chain}, e.random.IntN(e.roster.GetMemberCount()))
		}
		return
	}
	ready := evidence.NewReady(block.predecessor, block.Entries[0], certificate)
	e.roster.SignEntry(ready, placeholderSigner{})
	if link, err := e.roster.NewLink(ready, block.Entries[0], certificate); err == nil {
		e.links = append(e.links, link)
		e.openBlock(ready, block.predecessor, link)
	}
}
