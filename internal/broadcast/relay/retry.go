package relay

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// retryFailedItems queues the items of closed that have no certificate again. A stamp that has ended too early is this
// relay's fault, and costs the sender nothing. Any other retry has the sender's locks, which a faulty relay may have kept from some voters.
func (r *Relay) retryFailedItems(closed *tally) {
	for _, item := range closed.items {
		if !item.isCertified && r.isGroupRelay {
			r.ports.ReleaseStream(item.sender)
		}
	}
	var rejectedSenders []int
	entries, isMissed := map[int][]evidence.Entry{}, false
	for index, item := range closed.items {
		queued, isFresh := &r.queue.senders[item.sender], index < len(closed.block.Proposed)
		if isFresh && queued.hasForeignLock && r.isGroupRelay {
			queued.needsLocks = queued.needsLocks || !item.isCertified
			r.QueueConfirmation(item.sender)
		}
		if item.isCertified || !r.isItemOutstanding(closed, index) {
			continue
		}
		isServed := r.isGroupRelay || item.sender == r.member.Self
		r.keepTurnUnlessRejected(closed, index)
		if isFresh && closed.hasQuorum(item) {
			if isMissed = true; isServed {
				r.queue.addEntry(closed.block.Proposed[index].Subject)
			}
			continue
		}
		r.lateVotes.recordFailure(closed, index)
		if queued.needsRepetition = queued.needsRepetition || !isFresh; isFresh {
			link := closed.block.Proposed[index]
			queued.failedHead, entries[item.sender] = link.GetHead(), append(entries[item.sender], link.Subject)
		}
		if isServed && !r.ports.IsExposed(item.sender) && !slices.Contains(rejectedSenders, item.sender) {
			rejectedSenders = append(rejectedSenders, item.sender)
		}
	}
	if isMissed {
		r.MissCount++
		r.arrivals.recordMiss(closed)
	}
	for _, sender := range rejectedSenders {
		r.retrySender(sender, entries[sender], closed.quorumAt != 0)
	}
}

// retrySender queues sender's rejected entries and its confirmation again, within its budget.
func (r *Relay) retrySender(sender int, entries []evidence.Entry, hasQuorum bool) {
	// A block without a quorum shows no missing lock, and the network may be the cause.
	if hasQuorum && !r.tryTakeFreeRetry(sender) {
		if !r.isInHandover() {
			r.queue.pauseRetries(sender)
		}
		if !r.queue.tryAddLinks(sender, r.ports.Chains.GetCertified(sender)) {
			r.postponeConfirmation(sender)
			return
		}
	}
	for _, entry := range entries {
		if r.queue.tryChargeRepeat(sender, repeatTime, chain.GetPayloadSize(entry)) {
			r.queue.addEntry(entry)
		}
	}
	r.QueueConfirmation(sender)
}

// tryTakeFreeRetry allows one retry without locks for each delivery of sender, if all its locks are from this relay.
// The voters get those from this relay's own blocks, so the likely cause of the failure is a late block, and not the sender.
func (r *Relay) tryTakeFreeRetry(sender int) bool {
	queued, locks := &r.queue.senders[sender], r.ports.Chains.GetCertified(sender)
	isForeign := func(lock evidence.Delivery) bool {
		return lock.Certificate != nil && lock.Certificate.Relay != r.member.Self
	}
	height := r.ports.Chains.GetHead(sender).Height - uint64(len(locks)) + 1
	// On slow links the voters do not wait for a late block.
	isEligible := r.isGroupRelay && !r.isInHandover() && r.member.SpreadTime == 0
	if !isEligible || height <= queued.freeRetryHeight || slices.ContainsFunc(locks, isForeign) {
		return false
	}
	queued.freeRetryHeight = height
	return true
}

// keepTurnUnlessRejected takes a failed item of closed. A fresh link keeps its turn if the block has expired or missed its stamp.
func (r *Relay) keepTurnUnlessRejected(closed *tally, index int) {
	if index < len(closed.block.Proposed) && (closed.quorumAt == 0 || closed.hasQuorum(closed.items[index])) {
		r.queue.keepTurn(closed.block.Proposed[index])
	}
}

func (r *Relay) postponeConfirmation(sender int) {
	if len(r.postponed) == 0 {
		r.postponedUntil = r.member.Now.Counter + linkTime
	}
	if !slices.Contains(r.postponed, sender) {
		r.postponed = append(r.postponed, sender)
	}
}

// isItemOutstanding reports whether no other certificate has settled the item of closed at index, or made it needless.
func (r *Relay) isItemOutstanding(closed *tally, index int) bool {
	sender := closed.items[index].sender
	if index < len(closed.block.Proposed) {
		return !chain.IsObsolete(r.ports.Chains.GetHead(sender), closed.block.Proposed[index].Subject)
	}
	// A certificate of this or a later block has queued a step of its own.
	locks := r.ports.Chains.GetCertified(sender)
	if len(locks) == 0 {
		return false
	}
	certificate := locks[len(locks)-1].Certificate
	return certificate.Relay != r.member.Self || certificate.Expiry < closed.block.Header.Expiry
}
