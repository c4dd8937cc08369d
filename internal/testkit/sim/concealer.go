package sim

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// concealment is the plan of one attack on totality.
type concealment struct {
	// holder is the only member that gets the last certificate.
	holder *host
	// usesTwoStamps keeps the voters from certifying the link again by giving some another stamp, and not by raising their promise.
	usesTwoStamps bool
	// hidesConfirmation shows the ready certificate to just enough voters, and hides the confirmation certificate.
	hidesConfirmation bool
	// isPermanent stops the holder for good. Otherwise it is wiped.
	isPermanent bool
	// delay is the time for which the sender keeps the last certificate.
	delay time.Duration
}

// concealer is a faulty sender and its own relay. It shows a certificate to one member, which can send nothing and is then lost.
type concealer struct {
	*host
	// links is the sender's chain.
	links []evidence.Delivery
	// block is the block that gathers votes, or nil, and useCertificate takes its certificate.
	block          *wire.Block
	votes          []evidence.Vote
	useCertificate func(*evidence.Certificate)
	// completedCount counts the attacks that have lost their holder.
	completedCount int
}

// addConcealer requires that owner is a faulty member.
func addConcealer(owner *host) *concealer {
	owner.logf("%s hides certificates", owner)
	owner.liar.concealer = &concealer{host: owner}
	return owner.liar.concealer
}

// startRandomAttack abandons the previous attack. It reports whether more may follow.
func (c *concealer) startRandomAttack() bool {
	if !c.isRepaired {
		c.startAttack(concealment{
			holder: drawElement(c.random, c.listHonestHosts()...), usesTwoStamps: c.drawChance(2), hidesConfirmation: c.drawChance(2),
			isPermanent: c.drawChance(4), delay: drawElement(c.random, 0, c.drawLongDelay()),
		})
	}
	return !c.isRepaired
}

func (c *concealer) getHead() evidence.Head {
	if len(c.links) == 0 {
		return evidence.Head{}
	}
	return c.links[len(c.links)-1].GetHead()
}

func (c *concealer) signOpening(head evidence.Head) *evidence.Opening {
	incarnation := head.Incarnation
	for _, voter := range c.hosts {
		incarnation = max(incarnation, voter.disk.getPromise(c.member))
	}
	opening := &evidence.Opening{Header: evidence.Header{Sender: c.member, Incarnation: incarnation + 1}, Predecessor: head.Position}
	c.roster.SignEntry(opening, placeholderSigner{})
	return opening
}

// signLink returns nil if echo gives subject no valid stamp.
func (c *concealer) signLink(subject evidence.Entry, echo *evidence.Certificate) *evidence.Link {
	ready := evidence.NewReady(c.getHead(), subject, echo)
	c.roster.SignEntry(ready, placeholderSigner{})
	link, _ := c.roster.NewLink(ready, subject, echo)
	return link
}

// startAttack opens an incarnation in public, and then conceals its first batch.
func (c *concealer) startAttack(plan concealment) {
	members, opening := listMembers(c.roster), c.signOpening(c.getHead())
	c.relayBlock(c.buildBlock(opening), members, func(echo *evidence.Certificate) {
		link := c.signLink(opening, echo)
		c.links = append(c.links, evidence.Delivery{Link: link})
		c.relayBlock(c.buildBlock(link.Ready), members, func(certificate *evidence.Certificate) {
			c.links[len(c.links)-1].Certificate = certificate
			batch := c.signBatch(c.getHead(), c.getTrueTime(), []byte("hidden"))
			c.relayBlock(c.buildBlock(batch), members, func(echo *evidence.Certificate) { c.concealBatch(plan, batch, echo) })
		})
	})
}

// divideVoters returns just enough honest members, the holder first, to make a quorum with the faulty ones, and the other honest members.
func (c *concealer) divideVoters(holder *host) (required, others []int) {
	required = []int{holder.member}
	for _, member := range c.random.Perm(c.roster.GetMemberCount()) {
		switch set := buildSet(required...); {
		case member == holder.member || !c.hosts[member].isHonest():
		case set.countUnion(&c.adversary.faultyMembers) < c.roster.GetQuorumSize():
			required = append(required, member)
		default:
			others = append(others, member)
		}
	}
	return required, others
}

func (c *concealer) concealBatch(plan concealment, batch *evidence.Batch, echo *evidence.Certificate) {
	link, other := c.signLink(batch, echo), c.signLink(batch, c.varyCertificate(echo))
	if link == nil || other == nil {
		return
	}
	required, others := c.divideVoters(plan.holder)
	block, voters := c.buildBlock(link.Ready, c.signOpening(link.GetHead())), slices.Concat(required, others)
	if plan.usesTwoStamps {
		c.adversary.sendCrafted(c.host, &wire.Supply{Deliveries: []evidence.Delivery{{Link: other}}}, others...)
		c.adversary.sendCrafted(c.host, c.buildBlock(other.Ready), others...)
		block, voters = c.buildBlock(link.Ready), required
	}
	c.links = append(c.links, evidence.Delivery{Link: link})
	c.relayBlock(block, voters, func(certificate *evidence.Certificate) {
		if !plan.hidesConfirmation {
			c.revealToHolder(plan, evidence.Delivery{Link: link, Certificate: certificate})
			return
		}
		c.links[len(c.links)-1].Certificate = certificate
		confirmation := wire.Confirmation{Sender: c.member, Ready: link.Ready.Digest}
		block := wire.NewBlock(c.roster, c.member, c.computeExpiry(), nil, confirmation)
		c.relayBlock(block, required, func(confirming *evidence.Certificate) {
			c.revealToHolder(plan, evidence.Delivery{Link: link, Certificate: confirming})
		})
	})
}

// revealToHolder cuts the holder's outbound links, lets it store delivery, and then removes it if the fault bound allows.
func (c *concealer) revealToHolder(plan concealment, delivery evidence.Delivery) {
	holder := plan.holder
	c.schedule(plan.delay, nil, func() {
		if c.isRepaired {
			return
		}
		holder.cuts = computeComplement(indexSet{})
		c.adversary.sendCrafted(c.host, &wire.Supply{Deliveries: []evidence.Delivery{delivery}}, holder.member)
		c.schedule(2*c.maxDelay+2*c.maxSyncTime, nil, func() {
			if !c.isRepaired && holder.canBecomeFaulty() {
				c.completedCount++
				holder.replaceDisk(newDisk(c.roster))
				holder.isDecommissioned = holder.isDecommissioned || plan.isPermanent
				holder.start()
			}
			holder.cuts = indexSet{}
			c.announceTopology()
		})
	})
}

func (c *concealer) computeExpiry() evidence.Time {
	return c.getTrueTime().Add(wire.ComputeVotingTime(c.roster))
}

func (c *concealer) buildBlock(entries ...evidence.Entry) *wire.Block {
	return wire.NewBlock(c.roster, c.member, c.computeExpiry(), entries)
}

// relayBlock sends voters the end of the chain and block. It calls useCertificate once a quorum accepts the block's first item.
func (c *concealer) relayBlock(block *wire.Block, voters []int, useCertificate func(*evidence.Certificate)) {
	const suppliedCount = 4
	c.block, c.votes, c.useCertificate = block, nil, useCertificate
	for member := range c.adversary.faultyMembers.iterateDifference(&indexSet{}) {
		c.votes = append(c.votes, c.adversary.buildFalseVote(member))
	}
	c.adversary.sendCrafted(c.host, &wire.Supply{Deliveries: c.links[max(0, len(c.links)-suppliedCount):]}, voters...)
	c.adversary.sendCrafted(c.host, block, voters...)
}

func (c *concealer) receiveVote(message *wire.Vote) {
	hasSameVoter := func(vote evidence.Vote) bool { return vote.Voter == message.Vote.Voter }
	if c.block == nil || message.BlockDigest != c.block.Digest || !message.Vote.Accepts(0) || slices.ContainsFunc(c.votes, hasSameVoter) {
		return
	}
	if c.votes = append(c.votes, message.Vote); len(c.votes) == c.roster.GetQuorumSize() {
		slices.SortFunc(c.votes, func(a, b evidence.Vote) int { return a.Voter - b.Voter })
		certificate := c.roster.NewCertificate(c.block.Header, c.votes)
		c.block = nil
		c.useCertificate(certificate)
	}
}

// isMuted reports whether message of the sender's own Engine could advance its stream, and is therefore not sent.
func isMuted(message wire.Message) bool {
	kind := message.GetKind()
	return kind == wire.KindSubmit || kind == wire.KindBlock || kind == wire.KindCertificate
}
