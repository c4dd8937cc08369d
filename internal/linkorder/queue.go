// Package linkorder merges the chains of all senders in the order of their stamps. A member that fetches history
// delivers it in that order, and not in a supplier's: a quorum has signed the stamps, and nobody has signed an order.
package linkorder

import (
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// SkipSender is the height with which a fetch asks for no link of a sender.
	SkipSender = math.MaxUint64
	// NoHorizon lets TakeLinks return links with any stamp.
	NoHorizon evidence.Time = math.MaxInt64
	// The target size of a Queue is targetSizePerMember for each member, and at least minTargetSize. The merge needs
	// the next link of every sender, whose certificates grow with the group.
	minTargetSize, targetSizePerMember = 4 << 20, 32 << 10
	maxSizeFactor                      = 3
	// MaxSize is the size from which a Queue of up to 128 members IsAtLimit.
	MaxSize = maxSizeFactor * minTargetSize
	// entriesSize approximates the memory of a link without its payload and certificates.
	entriesSize = 512
)

// Queue holds links that the group has confirmed, until no earlier link of another sender can be missing.
// A run is a sender's consecutive links up to one with a certificate.
type Queue struct {
	// chains is indexed by sender.
	chains []chain
	// references counts the uses of each certificate, which the links of one block share.
	references map[*evidence.Certificate]int
	// size is 0 if and only if the queue is empty.
	size int64
	// From targetSize on, a fetch omits the senders that have more than an equal share of it.
	targetSize int64
	stall      stall
	// isDenied is keyed by sender, and true after StopWaiting.
	isDenied map[int]bool
}

type chain struct {
	links []evidence.Delivery
	// size excludes the certificates.
	size int64
	// joinedHeight is the height up to which a link without a certificate moves to the end of its run.
	joinedHeight uint64
	// The first mergedCount links wait only for the end of a run, which can need the sender's next link.
	mergedCount int
}

// NewQueue returns an empty Queue.
func NewQueue(memberCount int) *Queue {
	return &Queue{
		chains: make([]chain, memberCount), references: map[*evidence.Certificate]int{}, isDenied: map[int]bool{},
		targetSize: max(minTargetSize, int64(memberCount)*targetSizePerMember),
	}
}

// IsEmpty reports whether no link waits.
func (q *Queue) IsEmpty() bool { return q.size == 0 }

// GetSize returns the approximate memory of the links that wait.
func (q *Queue) GetSize() int64 { return q.size }

// IsAtLimit reports whether the queue takes only the next run of each sender, and targetSize of merged links.
func (q *Queue) IsAtLimit() bool { return q.size >= maxSizeFactor*q.targetSize }

// ListLinks returns those of sender. The result is valid until the next change.
func (q *Queue) ListLinks(sender int) []evidence.Delivery { return q.chains[sender].links }

// IsFull reports whether the caller must discard sender's next run, and fetch it again later.
// It is false for a sender without unmerged links, whose next one may be what all others wait for.
func (q *Queue) IsFull(sender int) bool {
	links := q.chains[sender].links
	return q.IsAtLimit() && len(links) > q.chains[sender].mergedCount && links[len(links)-1].Certificate != nil
}

func (q *Queue) isSkipped(sender int) bool {
	held, share := &q.chains[sender], q.targetSize/int64(len(q.chains))
	return q.IsFull(sender) || q.size >= q.targetSize && len(held.links) > held.mergedCount && held.size >= share
}

// GetFetchHeight returns the height above which a fetch asks for sender's links, of which the caller has those up to height.
func (q *Queue) GetFetchHeight(sender int, height uint64) uint64 {
	if link := q.stall.link; link != nil && link.Ready.Sender == sender {
		return link.Ready.Height - 1
	} else if q.isSkipped(sender) {
		return SkipSender
	}
	return height
}

// AddLink appends the next link of its sender. Before TakeLinks, each sender's last link must be one that can end a write.
func (q *Queue) AddLink(link evidence.Delivery) {
	held := &q.chains[link.Ready.Sender]
	held.links = append(held.links, link)
	q.countLink(link, 1)
	if q.isDenied[link.Ready.Sender] {
		clear(q.isDenied) // Its supplier may have the other denied links too.
	}
}

// StopWaiting lets the merge continue without senders, of which no peer has the link above GetFetchHeight, until one of those is added.
func (q *Queue) StopWaiting(senders []int) {
	for _, sender := range senders {
		// The fetch of a stalled sender asks for a link that the queue has.
		if q.stall.link == nil || q.stall.link.Ready.Sender != sender {
			q.isDenied[sender] = true
		}
	}
}

// HasDenials reports whether TakeLinks continues without a sender.
func (q *Queue) HasDenials() bool { return len(q.isDenied) > 0 }

// countLink adds link to the sizes if sign is 1, and subtracts it if sign is -1.
func (q *Queue) countLink(link evidence.Delivery, sign int) {
	size := entriesSize
	if batch := link.GetBatch(); batch != nil {
		size += max(len(batch.Payload), int(batch.Size)) // An offloaded payload counts too.
	}
	q.chains[link.Ready.Sender].size += int64(sign * size)
	for _, certificate := range [...]*evidence.Certificate{link.Echo, link.Certificate} {
		if certificate == nil {
			continue
		}
		previousCount := q.references[certificate]
		if q.references[certificate] += sign; previousCount+sign == 0 {
			delete(q.references, certificate)
		}
		if previousCount == 0 || previousCount+sign == 0 {
			size += certificate.EstimateMemory()
		}
	}
	q.size += int64(sign * size)
}

// FindLatestStamp returns the least horizon that excludes no link.
func (q *Queue) FindLatestStamp() (latest evidence.Time) {
	for _, held := range q.chains {
		for _, link := range held.links {
			latest = max(latest, link.Stamp.Latest)
		}
	}
	return latest
}

// TakeLinks removes and returns the links that can be delivered, in order, as one write. isAwaited reports whether a sender has
// links beyond those that were added, and its answers hold for the stamps up to horizon. isAtHorizon is true if the next link is later.
func (q *Queue) TakeLinks(isAwaited func(sender int) bool, horizon evidence.Time) (taken []evidence.Delivery, isAtHorizon bool) {
	for sender := range q.chains {
		// An opening entry has no bulletin, and so waits only for its ancestors.
		for held := &q.chains[sender]; len(held.links) > 0 && held.links[0].GetOpening() != nil && held.links[0].Certificate != nil; {
			taken = append(taken, q.removeFirst(sender))
		}
	}
	merged := q.mergeChains(func(sender int) bool { return isAwaited(sender) && !q.isDenied[sender] }, horizon)
	for _, sender := range merged.senders[:merged.writableCount] {
		taken = append(taken, q.removeFirst(sender))
	}
	var stalled *evidence.Link
	rest := merged.senders[merged.writableCount:]
	if q.setMergedCounts(rest); len(rest) > 0 && !merged.isAtHorizon && q.isSkipped(rest[len(rest)-1]) {
		stalled = q.chains[rest[0]].links[0].Link
	}
	if stalled != q.stall.link {
		q.stall = stall{link: stalled}
	}
	return taken, merged.isAtHorizon
}

// setMergedCounts takes the sender of each merged link that stays queued. Only the first targetSize of those links count.
func (q *Queue) setMergedCounts(senders []int) {
	for sender := range q.chains {
		q.chains[sender].mergedCount = 0
	}
	if q.size < q.targetSize {
		return
	}
	counted := NewQueue(len(q.chains))
	for _, sender := range senders {
		held := &q.chains[sender]
		if counted.countLink(held.links[held.mergedCount], 1); counted.size > q.targetSize {
			return
		}
		held.mergedCount++
	}
}

func (q *Queue) removeFirst(sender int) evidence.Delivery {
	held := &q.chains[sender]
	link := held.links[0]
	held.links[0] = evidence.Delivery{}
	if held.links = held.links[1:]; len(held.links) == 0 {
		held.links = nil
	}
	q.countLink(link, -1)
	return link
}

// merge is the longest known prefix of the order.
type merge struct {
	// senders has the sender of each link.
	senders []int
	// The first writableCount links split no run. A store needs a certificate for each of its heads.
	writableCount int
	isAtHorizon   bool
}

// mergeCursor is the unmerged part of one chain. Its first stepCount links are merged together, at stamp.
type mergeCursor struct {
	sender, stepCount int
	links             []evidence.Delivery
	stamp             evidence.Time
	isInRun           bool
}

func (c *mergeCursor) findStep(joinedHeight uint64) {
	c.stepCount, c.stamp = 0, math.MinInt64
	for _, link := range c.links {
		c.stepCount, c.stamp = c.stepCount+1, max(c.stamp, link.Stamp.Latest)
		if link.Certificate != nil || link.Ready.Height > joinedHeight {
			return
		}
	}
}

// precedesCursor orders equal stamps so that a run stays contiguous, and then by height.
func (c *mergeCursor) precedesCursor(other *mergeCursor) bool {
	if c.stamp != other.stamp {
		return c.stamp < other.stamp
	} else if c.isInRun != other.isInRun {
		return c.isInRun
	}
	return c.links[0].Ready.Height < other.links[0].Ready.Height
}

// mergeChains repeatedly selects the sender whose next link has the earliest stamp, while it has that link of every awaited sender.
func (q *Queue) mergeChains(isAwaited func(sender int) bool, horizon evidence.Time) (merged merge) {
	var cursors []mergeCursor
	for sender, held := range q.chains {
		if len(held.links) > 0 {
			cursors = append(cursors, mergeCursor{sender: sender, links: held.links})
			cursors[len(cursors)-1].findStep(held.joinedHeight)
		} else if isAwaited(sender) {
			return merged
		}
	}
	for splitCount := 0; len(cursors) > 0; {
		first := 0
		for index := range cursors {
			if cursors[index].precedesCursor(&cursors[first]) {
				first = index
			}
		}
		cursor := &cursors[first]
		if merged.isAtHorizon = cursor.stamp > horizon; merged.isAtHorizon {
			break
		}
		for range cursor.stepCount {
			merged.senders = append(merged.senders, cursor.sender)
		}
		if cursor.isInRun {
			splitCount--
		}
		if cursor.isInRun = cursor.stepCount < len(cursor.links) && cursor.links[cursor.stepCount-1].Certificate == nil; cursor.isInRun {
			splitCount++
		}
		if splitCount == 0 {
			merged.writableCount = len(merged.senders)
		}
		if cursor.links = cursor.links[cursor.stepCount:]; len(cursor.links) > 0 {
			cursor.findStep(q.chains[cursor.sender].joinedHeight)
		} else if isAwaited(cursor.sender) {
			break
		} else {
			cursors = slices.Delete(cursors, first, first+1)
		}
	}
	return merged
}
