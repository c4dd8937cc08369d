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
	// usesTwoStamps keeps the voters from confirming the link again by having them echo another stamp, and not an opening entry.
	usesTwoStamps bool
	// hidesConfirmation shows the echo certificate to just enough voters, and hides the confirmation certificate.
	hidesConfirmation bool
	// isPermanent stops the holder for good. Otherwise it is wiped.
	isPermanent bool
	// delay is the time for which the sender keeps the last certificate.
	delay time.Duration
}

// concealer is a faulty sender and its own relay. It shows a certificate to one member, which can send nothing and is then lost.
type concealer struct {
	*host
	// links is the sender's chain. The last link has a certificate.
	links []evidence.Delivery
	// block is nil, or the only block whose votes the concealer still uses.
	block *craftedBlock
	// leadTime is added to each round. It grows when a stamp has missed the arrival of its block.
	leadTime time.Duration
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
	if c.leadTime = 0; !c.isRepaired {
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

// followDeliveries replaces the chain if it lacks a link that a host has delivered.
func (c *concealer) followDeliveries() {
	for _, other := range c.hosts {
		head := other.disk.heads[c.member]
		if head.Height > uint64(len(c.links)) || head.Height > 0 && c.links[head.Height-1].Ready.Digest != head.Digest {
			c.links = other.disk.listChain(c.member)
		}
	}
}

// echoOpening is echoSubject for a new opening entry.
func (c *concealer) echoOpening(voters []int, proceed func()) {
	c.followDeliveries()
	c.echoSubject(c.signOpening(c.getHead()), voters, proceed)
}

// echoSubject has voters echo the next link, appends that with its certificate, which nobody else knows, and calls proceed.
func (c *concealer) echoSubject(subject evidence.Entry, voters []int, proceed func()) {
	round := c.computeTimelyRound().Add(c.leadTime)
	link, err := c.roster.BuildLink(c.getHead(), subject, round)
	if err != nil {
		return
	}
	c.relayBlock(round, buildProposal(link), voters, func(certificate *evidence.Certificate) {
		if lock := (evidence.Delivery{Link: link, Certificate: certificate}); c.roster.IsEchoed(lock) {
			c.links = append(c.links, lock)
			proceed()
		} else {
			c.leadTime = 2*c.leadTime + c.roster.Limits.StampWindow
			c.echoSubject(subject, voters, proceed)
		}
	})
}

// confirmTip has voters lock and confirm the last link, keeps the certificate, and calls proceed.
func (c *concealer) confirmTip(voters []int, proceed func()) {
	tip := &c.links[len(c.links)-1]
	items := buildConfirmation(tip.Link, c.roster.ComputeRound(&tip.Certificate.BlockHeader))
	c.relayBlock(c.getTrueTime(), items, voters, func(certificate *evidence.Certificate) {
		tip.Certificate = certificate
		proceed()
	})
}

// pushChain sends receivers the end of the chain.
func (c *concealer) pushChain(receivers ...int) {
	const suppliedCount = 4
	if len(c.links) > 0 {
		c.adversary.sendCrafted(c.host, buildPush(c.roster, c.links[max(0, len(c.links)-suppliedCount):]...), receivers...)
	}
}

// relayBlock sends voters the end of the chain and a block of one item. It calls useCertificate once a quorum accepts that.
func (c *concealer) relayBlock(round evidence.Time, items wire.Items, voters []int, useCertificate func(*evidence.Certificate)) {
	c.block = c.craftBlock(round, items, func(block *craftedBlock) {
		if block == c.block {
			useCertificate(c.drawCertificate(block))
		}
	})
	c.pushChain(voters...)
	c.adversary.sendCrafted(c.host, c.block.Block, voters...)
}

// startAttack has an opening entry locked in public, and then conceals its first batch.
func (c *concealer) startAttack(plan concealment) {
	members := listMembers(c.roster)
	c.echoOpening(members, func() {
		c.pushChain(members...)
		parent, required := c.getHead(), c.listRequiredVoters(plan.holder)
		batch := c.signBatch(parent, c.getTrueTime(), []byte("hidden"))
		conceal := func() {
			rival := map[bool]evidence.Entry{true: batch, false: c.signOpening(parent)}[plan.usesTwoStamps]
			c.proposeRival(parent, rival)
			c.revealToHolder(plan, c.links[len(c.links)-1])
		}
		c.echoSubject(batch, required, func() {
			if plan.hidesConfirmation {
				c.confirmTip(required, conceal)
			} else {
				conceal()
			}
		})
	})
}

// listRequiredVoters returns just enough honest members, the holder first, to make a quorum with the faulty ones.
func (c *concealer) listRequiredVoters(holder *host) []int {
	required := []int{holder.member}
	for _, member := range c.random.Perm(c.roster.GetMemberCount()) {
		if set := buildSet(required...); member != holder.member && c.hosts[member].isHonest() &&
			set.countUnion(&c.adversary.faultyMembers) < c.roster.GetQuorumSize() {
			required = append(required, member)
		}
	}
	return required
}

// proposeRival has each member without a lock above parent echo subject there, so that it confirms no earlier round of another link.
func (c *concealer) proposeRival(parent evidence.Head, subject evidence.Entry) {
	round := c.getTrueTime() + 1
	if link, err := c.roster.BuildLink(parent, subject, round); err == nil {
		c.adversary.sendCrafted(c.host, wire.NewBlock(c.roster, c.member, round, buildProposal(link)), listMembers(c.roster)...)
	}
}

// revealToHolder cuts the holder's outbound links, lets it store link, and then removes it if the fault bound allows.
func (c *concealer) revealToHolder(plan concealment, link evidence.Delivery) {
	holder := plan.holder
	c.schedule(plan.delay, nil, func() {
		if c.isRepaired {
			return
		}
		holder.cuts = computeComplement(indexSet{})
		c.adversary.sendCrafted(c.host, buildPush(c.roster, link), holder.member)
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

// isMuted reports whether message of the sender's own Engine could advance its stream, and is therefore not sent.
func isMuted(message wire.Message) bool {
	return slices.Contains([]wire.Kind{wire.KindSubmit, wire.KindBlock, wire.KindCertificate}, message.GetKind())
}
