package voter

import (
	"math/bits"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxSeenCount bounds the entries that are kept for one sender.
const maxSeenCount = chain.MaxLength

// Equivocations finds, stores and spreads the proofs that a sender signed conflicting entries.
type Equivocations struct {
	state *State
	// proofs and seen are indexed by sender. seen has the undelivered entries, oldest first.
	proofs []*evidence.Equivocation
	seen   [][]seenEntry
}

// seenEntry has no payload.
type seenEntry struct {
	entry evidence.Entry
	// admittedAt is 0, or the latest bound of the time at which the entry was found within its sender's limits.
	admittedAt evidence.Time
	// isStalled is true once the entry has outlasted a call of Gossip.
	isStalled bool
}

func newEquivocations(state *State, stored []evidence.Equivocation) *Equivocations {
	memberCount := len(state.streams)
	e := &Equivocations{state: state, proofs: make([]*evidence.Equivocation, memberCount), seen: make([][]seenEntry, memberCount)}
	for _, proof := range stored {
		e.proofs[proof.First.GetHeader().Sender] = &proof
	}
	return e
}

// RecordEntry compares entry with the earlier ones of its sender, and keeps it while it can be delivered.
func (e *Equivocations) RecordEntry(entry evidence.Entry) {
	sender := entry.GetHeader().Sender
	if e.findEntry(entry) != nil {
		return
	}
	if e.compareEntry(entry); chain.IsObsolete(e.state.streams[sender].delivered, entry) {
		return
	}
	if len(e.seen[sender]) == maxSeenCount {
		e.seen[sender] = slices.Delete(e.seen[sender], 0, 1)
	}
	e.seen[sender] = append(e.seen[sender], seenEntry{entry: chain.StripPayload(entry)})
}

// findEntry returns nil or a pointer that is valid until the next change.
func (e *Equivocations) findEntry(entry evidence.Entry) *seenEntry {
	header := entry.GetHeader()
	for index := range e.seen[header.Sender] {
		if seen := &e.seen[header.Sender][index]; seen.entry.GetHeader().Digest == header.Digest {
			return seen
		}
	}
	return nil
}

func (e *Equivocations) removeObsolete(sender int) {
	head := e.state.streams[sender].delivered
	e.seen[sender] = slices.DeleteFunc(e.seen[sender], func(seen seenEntry) bool { return chain.IsObsolete(head, seen.entry) })
}

// CountEntries returns the number of sender's known entries that are neither delivered nor excluded.
func (e *Equivocations) CountEntries(sender int) int { return len(e.seen[sender]) }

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

// Gossip sends peer all proofs, so that every member gets those that it missed. It adds one
// entry that has outlasted the previous call: a sender that split the voters is exposed when they compare.
func (e *Equivocations) Gossip(peer int) {
	var stalled []evidence.Entry
	for sender, seen := range e.seen {
		if proof := e.proofs[sender]; proof != nil {
			e.state.member.Send(peer, buildComparison(proof))
		} else if len(seen) > 0 {
			if seen[0].isStalled {
				stalled = append(stalled, seen[0].entry)
			}
			seen[0].isStalled = true
		}
	}
	if member := e.state.member; len(stalled) > 0 {
		member.Send(peer, &wire.Comparison{Entries: []evidence.Entry{stalled[member.Random.IntN(len(stalled))]}})
	}
}

// compareEntry records a proof if entry conflicts with a known one.
func (e *Equivocations) compareEntry(entry evidence.Entry) {
	sender := entry.GetHeader().Sender
	for _, seen := range e.seen[sender] {
		if e.proofs[sender] == nil && evidence.EntriesConflict(seen.entry, entry) {
			e.recordProof(seen.entry, entry)
		}
	}
}

// recordProof stores a proof and passes it to about log(n) peers, who do the same. Many
// members find one at once, and if each told all, the messages would stall the group.
func (e *Equivocations) recordProof(first, second evidence.Entry) {
	proof := &evidence.Equivocation{First: chain.StripPayload(first), Second: chain.StripPayload(second)}
	e.proofs[first.GetHeader().Sender] = proof
	write := e.state.writes.EditWrite(0)
	write.Equivocations = append(write.Equivocations, *proof)
	e.state.member.SendToRandomPeers(bits.Len(uint(len(e.proofs)))+1, buildComparison(proof))
}

func buildComparison(proof *evidence.Equivocation) *wire.Comparison {
	return &wire.Comparison{Entries: []evidence.Entry{proof.First, proof.Second}}
}
