package broadcast

import (
	"math/bits"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// findConflict returns a held entry that conflicts with entry, or nil.
func (s *stream) findConflict(entry evidence.Entry) evidence.Entry {
	for _, pooled := range s.pool {
		if evidence.EntriesConflict(pooled.entry, entry) {
			return pooled.entry
		}
	}
	for _, lock := range s.echoLocks {
		if evidence.EntriesConflict(lock, entry) {
			return lock
		}
	}
	for _, lock := range s.readyLocks {
		if evidence.EntriesConflict(lock.Ready, entry) {
			return lock.Ready
		}
	}
	return nil
}

// detectEquivocation compares entry with the held entries.
func (e *Engine) detectEquivocation(stream *stream, entry evidence.Entry) {
	if stream.equivocation != nil {
		return
	}
	if other := stream.findConflict(entry); other != nil {
		e.recordEquivocation(stream, other, entry)
	}
}

// recordEquivocation stores a proof and passes it to about log(n) peers, who do the same. Many
// nodes find one at once, and if each told all, the messages would stall the group.
func (e *Engine) recordEquivocation(stream *stream, first, second evidence.Entry) {
	stream.equivocation = &evidence.Equivocation{First: stripPayload(first), Second: stripPayload(second)}
	write := e.editWrite(0)
	write.Equivocations = append(write.Equivocations, *stream.equivocation)
	told := map[int]bool{stream.sender: true}
	for range bits.Len(uint(len(e.streams))) + 1 {
		if peer, found := e.pickPeer(func(peer int) bool { return !told[peer] }); found {
			told[peer] = true
			e.send(peer, buildExhibit(stream.equivocation))
		}
	}
}

func buildExhibit(proof *evidence.Equivocation) *wire.Exhibit {
	return &wire.Exhibit{Entries: []evidence.Entry{proof.First, proof.Second}}
}

// repeatEquivocations shows all proofs to one peer, so that every node gets those that it missed.
func (e *Engine) repeatEquivocations(peer int) {
	for _, stream := range e.streams {
		if stream.equivocation != nil {
			e.send(peer, buildExhibit(stream.equivocation))
		}
	}
}

func stripPayload(entry evidence.Entry) evidence.Entry {
	if batch, isBatch := entry.(*evidence.Batch); isBatch {
		return batch.StripPayload()
	}
	return entry
}

func (e *Engine) handleExhibit(exhibit *wire.Exhibit) {
	for _, entry := range exhibit.Entries {
		stream := e.streams[entry.GetHeader().Sender]
		last := exhibit.Entries[len(exhibit.Entries)-1]
		if stream.equivocation == nil && evidence.EntriesConflict(entry, last) {
			e.recordEquivocation(stream, entry, last)
		}
		e.detectEquivocation(stream, entry)
	}
}
