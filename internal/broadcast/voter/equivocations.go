package voter

import (
	"math/bits"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Equivocations finds, stores and spreads the proofs that a sender signed conflicting entries.
type Equivocations struct {
	state *State
	// proofs is indexed by sender.
	proofs []*evidence.Equivocation
	// previousLocks is indexed by sender: its first echo lock at the previous call of Gossip, or nil.
	previousLocks []*evidence.Batch
}

func newEquivocations(state *State) *Equivocations {
	return &Equivocations{
		state: state, proofs: make([]*evidence.Equivocation, len(state.streams)),
		previousLocks: make([]*evidence.Batch, len(state.streams)),
	}
}

// GetProof returns the proof against sender, or nil.
func (e *Equivocations) GetProof(sender int) *evidence.Equivocation { return e.proofs[sender] }

// HandleComparison compares a peer's entries with each other and with the held ones.
func (e *Equivocations) HandleComparison(message *wire.Comparison) {
	for _, entry := range message.Entries {
		last := message.Entries[len(message.Entries)-1]
		if e.proofs[entry.GetHeader().Sender] == nil && evidence.EntriesConflict(entry, last) {
			e.recordProof(entry, last)
		}
		e.compareEntry(entry)
	}
}

// Gossip sends peer all proofs, so that every member gets those that it missed. It adds one echo
// lock that has outlasted the previous call: a sender that split the voters is exposed when they compare.
func (e *Equivocations) Gossip(peer int) {
	var stalled []*evidence.Batch
	for sender, stream := range e.state.streams {
		previous := e.previousLocks[sender]
		e.previousLocks[sender] = nil
		if proof := e.proofs[sender]; proof != nil {
			e.state.member.Send(peer, buildComparison(proof))
		} else if len(stream.batches) > 0 {
			if e.previousLocks[sender] = stream.batches[0]; previous == stream.batches[0] {
				stalled = append(stalled, previous)
			}
		}
	}
	if member := e.state.member; len(stalled) > 0 {
		member.Send(peer, &wire.Comparison{Entries: []evidence.Entry{stalled[member.Random.IntN(len(stalled))]}})
	}
}

// compareEntry records a proof if entry conflicts with a held entry.
func (e *Equivocations) compareEntry(entry evidence.Entry) {
	sender := entry.GetHeader().Sender
	compare := func(held evidence.Entry) {
		if e.proofs[sender] == nil && evidence.EntriesConflict(held, entry) {
			e.recordProof(held, entry)
		}
	}
	for _, pooled := range e.state.pool.ListCandidates(sender) {
		compare(pooled.Entry)
	}
	for _, lock := range e.state.streams[sender].batches {
		compare(lock)
	}
	for _, lock := range e.state.streams[sender].links {
		compare(lock.Subject)
	}
}

// recordProof stores a proof and passes it to about log(n) peers, who do the same. Many
// members find one at once, and if each told all, the messages would stall the group.
func (e *Equivocations) recordProof(first, second evidence.Entry) {
	proof := &evidence.Equivocation{First: stripPayload(first), Second: stripPayload(second)}
	e.proofs[first.GetHeader().Sender] = proof
	write := e.state.writes.EditWrite(0)
	write.Equivocations = append(write.Equivocations, *proof)
	e.state.member.SendToRandomPeers(bits.Len(uint(len(e.proofs)))+1, buildComparison(proof))
}

func buildComparison(proof *evidence.Equivocation) *wire.Comparison {
	return &wire.Comparison{Entries: []evidence.Entry{proof.First, proof.Second}}
}

func stripPayload(entry evidence.Entry) evidence.Entry {
	if batch, isBatch := entry.(*evidence.Batch); isBatch {
		return batch.StripPayload()
	}
	return entry
}
