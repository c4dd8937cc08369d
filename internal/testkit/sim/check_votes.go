package sim

import (
	"github.com/hillcrest-clearing/quorate/evidence"
)

// checkVote requires a synced lock for each accepted confirmation. It counts the faulty members as
// accepting everything, so it detects a fork even if no relay assembles its certificates.
func (c *checker) checkVote(voter *host, blockDigest evidence.Digest, vote *evidence.Vote) {
	if !voter.isHonest() {
		return
	}
	block := c.blocks[blockDigest]
	if vote.Interval.Latest >= block.Header.Expiry || block.Round > c.getTrueTime() {
		c.failf("block lifetime", "%s votes at %v on a block of round %s", voter, vote.Interval, block.Round)
	}
	echoCount := len(block.Proposed) + len(block.Repetitions)
	for index := range block.CountItems() {
		if !vote.Accepts(index) {
			continue
		}
		acceptors := &block.acceptors[index]
		acceptors.addIndex(voter.member)
		hasQuorum := acceptors.countUnion(&c.adversary.faultyMembers) >= c.roster.GetQuorumSize()
		if index < echoCount {
			if hasQuorum {
				c.checkEchoed(c.links[block.Header.Entries[index]], block.Round)
			}
			continue
		}
		confirmation := block.Confirmations[index-echoCount]
		link := c.links[confirmation.Ready]
		if !voter.disk.hasLock(link.Ready, confirmation.Round) && !c.isOutranked(link, confirmation.Round, voter.disk) {
			c.failf("sync before vote", "%s confirms %s, which its disk does not lock in round %s",
				voter, describeEntry(link.Ready), confirmation.Round)
		}
		if hasQuorum {
			c.checkConfirmed(link, block, confirmation.Round, acceptors)
		}
	}
}

// checkEchoed checks a link that can have an echo certificate of round.
func (c *checker) checkEchoed(link *linkRecord, round evidence.Time) {
	for ; link != nil && link.echoRound < round; link = c.links[link.Ready.Predecessor] {
		link.echoRound = round
		for rival := range c.iterateRivals(link) {
			if rival.echoRound == round {
				c.failf("echo uniqueness", "%s and %s are both echoed in round %s",
					describeEntry(link.Ready), describeEntry(rival.Ready), round)
			}
			c.checkRank(rival, link)
		}
		if link.isFinal {
			return
		}
	}
}

// checkRank requires that rival has no echo certificate that could replace the lock of link, if that is final.
func (c *checker) checkRank(link, rival *linkRecord) {
	if link.isFinal && rival.echoRound >= link.finalRound {
		c.failf("rank", "%s is confirmed for round %s, and %s is echoed in round %s",
			describeEntry(link.Ready), link.finalRound, describeEntry(rival.Ready), rival.echoRound)
	}
}

// checkConfirmed checks a link that acceptors and the faulty members can confirm for round in block. Only the first
// such block binds its voters to round, since a member that has delivered a link confirms it for any round.
func (c *checker) checkConfirmed(link *linkRecord, block *blockRecord, round evidence.Time, acceptors *indexSet) {
	if !link.isFinal {
		link.confirmingBlock = block
		c.checkAgreement(link, round)
	}
	if link.confirmingBlock != block {
		return
	}
	for member := range acceptors.iterateDifference(&link.confirmers) {
		voter, sender := c.hosts[member], link.Ready.Sender
		if known := voter.confirmedLinks[sender]; known == nil || known.Ready.Height < link.Ready.Height {
			voter.confirmedLinks[sender] = link
		}
		c.checkLockIsKept(voter, sender)
	}
	link.confirmers = *acceptors
}

// checkAgreement makes link and its ancestors final for round, and requires that no rival is.
func (c *checker) checkAgreement(link *linkRecord, round evidence.Time) {
	for ; link != nil && !link.isFinal; link = c.links[link.Ready.Predecessor] {
		link.isFinal, link.finalRound = true, round
		for rival := range c.iterateRivals(link) {
			if rival.isFinal {
				c.failf("agreement", "%s and %s are both confirmed", describeEntry(link.Ready), describeEntry(rival.Ready))
			}
			c.checkRank(link, rival)
		}
		if batch := link.GetBatch(); batch != nil {
			c.recordOutcome(batch, true)
		}
	}
}

// checkLockIsKept requires that the disk of voter has the last link of sender that is final with its vote, unless it awaits a
// rejoin. A fork needs several faulty rejoins in a row, and this check detects the first.
func (c *checker) checkLockIsKept(voter *host, sender int) {
	if link := voter.confirmedLinks[sender]; link != nil && !voter.hasLostState && !voter.disk.hasLock(link.Ready, link.finalRound) {
		c.failf("durability", "%s has no lock for %s, which is confirmed with its vote", voter, describeEntry(link.Ready))
	}
}

// isOutranked reports whether a link that conflicts with link can have replaced its lock of round on stored.
func (c *checker) isOutranked(link *linkRecord, round evidence.Time, stored *disk) bool {
	head := stored.heads[link.Ready.Sender]
	for ; link != nil && link.Ready.Digest != head.Digest; link = c.links[link.Ready.Predecessor] {
		for rival := range c.iterateRivals(link) {
			if rival.isFinal || rival.echoRound >= round {
				return true
			}
		}
	}
	return false
}
