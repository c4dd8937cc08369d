package byzantine

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

var conflictingBody = []byte("halt another instrument")

// observeOwnBatches calls handleBatch for each new batch of the node, before any peer gets it.
// ancestors are the node's batches between the delivered head and batch.
func observeOwnBatches(m *member, handleBatch func(head evidence.Head, ancestors []evidence.Entry, batch *evidence.Batch)) {
	entries := &entryLog{}
	observeOwnEntries(m, entries, func(entry evidence.Entry) {
		head := m.getHead(m.self)
		if batch, isBatch := entry.(*evidence.Batch); isBatch && batch.Opening == head.Opening {
			ancestors := entries.listSuccessors(m.self, head)
			handleBatch(head, ancestors[:max(0, slices.Index(ancestors, entry))], batch)
		}
	})
}

// startDelivery proposes links to peers at once, and then takes them through both phases as far as the votes allow.
func (m *member) startDelivery(peers []int, links []*evidence.Link) {
	waitForLocks := m.proposeChain(peers, links)
	go func() { m.deliverChain(peers, waitForLocks()) }()
}

// splitBatches sends the victims another halt under the sequence of each batch. The
// other members can still certify the node's own batch, so the stream goes on.
//
// The halt usually races the relay's link of the batch. Once in each forkInterval, the
// node is blocked until forkChain has ended, so that no relay has the batch before.
func splitBatches(m *member) {
	const forkInterval = 500 * time.Millisecond
	var isForkDue atomic.Bool
	isForkDue.Store(true)
	m.runPeriodically(forkInterval, func(int) { isForkDue.Store(true) })
	observeOwnBatches(m, func(head evidence.Head, ancestors []evidence.Entry, batch *evidence.Batch) {
		conflict := m.signBatch(head, batch.FirstSequence, conflictingBody, batch.MinAccepted)
		if len(ancestors) == 0 && isForkDue.Load() {
			m.forkChain(head, conflict, batch)
			isForkDue.Store(false)
		} else {
			m.startDelivery(m.victims, m.buildChain(head, m.pickRound(), append(ancestors, conflict)...))
		}
	})
}

// forkChain takes conflict through both phases at the victims, and batch at all other peers. It
// shows a certificate only once both branches have ended that phase, so that neither displaces the other.
func (m *member) forkChain(head evidence.Head, conflict, batch evidence.Entry) {
	others := slices.DeleteFunc(slices.Clone(m.peers), func(peer int) bool { return slices.Contains(m.victims, peer) })
	branches := []*struct {
		peers   []int
		subject evidence.Entry
		links   []evidence.Delivery
	}{{peers: m.victims, subject: conflict}, {peers: others, subject: batch}}
	var phase sync.WaitGroup
	for _, branch := range branches {
		phase.Go(func() { branch.links = m.echoSubjects(branch.peers, head, branch.subject) })
	}
	phase.Wait()
	for _, branch := range branches {
		phase.Go(func() { branch.links = m.confirmChain(branch.peers, branch.links) })
	}
	phase.Wait()
	for _, branch := range branches {
		if branch.links != nil {
			m.pushChain(branch.links, branch.peers...)
			go m.pushChain(branch.links, m.self) // The node is blocked.
		}
	}
}

// splitStamps sends the victims a link of its own for each batch. Its round is above the
// relay's, so that they neither echo the relay's link nor confirm it.
func splitStamps(m *member) {
	observeOwnBatches(m, func(head evidence.Head, ancestors []evidence.Entry, batch *evidence.Batch) {
		m.startDelivery(m.victims, m.buildChain(head, m.pickRound().Add(m.roster.Limits.StampWindow), append(ancestors, batch)...))
	})
}

// backdateBatches replaces some batches by one that claims to be older: by half of
// max_stamp_width, which only widens its interval, or by an hour, which makes its link invalid.
func backdateBatches(m *member) {
	const batchesPerBackdating = 8
	ages := []time.Duration{m.roster.Limits.MaxStampWidth / 2, m.roster.Limits.MaxStampWidth / 2, time.Hour}
	observeOwnBatches(m, func(head evidence.Head, ancestors []evidence.Entry, batch *evidence.Batch) {
		if rand.IntN(batchesPerBackdating) != 0 {
			return
		}
		conflict := m.signBatch(head, batch.FirstSequence, conflictingBody, batch.MinAccepted.Add(-ages[rand.IntN(len(ages))]))
		links := m.buildChain(head, m.pickRound(), append(ancestors, conflict)...)
		if len(links) == len(ancestors) {
			m.sendMessage(&wire.Submit{Entries: []evidence.Entry{conflict}}, m.peers...)
			links = []*evidence.Link{buildInvalidLink(head, m.pickRound(), conflict)}
		}
		m.startDelivery(m.peers, links)
	})
}

// floodEntries starts broadcasts that never finish. Each step sends the honest members a large batch and many small
// items: inside the window, at its edge, and far beyond it. Every second large batch reaches their disks as a
// lock. A new opening entry now and then makes the node reopen, which gives it an empty window to fill.
func floodEntries(m *member) {
	const (
		interval         = 250 * time.Millisecond
		largeBodySize    = 96 << 10
		stepsPerOpening  = 32
		farFutureCount   = 4
		insideWindowSpan = 64
	)
	m.runPeriodically(interval, func(count int) {
		head, round := m.getHead(m.self), m.pickRound()
		if head.Incarnation == 0 {
			return
		}
		if count%stepsPerOpening == stepsPerOpening-1 {
			m.startDelivery(m.honest, m.buildChain(head, round, m.signOpening(head)))
			return
		}
		var (
			items   wire.Items
			entries []evidence.Entry
		)
		addBatch := func(offset uint64, body []byte) {
			parent := head
			parent.Height += offset
			entries = append(entries, m.signBatch(head, head.LastSequence+1+offset, body, m.getTime()))
			items.Proposed = append(items.Proposed, m.buildChain(parent, round, entries[len(entries)-1])...)
		}
		if count%2 == 1 {
			addBatch(uint64(count%insideWindowSpan), make([]byte, largeBodySize))
		}
		addBatch(uint64(m.roster.Limits.WindowBytes)-1, conflictingBody)
		addBatch(uint64(m.roster.Limits.WindowBytes), conflictingBody)
		for range farFutureCount {
			addBatch(rand.Uint64N(evidence.MaxSequence/2), conflictingBody)
			items.Repetitions = append(items.Repetitions, wire.Repetition{Sender: m.self, Ready: drawDigest()})
			items.Confirmations = append(items.Confirmations, wire.Confirmation{Sender: m.self, Ready: drawDigest(), Round: round})
		}
		m.sendMessage(m.buildBlock(round, items), m.honest...)
		m.sendMessage(&wire.Submit{Entries: entries}, m.pickHonestPeer())
		if count%2 == 0 {
			go m.lockAndOutrank(make([]byte, largeBodySize))
		}
	})
}

// lockAndOutrank has the honest members lock a batch with body, and then deliver a short one in its place.
func (m *member) lockAndOutrank(body []byte) {
	head := m.getHead(m.self)
	locks := m.echoSubjects(m.honest, head, m.signBatch(head, head.LastSequence+1, body, m.getTime()))
	if locks == nil {
		return
	}
	if rival := m.echoSubjects(m.honest, head, m.signBatch(head, head.LastSequence+1, conflictingBody, m.getTime())); rival != nil {
		m.pushChain(locks, m.honest...)
		m.deliverChain(m.honest, rival)
	}
}
