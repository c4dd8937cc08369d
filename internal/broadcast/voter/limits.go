package voter

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The rules of this file decide who may propose what. Agreement depends on none of them.

const (
	// openingBurst is the number of a sender's opening entries that a voter echoes without a pause.
	openingBurst = 8
	// restampBurst is the number of times that a relay may replace a sender's fresh link without a pause. Each
	// can leave a hidden certificate, which costs the next relay one block.
	restampBurst = 4
	// rivalByteTime is the time in which a sender's budget earns one byte of the locks that are sent to its proposers.
	rivalByteTime = 8 * time.Microsecond
	// finisherByteTime replaces it for the finishers, which share it. They get at most one byte in finisherLinkDivisor of a slow link.
	finisherByteTime, finisherLinkDivisor = 32 * time.Nanosecond, 8
)

type senderLimits struct {
	byteRate, openingRate, rivalRate ratelimit.Bucket
	// restampDebt counts the restamps of the links up to restampedHeight, as of restampedAt. Each RelayTimeout repays one.
	// As a duration, the debt from a longer timeout would exceed the burst of a shorter one.
	restampDebt     float64
	restampedAt     time.Duration
	restampedHeight uint64
	// Until claimedUntil, the group's relay is not privileged while claimedHeight, which the sender has proposed itself, is undelivered.
	claimedHeight uint64
	claimedUntil  time.Duration
	// Until pushedUntil, the privileged proposer pushedTo gets no further copy of the locks that end with pushedCertificate.
	pushedCertificate evidence.Digest
	pushedTo          int
	pushedUntil       time.Duration
}

// StartTerm gives a new relay what its predecessor has used or forfeited.
func (v *Voter) StartTerm() {
	v.handoverEnd = v.state.member.Now.Time.Latest.Add(v.state.member.GetHandoverTime())
	for sender := range v.limits {
		limits := &v.limits[sender]
		limits.claimedUntil, limits.restampDebt, limits.rivalRate = 0, 0, ratelimit.Bucket{}
	}
	for _, pending := range v.pending {
		pending.isOfEarlierTerm = true
	}
}

// isPrivileged reports whether proposer may propose fresh links of stream.
func (v *Voter) isPrivileged(proposer int, stream *stream) bool {
	limits := &v.limits[stream.sender]
	isClaimed := v.state.member.Now.Counter < limits.claimedUntil && stream.delivered.Height < limits.claimedHeight
	return proposer == stream.sender || !isClaimed && v.ports.IsGroupRelay(proposer)
}

// admitsProposer is isPrivileged for pending's item at height. A sender that relays for itself thus excludes a relay that would
// outbid it. That ends before the witnesses forget its self-proposal: when the block expires, or with the term of its arrival.
func (v *Voter) admitsProposer(pending *pendingVote, stream *stream, height uint64) bool {
	member, block := v.state.member, pending.block
	if proposer := block.Header.Relay; proposer == stream.sender && !v.ports.IsGroupRelay(proposer) {
		// The last block of a replaced relay can arrive late. It has links of other senders too, which are in order of sender.
		if links := block.Proposed; pending.isOfEarlierTerm || len(links) > 0 && links[0].Ready.Sender != links[len(links)-1].Ready.Sender {
			return false
		}
		if block.Round <= v.handoverEnd {
			// The sender may have sent it before it entered the term, and then waits for the new relay.
			return true
		}
		remainingTime := time.Duration(block.Round.Add(member.Roster.ComputeVotingTime()) - member.Now.Time.Earliest)
		v.limits[proposer].claimedHeight, v.limits[proposer].claimedUntil = height, member.Now.Counter+remainingTime
	}
	return v.isPrivileged(block.Header.Relay, stream)
}

func (v *Voter) admitsRestamp(block *wire.Block, stream *stream, height uint64) bool {
	member, limits := v.state.member, &v.limits[stream.sender]
	// A delivery excludes the hidden certificates of its height.
	if limits.restampedHeight <= stream.delivered.Height {
		limits.restampDebt = 0
	}
	limits.restampedHeight = max(limits.restampedHeight, height)
	if block.Header.Relay == stream.sender {
		return true
	}
	debt := max(0, limits.restampDebt-float64(member.Now.Counter-limits.restampedAt)/float64(member.RelayTimeout)) + 1
	if debt > restampBurst {
		return false
	}
	limits.restampDebt, limits.restampedAt = debt, member.Now.Counter
	return true
}

// CanPropose reports whether this member would echo its own fresh link of sender.
func (v *Voter) CanPropose(sender int) bool {
	stream := v.state.streams[sender]
	return v.isPrivileged(v.state.member.Self, stream) && !v.isPaused(stream)
}

// SelectEchoable returns the first of entries, of one sender, that this member has not locked and would echo for
// relay. It charges no rate, and requires half of each burst, since the voters can differ in them.
func (v *Voter) SelectEchoable(relay int, entries []evidence.Entry) (echoable []evidence.Entry) {
	member, stream := v.state.member, v.state.streams[entries[0].GetHeader().Sender]
	roster, now, limits := member.Roster, member.Now, &v.limits[stream.sender]
	if !v.isPrivileged(relay, stream) || v.isPaused(stream) || limits.byteRate.GetDebt(now.Counter) > chain.ComputeByteBurst(roster) ||
		limits.openingRate.GetDebt(now.Counter) > openingBurst/2*chain.OpeningInterval {
		return nil
	}
	links := stream.appendLinks(nil, len(stream.locks))
	for _, link := range chain.BuildContinuation(roster, stream.getHead(len(stream.locks)), entries, now.Time.Latest) {
		batch := link.GetBatch()
		if links = append(links, link); !chain.FitsWindow(roster, links) || batch != nil && v.isAhead(stream, batch, now.Time) {
			break
		}
		v.state.Equivocations.RecordEntry(link.Subject)
		echoable = append(echoable, link.Subject)
	}
	return echoable
}

// AdmitsEntry reports whether entry, which continues its sender's chain, is within that sender's limits now.
func (v *Voter) AdmitsEntry(entry evidence.Entry) bool {
	v.state.Equivocations.RecordEntry(entry)
	return v.admitsEntry(v.state.streams[entry.GetHeader().Sender], entry, v.state.member.Now.Time)
}

// admitsEntry charges the sender's rates once for entry, which the member has held since arrival.
func (v *Voter) admitsEntry(stream *stream, entry evidence.Entry, arrival evidence.Interval) bool {
	seen := v.state.Equivocations.findEntry(entry)
	if seen != nil && seen.admittedAt != 0 && seen.admittedAt <= arrival.Latest {
		return true
	}
	roster, now, limits := v.state.member.Roster, v.state.member.Now.Counter, &v.limits[stream.sender]
	var isAdmitted bool
	if batch, isBatch := entry.(*evidence.Batch); isBatch {
		isAdmitted = !v.isAhead(stream, batch, arrival) &&
			limits.byteRate.TryCharge(now, chain.ComputeByteCost(roster, int64(batch.Size)), 2*chain.ComputeByteBurst(roster))
	} else {
		isAdmitted = limits.openingRate.TryCharge(now, chain.OpeningInterval, openingBurst*chain.OpeningInterval)
	}
	if isAdmitted && seen != nil {
		seen.admittedAt = arrival.Latest
	}
	return isAdmitted
}

// isAhead reports whether batch has a sequence or an Accepted after arrival. The sequence floor of a later recovery is thus above
// every sequence that the group can have lost. A head above the time is that of a recovery during which more than f sources were ahead.
func (v *Voter) isAhead(stream *stream, batch *evidence.Batch, arrival evidence.Interval) bool {
	maxSequence := evidence.ComputeSequenceLimit(arrival.Earliest)
	if stream.delivered.LastSequence > evidence.ComputeSequenceLimit(arrival.Latest) {
		maxSequence = v.state.member.SequenceFloor + chain.PostdatedSequenceCount
	}
	return batch.GetLastSequence() > maxSequence || isAcceptedAfter(batch, arrival.Latest)
}

// isAcceptedAfter reports whether a bulletin of batch has an Accepted after latest. Then its sender is faulty, or latest is stale.
func isAcceptedAfter(batch *evidence.Batch, latest evidence.Time) (isAfter bool) {
	_ = evidence.ScanPackedPayload(batch.Payload, func(_ int, bulletin evidence.Bulletin) bool { // Decoding has validated it.
		isAfter = bulletin.Accepted > latest
		return !isAfter
	})
	return isAfter
}

// appendRivals follows the rejection of an echo of sender in block. It appends the locks that its relay may lack: those up to the
// first that conflicts with the item, and then up to the certificate of their round. A relay without a privilege gets them only after
// a conflict of certificates. Otherwise it is more likely ahead of this member.
// rivals stays within wire.MaxSupplyBytes, unless it has only one chain.
func (v *Voter) appendRivals(rivals []evidence.Delivery, block *wire.Block, sender int) []evidence.Delivery {
	member, stream, proposer := v.state.member, v.state.streams[sender], block.Header.Relay
	now, isPrivileged := member.Now.Counter, v.isPrivileged(proposer, stream)
	isOwed := v.limits[sender].rivalRate.GetDebt(now) == 0
	if !isPrivileged {
		// The locks of one message count together, or only the first sender of each block would get an answer.
		isOwed = stream.contestedHeight > stream.delivered.Height && (len(rivals) > 0 || v.finisherRates.GetDebt(now, proposer) == 0)
	}
	hasSender := slices.ContainsFunc(rivals, func(rival evidence.Delivery) bool { return rival.Ready.Sender == sender })
	if proposer == member.Self || !isOwed || hasSender {
		return rivals
	}
	index := findBlockingLock(stream, block, isPrivileged)
	if index < 0 {
		return rivals
	}
	locks := stream.locks[:stream.countRankingLocks(index)]
	if len(rivals) > 0 && estimateSupplySize(rivals)+estimateSupplySize(locks) > wire.MaxSupplyBytes {
		return rivals
	}
	if isPrivileged {
		limits, certificate := &v.limits[sender], locks[len(locks)-1].Certificate.Digest
		if limits.pushedCertificate == certificate && limits.pushedTo == proposer && now < limits.pushedUntil {
			return rivals
		}
		limits.pushedCertificate, limits.pushedTo, limits.pushedUntil = certificate, proposer, now+member.GetHandoverTime()
		size := time.Duration(chain.SumPayloadSizes(chain.UnwrapLinks(locks)))
		limits.rivalRate.Charge(now, member.Timing.MinCycleTime+size*rivalByteTime)
	} else {
		v.chargeFinisher(proposer, locks)
	}
	return append(rivals, locks...)
}

func (v *Voter) chargeFinisher(finisher int, locks []evidence.Delivery) {
	member, size := v.state.member, time.Duration(chain.SumPayloadSizes(chain.UnwrapLinks(locks)))
	byteTime := max(finisherByteTime, finisherLinkDivisor*member.GetLinks().ByteTime)
	v.finisherRates.Charge(member.Now.Counter, finisher, member.Timing.MinCycleTime+size*byteTime)
}

func estimateSupplySize(locks []evidence.Delivery) (size int64) {
	for _, lock := range locks {
		size += linkHeaderSize + chain.EstimateSize(lock)
	}
	return size
}

// findBlockingLock returns the index of a lock of stream that may conflict with an echo item of block, or -1. No lock helps
// a relay to a fresh link unless it isPrivileged.
func findBlockingLock(stream *stream, block *wire.Block, isPrivileged bool) int {
	for _, link := range block.Proposed {
		if ready := link.Ready; isPrivileged && ready.Sender == stream.sender && ready.Height > stream.delivered.Height {
			if index := stream.findRival(ready.Height, ready.Digest); index >= 0 || ready.Height == stream.delivered.Height+1 {
				return index
			}
			return stream.findRival(ready.Height-1, ready.Predecessor)
		}
	}
	for _, repetition := range block.Repetitions {
		if repetition.Sender == stream.sender && stream.findLock(repetition.Ready) < 0 {
			return len(stream.locks) - 1
		}
	}
	return -1
}
