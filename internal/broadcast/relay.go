package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxSmallBatchesPerBlock bounds the signature checks that one sender adds to a block.
const maxSmallBatchesPerBlock = 2 * maxSmallBatchesPerGap

// relay is the state of this node as a builder of blocks.
type relay struct {
	// queues is indexed by sender. queuedCount and queuedBytes are its totals.
	queues      []submissions
	queuedCount int
	queuedBytes int64
	// expectedCount counts the queues with isReadyExpected.
	expectedCount int
	// nextSmallSender and nextBulkSender rotate, so that senders take turns in full blocks.
	nextSmallSender, nextBulkSender int
	pacing

	// tallies are the blocks that still gather votes, oldest first.
	tallies []*tally
	// deferred is nil, or the last certificate until it rides on a block. Only some members
	// have been sent it, unless isPublished.
	deferred    *evidence.Certificate
	isPublished bool
	// ignoredUntil is indexed by voter. A voter is ignored for a while after an invalid signature.
	ignoredUntil []time.Duration

	// early is indexed by sender.
	early    []earlySubmissions
	deadline time.Duration
}

func newRelay(roster *evidence.Roster) relay {
	memberCount := roster.GetMemberCount()
	return relay{
		queues:       make([]submissions, memberCount),
		ignoredUntil: make([]time.Duration, memberCount),
		early:        make([]earlySubmissions, memberCount),
		pacing:       pacing{byteLimit: initialBlockBytes},
		deadline:     never,
	}
}

// runRelay issues the certificates and blocks that are due, and sets the deadline for the next ones.
func (e *Engine) runRelay() {
	relay := &e.relay
	relay.deadline = e.runTallies()
	if relay.queuedCount > 0 && e.canVote(e.computeExpiry()) && e.computeBlockTime() <= e.now.Counter {
		e.sendBlock()
		relay.deadline = e.runTallies()
	}
	if relay.queuedCount > 0 && e.canVote(e.computeExpiry()) {
		relay.deadline = min(relay.deadline, e.computeBlockTime())
	}
	if relay.deferred == nil || relay.isPublished {
		return
	}
	publishAt := e.computeGatherEnd() + e.timing.gatherTimeout
	if e.now.Counter < publishAt && e.terms.relay == e.self {
		relay.deadline = min(relay.deadline, publishAt)
	} else {
		e.publishDeferredCertificate()
	}
}

// distributeCertificate sends certificate at once only to the senders that need it for their ready
// entries, if these will cause another block in a moment. The others get it with that block, and
// so handle both with one wake-up, one batch of signature checks and one sync.
//
// A large group has too many such senders. There everyone gets it at once through the forwarding tree,
// and verifies it before the block arrives. It still rides on that block, in case a forwarder withheld it.
func (e *Engine) distributeCertificate(certificate *evidence.Certificate) {
	relay := &e.relay
	e.publishDeferredCertificate()
	relay.deferred, relay.isPublished = certificate, e.roster.IsLargeGroup()
	if relay.isPublished {
		e.send(AllPeers, &wire.Certificate{Certificate: certificate})
		return
	}
	if relay.expectedCount == 0 || !e.GetUplink().IsFast() || e.isDistant() || e.terms.relay != e.self {
		e.publishDeferredCertificate()
		return
	}
	message := &wire.Certificate{Certificate: certificate}
	for sender := range relay.queues {
		if relay.queues[sender].isReadyExpected && sender != e.self {
			e.send(sender, message)
		}
	}
}

func (e *Engine) publishDeferredCertificate() {
	if relay := &e.relay; relay.deferred != nil && !relay.isPublished {
		e.send(AllPeers, &wire.Certificate{Certificate: relay.deferred})
		relay.deferred = nil
	}
}

func (e *Engine) computeExpiry() evidence.Time {
	return e.now.Time.Earliest.Add(wire.ComputeVotingTime(e.roster))
}

// blockDraft is the next block while the relay fills it.
type blockDraft struct {
	entries []evidence.Entry
	links   []*evidence.Link
	// linkBytes is the size of the payloads and certificates of links. Only the last takes it above maxBlockBytes.
	linkBytes int64
	// remainingBytes is the unused part of the limit on payload bytes. The last batch may make it negative.
	remainingBytes int64
}

// sendBlock sends a block of queued entries. It has only entries that this node accepts,
// so a faulty sender cannot fill blocks with entries that no voter would.
func (e *Engine) sendBlock() {
	relay := &e.relay
	draft := blockDraft{remainingBytes: relay.byteLimit}
	e.fillDraft(&draft)
	relay.lastBlockAt = e.now.Counter
	confirmations := e.takeConfirmations(evidence.MaxBlockEntryCount - len(draft.entries))
	if len(draft.entries)+len(confirmations) == 0 {
		return
	}
	block := wire.NewBlock(e.roster, e.self, e.computeExpiry(), draft.entries, confirmations...)
	block.Links = wrapLinks(draft.links)
	block.Previous, relay.deferred = relay.deferred, nil
	e.counters.RelayedBlocks++
	e.send(AllPeers, block)
	e.startTally(block)
	e.observeBlock(block)
	e.castVote(block, evidence.Vote{})
}

// fillDraft takes small entries first, so that bulk data cannot crowd them out. On a slow
// link a block with both could expire in transit, so there they take turns.
func (e *Engine) fillDraft(draft *blockDraft) {
	if !e.isUplinkSlow() {
		e.takeSmallEntries(draft)
		e.takeBulkEntries(draft)
		return
	}
	if !e.relay.wasBulkTurn {
		e.takeBulkEntries(draft)
	}
	e.relay.wasBulkTurn = len(draft.entries) > 0
	e.takeSmallEntries(draft)
}

// takeSmallEntries visits every sender. The next block starts after the one that filled this block.
func (e *Engine) takeSmallEntries(draft *blockDraft) {
	relay := &e.relay
	first := relay.nextSmallSender
	relay.nextSmallSender = int(e.random.Uint64() % uint64(len(relay.queues)))
	for offset := range relay.queues {
		sender, hadSpace := (first+offset)%len(relay.queues), draft.remainingBytes > 0
		if e.takeEntries(draft, sender, false); hadSpace && draft.remainingBytes <= 0 {
			relay.nextSmallSender = (sender + 1) % len(relay.queues)
		}
	}
}

// takeBulkEntries takes one batch from each sender in turn, and at least one in all. A sender's
// wait then depends on the number of other senders, and neither on their queues nor on chance.
func (e *Engine) takeBulkEntries(draft *blockDraft) {
	relay := &e.relay
	draft.remainingBytes = max(draft.remainingBytes, 1)
	for idleCount := 0; idleCount < len(relay.queues) && draft.remainingBytes > 0; idleCount++ {
		countBefore := relay.queuedCount
		if e.takeEntries(draft, relay.nextBulkSender, true); relay.queuedCount < countBefore {
			idleCount = -1
		}
		relay.nextBulkSender = (relay.nextBulkSender + 1) % len(relay.queues)
	}
}

// takeEntries moves sender's small entries, or its first bulk one, to draft. It discards those that this node rejects.
func (e *Engine) takeEntries(draft *blockDraft, sender int, takesBulk bool) {
	relay, remainingBatchCount := &e.relay, maxSmallBatchesPerBlock
	if takesBulk {
		remainingBatchCount = 1
	}
	relay.setReadyExpected(sender, false)
	queue, isChainDeferred := &relay.queues[sender], false
	queue.entries = slices.DeleteFunc(queue.entries, func(entry evidence.Entry) bool {
		size := getPayloadSize(entry)
		// The voters would reject the successors of a ready entry that waits.
		isChainDeferred = isChainDeferred || e.isLinkOverLimit(draft, entry)
		isOverLimit := isChainDeferred
		if size > 0 {
			isOverLimit = draft.remainingBytes <= 0 || remainingBatchCount == 0
		}
		if (size >= bulkBatchSize) != takesBulk || isOverLimit || len(draft.entries) == evidence.MaxBlockEntryCount {
			return false
		}
		queue.bytes -= size
		relay.queuedCount--
		relay.queuedBytes -= size
		if pooled := e.addCandidate(entry); pooled != nil && e.acceptEntry(entry) {
			pooled.isRelayed = true
			draft.entries = append(draft.entries, entry)
			e.attachLink(draft, pooled)
			draft.remainingBytes -= size
			if size > 0 {
				remainingBatchCount--
			}
		} else if pooled != nil {
			e.requestLink(entry)
		}
		return true
	})
}
