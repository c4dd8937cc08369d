package sim

import "github.com/hillcrest-clearing/quorate/evidence"

// streamHistory records when the honest members first reached each height of one sender. Index 0 is height 1.
type streamHistory struct {
	// certifiedAt is complete only if the group has at most checkedStreamCount members.
	certifiedAt, deliveredAt []evidence.Time
}

func extendTimes(times []evidence.Time, height uint64, now evidence.Time) []evidence.Time {
	for uint64(len(times)) < height {
		times = append(times, now)
	}
	return times
}

// checkFirstDelivery requires that a quorum, less the faulty members, has stored a link as certified before any member delivers it.
func (c *checker) checkFirstDelivery(writer *host, ready *evidence.Ready) {
	history := &c.histories[ready.Sender]
	if ready.Height <= uint64(len(history.deliveredAt)) {
		return
	}
	history.deliveredAt = extendTimes(history.deliveredAt, ready.Height, c.getTrueTime())
	var holders indexSet
	for _, other := range c.hosts {
		if other.maxCertifiedHeights[ready.Sender] >= ready.Height {
			holders.addIndex(other.member)
		}
	}
	if holders.countUnion(&c.adversary.faultyMembers) < c.roster.GetQuorumSize() {
		c.failf("confirmation", "%s delivers %s, which only the members %s have stored", writer, describeEntry(ready), &holders)
	}
}

// checkRelease requires that the release time of a confirmed delivery is not before an honest member held the link.
func (c *checker) checkRelease(delivery evidence.Delivery) {
	ready := delivery.Ready
	release, err := c.roster.ComputeStamp(delivery.Certificate, c.roster.ComputeConfirmationDigest(ready.Digest))
	if err != nil || c.roster.GetMemberCount() > checkedStreamCount {
		return
	}
	if heldAt := c.histories[ready.Sender].certifiedAt[ready.Height-1]; release.Latest < heldAt || release.Earliest > c.getTrueTime() {
		c.failf("release time", "%s reached an honest member at %s, and has the release time %v", describeEntry(ready), heldAt, release)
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
	for sender, history := range c.histories {
		if height := p.disk.heads[sender].Height; height < uint64(len(history.deliveredAt)) && history.deliveredAt[height] <= through {
			c.failf("completeness", "%s is complete through %s without link %d of sender %d, which was delivered at %s",
				p.host, through, height+1, sender, history.deliveredAt[height])
		}
	}
}
