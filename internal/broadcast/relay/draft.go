package relay

import (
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
	d.takeShare(source, smallClass, limit)
	d.reservedCount = 0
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

// takeClass gives each sender one turn until the draft is full, and reports whether it removed an item from source.
// A sender's wait thus depends on the number of other senders, and neither on their queues nor on chance.
func (d *draft) takeClass(source *queue, taken class) bool {
	countBefore, first := source.itemCount, source.nextSenders[taken]
	for sender := range source.senders {
		if queued := &source.senders[sender]; queued.keepsTurn && taken != stepClass && !d.isFull() {
			d.takeTurn(source, sender, taken)
		}
	}
	for turn := 0; turn < len(source.senders) && !d.isFull(); turn++ {
		sender, previousCount := (first+turn)%len(source.senders), source.itemCount
		if d.takeTurn(source, sender, taken); source.itemCount < previousCount {
			source.nextSenders[taken] = sender + 1
		}
	}
	return source.itemCount < countBefore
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
			queued.keepsTurn = queued.keepsTurn && d.Proposed[previousCount].Ready.Height < queued.keptHeight
		}
	}
	return len(d.Proposed) > countBefore
}
