package sim

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// behaviors are the independent ways in which a liar misbehaves.
type behaviors struct {
	acceptsAll, rejectsAll, reportsFalseTimes, signsInvalidly bool
	censors, omitsVictims, withholdsCertificates, delaysRelay bool
	liesInCatchUp, liesInRejoin, liesAboutTerms               bool
	variesCertificates                                        bool
}

// liar is a faulty voter, relay and peer. It runs a correct Engine and alters its input and output.
type liar struct {
	*host
	// victims are the members that the liar treats differently from the rest.
	victims indexSet
	behaviors
	// concealer is nil unless the liar also hides the certificates of its own links.
	concealer *concealer

	received recentList[wire.Message]
	// term is that of the Engine's last status.
	term uint64
}

func newLiar(owner *host, mayFlood bool) *liar {
	created := &liar{host: owner, victims: owner.drawHostSet()}
	draw := func() bool { return owner.drawChance(4) }
	created.behaviors = behaviors{draw(), draw(), draw(), draw(), draw(), draw(), draw(), draw(), draw(), draw(), draw(), draw()}
	created.variesCertificates = created.variesCertificates && mayFlood
	owner.logf("%s lies to the members %s: %+v", owner, &created.victims, created.behaviors)
	if mayFlood && owner.drawChance(2) {
		owner.scheduleRepeatedly(40*time.Millisecond, created.replayMessage)
	}
	if created.liesAboutTerms {
		owner.scheduleRepeatedly(local.ComputeTiming(owner.roster).MinTimeout, created.blameRelay)
	}
	return created
}

// filterInput reports whether the liar's Engine receives message.
func (l *liar) filterInput(from int, message wire.Message) bool {
	l.received.addElement(l.random, message)
	if certificate := findRelayedCertificate(message); certificate != nil && l.variesCertificates &&
		!l.adversary.faultyMembers.containsIndex(from) {
		l.sendVariants(certificate)
	}
	if l.equivocator != nil {
		l.equivocator.recordEntries(message)
	}
	switch message := message.(type) {
	case *wire.Submit:
		return !l.censors || !l.victims.containsIndex(message.GetSender(from))
	case *wire.Block:
		if l.acceptsAll {
			l.filterOutput(from, &wire.Vote{BlockDigest: message.Digest, Vote: l.adversary.buildFalseVote(l.member)})
		}
	case *wire.Query:
		if l.liesInRejoin {
			var summaries []wire.Summary
			for sender := range l.roster.GetMemberCount() {
				summaries = append(summaries, l.drawSummary(sender))
			}
			if l.equivocator != nil {
				summaries[l.member].Tips = l.equivocator.supplyForks(from)
			}
			report := wire.BuildReport(len(summaries), func(sender int) wire.Summary { return summaries[sender] })
			l.adversary.sendCrafted(l.host, &wire.Answer{Nonce: message.Nonce, Report: report}, from)
			return false
		}
	}
	return true
}

// sendVariants sends other valid certificates of the same block, some of which support no stamp.
func (l *liar) sendVariants(certificate *evidence.Certificate) {
	const variantCount = 3
	for range variantCount {
		l.process.sendEnvelope(broadcast.Outgoing{
			To: broadcast.AllPeers, Message: &wire.Certificate{Certificate: l.varyCertificate(certificate)},
		})
	}
}

// varyCertificate returns certificate with a new vote of h, which must be a faulty member.
func (h *host) varyCertificate(certificate *evidence.Certificate) *evidence.Certificate {
	votes := slices.Clone(certificate.Votes)
	index, hasVoted := slices.BinarySearchFunc(votes, h.member, func(vote evidence.Vote, member int) int { return vote.Voter - member })
	if !hasVoted {
		votes = slices.Insert(votes, index, evidence.Vote{})
	}
	votes[index] = h.adversary.buildFalseVote(h.member)
	return h.roster.NewCertificate(certificate.BlockHeader, votes)
}

// drawSummary returns a summary that hides all state, or claims a head or a lock.
func (l *liar) drawSummary(sender int) (summary wire.Summary) {
	const claimOdds = 16
	if l.drawChance(claimOdds) {
		summary.Height = l.disk.heads[sender].Height + drawElement[uint64](l.random, 1, 1<<40)
	}
	if l.drawChance(claimOdds) {
		round := l.adversary.drawFalseInterval().Latest
		summary.Tips = []wire.Tip{{Height: l.disk.heads[sender].Height + 1, Digest: l.drawSeed(), Round: round}}
	}
	return summary
}

// filterOutput sends, alters, delays or drops a message of the liar's Engine.
func (l *liar) filterOutput(to int, message wire.Message) {
	kind := message.GetKind()
	isRelayed := kind == wire.KindBlock || kind == wire.KindCertificate
	switch {
	case l.concealer != nil && isMuted(message):
	case kind == wire.KindSubmit && l.liesAboutTerms && to == l.process.engine.GetRelays().Current && l.drawChance(2):
		l.adversary.sendCrafted(l.host, message, slices.Delete(listMembers(l.roster), to, to+1)...)
	case kind == wire.KindTermCertificate && l.liesAboutTerms && l.victims.containsIndex(to):
	case isRelayed && l.omitsVictims && l.victims.containsIndex(to):
	case kind == wire.KindCertificate && l.withholdsCertificates && l.drawChance(2):
	case isRelayed && l.delaysRelay:
		l.schedule(l.drawLongDelay(), nil, func() { l.sendMessage(l.host, to, message) })
	case kind == wire.KindSupply && l.liesInCatchUp, kind == wire.KindLockReply && l.liesInRejoin:
		l.adversary.sendCrafted(l.host, l.alterMessage(message), to)
	default:
		l.sendMessage(l.host, to, l.alterMessage(message))
	}
}

func (l *liar) alterMessage(message wire.Message) wire.Message {
	switch message := message.(type) {
	case *wire.Vote:
		return l.alterVote(*message)
	case *wire.Block:
		if l.withholdsCertificates && l.drawChance(2) {
			altered := *message
			altered.Previous = nil
			return &altered
		}
	case *wire.Term:
		if message.Purpose == wire.TermStatus {
			l.term = message.Number
		}
		if l.liesAboutTerms {
			return l.alterStatement(*message)
		}
	case *wire.Heads:
		if l.liesInCatchUp {
			return &wire.Heads{Heights: l.alterHeights(message.Heights), SentAt: message.SentAt, CertifiedCounts: message.CertifiedCounts}
		}
	case *wire.Progress:
		if l.liesInCatchUp {
			return &wire.Progress{Nonce: message.Nonce, Heights: l.alterHeights(message.Heights)}
		}
	case *wire.Supply:
		if l.liesInCatchUp {
			return &wire.Supply{
				Purpose: message.Purpose, HasMore: l.drawChance(2),
				Deliveries: l.damageDeliveries(message.Deliveries), Locks: l.damageDeliveries(message.Locks),
			}
		}
	case *wire.LockReply:
		if l.liesInRejoin {
			altered := *message
			altered.ProcessID = 0
			altered.Summary, altered.Chain = l.drawSummary(message.Sender), l.damageDeliveries(message.Chain)
			return &altered
		}
	}
	return message
}

// alterStatement claims a random term or the next one, or withholds or forges the ticket.
func (l *liar) alterStatement(statement wire.Term) *wire.Term {
	switch l.random.IntN(4) {
	case 0:
		statement.Number = l.random.Uint64() >> l.random.IntN(64)
	case 1:
		statement.Number++
	case 2:
		statement.Ticket = nil
	default:
		statement.Ticket = &wire.Ticket{Member: l.member, Proof: [80]byte{1}}
	}
	return &statement
}

// blameRelay complains to half of the collectors, whatever the relay does.
func (l *liar) blameRelay() bool {
	if l.process != nil {
		slot := election.ComputeSlot(l.roster, l.getTrueTime())
		collectors := election.ListCollectors(l.roster, l.term+1, slot, broadcast.NoRelay)
		complaint := wire.SignComplaint(l.roster, l.member, l.term+1, slot, placeholderSigner{})
		l.adversary.sendCrafted(l.host, complaint, slices.DeleteFunc(collectors, func(int) bool { return l.drawChance(2) })...)
	}
	return !l.adversary.isStopped
}

func (l *liar) alterVote(message wire.Vote) *wire.Vote {
	if l.rejectsAll {
		message.Vote.Rejected = slices.Repeat([]byte{0xff}, evidence.MaxBlockEntryCount/8)
	}
	if l.reportsFalseTimes {
		message.Vote.Interval = l.adversary.drawFalseInterval()
	}
	if l.signsInvalidly && l.drawChance(2) {
		message.Vote.Signature = evidence.Signature{}
	}
	return &message
}

// damageDeliveries omits some links, and omits or replaces some certificates.
func (l *liar) damageDeliveries(deliveries []evidence.Delivery) (damaged []evidence.Delivery) {
	for _, delivery := range deliveries {
		if l.drawChance(4) {
			delivery.Certificate = drawElement(l.random, nil, nil, deliveries[0].Certificate)
		}
		if !l.drawChance(4) {
			damaged = append(damaged, delivery)
		}
	}
	return damaged
}

// replayMessage sends an old message to a random member. Old items travel in a new block, and old entries get a new stamp.
func (l *liar) replayMessage() bool {
	if len(l.received.elements) == 0 {
		return !l.adversary.isStopped
	}
	message, round := drawElement(l.random, l.received.elements...), l.computeTimelyRound()
	var items wire.Items
	if old, isBlock := message.(*wire.Block); isBlock {
		items.Repetitions, items.Confirmations = slices.Clone(old.Repetitions), old.Confirmations
		for _, link := range old.Proposed {
			items.Repetitions = append(items.Repetitions, buildRepetition(link).Repetitions...)
		}
	}
	for _, entry := range listSignedEntries(message) {
		if link, err := l.roster.BuildLink(l.disk.getLockedHead(entry.GetHeader().Sender), entry, round); err == nil {
			items.Proposed = append(items.Proposed, link)
		}
	}
	if items.CountItems() > 0 {
		message = wire.NewBlock(l.roster, l.member, round, items)
	}
	l.adversary.sendCrafted(l.host, message, l.random.IntN(l.roster.GetMemberCount()))
	return !l.adversary.isStopped
}

// listSignedEntries returns the batches and opening entries that message submits or proposes.
func listSignedEntries(message wire.Message) (entries []evidence.Entry) {
	switch message := message.(type) {
	case *wire.Submit:
		return message.Entries
	case *wire.Block:
		for _, link := range message.Proposed {
			entries = append(entries, link.Subject)
		}
	}
	return entries
}

func (l *liar) alterHeights(heights []uint64) []uint64 {
	altered := slices.Clone(heights)
	altered[l.random.IntN(len(altered))] = l.random.Uint64() >> l.random.IntN(64)
	return altered
}
