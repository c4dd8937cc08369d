package byzantine

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// cycleInterval is the mean pause between two cycles of an ownRelay.
const cycleInterval = 10 * time.Millisecond

// ownRelay proposes beside the node's relay, or in its place. It has the entries that senders submit to the member, and
// those of the node, for which the member is a privileged proposer in every term.
type ownRelay struct {
	*member
	entries entryLog
}

// replaceRelay silences the node as a sender and a relay. It calls runCycle again and again, which counts its successes.
func replaceRelay(m *member, runCycle func(r *ownRelay)) {
	r := &ownRelay{member: m}
	observeOwnEntries(m, &r.entries, func(evidence.Entry) {})
	m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindSubmit, wire.KindBlock, wire.KindCertificate, wire.KindSupply))
	filterReceived(m, r.takeSubmit)
	m.actionKinds = []wire.Kind{}
	m.runPeriodically(cycleInterval, func(int) { runCycle(r) })
}

// takeSubmit is a filter that keeps the entries of submit from the node.
func (r *ownRelay) takeSubmit(_ int, submit *wire.Submit) bool {
	for _, entry := range submit.Entries {
		r.entries.addEntry(entry)
	}
	return false
}

// buildChains returns the fresh links in round of each sender whose entries continue its delivered head, but for those in skipped.
func (r *ownRelay) buildChains(round evidence.Time, skipped map[int][]evidence.Delivery) (chains [][]*evidence.Link) {
	for sender, head := range r.getHeads() {
		if links := r.buildChain(head, round, r.entries.listSuccessors(sender, head)...); len(links) > 0 && skipped[sender] == nil {
			chains = append(chains, links)
		}
	}
	return chains
}

// echoChains proposes as many of chains, which are fresh in round, as fit a block. It returns the
// links that have got an echo certificate, by sender, and shows that to no one.
func (r *ownRelay) echoChains(round evidence.Time, chains [][]*evidence.Link, repetitions ...wire.Repetition) (
	locks map[int][]evidence.Delivery, certificate *evidence.Certificate,
) {
	const maxPayloadBytes = 1 << 20
	items, locks := wire.Items{Repetitions: repetitions}, map[int][]evidence.Delivery{}
	for _, links := range chains {
		if items.CountItems()+len(links) <= wire.MaxBlockItemCount && chain.SumPayloadSizes(items.Proposed) < maxPayloadBytes {
			items.Proposed = append(items.Proposed, links...)
		}
	}
	if certificate = r.sendBlock(r.peers, r.buildBlock(round, items))(); certificate == nil {
		return locks, nil
	}
	for _, links := range chains {
		links = slices.DeleteFunc(slices.Clone(links), func(link *evidence.Link) bool { return !r.isEchoed(link, certificate) })
		if len(links) > 0 {
			locks[links[0].Ready.Sender] = attachCertificate(links, certificate)
		}
	}
	if len(items.Proposed) > 0 {
		r.adjustLead(items.Proposed[0], certificate)
	}
	return locks, certificate
}

// deliverChains takes chains, which are fresh in round, through both phases. It returns the number that it has delivered.
func (r *ownRelay) deliverChains(round evidence.Time, chains [][]*evidence.Link) int {
	locks, echo := r.echoChains(round, chains)
	var items wire.Items
	for _, links := range locks {
		items.Confirmations = append(items.Confirmations, r.buildConfirmation(links[len(links)-1]))
	}
	block := r.buildBlock(r.getTime(), items)
	block.Previous = echo
	certificate, deliveredCount := r.sendBlock(r.peers, block)(), 0
	if certificate != nil {
		r.sendMessage(&wire.Certificate{Certificate: certificate}, r.peers...)
	}
	for _, links := range locks {
		if links[len(links)-1].Certificate = certificate; r.roster.IsConfirmed(links[len(links)-1]) {
			r.pushChain(links, r.self)
			deliveredCount++
		}
	}
	return deliveredCount
}

// repeatEchoes has each link locked, and then certifies it again in every cycle, so that its round is always
// new. It never asks for a confirmation.
func repeatEchoes(m *member) {
	locked := map[int][]evidence.Delivery{}
	replaceRelay(m, func(r *ownRelay) {
		var repetitions []wire.Repetition
		heads, round := m.getHeads(), m.pickRound()
		for sender, links := range locked {
			if tip := links[len(links)-1].Ready; tip.Height > heads[sender].Height {
				repetitions = append(repetitions, wire.Repetition{Sender: sender, Ready: tip.Digest})
			} else {
				delete(locked, sender)
			}
		}
		added, certificate := r.echoChains(round, r.buildChains(round, locked), repetitions...)
		if certificate == nil {
			return
		}
		m.sendMessage(&wire.Certificate{Certificate: certificate}, m.peers...)
		maps.Copy(locked, added)
		if slices.ContainsFunc(repetitions, func(item wire.Repetition) bool { return m.roster.Certifies(certificate, item.Ready) }) {
			m.actionCount.Add(1)
		}
	})
}

// alternateStamps gathers hidden echo certificates for several stamps of each batch. Then, in its term and after
// it, it shows them in ascending order of round, each to half of the honest members and just after the last has taken effect.
func alternateStamps(m *member) { hideStamps(m, func(*evidence.Certificate) {}) }

// sendEmptyCertificates is alternateStamps with a certificate of no item for each block. Its cycles
// are then on time, and no lock waits for a confirmation, so only the senders can find it late.
func sendEmptyCertificates(m *member) {
	hideStamps(m, func(hidden *evidence.Certificate) {
		m.sendMessage(&wire.Certificate{Certificate: m.rejectItems(hidden, 0, len(hidden.Entries))}, m.peers...)
	})
}

func hideStamps(m *member, handleHidden func(*evidence.Certificate)) {
	const stampCount, revealInterval = 8, 30 * time.Millisecond
	replaceRelay(m, func(r *ownRelay) {
		var hidden []map[int][]evidence.Delivery
		for range stampCount {
			round := m.pickRound()
			locks, certificate := r.echoChains(round, r.buildChains(round, nil))
			if certificate != nil {
				handleHidden(certificate)
			}
			if len(locks) == 0 {
				break
			}
			hidden = append(hidden, locks)
		}
		for index, locks := range hidden {
			supply := &wire.Supply{Purpose: wire.PurposePush}
			for _, links := range locks {
				supply.Locks = append(supply.Locks, links...)
			}
			halves := [][]int{m.honest[:len(m.honest)/2], m.honest[len(m.honest)/2:]}
			if m.sendMessage(supply, halves[index%2]...); index > 0 {
				m.actionCount.Add(1)
			}
			wait.ForDuration(m.ctx, revealInterval)
		}
	})
}

// proposeFalseRounds first tries each link in a round so old that its stamp may end before its batch was signed. Then it
// relays it in a round that is as far ahead as the group tolerates. Now and then that is beyond any voter's limit.
func proposeFalseRounds(m *member) {
	const cyclesPerFarRound = 16
	window, search := m.roster.Limits.StampWindow, newDelaySearch(m, constantDelays)
	ages := []time.Duration{window, 2 * window, 10 * window, m.roster.ComputeVotingTime() / 2}
	replaceRelay(m, func(r *ownRelay) {
		round := m.getTime().Add(-ages[rand.IntN(len(ages))])
		chains := r.buildChains(round, nil)
		if len(chains) == 0 {
			return
		}
		m.actionCount.Add(1)
		lead := m.roundLead.Load()
		deliveredCount := r.deliverChains(round, chains)
		if m.roundLead.Store(lead); deliveredCount > 0 {
			return
		}
		if rand.IntN(cyclesPerFarRound) == 0 {
			round = m.pickRound().Add(m.roster.ComputeVotingTime() << rand.IntN(4) / 2)
			if chains = r.buildChains(round, nil); len(chains) > 0 {
				m.sendMessage(m.buildBlock(round, wire.Items{Proposed: chains[0]}), m.peers...)
			}
		}
		round = m.pickRound().Add(search.getDelay())
		r.deliverChains(round, r.buildChains(round, nil))
	})
}

// replayEntries withholds the entries of the victims, while the node serves the other senders. In its term and after
// it, it keeps proposing them: after its deadline, after its sender has opened again or was wiped, and at the head of that time.
func replayEntries(m *member) {
	const replayInterval = 300 * time.Millisecond
	r, expired := &ownRelay{member: m}, &entryLog{}
	m.actionKinds = []wire.Kind{}
	filterReceived(m, func(peer int, submit *wire.Submit) bool {
		return !slices.Contains(m.victims, submit.GetSender(peer)) || r.takeSubmit(peer, submit)
	})
	m.runPeriodically(cycleInterval/4, func(int) { r.proposeExpiredBatches(expired) })
	observeBlocks(m, func(block *wire.Block) {
		for _, link := range block.Proposed {
			if slices.Contains(m.victims, link.Ready.Sender) {
				r.entries.addEntry(link.Subject)
			}
		}
	})
	m.runPeriodically(replayInterval, func(count int) {
		var chains [][]*evidence.Link
		heads, round := m.getHeads(), m.pickRound()
		for _, victim := range m.victims {
			entries := r.entries.listSuccessors(victim, heads[victim])
			if all := r.entries.listEntries(victim); len(all) > 0 && (entries == nil || count%2 == 0) {
				entries = all[rand.IntN(len(all)):][:1]
			}
			if links := m.buildChain(heads[victim], round, entries...); len(links) > 0 {
				chains = append(chains, links)
			}
		}
		m.actionCount.Add(uint64(len(chains)))
		r.deliverChains(round, chains)
	})
}

// proposeExpiredBatches proposes each withheld batch once, as soon as its deadline has passed. It adds those to expired.
func (r *ownRelay) proposeExpiredBatches(expired *entryLog) {
	for _, victim := range r.victims {
		head, round := r.getHead(victim), r.pickRound()
		entries := r.entries.listSuccessors(victim, head)
		index := slices.IndexFunc(entries, func(entry evidence.Entry) bool {
			batch, isBatch := entry.(*evidence.Batch)
			return isBatch && batch.NotAfter != 0 && batch.NotAfter < round.Add(r.roster.Limits.StampWindow)
		})
		if index < 0 || !expired.addEntry(entries[index]) {
			continue
		}
		links := r.buildChain(head, round, entries[:index+1]...)
		if len(links) > 0 {
			head = links[len(links)-1].GetHead()
		}
		if len(links) == index {
			links = append(links, buildInvalidLink(head, round, entries[index]))
		}
		r.startDelivery(r.peers, links)
		r.actionCount.Add(1)
	}
}
