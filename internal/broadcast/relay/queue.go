package relay

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxSmallBatchesPerBlock bounds the signature checks that one sender adds to a block.
	maxSmallBatchesPerBlock = 4
	// An entry that a sender submits again, and a link that it makes the relay attach, cost repeatTime and linkTime,
	// and byteTime for each byte. Otherwise a faulty sender could fill every block with what is never delivered.
	repeatTime, linkTime, byteTime = 30 * time.Millisecond, time.Second, 8 * time.Microsecond
	repeatBurst                    = 6 * time.Second
	// maxLinkBytes bounds the links that are attached for one sender, and maxBlockBytes those of all.
	maxLinkBytes = 128 << 10
)

// submissions holds what one sender has waiting for a block.
type submissions struct {
	entries []evidence.Entry
	bytes   int64
	// links are those that the voters may lack.
	links             []evidence.Delivery
	isConfirmationDue bool
}

// queue holds the submissions of all senders, and gives each a fair part of every block.
type queue struct {
	member *local.Member
	// senders, byteRates and repeatRates are indexed by sender.
	senders                []submissions
	byteRates, repeatRates []ratelimit.Bucket
	// itemCount counts the entries and confirmations of senders, and bytes their payloads.
	itemCount int
	bytes     int64
	// nextSmallSender and nextBulkSender rotate, so that senders take turns in full blocks.
	nextSmallSender, nextBulkSender int
}

func newQueue(member *local.Member) queue {
	memberCount := member.Roster.GetMemberCount()
	return queue{
		member: member, senders: make([]submissions, memberCount),
		byteRates: make([]ratelimit.Bucket, memberCount), repeatRates: make([]ratelimit.Bucket, memberCount),
	}
}

// tryChargeRepeat reports whether sender may cause work that costs baseCost and size bytes.
func (q *queue) tryChargeRepeat(sender int, baseCost time.Duration, size int64) bool {
	cost := min(baseCost+time.Duration(size)*byteTime, repeatBurst/2)
	return q.repeatRates[sender].TryCharge(q.member.Now.Counter, cost, repeatBurst)
}

// isRepeating reports whether sender has used half of its burst of repetitions.
func (q *queue) isRepeating(sender int) bool {
	return q.repeatRates[sender].GetDebt(q.member.Now.Counter) > repeatBurst/2
}

// addEntry queues entry, unless it is queued already, or exceeds its sender's window or rate.
func (q *queue) addEntry(entry evidence.Entry) {
	header, size, roster := entry.GetHeader(), chain.GetPayloadSize(entry), q.member.Roster
	sender := &q.senders[header.Sender]
	isFull := len(sender.entries) >= wire.MaxSubmitEntryCount || sender.bytes+size > roster.Limits.WindowBytes
	isSame := func(queued evidence.Entry) bool { return queued.GetHeader().Digest == header.Digest }
	if isFull || slices.ContainsFunc(sender.entries, isSame) ||
		!q.byteRates[header.Sender].TryCharge(q.member.Now.Counter, chain.ComputeByteCost(roster, size), 2*chain.ComputeByteBurst(roster)) {
		return
	}
	sender.entries = append(sender.entries, entry)
	sender.bytes += size
	q.itemCount++
	q.bytes += size
}

func (q *queue) addConfirmation(sender int) {
	if !q.senders[sender].isConfirmationDue {
		q.senders[sender].isConfirmationDue = true
		q.itemCount++
	}
}

// tryAddLinks attaches the start of links to sender's next entries, and reports whether sender's rate allowed that.
func (q *queue) tryAddLinks(sender int, links []evidence.Delivery) bool {
	links = chain.SelectPrefix(links, maxLinkBytes)
	if !q.tryChargeRepeat(sender, linkTime, chain.SumPayloadSizes(chain.UnwrapLinks(links))) {
		return false
	}
	q.senders[sender].links = links
	return true
}

func (q *queue) discardAll() {
	clear(q.senders)
	q.itemCount, q.bytes = 0, 0
}

// draft is the next block while the relay fills it.
type draft struct {
	entries   []evidence.Entry
	confirmed []int
	links     []evidence.Delivery
	linkBytes int64
	// remainingBytes is the unused part of the limit on payload bytes. The last batch may make it negative.
	remainingBytes int64
	// accept reports whether an entry may enter the block.
	accept func(evidence.Entry) bool
}

func (d *draft) isFull() bool { return len(d.entries)+len(d.confirmed) == evidence.MaxBlockEntryCount }

// fillDraft takes small entries first, so that bulk data cannot crowd them out.
func (q *queue) fillDraft(block *draft) {
	first, senderCount := q.nextSmallSender, len(q.senders)
	q.nextSmallSender = q.member.Random.IntN(senderCount)
	for offset := range senderCount {
		sender, hadSpace := (first+offset)%senderCount, block.remainingBytes > 0
		if q.takeSmallItems(block, sender); hadSpace && block.remainingBytes <= 0 {
			q.nextSmallSender = (sender + 1) % senderCount
		}
	}
	// Each sender gives one bulk batch in turn, and a block has at least one. A sender's wait then
	// depends on the number of other senders, and neither on their queues nor on chance.
	block.remainingBytes = max(block.remainingBytes, 1)
	for idleCount := 0; idleCount < senderCount && block.remainingBytes > 0; idleCount++ {
		countBefore := q.itemCount
		if q.takeEntries(block, q.nextBulkSender, true); q.itemCount < countBefore {
			idleCount = -1
		}
		q.nextBulkSender = (q.nextBulkSender + 1) % senderCount
	}
}

// takeSmallItems moves sender's links, confirmation and small entries to block. All wait if the links do not fit.
func (q *queue) takeSmallItems(block *draft, sender int) {
	queued := &q.senders[sender]
	if block.isFull() || len(queued.links) > 0 && block.linkBytes >= maxBlockBytes {
		return
	}
	for _, link := range queued.links {
		block.linkBytes += chain.EstimateSize(link)
	}
	block.links, queued.links = append(block.links, queued.links...), nil
	if queued.isConfirmationDue {
		block.confirmed, queued.isConfirmationDue = append(block.confirmed, sender), false
		q.itemCount--
	}
	q.takeEntries(block, sender, false)
}

// takeEntries moves sender's small entries, or its first bulk one, to block. It discards those that block does not accept.
func (q *queue) takeEntries(block *draft, sender int, takesBulk bool) {
	queued, remainingBatchCount := &q.senders[sender], maxSmallBatchesPerBlock
	if takesBulk {
		remainingBatchCount = 1
	}
	queued.entries = slices.DeleteFunc(queued.entries, func(entry evidence.Entry) bool {
		size := chain.GetPayloadSize(entry)
		isOverLimit := size > 0 && (block.remainingBytes <= 0 || remainingBatchCount == 0)
		if (size >= chain.BulkBatchSize) != takesBulk || isOverLimit || block.isFull() {
			return false
		}
		queued.bytes -= size
		q.itemCount--
		q.bytes -= size
		if block.accept(entry) {
			block.entries = append(block.entries, entry)
			if block.remainingBytes -= size; size > 0 {
				remainingBatchCount--
			}
		}
		return true
	})
}
