package dissemination

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxFlightCount bounds the messages that are tracked. maxFlightCount <= windowSize.
	maxFlightCount = 32
	// maxRepairCount bounds the repairs of one message, and is the burst of a member's repair budget.
	maxRepairCount = 8
	// slackPerCopy, times the copies on a path, is the delay that scheduling and their order explain.
	slackPerCopy = 125 * time.Microsecond
)

// flight tracks the receipts of one message.
type flight struct {
	sequence uint64
	message  []byte
	digest   evidence.Digest
	sentAt   time.Duration
	// defersReceipts is Envelope.DefersReceipt of the first copies.
	defersReceipts bool
	// isRetired is true for a block of a replaced relay, and for a stalled one. mayStall is true for a block that left on fast links.
	isRetired, mayStall bool
	// hasSpareRoutes is true if some members get the message from further forwarders at once.
	hasSpareRoutes bool
	// recipients is indexed by member.
	recipients                                      []recipient
	recipientCount, receiptCount, childReceiptCount int
	// transitTimes has those of the receipts before the first repair.
	transitTimes []time.Duration
	// firstCopyTime is the time to the last receipt so far that names the member's parent, with its hold time. quorumTime is its value
	// at the (q-1)-th receipt, or 0. It omits the repaired members, whose time would raise each timeout above the last.
	firstCopyTime, quorumTime time.Duration
	// The next of the repairs is due at sentAt + (repairCount+1) * timeout.
	timeout     time.Duration
	repairCount int
}

type recipient struct {
	// parent is noParent if the message was not sent to the member.
	parent int
	// transitTime is the time to the receipt, less its hold time.
	transitTime time.Duration
	// servedCount is the number of members that have confirmed a copy from this one.
	servedCount int
	// isDirect is true once the root itself has sent a copy. Another would only wait behind it on the connection.
	isDirect bool
	// isRecorded is true once the topology has the recipient's delay.
	isConfirmed, isRecorded bool
	// isLost is true if the first copy came from another member than parent.
	// isRepairedEarly is true once repairLaterFlights has covered the member.
	isLost, isRepairedEarly bool
}

// repairer sends a message again to the members whose receipts are overdue, and gives the topology their delays.
type repairer struct {
	roster   *evidence.Roster
	topology *topology
	slack    time.Duration
	// byteTime and isSuspect are those of Tree.SetByteTime.
	byteTime  time.Duration
	isSuspect bool
	// flights is in order of sequence.
	flights []*flight
	// recentTransitTime is a decaying maximum of the time to the receipts of most of the root's children.
	recentTransitTime time.Duration
	// hasRecordedBlock is true once the topology has the delays of a block.
	hasRecordedBlock bool
	// quorumTimes has the last two values of flight.quorumTime, by flight.defersReceipts.
	quorumTimes map[bool][2]time.Duration
	// budgets is indexed by member. Their counter is budgetTime, which each message advances by the
	// fanout, and a repair costs the member count. So all members together sustain one repair for each first copy.
	budgets    []ratelimit.Bucket
	budgetTime time.Duration
	// confirmedSequences is indexed by member, and has the sequence of its last receipt.
	confirmedSequences []uint64
}

func newRepairer(roster *evidence.Roster, topology *topology) *repairer {
	memberCount := roster.GetMemberCount()
	topology.replacesForwarders = roster.IsLargeGroup()
	return &repairer{
		roster: roster, topology: topology, slack: time.Duration(topology.shape.Depth*topology.shape.Fanout) * slackPerCopy,
		budgets: make([]ratelimit.Bucket, memberCount), confirmedSequences: make([]uint64, memberCount),
		quorumTimes: map[bool][2]time.Duration{},
	}
}

// addFlight tracks a message that follows the current topology.
func (r *repairer) addFlight(added *flight) {
	// A message without any receipt may still be on a slow uplink.
	added.timeout = r.roster.Limits.BlockLifetime / 2
	added.recipients = make([]recipient, len(r.budgets))
	for member := range added.recipients {
		parent := r.topology.vertices[member].parent
		if added.recipients[member] = (recipient{parent: parent, isDirect: parent == r.topology.root}); parent != noParent {
			added.recipientCount++
		}
	}
	r.budgetTime += time.Duration(r.topology.shape.Fanout)
	r.flights = append(slices.Delete(r.flights, 0, max(0, len(r.flights)+1-maxFlightCount)), added)
}

// recordReceipt derives the timeout from the receipts themselves, so it fits any bandwidth, distance and load.
// It reports whether the receipt is new and shows a loss.
func (r *repairer) recordReceipt(now time.Duration, member int, received receipt) (isLost bool) {
	index := slices.IndexFunc(r.flights, func(tracked *flight) bool { return tracked.sequence == received.sequence })
	if index < 0 {
		return false
	}
	tracked := r.flights[index]
	sender, elapsed := &tracked.recipients[member], now-tracked.sentAt
	if sender.parent == noParent || sender.isConfirmed {
		return false
	}
	sender.isConfirmed, sender.transitTime = true, min(max(elapsed-received.holdTime, 0), elapsed)
	if sender.isLost = received.source != sender.parent; !sender.isLost || tracked.repairCount == 0 {
		tracked.firstCopyTime = elapsed
	}
	tracked.recipients[received.source].servedCount++
	r.confirmedSequences[member] = tracked.sequence
	r.topology.vertices[member].isSilent = false
	tracked.receiptCount++
	count := tracked.receiptCount
	if sender.parent == r.topology.root {
		if tracked.childReceiptCount++; tracked.childReceiptCount == r.topology.shape.Fanout/2+1 {
			r.recentTransitTime = max(sender.transitTime, r.recentTransitTime*7/8)
		}
	}
	if count == 1 || tracked.repairCount == 0 {
		tracked.transitTimes = append(tracked.transitTimes, sender.transitTime)
	}
	if count == r.roster.GetQuorumSize()-1 {
		tracked.quorumTime = tracked.firstCopyTime
		r.quorumTimes[tracked.defersReceipts] = [2]time.Duration{tracked.quorumTime, r.quorumTimes[tracked.defersReceipts][0]}
	}
	switch {
	case count == 1:
		// Faulty forwarders may keep the message from f+1 honest members. On a slow uplink this child has waited for one copy.
		// The wait of its vote for the stamp does not recur with each copy.
		copiesTime := elapsed + time.Duration(r.topology.shape.Fanout-1)*sender.transitTime
		tracked.timeout, tracked.repairCount = max(copiesTime, 2*elapsed, 4*r.recentTransitTime)+r.slack, 0
	case tracked.repairCount > 0:
		if count == r.roster.GetFaultBound()+1 {
			// The earlier repairs may have followed forged receipts, so the honest members still get all later ones.
			tracked.timeout, tracked.repairCount = elapsed+r.slack, 1
		}
	case count == r.roster.GetQuorumSize()-1:
		// If these members are honest, the others no longer delay a quorum.
		tracked.timeout = max(tracked.timeout, 2*elapsed+r.slack)
	case count > 2*r.topology.shape.Fanout && count <= r.roster.GetFaultBound()+1 && r.roster.IsLargeGroup():
		// Two branches show the time of the copies. Most of elapsed is the wait of the votes for the stamp, which a repair need not repeat.
		tracked.timeout = elapsed*3/2 + r.slack
	case count == r.roster.GetFaultBound()+1:
		// This receipt is no earlier than an honest one.
		tracked.timeout = 2*elapsed + r.slack
	}
	if tracked.repairCount == 0 {
		// The first f receipts may be forged. Faulty members cannot lower a quorum's time, and one loss raises only one of the two.
		recent := r.quorumTimes[tracked.defersReceipts]
		tracked.timeout = max(tracked.timeout, min(recent[0], recent[1], r.roster.Limits.BlockLifetime/4)+r.slack)
	}
	return sender.isLost
}

// recordDelays gives the topology the delays of the new receipts: their excess over a tolerance and over
// a reference, the (f/2+1)-th least transit time. To raise it, faulty members would have to be above nearly all honest
// ones. They can claim transit times of 0, against which every honest parent would fail, so a part of quorumTime bounds it from below.
func (r *repairer) recordDelays() {
	r.flights = slices.DeleteFunc(r.flights, func(tracked *flight) bool {
		isOver := tracked.repairCount > maxRepairCount || tracked.receiptCount == tracked.recipientCount
		if tracked.receiptCount <= r.roster.GetFaultBound() {
			return isOver
		}
		r.hasRecordedBlock = r.hasRecordedBlock || wire.Kind(tracked.message[0]) == wire.KindBlock
		slices.Sort(tracked.transitTimes)
		reference := tracked.transitTimes[min(r.roster.GetFaultBound()/2, len(tracked.transitTimes)-1)]
		reference = max(reference, tracked.quorumTime/4)
		tolerance := r.slack + reference/4
		for member := range tracked.recipients {
			recipient := &tracked.recipients[member]
			if recipient.parent == noParent || recipient.isRecorded || !recipient.isConfirmed && !isOver {
				continue
			}
			delay := lossDelay
			// A spare copy may only have been faster, if the parent has served others.
			isExcused := tracked.hasSpareRoutes && tracked.recipients[recipient.parent].servedCount > 0
			if recipient.isConfirmed && (!recipient.isLost || isExcused) {
				delay = min(max(float64(recipient.transitTime-reference-tolerance)/float64(tolerance), 0), maxDelay)
			}
			recipient.isRecorded = true
			r.topology.recordDelay(member, recipient.parent, delay, recipient.isConfirmed)
		}
		return isOver
	})
}

// getRepairTime allows for twice the time that the copies need on slow links.
// The first receipts can be quick there, and a repair would congest them.
func (r *repairer) getRepairTime(tracked *flight) time.Duration {
	transferTime := time.Duration(r.topology.shape.Depth*r.topology.shape.Fanout*len(tracked.message)) * r.byteTime
	return tracked.sentAt + time.Duration(tracked.repairCount+1)*max(tracked.timeout, 2*transferTime)
}

// getStallTime returns when a block that has met slow links on its way counts as stalled, or Never.
func (r *repairer) getStallTime(tracked *flight) time.Duration {
	if !tracked.mayStall || tracked.isRetired || r.byteTime == 0 || r.isSuspect || tracked.receiptCount >= r.roster.GetQuorumSize()-1 {
		return Never
	}
	return tracked.sentAt + ComputeStallTime(r.roster)
}

func (r *repairer) getDeadline() time.Duration {
	deadline := Never
	for _, tracked := range r.flights {
		if tracked.receiptCount < tracked.recipientCount {
			deadline = min(deadline, r.getRepairTime(tracked), r.getStallTime(tracked))
		}
	}
	return deadline
}

// markSilentMembers precedes a repair of tracked. The receipts of a quorum show that the root's own links are not the cause.
func (r *repairer) markSilentMembers(tracked *flight) {
	if !r.topology.replacesForwarders || tracked.repairCount < 2 || tracked.receiptCount < r.roster.GetQuorumSize()-1 {
		return
	}
	for member, recipient := range tracked.recipients {
		if recipient.parent != noParent && !recipient.isConfirmed && r.confirmedSequences[member] < tracked.sequence {
			r.topology.vertices[member].isSilent = true
		}
	}
}

// runRepairs calls send for each message whose timeout has passed.
func (r *repairer) runRepairs(now time.Duration, send func(*flight, []branch)) {
	for _, tracked := range r.flights {
		if now < r.getRepairTime(tracked) {
			continue
		}
		if tracked.repairCount++; tracked.repairCount <= maxRepairCount {
			r.markSilentMembers(tracked)
			send(tracked, r.planRepair(tracked))
		}
		// After a stall of this node, the receipts of this repair still get their time.
		tracked.timeout = (now - tracked.sentAt) / time.Duration(tracked.repairCount)
		if tracked.receiptCount <= r.roster.GetFaultBound() {
			// The timeout may rest on forged receipts alone, so the time to the next repair doubles.
			doubled := 2 * (now - tracked.sentAt) / time.Duration(tracked.repairCount+1)
			tracked.timeout = max(tracked.timeout, min(doubled, r.roster.Limits.BlockLifetime/2))
		}
	}
	r.recordDelays()
}
