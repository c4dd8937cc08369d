package sim

import "github.com/hillcrest-clearing/quorate/evidence"

// checkFirstDelivery requires that a quorum, less the faulty members, has stored a link before any member delivers it.
func (c *checker) checkFirstDelivery(writer *host, link *linkRecord) {
	sender := link.Ready.Sender
	if link.Ready.Height <= c.deliveredHeights[sender] {
		return
	}
	c.deliveredHeights[sender], c.deliveredAt[sender] = link.Ready.Height, append(c.deliveredAt[sender], c.getTrueTime())
	if link.storers.countUnion(&c.adversary.faultyMembers) < c.roster.GetQuorumSize() {
		c.failf("confirmation", "%s delivers %s, which only the members %s have stored", writer, describeEntry(link.Ready), &link.storers)
	}
}

// recordHolder notes that p has locked or delivered the chain of sender that ends with head.
func (c *checker) recordHolder(p *process, sender int, head evidence.Digest) {
	if sender >= len(p.checkedHeads) || p.checkedHeads[sender] == head {
		return
	}
	p.checkedHeads[sender] = head
	for link := c.links[head]; link != nil && !link.holders.containsIndex(p.member); link = c.links[link.Ready.Predecessor] {
		link.holders.addIndex(p.member)
		if link.heldAt == 0 && link.holders.countUnion(&c.adversary.faultyMembers) >= c.roster.GetQuorumSize() {
			link.heldAt = c.getTrueTime()
		}
	}
}

// checkRelease requires that a quorum, less the faulty members, has held a confirmed link by the end of its release time.
func (c *checker) checkRelease(delivery evidence.Delivery) {
	if c.roster.GetMemberCount() > checkedStreamCount {
		return
	}
	release, heldAt := c.roster.ComputeRelease(delivery), c.links[delivery.Ready.Digest].heldAt
	if heldAt == 0 || release.Latest < heldAt || release.Earliest > c.getTrueTime() {
		c.failf("release time", "%s reached a quorum at %s, and has the release time %v", describeEntry(delivery.Ready), heldAt, release)
	}
}

// checkCompleteness requires that the disk of p has every link that an honest member had stored by GetCompleteThrough.
func (c *checker) checkCompleteness(p *process) {
	through := p.engine.GetCompleteThrough()
	if through == p.checkedThrough {
		return
	}
	if p.checkedThrough = through; through > c.getTrueTime() {
		c.failf("completeness", "%s is complete through %s, which is in the future", p.host, through)
	}
	for sender, times := range c.deliveredAt {
		if height := p.disk.heads[sender].Height; height < uint64(len(times)) && times[height] <= through {
			c.failf("completeness", "%s is complete through %s without link %d of sender %d, which was delivered at %s",
				p.host, through, height+1, sender, times[height])
		}
	}
}
