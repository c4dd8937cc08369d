package relay

import (
	"cmp"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// class is a kind of item. A block takes the classes in this order, so that started broadcasts finish
// first, and bulk data cannot crowd out the others.
type class int

const (
	// stepClass has the confirmations, repeated echoes, attached locks and opening entries.
	stepClass class = iota
	smallClass
	bulkClass
	classCount
)

// bulkTurnBytes is the size for which a bulk batch costs its sender a further turn. It exceeds that of a busy sender's usual batches.
const bulkTurnBytes = 80 << 10

// computeMaxEntryCounts bounds the entries of each class that one sender adds in one turn. A link waits
// for its parent's certificate, so where blocks overlap, a sender gets one turn for all those in flight.
func computeMaxEntryCounts(member *local.Member) [classCount]int {
	counts := [classCount]int{stepClass: 1, smallClass: chain.SmallBatchesPerTurn, bulkClass: 1}
	if member.IsDistant() && member.SpreadTime == 0 {
		counts[smallClass] *= maxDistantBlockCount
		counts[bulkClass] *= maxDistantBlockCount
	}
	return counts
}

func classifyEntry(entry evidence.Entry) class {
	switch size := chain.GetPayloadSize(entry); {
	case size == 0:
		return stepClass
	case size < chain.BulkBatchSize:
		return smallClass
	}
	return bulkClass
}

// estimateBlockSize returns the size that block counts against the limit of a draft.
func estimateBlockSize(block *wire.Block) int64 {
	size := int64(len(block.Proposed)*entrySize + (block.CountItems()-len(block.Proposed))*confirmationSize)
	var counted certificateSet
	return size + chain.SumPayloadSizes(block.Proposed) + counted.estimateAddedSize(block.Locks)
}

// certificateSet has the certificates of a block's links. The links that one lost block has left behind share them.
type certificateSet []evidence.Digest

// estimateAddedSize adds the certificates of links, and returns the size by which links lengthen the block.
func (s *certificateSet) estimateAddedSize(links []evidence.Delivery) (size int64) {
	for _, link := range links {
		size += chain.GetPayloadSize(link.Subject) + entrySize
		if certificate := link.Certificate; certificate != nil && !slices.Contains(*s, certificate.Digest) {
			*s, size = append(*s, certificate.Digest), size+int64(certificate.EstimateSize())
		}
	}
	return size
}

// draft is the next block while the relay fills it.
type draft struct {
	wire.Items
	locks []evidence.Delivery
	// certificates are those of locks.
	certificates certificateSet
	// remainingBytes is the unused part of the limit. The last item of each class may make it negative.
	remainingBytes int64
	// reservedBytes is the part of the limit that only bulkClass may use.
	reservedBytes int64
	// reservedCount is the number of items that the classes before bulkClass leave to it.
	reservedCount  int
	maxEntryCounts [classCount]int
	// isDeferred is true if a debt has kept the draft empty.
	isDeferred bool
	// linkEntry adds the link of an entry if it can. It returns false if the entry must wait for a later block.
	linkEntry func(entry evidence.Entry) (isHandled bool)
	// addStep adds the items that a sender's locks need.
	addStep func(sender int)
}

// isFull leaves room for the two items of a step.
func (d *draft) isFull() bool {
	return d.remainingBytes <= 0 || d.CountItems()+2+d.reservedCount > wire.MaxBlockItemCount
}

// fill moves items from source.
func (d *draft) fill(source *queue) {
	limit := d.remainingBytes
	// The steps and small batches of a large group can take every item of a block.
	d.reservedCount = int(min(limit, source.bytes) / chain.BulkBatchSize)
	d.takeClass(source, stepClass)
	d.remainingBytes -= d.reservedBytes
	d.takeShare(source, smallClass, limit-d.reservedBytes)
	d.remainingBytes, d.reservedCount = d.remainingBytes+d.reservedBytes, 0
	d.takeShare(source, bulkClass, limit/2)
	// A child directly follows its parent.
	slices.SortStableFunc(d.Proposed, func(left, right *evidence.Link) int { return left.Ready.Sender - right.Ready.Sender })
}

// takeShare gives a class at least one item, so that none waits for ever. The cycle of every other item waits for that one,
// so what it adds beyond the limit is a debt. Later blocks repay it by share and omit the class until then. An empty draft cancels it.
func (d *draft) takeShare(source *queue, taken class, share int64) {
	debt := &source.debts[taken]
	if *debt = max(0, *debt-share); *debt > 0 {
		if d.CountItems() == 0 {
			*debt, d.isDeferred = 0, true
		}
		return
	}
	d.remainingBytes = max(d.remainingBytes, 1)
	for hasTaken := true; hasTaken; {
		hasTaken = d.takeClass(source, taken) && taken != smallClass && !d.isFull()
	}
	*debt = max(0, -d.remainingBytes)
}

// takeClass gives each sender one turn until the draft is full, and reports whether one has used or skipped its turn.
// A sender's wait thus depends on the number of other senders, and neither on their queues nor on chance.
func (d *draft) takeClass(source *queue, taken class) bool {
	countBefore, hasSkipped := source.itemCount, false
	for sender := range source.senders {
		if queued := &source.senders[sender]; queued.keepsTurn && taken != stepClass && !d.isFull() {
			d.takeTurn(source, sender, taken)
		}
	}
	turns, shortCount := source.listTurns(taken, d.remainingBytes/2)
	for turn := 0; turn < len(turns) && !d.isFull(); turn++ {
		queued, previousCount := &source.senders[turns[turn]], source.itemCount
		if taken == bulkClass && queued.skippedTurnCount > 0 {
			queued.skippedTurnCount, hasSkipped = queued.skippedTurnCount-1, true
		} else if d.takeTurn(source, turns[turn], taken); source.itemCount < previousCount && turn >= shortCount {
			source.nextSenders[taken] = turns[turn] + 1
		}
	}
	return source.itemCount < countBefore || hasSkipped
}

// listTurns returns all senders in the order of their turns in a class, which rotates. Small batches start with the shortCount
// shortest queues that fit shortBytes together, whose senders would otherwise wait for several blocks, and complain.
// With long cycles they do not, since the slower rotation would make the other senders complain.
func (q *queue) listTurns(taken class, shortBytes int64) (turns []int, shortCount int) {
	for turn := range q.senders {
		turns = append(turns, (q.nextSenders[taken]+turn)%len(q.senders))
	}
	hasLongCycles := q.member.SpreadTime > 0 || q.member.CycleTime > q.member.Timing.AnswerWindow/32
	if taken != smallClass || q.bytes <= shortBytes || hasLongCycles {
		return turns, 0
	}
	short := slices.Clone(turns)
	slices.SortStableFunc(short, func(left, right int) int { return cmp.Compare(q.senders[left].bytes, q.senders[right].bytes) })
	for ; shortCount < len(short) && q.senders[short[shortCount]].bytes < min(shortBytes, chain.BulkBatchSize); shortCount++ {
		shortBytes -= q.senders[short[shortCount]].bytes
	}
	short = short[:shortCount]
	return slices.Concat(short, slices.DeleteFunc(turns, func(sender int) bool { return slices.Contains(short, sender) })), shortCount
}

// takeTurn moves sender's step, or its next entries if they are of one class. Small batches may follow a large one.
func (d *draft) takeTurn(source *queue, sender int, taken class) {
	queued, countBefore := &source.senders[sender], d.CountItems()
	if source.member.Now.Counter < queued.pausedUntil {
		return
	}
	if taken == stepClass && queued.isStepDue {
		queued.isStepDue, source.itemCount = false, source.itemCount-1
		d.addStep(sender)
		d.remainingBytes -= int64(d.CountItems()-countBefore) * confirmationSize
	}
	if taken == stepClass {
		d.remainingBytes -= d.certificates.estimateAddedSize(queued.locks)
		d.locks, queued.locks = append(d.locks, queued.locks...), nil
	}
	if d.takeEntries(source, sender, taken) && taken == bulkClass {
		d.takeEntries(source, sender, smallClass)
	}
}

func (d *draft) takeEntries(source *queue, sender int, taken class) (hasLinked bool) {
	queued, countBefore := &source.senders[sender], len(d.Proposed)
	for len(queued.entries) > 0 && len(d.Proposed)-countBefore < d.maxEntryCounts[taken] && !d.isFull() {
		entry, previousCount := queued.entries[0], len(d.Proposed)
		if classifyEntry(entry) != taken || !d.linkEntry(entry) {
			break
		}
		if source.removeFirstEntry(sender); len(d.Proposed) > previousCount {
			d.remainingBytes -= entrySize + chain.GetPayloadSize(entry)
			if taken == bulkClass && source.member.SpreadTime == 0 {
				queued.skippedTurnCount = chain.GetPayloadSize(entry) / bulkTurnBytes
			}
			queued.keepsTurn = queued.keepsTurn && d.Proposed[previousCount].Ready.Height < queued.keptHeight
		}
	}
	return len(d.Proposed) > countBefore
}
