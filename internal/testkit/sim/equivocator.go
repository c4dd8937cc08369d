package sim

import (
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// equivocator is a Byzantine sender and its own relay. It builds a tree of links, sends each block to some voters, and holds
// the votes and certificates for as long as it likes. A faulty member does the same with the entries of other senders.
type equivocator struct {
	*host
	// links holds the links that have an echo certificate.
	links  []*treeLink
	blocks []openBlock
	// seenEntries holds signed entries of all senders, including those that their sender has given up.
	seenEntries recentList[evidence.Entry]
	// withholdsCertificates leaves the voters without locks for longer, so that conflicting links stay acceptable.
	withholdsCertificates bool
	// awaitsWipes times some blocks around the wipe of a voter.
	awaitsWipes bool
}

// treeLink is a link of the equivocator, with its parent's head. parent is nil if the equivocator has not built that.
type treeLink struct {
	*evidence.Link
	predecessor evidence.Head
	parent      *treeLink
	// certificates are echo and confirmation certificates, in the order of their assembly.
	certificates []*evidence.Certificate
}

type openBlock struct {
	*craftedBlock
	link *treeLink
}

func (a *adversary) addEquivocator(owner *host) {
	a.logf("%s equivocates", owner)
	added := &equivocator{host: owner, withholdsCertificates: a.drawChance(2), awaitsWipes: a.drawChance(3)}
	owner.equivocator = added
	a.scheduleRepeatedly(drawElement(a.random, 20*time.Millisecond, 60*time.Millisecond), added.takeAction)
}

func (e *equivocator) takeAction() bool {
	const floodLength = 40
	switch action := e.random.IntN(100); {
	case e.adversary.isStopped:
		return false
	case action < 10 || len(e.blocks) == 0:
		head, parent := e.drawHead(e.member)
		e.proposeLink(e.signOpening(head), head, parent)
	case action < 25:
		e.proposeBatch(0)
	case action < 26:
		for offset := range uint64(floodLength) {
			e.proposeBatch(offset << (e.random.IntN(2) * 20))
		}
	case action < 40 && len(e.seenEntries.elements) > 0:
		e.proposeSeenEntry(drawElement(e.random, e.seenEntries.elements...))
	case action < 45:
		e.useVotes(drawRecent(e, e.blocks))
	case action < 50:
		e.sendBlock(drawRecent(e, e.blocks))
	case action < 65 || len(e.links) == 0:
		restamped := drawRecent(e, e.blocks).link
		e.proposeLink(restamped.Subject, restamped.predecessor, restamped.parent)
	case action < 75:
		link := drawRecent(e, e.links)
		e.openBlock(link, e.drawRound(), buildRepetition(link.Link))
	case action < 90:
		e.proposeConfirmation(drawRecent(e, e.links))
	default:
		link := drawRecent(e, e.links)
		e.revealCertificate(link, drawElement(e.random, link.certificates...))
	}
	return true
}

// drawRecent favors the last of elements.
func drawRecent[T any](e *equivocator, elements []T) T {
	return elements[len(elements)-1-e.random.IntN(min(len(elements), 2<<e.random.IntN(5)))]
}

// drawHead returns the delivered head of sender, its locked head, or the head after one of the recent links.
func (e *equivocator) drawHead(sender int) (evidence.Head, *treeLink) {
	if len(e.links) > 0 && e.drawChance(2) {
		if link := drawElement(e.random, e.links[max(0, len(e.links)-4):]...); link.Ready.Sender == sender {
			return link.GetHead(), link
		}
	}
	return drawElement(e.random, e.disk.heads[sender], e.disk.getLockedHead(sender)), nil
}

// drawRound returns a round that is timely, backdated, in the future, or that of another block.
func (e *equivocator) drawRound() evidence.Time {
	if len(e.blocks) > 0 && e.drawChance(8) {
		return drawRecent(e, e.blocks).Round
	}
	lifetime := e.roster.Limits.BlockLifetime
	offset := drawElement(e.random, 0, 0, 0, 0, 0, -e.roster.Limits.StampWindow, -lifetime/4, lifetime/4, lifetime*2/3, 4*lifetime)
	return e.computeTimelyRound().Add(offset)
}

// proposeBatch proposes a batch that starts gap sequences late, and may be backdated or postdated.
func (e *equivocator) proposeBatch(gap uint64) {
	head, parent := e.drawHead(e.member)
	accepted, skipped := e.getTrueTime(), head
	if e.drawChance(4) {
		accepted = e.adversary.drawFalseInterval().Earliest
	}
	skipped.LastSequence += gap
	e.proposeLink(e.signBatch(skipped, accepted, e.drawBodies()...), head, parent)
}

// recordEntries keeps the signed entries of message. A faulty relay also races its own Engine with some of them.
func (e *equivocator) recordEntries(message wire.Message) {
	for _, entry := range listSignedEntries(message) {
		e.seenEntries.addElement(e.random, entry)
		if message.GetKind() == wire.KindSubmit && !e.adversary.isStopped && e.drawChance(4) {
			e.proposeSeenEntry(entry)
		}
	}
}

func (e *equivocator) proposeSeenEntry(entry evidence.Entry) {
	head, parent := e.drawHead(entry.GetHeader().Sender)
	e.proposeLink(entry, head, parent)
}

func (e *equivocator) proposeLink(subject evidence.Entry, head evidence.Head, parent *treeLink) {
	round := e.drawRound()
	if link, err := e.roster.BuildLink(head, subject, round); err == nil {
		e.openBlock(&treeLink{Link: link, predecessor: head, parent: parent}, round, buildProposal(link))
	}
}

// proposeConfirmation names the round of one of the certificates of link, or one of no certificate.
func (e *equivocator) proposeConfirmation(link *treeLink) {
	round := e.roster.ComputeRound(&drawElement(e.random, link.certificates...).BlockHeader)
	round = drawElement(e.random, round, round, round, link.Ready.Time, round-1, e.getTrueTime())
	e.openBlock(link, e.drawRound(), buildConfirmation(link.Link, round))
}

func (e *equivocator) openBlock(link *treeLink, round evidence.Time, items wire.Items) {
	opened := openBlock{link: link}
	opened.craftedBlock = e.craftBlock(round, items, func(block *craftedBlock) { e.useVotes(openBlock{block, link}) })
	e.blocks = append(e.blocks, opened)
	if e.awaitsWipes && !e.isRepaired && e.drawChance(4) {
		e.holdVoteOverWipe(opened, drawElement(e.random, e.hosts...))
	} else {
		e.sendBlock(opened)
	}
}

// holdVoteOverWipe gets the vote of victim, which then loses its disk and restarts
// at once. The other voters receive block only just before it expires.
func (e *equivocator) holdVoteOverWipe(block openBlock, victim *host) {
	e.sendBlockTo(block, victim.member)
	e.schedule(max(0, time.Duration(block.Round-e.getTrueTime()))+2*e.maxDelay+2*e.maxSyncTime, nil, func() {
		if !e.isRepaired && victim.canBecomeFaulty() && !victim.hasLostState {
			victim.replaceDisk(newDisk(e.roster))
			victim.start()
		}
	})
	delay := time.Duration(block.Header.Expiry-e.getTrueTime()) - e.maxDelay - e.maxSyncTime - maxSourceError
	e.schedule(max(0, delay), nil, func() { e.sendBlock(block) })
}

// sendBlock sends block to about as many members as its certificate needs.
func (e *equivocator) sendBlock(block openBlock) {
	memberCount := e.roster.GetMemberCount()
	receiverCount := min(memberCount, e.roster.GetQuorumSize()+e.random.IntN(3)-1)
	e.sendBlockTo(block, e.random.Perm(memberCount)[:receiverCount]...)
}

// sendBlockTo first sends the lock that block needs.
func (e *equivocator) sendBlockTo(block openBlock, members ...int) {
	needed := block.link
	if len(block.Proposed) > 0 {
		needed = needed.parent
	}
	if needed != nil {
		e.adversary.sendCrafted(e.host, buildPush(e.roster, needed.listChain(drawElement(e.random, needed.certificates...))...), members...)
	}
	e.adversary.sendCrafted(e.host, block.Block, members...)
}

// listChain returns l with certificate, after its nearest ancestors.
func (l *treeLink) listChain(certificate *evidence.Certificate) []evidence.Delivery {
	const maxLength = 4
	links := []evidence.Delivery{{Link: l.Link, Certificate: certificate}}
	for older := l.parent; older != nil && len(links) < maxLength; older = older.parent {
		links = slices.Insert(links, 0, evidence.Delivery{Link: older.Link})
	}
	return links
}

// revealCertificate shows certificate to one member, with link or without.
func (e *equivocator) revealCertificate(link *treeLink, certificate *evidence.Certificate) {
	message := drawElement[wire.Message](e.random,
		buildPush(e.roster, link.listChain(certificate)...), &wire.Certificate{Certificate: certificate})
	e.adversary.sendCrafted(e.host, message, e.random.IntN(e.roster.GetMemberCount()))
}

// useVotes builds a certificate from a random quorum of block's votes. It shows even one whose stamp too few of them support.
func (e *equivocator) useVotes(block openBlock) {
	if len(block.votes) < e.roster.GetQuorumSize() {
		return
	}
	link, certificate := block.link, e.drawCertificate(block.craftedBlock)
	isEchoed := e.roster.IsEchoed(evidence.Delivery{Link: link.Link, Certificate: certificate})
	if !isEchoed && len(block.Confirmations) == 0 {
		e.adversary.sendCrafted(e.host, &wire.Certificate{Certificate: certificate}, listMembers(e.roster)...)
		return
	}
	if link.certificates = append(link.certificates, certificate); len(link.certificates) == 1 {
		e.links = append(e.links, link)
	}
	if !e.withholdsCertificates {
		e.revealCertificate(link, certificate)
	}
	if isEchoed && (!e.withholdsCertificates || e.drawChance(4)) {
		e.proposeConfirmation(link)
	}
}

// supplyForks sends a rejoining member the recent links of the equivocator's own chain, and
// returns them as tips. Some have false rounds, and sometimes they are as many as a summary holds.
func (e *equivocator) supplyForks(member int) (tips []wire.Tip) {
	for _, link := range e.links[max(0, len(e.links)-e.random.IntN(8)):] {
		if certificate := drawElement(e.random, link.certificates...); link.Ready.Sender == e.member {
			e.adversary.sendCrafted(e.host, buildPush(e.roster, link.listChain(certificate)...), member)
			round := drawElement(e.random, e.roster.ComputeRound(&certificate.BlockHeader), math.MaxInt64)
			tips = append(tips, wire.Tip{Height: link.Ready.Height, Digest: link.Ready.Digest, Round: round})
		}
	}
	if len(tips) > 0 && e.drawChance(2) {
		return slices.Repeat(tips, chain.MaxLength)[:chain.MaxLength]
	}
	return tips
}
