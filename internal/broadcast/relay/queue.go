package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// An entry that a sender submits again, and a link that it makes the relay attach, cost repeatTime and linkTime,
	// and byteTime for each byte. Otherwise a faulty sender could fill every block with what is never delivered.
	repeatTime, linkTime, byteTime = 30 * time.Millisecond, time.Second, 8 * time.Microsecond
	repeatBurst                    = 6 * time.Second
	// maxLinkBytes bounds the links that are attached for one sender, besides the payload of the last.
	maxLinkBytes = 128 << 10
	// entrySize and confirmationSize approximate what an item adds to a block and its certificate, besides a payload.
	entrySize, confirmationSize = 256, 64
)

// submissions holds what one sender has waiting for a block.
type submissions struct {
	// entries are in chain order, and may be stubs.
	entries []evidence.Entry
	bytes   int64
	// hasForwardedEntry is true from the arrival of a witness's entry until entries is empty.
	hasForwardedEntry bool
	// locks are links that the voters may lack.
	locks []evidence.Delivery
	// isStepDue is true if the next block has the step that a lock of the sender needs: its confirmation, or another echo.
	isStepDue bool
	// needsRepetition is true if voters have rejected such a step, so that they may have echoed a rival.
	needsRepetition bool
	// hasForeignLock is true if a lock has come from another relay since the last step.
	hasForeignLock bool
	// needsLocks is true if the next step attaches such a lock, since its sender has had to submit it, or voters have rejected a link.
	needsLocks bool
	// hasAttempt is true once a block of this handover has had an item of the sender.
	hasAttempt bool
	// observed is nil, or the confirmation by another relay that this one repeats although it has delivered the link.
	observed *wire.Confirmation
	// stepHeight is the height of the lock, or 0 for the last.
	stepHeight uint64
	// Until pausedUntil, the sender gets no turn.
	pausedUntil time.Duration
	// failedHead is that of the last fresh link that voters have rejected.
	failedHead evidence.Head
	// freeRetryHeight is one above the delivered height at the last retry that was not charged.
	freeRetryHeight uint64
	// keepsTurn is true if the sender precedes the others of its class. keptHeight is that of the last link for which it has.
	keepsTurn  bool
	keptHeight uint64
	// skippedTurnCount is the number of turns in bulkClass with which the sender still pays for its last batch there.
	skippedTurnCount int64
}

// queue holds the submissions of all senders, and gives each a fair part of every block.
type queue struct {
	member *local.Member
	// senders and the rates are indexed by sender. forwardRates replaces repeatRates for the entries from witnesses.
	senders                              []submissions
	byteRates, repeatRates, forwardRates []ratelimit.Bucket
	// itemCount counts the entries and steps of senders, and bytes their payloads.
	itemCount int
	bytes     int64
	// nextSenders is indexed by class. It rotates, so that senders take turns in full blocks.
	nextSenders [classCount]int
	// debts is indexed by class. It holds the bytes by which the class has exceeded the limit of earlier blocks.
	debts [classCount]int64
}

func newQueue(member *local.Member) queue {
	memberCount := member.Roster.GetMemberCount()
	return queue{
		member: member, senders: make([]submissions, memberCount),
		byteRates: make([]ratelimit.Bucket, memberCount), repeatRates: make([]ratelimit.Bucket, memberCount),
		forwardRates: make([]ratelimit.Bucket, memberCount),
	}
}

// tryChargeRepeat reports whether sender may cause work that costs baseCost and size bytes.
func (q *queue) tryChargeRepeat(sender int, baseCost time.Duration, size int64) bool {
	return q.tryCharge(&q.repeatRates[sender], baseCost, size)
}

func (q *queue) tryCharge(rate *ratelimit.Bucket, baseCost time.Duration, size int64) bool {
	return rate.TryCharge(q.member.Now.Counter, min(baseCost+time.Duration(size)*byteTime, repeatBurst/2), repeatBurst)
}

// isRepeating reports whether sender has used half of its burst of repetitions.
func (q *queue) isRepeating(sender int) bool {
	return q.repeatRates[sender].GetDebt(q.member.Now.Counter) > repeatBurst/2
}

// pauseRetries follows a rejection of sender. From the third in a row on, its retry waits
// as long as a voter rejects all echoes after the replacement of a lock. An earlier one would only use up the burst.
func (q *queue) pauseRetries(sender int) {
	if now := q.member.Now.Counter; q.repeatRates[sender].GetDebt(now) > linkTime {
		q.senders[sender].pausedUntil = now + q.member.GetStepTimeout()
	}
}

// addEntry queues entry, unless it is queued already, or exceeds its sender's window or rate.
func (q *queue) addEntry(entry evidence.Entry) {
	header, size, roster := entry.GetHeader(), chain.GetPayloadSize(entry), q.member.Roster
	sender := &q.senders[header.Sender]
	if _, isOpening := entry.(*evidence.Opening); isOpening && !sender.hasForwardedEntry {
		// The link of an earlier entry would exclude the opening entry.
		for len(sender.entries) > 0 {
			q.removeFirstEntry(header.Sender)
		}
	}
	isFull := len(sender.entries) >= wire.MaxSubmitEntryCount || sender.bytes+size > roster.Limits.WindowBytes
	if !isFull && !sender.hasEntry(entry) &&
		q.byteRates[header.Sender].TryCharge(q.member.Now.Counter, chain.ComputeByteCost(roster, size), 2*chain.ComputeByteBurst(roster)) {
		q.insertEntry(entry)
	}
}

// addForwardedEntry takes an entry that fits its sender's window. The sender's own submissions cannot
// displace it, or a faulty sender could have this relay blamed. They can at most double the size of the queue.
func (q *queue) addForwardedEntry(entry evidence.Entry) {
	sender, size := entry.GetHeader().Sender, chain.GetPayloadSize(entry)
	queued := &q.senders[sender]
	isFull := len(queued.entries) >= 2*wire.MaxSubmitEntryCount || queued.bytes+size > 2*q.member.Roster.Limits.WindowBytes
	if !isFull && !queued.hasEntry(entry) && q.admitsRepeat(q.forwardRates, entry) {
		q.insertEntry(entry)
	}
	queued.hasForwardedEntry = queued.hasForwardedEntry || queued.hasEntry(entry)
}

// admitsRepeat charges entry's sender in rates if voters have rejected entry before.
func (q *queue) admitsRepeat(rates []ratelimit.Bucket, entry evidence.Entry) bool {
	sender := entry.GetHeader().Sender
	return !chain.IsObsolete(q.senders[sender].failedHead, entry) || q.tryCharge(&rates[sender], repeatTime, chain.GetPayloadSize(entry))
}

func (s *submissions) hasEntry(entry evidence.Entry) bool {
	return slices.ContainsFunc(s.entries, func(queued evidence.Entry) bool { return queued.GetHeader().Digest == entry.GetHeader().Digest })
}

// insertEntry offloads the bulk data beyond twice the limit for the locks. Dropping it would cost an honest sender a timeout.
func (q *queue) insertEntry(entry evidence.Entry) {
	sender, size := &q.senders[entry.GetHeader().Sender], chain.GetPayloadSize(entry)
	if q.bytes+size > 2*q.member.MaxResidentBytes && sender.bytes+size >= min(chain.BulkBatchSize, q.member.MaxResidentBytes) {
		entry = q.member.OffloadPool.OffloadEntry(entry)
	}
	index, _ := slices.BinarySearchFunc(sender.entries, entry, compareEntries)
	sender.entries = slices.Insert(sender.entries, index, entry)
	sender.bytes += size
	q.itemCount++
	q.bytes += size
}

// compareEntries orders the entries of one sender as its chain would.
func compareEntries(left, right evidence.Entry) int {
	getSequence := func(entry evidence.Entry) uint64 {
		if batch, isBatch := entry.(*evidence.Batch); isBatch {
			return batch.FirstSequence
		}
		return 0
	}
	return cmp.Or(cmp.Compare(left.GetHeader().Incarnation, right.GetHeader().Incarnation),
		cmp.Compare(getSequence(left), getSequence(right)))
}

func (q *queue) removeFirstEntry(sender int) {
	queued := &q.senders[sender]
	size := chain.GetPayloadSize(queued.entries[0])
	queued.entries, queued.bytes = slices.Delete(queued.entries, 0, 1), queued.bytes-size
	queued.hasForwardedEntry = queued.hasForwardedEntry && len(queued.entries) > 0
	q.itemCount, q.bytes = q.itemCount-1, q.bytes-size
}

// removeObsoleteEntries keeps a repeated large batch, whose link is locked, from delaying its sender's small ones until its own turn.
func (q *queue) removeObsoleteEntries(chains Chains) {
	for sender := range q.senders {
		for queued := &q.senders[sender]; len(queued.entries) > 0 && chain.IsObsolete(chains.GetHead(sender), queued.entries[0]); {
			q.removeFirstEntry(sender)
		}
	}
}

// keepTurn follows the failure of a whole block with link. A rotation of large batches takes seconds on slow links.
// It applies once for each height, so that a batch that fails every block cannot starve the others.
func (q *queue) keepTurn(link *evidence.Link) {
	if queued := &q.senders[link.Ready.Sender]; link.Ready.Height > queued.keptHeight {
		queued.keepsTurn, queued.keptHeight = true, link.Ready.Height
	}
}

func (q *queue) addStep(sender int) {
	if !q.senders[sender].isStepDue {
		q.senders[sender].isStepDue = true
		q.itemCount++
	}
}

// tryAddLinks attaches the start of links to sender's next item, and reports whether sender's rate allowed that.
func (q *queue) tryAddLinks(sender int, links []evidence.Delivery) bool {
	links = chain.SelectPrefix(links, maxLinkBytes)
	if chain.SumPayloadSizes(chain.UnwrapLinks(links)) > maxLinkBytes+evidence.MaxPayloadSize {
		// A faulty sender can submit a whole window under one certificate. The voters fetch it.
		links = nil
	}
	if !q.tryChargeRepeat(sender, linkTime, chain.SumPayloadSizes(chain.UnwrapLinks(links))) {
		return false
	}
	q.senders[sender].locks = slices.Clone(links)
	return true
}

func (q *queue) discardAll() {
	clear(q.senders)
	q.itemCount, q.bytes = 0, 0
}
