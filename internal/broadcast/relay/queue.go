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
	// An entry that a sender submits again, and a link that it makes the relay attach, cost repeatTime and linkTime,
	// and byteTime for each byte. Otherwise a faulty sender could fill every block with what is never delivered.
	repeatTime, linkTime, byteTime = 30 * time.Millisecond, time.Second, 8 * time.Microsecond
	repeatBurst                    = 6 * time.Second
	// maxLinkBytes bounds the links that are attached for one sender.
	maxLinkBytes = 128 << 10
	// entrySize and confirmationSize approximate what an item adds to a block and its certificate, besides a payload.
	entrySize, confirmationSize = 256, 64
)

// submissions holds what one sender has waiting for a block.
type submissions struct {
	entries []evidence.Entry
	bytes   int64
	// links are those that the voters may lack.
	links             []evidence.Delivery
	isConfirmationDue bool
	// confirmsDelivered is true if the confirmation is due although this member has delivered the head.
	confirmsDelivered bool
	// confirmedHeight is the height of the link to confirm, or 0 for the head.
	confirmedHeight uint64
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
