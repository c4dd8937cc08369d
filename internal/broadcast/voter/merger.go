package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Merger adds the locks that a member may once have voted for, whatever they conflict with.
type Merger struct {
	state *State
}

// NewMerger returns a Merger that has added the stored locks which the certified heads have not settled.
func NewMerger(state *State, locks durable.Locks) *Merger {
	merger := &Merger{state: state}
	for _, proof := range locks.Equivocations {
		sender := proof.First.GetHeader().Sender
		state.Equivocations.proofs[sender] = &proof
		// Any proof of two ready entries may stand for omitted locks.
		first, isFirstReady := proof.First.(*evidence.Ready)
		if second, isSecondReady := proof.Second.(*evidence.Ready); isFirstReady && isSecondReady {
			state.streams[sender].raiseFork([]*evidence.Ready{first, second})
		}
	}
	for _, opening := range locks.Openings {
		state.streams[opening.Sender].mergePromise(opening)
	}
	for _, link := range locks.Links {
		merger.restoreLink(state.streams[link.Ready.Sender], link)
	}
	for _, stream := range state.streams {
		merger.applyLockedOpenings(stream)
	}
	for _, batch := range locks.Batches {
		if stream := state.streams[batch.Sender]; stream.canMergeBatch(batch) {
			stream.addBatch(batch.StripPayload())
		}
	}
	return merger
}

func (m *Merger) restoreLink(stream *stream, link *evidence.Link) {
	if !stream.canAttach(link) || stream.findLock(link.Ready.Digest) != nil {
		return
	}
	stream.addLock(link)
	if durable.IsStripped(link) {
		m.state.AddEntry(link.Ready)
	} else {
		m.state.AddLink(link)
	}
}

func (m *Merger) applyLockedOpenings(stream *stream) {
	for _, tip := range stream.getTips() {
		m.state.applyOpenings(stream, stream.getChain(tip.Ready.Digest))
	}
}

// Summarize returns what a rejoining peer must merge for sender.
func (m *Merger) Summarize(sender int) wire.Summary { return m.state.streams[sender].summarize() }

// MergeSummary merges as much of summary as this member can verify, and removes that from summary.
// It reports whether that was all of it.
func (m *Merger) MergeSummary(summary *wire.SenderSummary) bool {
	stream := m.state.streams[summary.Sender]
	if summary.Height > stream.head.Height {
		return false
	}
	for _, opening := range summary.Promises {
		if !chain.IsObsolete(stream.head, opening) && stream.mergePromise(opening) {
			m.state.storePromise(opening)
		}
	}
	m.mergeFork(stream, summary.Fork)
	// Stopping at the first missing chain keeps the cost of a pass independent of the number of false tips.
	for len(summary.Tips) > 0 && m.mergeTip(stream, summary.Tips[0]) {
		summary.Tips = summary.Tips[1:]
	}
	for _, batch := range summary.EchoLocks {
		if stream.canMergeBatch(batch) {
			m.state.Equivocations.compareEntry(batch)
			m.state.lockBatch(stream, batch)
		}
	}
	// An honest peer's echo locks are not above the promises just merged, so no later pass could merge more.
	summary.EchoLocks = nil
	return len(summary.Tips) == 0
}

// mergeTip locks the chain of tip, and then releases what the opening entries of all locks
// exclude. It returns false if tip is above the head and its chain is not held.
func (m *Merger) mergeTip(stream *stream, tip wire.Tip) bool {
	if tip.Height <= stream.head.Height {
		return true
	}
	links, isHeld := m.state.FindChain(stream.sender, tip.Digest)
	if len(links) > 0 && !stream.isForked(chain.GetTip(links).Incarnation) {
		m.state.lockChain(stream, links)
		m.applyLockedOpenings(stream)
		m.mergeFork(stream, stream.findConflictingLinks())
	}
	return isHeld
}

// IsContradicted reports whether links, a verified chain that a peer has locked, prove that the ready entry of sender
// with the digest tip does not descend from the head. No such entry can be certified, so the member need not lock it.
func (m *Merger) IsContradicted(sender int, tip evidence.Digest, links []*evidence.Link) bool {
	head := m.state.streams[sender].head
	for _, link := range slices.Backward(links) {
		if link.Ready.Sender != sender || link.Ready.Digest != tip {
			continue
		}
		if link.Ready.Height == head.Height+1 {
			return link.Ready.Predecessor != head.Digest
		}
		tip = link.Ready.Predecessor
	}
	return false
}

func (m *Merger) mergeFork(stream *stream, fork []*evidence.Ready) {
	if stream.raiseFork(fork) {
		m.state.Equivocations.recordProof(fork[0], fork[1])
	}
}
