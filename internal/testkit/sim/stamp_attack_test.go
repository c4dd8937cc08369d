//go:build !race

package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// stampAttack is the harness's behavior alternate-stamps, or empty-certificates if sendsEmptyCertificates.
type stampAttack struct {
	*forwarderTrial
	sendsEmptyCertificates bool
	hiders                 map[int]*stampHider
	// isCrafting is true while a hider sends a message past filterMessage.
	isCrafting bool
}

// stampHider replaces the relay of one faulty host.
type stampHider struct {
	*host
	attack *stampAttack
	// entries is indexed by sender, and has the entries that the host has seen, in order.
	entries [][]evidence.Entry
	// handleVote takes the honest members' votes on the block with blockDigest.
	blockDigest evidence.Digest
	handleVote  func(evidence.Vote)
	roundLead   time.Duration
}

// startStampAttack corrupts faulty, each of which publishes 20 bulletins a second.
func startStampAttack(f *forwarderTrial, faulty []*host, sendsEmptyCertificates bool) *stampAttack {
	attack := &stampAttack{forwarderTrial: f, sendsEmptyCertificates: sendsEmptyCertificates, hiders: map[int]*stampHider{}}
	f.dropsMessage = attack.filterMessage
	corruptHosts(faulty, indexSet{}, behaviors{})
	for _, h := range faulty {
		hider := &stampHider{host: h, attack: attack, entries: make([][]evidence.Entry, len(f.hosts))}
		attack.hiders[h.member] = hider
		f.schedule(0, nil, func() { hider.gatherStamps(nil) })
		f.scheduleRepeatedly(50*time.Millisecond, func() bool {
			h.publish(make([]byte, bodySize))
			return true
		})
	}
	return attack
}

// filterMessage reports whether message is dropped. The faulty Engines neither relay, vote nor complain.
func (a *stampAttack) filterMessage(from *host, to int, message wire.Message) bool {
	sender, receiver := a.hiders[from.member], a.hiders[to]
	switch message := message.(type) {
	case *wire.Submit:
		if recorder := cmp.Or(sender, receiver); recorder != nil {
			recorder.recordEntries(message.Entries...)
			return true
		}
	case *wire.Block:
		if sender != nil && !a.isCrafting {
			for _, link := range message.Proposed {
				sender.recordEntries(link.Subject)
			}
		}
	case *wire.Vote:
		if sender == nil && receiver != nil && message.BlockDigest == receiver.blockDigest {
			handleVote := receiver.handleVote
			from.runOnProcessor(0, func() { a.schedule(a.maxDelay, nil, func() { handleVote(message.Vote) }) })
		}
	}
	mutedKinds := []wire.Kind{wire.KindBlock, wire.KindCertificate, wire.KindSupply, wire.KindVote, wire.KindComplaint}
	return sender != nil && !a.isCrafting && slices.Contains(mutedKinds, message.GetKind())
}

func (h *stampHider) recordEntries(entries ...evidence.Entry) {
	for _, entry := range entries {
		header := entry.GetHeader()
		isSame := func(other evidence.Entry) bool { return other.GetHeader().Digest == header.Digest }
		if !slices.ContainsFunc(h.entries[header.Sender], isSame) {
			h.entries[header.Sender] = append(h.entries[header.Sender], entry)
		}
	}
}

func (h *stampHider) sendToHosts(message wire.Message, receivers []*host) {
	h.attack.isCrafting = true
	h.checker.observeMessage(h.host, message)
	for _, receiver := range receivers {
		if receiver != h.host {
			h.sendMessage(h.host, receiver.member, message)
		}
	}
	h.attack.isCrafting = false
}

// buildLinks returns the fresh links in round of all entries that continue their senders' delivered heads.
func (h *stampHider) buildLinks(round evidence.Time) (links []*evidence.Link) {
	for sender, head := range h.disk.heads {
		h.entries[sender] = slices.DeleteFunc(h.entries[sender], func(entry evidence.Entry) bool { return chain.IsObsolete(head, entry) })
		if len(h.entries[sender]) == 0 {
			continue
		}
		if added := chain.BuildContinuation(h.roster, head, h.entries[sender], round); len(links)+len(added) <= wire.MaxBlockItemCount {
			links = append(links, added...)
		}
	}
	return links
}

// gatherStamps adds the locks of one more stamp to hidden, until there are 8 or a block gets none.
func (h *stampHider) gatherStamps(hidden [][]evidence.Delivery) {
	const stampCount = 8
	round := h.getTrueTime().Add(h.roundLead)
	links := h.buildLinks(round)
	if len(links) == 0 || len(hidden) == stampCount {
		h.revealStamps(hidden, 0)
		return
	}
	h.collectCertificate(wire.NewBlock(h.roster, h.member, round, wire.Items{Proposed: links}), func(certificate *evidence.Certificate) {
		var locks []evidence.Delivery
		for _, link := range links {
			if lock := (evidence.Delivery{Link: link, Certificate: certificate}); certificate != nil && h.roster.IsEchoed(lock) {
				if last := len(locks) - 1; last >= 0 && locks[last].Ready.Sender == link.Ready.Sender {
					locks[last].Certificate = nil
				}
				locks = append(locks, lock)
			}
		}
		if certificate != nil && len(locks) == 0 && h.roster.Certifies(certificate, links[0].Ready.Digest) {
			h.roundLead = 2*h.roundLead + h.roster.Limits.StampWindow
		}
		h.roundLead -= h.roundLead / 16
		if len(locks) == 0 {
			h.revealStamps(hidden, 0)
		} else {
			h.gatherStamps(append(hidden, locks))
		}
	})
}

// collectCertificate sends block, and calls handleResult once, with nil if no quorum votes within 500 ms.
func (h *stampHider) collectCertificate(block *wire.Block, handleResult func(*evidence.Certificate)) {
	var votes []evidence.Vote
	for _, member := range slices.Sorted(maps.Keys(h.attack.hiders)) {
		interval := evidence.Interval{Earliest: block.Round, Latest: block.Round}
		votes = append(votes, evidence.Vote{Voter: member, Interval: interval, Signature: validSignature})
	}
	isClosed, acceptanceCount := false, len(votes)
	closeTally := func() {
		if isClosed {
			return
		}
		if isClosed = true; len(votes) < h.roster.GetQuorumSize() {
			handleResult(nil)
			return
		}
		slices.SortFunc(votes, func(a, b evidence.Vote) int { return a.Voter - b.Voter })
		if h.attack.sendsEmptyCertificates {
			h.sendEmptyCertificate(block, votes)
		}
		handleResult(h.roster.NewCertificate(block.Header, votes))
	}
	h.blockDigest, h.handleVote = block.Digest, func(vote evidence.Vote) {
		if isClosed || slices.ContainsFunc(votes, func(other evidence.Vote) bool { return other.Voter == vote.Voter }) {
			return
		}
		if votes = append(votes, vote); len(vote.Rejected) == 0 {
			acceptanceCount++
		}
		if acceptanceCount >= h.roster.GetQuorumSize() || len(votes) == len(h.hosts) {
			closeTally()
		} else if len(votes) == h.roster.GetQuorumSize() {
			h.schedule(20*time.Millisecond, nil, closeTally)
		}
	}
	h.schedule(500*time.Millisecond, nil, closeTally)
	h.sendToHosts(block.SignSelfProposal(h.roster, placeholderSigner{}), h.hosts)
}

// sendEmptyCertificate sends a quorum of votes, in which the faulty members reject every item of block.
func (h *stampHider) sendEmptyCertificate(block *wire.Block, votes []evidence.Vote) {
	votes = slices.Clone(votes)
	for index := range votes {
		for item := 0; h.attack.hiders[votes[index].Voter] != nil && item < block.CountItems(); item++ {
			votes[index].Reject(item)
		}
	}
	h.sendToHosts(&wire.Certificate{Certificate: h.roster.NewCertificate(block.Header, votes)}, h.hosts)
}

// revealStamps shows hidden from index on, each to half of the honest members, and then starts again.
func (h *stampHider) revealStamps(hidden [][]evidence.Delivery, index int) {
	if index == len(hidden) {
		h.schedule(5*time.Millisecond+h.drawDuration(10*time.Millisecond), nil, func() { h.gatherStamps(nil) })
		return
	}
	honest := h.attack.senders
	halves := [][]*host{honest[:len(honest)/2], honest[len(honest)/2:]}
	h.sendToHosts(&wire.Supply{Purpose: wire.PurposePush, Locks: hidden[index]}, halves[index%2])
	h.schedule(30*time.Millisecond, nil, func() { h.revealStamps(hidden, index+1) })
}
