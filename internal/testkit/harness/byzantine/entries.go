package byzantine

import (
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxRecentCount bounds the entries and blocks that a tactic remembers.
const maxRecentCount = 256

// appendRecent appends element, and keeps the last maxRecentCount elements.
func appendRecent[T any](elements []T, element T) []T {
	return append(elements[max(0, len(elements)+1-maxRecentCount):], element)
}

// entryLog holds the recent entries of each sender, oldest first. It is safe for concurrent use.
type entryLog struct {
	mutex    sync.Mutex
	bySender map[int][]evidence.Entry
}

// addEntry reports whether entry is new.
func (l *entryLog) addEntry(entry evidence.Entry) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	header := entry.GetHeader()
	isSame := func(known evidence.Entry) bool { return known.GetHeader().Digest == header.Digest }
	if slices.ContainsFunc(l.bySender[header.Sender], isSame) {
		return false
	}
	if l.bySender == nil {
		l.bySender = map[int][]evidence.Entry{}
	}
	l.bySender[header.Sender] = appendRecent(l.bySender[header.Sender], entry)
	return true
}

func (l *entryLog) listEntries(sender int) []evidence.Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.bySender[sender])
}

// listSuccessors returns the entries that continue head, the oldest where there is a choice. An opening entry ends them.
func (l *entryLog) listSuccessors(sender int, head evidence.Head) (successors []evidence.Entry) {
	for _, entry := range l.listEntries(sender) {
		switch entry := entry.(type) {
		case *evidence.Opening:
			if entry.Predecessor == head.Position && successors == nil {
				return []evidence.Entry{entry}
			}
		case *evidence.Batch:
			if entry.Opening == head.Opening && entry.FirstSequence == head.LastSequence+1 && len(successors) < chain.MaxBatchCount {
				successors, head.LastSequence = append(successors, entry), entry.GetLastSequence()
			}
		}
	}
	return successors
}

// observeOwnEntries adds the node's entries to entries, and calls handleEntry for each new one before any peer gets it.
func observeOwnEntries(m *member, entries *entryLog, handleEntry func(evidence.Entry)) {
	observe := func(entry evidence.Entry) {
		if entry.GetHeader().Sender == m.self && entries.addEntry(entry) {
			handleEntry(entry)
		}
	}
	filterSent(m, func(_ int, submit *wire.Submit) bool {
		for _, entry := range submit.Entries {
			observe(entry)
		}
		return true
	})
	filterSent(m, func(_ int, block *wire.Block) bool {
		for _, link := range block.Proposed {
			observe(link.Subject)
		}
		return true
	})
}

// signBatch returns a batch of one bulletin under the opening entry of head.
func (m *member) signBatch(head evidence.Head, sequence uint64, body []byte, accepted evidence.Time) *evidence.Batch {
	payload := evidence.AppendBulletin(nil, &evidence.Bulletin{Content: evidence.Content{Topic: "halt", Body: body}, Accepted: accepted})
	summary, err := evidence.SummarizePayload(payload)
	if err != nil {
		panic("byzantine: " + err.Error())
	}
	batch := &evidence.Batch{
		Header: evidence.Header{Sender: m.self, Incarnation: head.Incarnation}, Opening: head.Opening,
		FirstSequence: sequence, PayloadSummary: summary, Payload: payload,
	}
	m.roster.SignEntry(batch, m.key)
	return batch
}

func (m *member) signOpening(head evidence.Head) *evidence.Opening {
	header := evidence.Header{Sender: m.self, Incarnation: head.Incarnation + 1}
	opening := &evidence.Opening{Header: header, Nonce: drawDigest(), Predecessor: head.Position}
	m.roster.SignEntry(opening, m.key)
	return opening
}

func drawDigest() (digest evidence.Digest) {
	rand.Read(digest[:])
	return digest
}

// ownChain is the member's chain under an opening entry that the node has not signed, so that no batch of the two conflicts.
type ownChain struct {
	*member
	openings []evidence.Digest
	// batches include all that it has signed above the delivered head.
	batches []*evidence.Batch
}

// takeOverChain hides the node's entries. It calls step, at a mean of interval, with each delivered
// head under an opening entry of its own. The node never relays, and shows no lock.
func takeOverChain(m *member, interval time.Duration, step func(c *ownChain, head evidence.Head)) {
	c := &ownChain{member: m}
	m.outgoing = append(m.outgoing,
		dropKinds(m.peers, wire.KindSubmit, wire.KindBlock, wire.KindComparison, wire.KindAnswer, wire.KindSupply))
	m.actionKinds = []wire.Kind{} // step counts its successes.
	m.runPeriodically(interval, func(int) {
		if head := m.getHead(m.self); slices.Contains(c.openings, head.Opening) {
			step(c, head)
		} else {
			m.deliverChain(m.honest, m.echoSubjects(m.honest, head, c.signOwnOpening(head)))
			wait.ForDuration(m.ctx, chain.OpeningInterval)
		}
	})
}

func (c *ownChain) signOwnOpening(head evidence.Head) *evidence.Opening {
	opening := c.signOpening(head)
	c.openings = appendRecent(c.openings, opening.Digest)
	return opening
}

// getBatch returns the only batch at offset sequences after head. If that is new, it has body.
func (c *ownChain) getBatch(head evidence.Head, offset uint64, body []byte) evidence.Entry {
	for _, batch := range c.batches {
		if batch.Opening == head.Opening && batch.FirstSequence == head.LastSequence+offset {
			return batch
		}
	}
	delivered := c.getHead(c.self).LastSequence
	c.batches = slices.DeleteFunc(c.batches, func(batch *evidence.Batch) bool { return batch.FirstSequence <= delivered })
	c.batches = append(c.batches, c.signBatch(head, head.LastSequence+offset, body, c.getTime()))
	return c.batches[len(c.batches)-1]
}

// waitForDelivery returns once the node has delivered height of its own chain, or after timeout.
func (c *ownChain) waitForDelivery(height uint64, timeout time.Duration) {
	end := time.Now().Add(timeout)
	wait.ForCondition(c.ctx, 10*time.Millisecond, func() bool { return c.getHead(c.self).Height >= height || time.Now().After(end) })
}
