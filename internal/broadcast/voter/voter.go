package voter

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// openingBurst is the number of a sender's opening entries that a voter echoes without a pause.
const openingBurst = 8

// Voter applies the voting rules. Package model checks the same rules.
type Voter struct {
	state *State
	// isRejoined reports whether the member has restored its forgotten votes.
	isRejoined func() bool
	// passVote takes a vote for relay once its locks are on disk.
	passVote func(relay int, vote *wire.Vote)
	// byteRates and openingRates are indexed by sender.
	byteRates, openingRates []ratelimit.Bucket

	// VoteCount counts the votes, and RejectionCount the entries that they reject.
	VoteCount, RejectionCount uint64
}

// NewVoter returns a Voter that votes while isRejoined, and gives each vote to passVote once its locks are on disk.
func NewVoter(state *State, isRejoined func() bool, passVote func(relay int, vote *wire.Vote)) *Voter {
	return &Voter{
		state: state, isRejoined: isRejoined, passVote: passVote,
		byteRates: make([]ratelimit.Bucket, len(state.streams)), openingRates: make([]ratelimit.Bucket, len(state.streams)),
	}
}

// CanVote reports whether the member may now vote on a block with expiry. The bounds
// ensure that every vote on a block falls within BlockLifetime of every other one.
func (v *Voter) CanVote(expiry evidence.Time) bool {
	member := v.state.member
	now := member.Now.Time
	isInLifetime := now.Latest < expiry && expiry <= now.Earliest.Add(member.Roster.Limits.BlockLifetime)
	return v.isRejoined() && member.Now.HasTime && isInLifetime
}

// HandleBlock pools the entries of block and, if CanVote, locks the acceptable ones and queues one vote.
func (v *Voter) HandleBlock(block *wire.Block) {
	for _, entry := range block.Entries {
		v.state.AddEntry(entry)
	}
	// A block from after the member's time shows that the relay is faulty, or that the vote would be stale.
	member := v.state.member
	if !v.CanVote(block.Header.Expiry) || block.Header.Expiry > member.Now.Time.Latest.Add(wire.ComputeVotingTime(member.Roster)) {
		return
	}
	var vote evidence.Vote
	for index := range block.Header.Entries {
		if index < len(block.Entries) && v.AcceptEntry(block.Entries[index]) ||
			index >= len(block.Entries) && v.acceptConfirmation(block.Confirmations[index-len(block.Entries)]) {
			continue
		}
		vote.Reject(index)
		v.RejectionCount++
	}
	v.CastVote(block, vote)
}

// CastVote signs vote with the current time, and passes it to block's relay once all locks so far are on disk.
func (v *Voter) CastVote(block *wire.Block, vote evidence.Vote) {
	member := v.state.member
	vote.Voter, vote.Interval = member.Self, member.Now.Time
	member.Roster.SignVote(block.Digest, &vote, member.Signer)
	v.VoteCount++
	relay, message := block.Header.Relay, &wire.Vote{BlockDigest: block.Digest, Vote: vote}
	v.state.writes.RunAfterSync(func() { v.passVote(relay, message) })
}

// AcceptEntry reports whether the member may vote for entry, and if so has locked it.
func (v *Voter) AcceptEntry(entry evidence.Entry) bool {
	stream := v.state.streams[entry.GetHeader().Sender]
	if chain.IsObsolete(stream.head, entry) {
		ready, isReady := entry.(*evidence.Ready)
		return isReady && v.acceptCertifiedReady(stream, ready)
	}
	switch entry := entry.(type) {
	case *evidence.Opening:
		return v.acceptOpening(stream, entry)
	case *evidence.Batch:
		return v.acceptBatch(stream, entry)
	case *evidence.Ready:
		return v.acceptReady(stream, entry)
	}
	return false
}

// acceptOpening echoes an opening entry that is above the promise or is the promised
// one, and whose chain includes every ready lock and leaves room for one more link.
func (v *Voter) acceptOpening(stream *stream, opening *evidence.Opening) bool {
	links, isHeld := v.state.FindChain(stream.sender, opening.Predecessor.Digest)
	head := chain.ComputeHead(stream.head, links)
	if !isHeld || head.Position != opening.Predecessor || head.Incarnation >= opening.Incarnation {
		return false
	}
	if len(links) == chain.MaxLength {
		// The entry's link would exceed the window, and its promise would keep links from being certified.
		return false
	}
	v.state.applyOpenings(stream, links)
	if stream.fork != nil || !stream.areAllOn(links) {
		return false
	}
	if stream.isOnlyPromise(opening) {
		return true
	}
	rate, now := &v.openingRates[stream.sender], v.state.member.Now.Counter
	if opening.Incarnation <= stream.promise || !rate.TryCharge(now, chain.OpeningInterval, openingBurst*chain.OpeningInterval) {
		return false
	}
	stream.raisePromise(opening)
	v.state.storePromise(opening)
	return true
}

// isAcceptedAfter reports whether a bulletin of batch has an Accepted after latest. Then its sender is faulty, or latest is stale.
func isAcceptedAfter(batch *evidence.Batch, latest evidence.Time) (isAfter bool) {
	_ = evidence.ScanPackedPayload(batch.Payload, func(_ int, bulletin evidence.Bulletin) bool { // Decoding has validated it.
		isAfter = bulletin.Accepted > latest
		return !isAfter
	})
	return isAfter
}

// acceptBatch echoes a batch of the certified, promised incarnation that lies within
// the window and overlaps no other echo lock.
func (v *Voter) acceptBatch(stream *stream, batch *evidence.Batch) bool {
	isOpened := batch.Opening == stream.head.Opening && batch.Incarnation == stream.head.Incarnation
	if !isOpened || batch.Incarnation < stream.promise || stream.isFull() {
		return false
	}
	// The sequence floor of a later recovery is thus above every sequence that the group can have lost.
	// A head above the time is that of a recovery during which more than f sources were ahead.
	if now := v.state.member.Now.Time; batch.GetLastSequence() > evidence.ComputeSequenceLimit(now.Earliest) &&
		stream.head.LastSequence <= evidence.ComputeSequenceLimit(now.Latest) {
		return false
	}
	if isAcceptedAfter(batch, v.state.member.Now.Time.Latest) {
		return false
	}
	lockedBytes := int64(0)
	for _, lock := range stream.batches {
		if evidence.EntriesConflict(lock, batch) {
			return false
		}
		lockedBytes += int64(lock.Size)
	}
	if stream.hasBatch(batch) {
		return true
	}
	// A bulletin takes more than one byte, so WindowBytes also bounds the sequences.
	roster, now := v.state.member.Roster, v.state.member.Now.Counter
	window, cost := roster.Limits.WindowBytes, chain.ComputeByteCost(roster, int64(batch.Size))
	fitsWindow := len(stream.batches) < chain.MaxBatchCount && lockedBytes+int64(batch.Size) <= window &&
		batch.GetLastSequence()-stream.head.LastSequence <= uint64(window)
	if !fitsWindow || !v.byteRates[stream.sender].TryCharge(now, cost, 2*chain.ComputeByteBurst(roster)) {
		return false
	}
	v.state.lockBatch(stream, batch)
	return true
}

// acceptReady accepts a ready entry that is not below the promise, whose chain is held,
// and that lies on one chain with every ready lock.
func (v *Voter) acceptReady(stream *stream, ready *evidence.Ready) bool {
	links, isHeld := v.state.FindChain(stream.sender, ready.Digest)
	if !isHeld {
		return false
	}
	v.state.applyOpenings(stream, links)
	if ready.Incarnation < stream.promise || stream.isForked(ready.Incarnation) || stream.conflictsWith(links) {
		return false
	}
	v.state.lockChain(stream, links)
	return true
}

// acceptCertifiedReady accepts the head and its undelivered ancestors again. If a certificate has reached only some
// members, neither they nor the others may be a quorum, and the relay that lacks it could then not replace it.
func (v *Voter) acceptCertifiedReady(stream *stream, ready *evidence.Ready) bool {
	return ready.Incarnation >= stream.promise && !stream.isForked(ready.Incarnation) &&
		v.acceptConfirmation(wire.Confirmation{Sender: stream.sender, Ready: ready.Digest})
}

// acceptConfirmation accepts the head and its undelivered ancestors. No promise, lock or fork forbids that.
func (v *Voter) acceptConfirmation(confirmation wire.Confirmation) bool {
	stream := v.state.streams[confirmation.Sender]
	return stream.head.Height > 0 && stream.head.Digest == confirmation.Ready || stream.findCertified(confirmation.Ready) >= 0
}
