package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/catchup"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// View reads the state of an Engine, as of its last input.
type View struct {
	roles *roles
}

// Counters count events since the Engine's start.
type Counters struct {
	RelayedBlocks, Votes, RejectedEntries uint64
	DeliveredBatches                      uint64
	Retries, Openings, TermChanges        uint64
	Fetches                               uint64
	// MissedStamps counts the relayed blocks whose stamps have ended before f+1 voters held them.
	MissedStamps uint64
}

// StreamStatus is the state of one sender's stream.
type StreamStatus struct {
	// Head is the end of the locked chain. It may be ahead of the disk, and its undelivered links may be outranked.
	Head evidence.Head
	// PendingCount is the number of known entries that are not delivered, and PendingBytes the payload size of the locks.
	PendingCount int
	PendingBytes int64
	// LockCount is the number of locks.
	LockCount    int
	Equivocation *evidence.Equivocation
}

// ComputeMaxLag returns how long a member of roster can lack a link while it counts as current.
func ComputeMaxLag(roster *evidence.Roster) time.Duration { return catchup.ComputeMaxLag(roster) }

// GetCounters returns the event counts.
func (v View) GetCounters() Counters {
	r := v.roles
	retryCount, openingCount := r.sender.GetCounts()
	return Counters{
		RelayedBlocks: r.relay.BlockCount, Votes: r.voter.VoteCount, RejectedEntries: r.voter.RejectionCount,
		DeliveredBatches: r.deliveredBatchCount, Retries: retryCount, Openings: openingCount,
		TermChanges: r.election.ChangeCount, Fetches: r.fetcher.FetchCount, MissedStamps: r.relay.MissCount,
	}
}

// GetStreamStatus returns the state of sender's stream.
func (v View) GetStreamStatus(sender int) StreamStatus {
	r := v.roles
	locks := chain.UnwrapLinks(r.state.GetCertified(sender))
	return StreamStatus{
		Head: r.state.GetHead(sender), PendingCount: r.state.Equivocations.CountEntries(sender), PendingBytes: chain.SumPayloadSizes(locks),
		LockCount: len(locks), Equivocation: r.state.Equivocations.GetProof(sender),
	}
}

// GetCertifiedHeads returns, by sender, the end of the links that the member
// has held since lockedBy. They count only if the member has rejoined.
func (v View) GetCertifiedHeads(lockedBy evidence.Time) (heads []evidence.Head, isRejoined bool) {
	for sender := range v.roles.member.Roster.GetMemberCount() {
		heads = append(heads, v.roles.state.GetLockedHead(sender, lockedBy))
	}
	return heads, v.IsRejoined()
}

// IsRejoined reports whether the member has caught up after its start, and votes.
func (v View) IsRejoined() bool { return v.roles.rejoin.IsComplete() }

// ListAwaitedPeers returns the peers for whose state the rejoin waits because too many members have lost theirs, or nil.
func (v View) ListAwaitedPeers() []int { return v.roles.rejoin.ListAwaitedPeers() }

// ListPeersWithLostState returns the peers that have told the open rejoin that they lack some of their votes.
func (v View) ListPeersWithLostState() []int { return v.roles.rejoin.ListPeersWithLostState() }

// IsBehind reports whether the member is fetching deliveries in bulk, and is not current.
func (v View) IsBehind() bool { return v.roles.isBehind() }

// HasQuorum reports whether this member reaches a quorum, itself included.
func (v View) HasQuorum() bool { return v.roles.member.HasQuorum() }

// IsFenced reports whether this process signs no opening entry, because a live process with the same key may own the stream.
func (v View) IsFenced() bool { return v.roles.sender.IsFenced() }

// GetProcessID returns the sender.ParseProcessID of the opening entries that this engine signs.
func (v View) GetProcessID() uint64 { return v.roles.member.ProcessID }

// GetTakeoverCount returns how many opening entries of other processes with this member's key were delivered since the start.
func (v View) GetTakeoverCount() uint64 { return v.roles.sender.GetTakeoverCount() }

// IsExposed reports whether member is known to be faulty: there is a proof that it signed conflicting
// entries, or two live processes use its key. Exposure affects only speed, and never a vote.
func (v View) IsExposed(member int) bool { return v.roles.isExposed(member) }

// GetRelays returns the members that may relay for others, as far as this member knows.
func (v View) GetRelays() Relays { return v.roles.election.GetRelays() }

// GetWindow returns the current limits of Propose.
func (v View) GetWindow() Window { return v.roles.sender.GetWindow() }

// GetCurrentUntil returns the counter value before which the member is known to lag by less than ComputeMaxLag.
func (v View) GetCurrentUntil() time.Duration { return v.roles.poll.GetCurrentUntil() }

// GetCompleteThrough returns a time by which the disk has every link that any honest member had delivered, or 0.
func (v View) GetCompleteThrough() evidence.Time { return v.roles.poll.GetCompleteThrough() }

// HasWrite reports whether there is state to store.
func (v View) HasWrite() bool { return v.roles.writes.HasWrite() }

// GetUnsyncedBytes returns the approximate size of the state that is not on disk yet, and of the
// actions that wait for it. The caller bounds it by delaying input.
func (v View) GetUnsyncedBytes() int64 { return v.roles.writes.GetUnsyncedBytes() }

// GetLoad returns the estimate by which the caller paces its background work.
func (v View) GetLoad() local.Load { return v.roles.member.Load }

// GetCycleTime returns the recent time from a block of the relay to its certificate.
func (v View) GetCycleTime() time.Duration { return v.roles.member.CycleTime }

// IsCandidate follows member's message of kind. It reports whether other members may follow or have followed member as the relay.
func (v View) IsCandidate(member int, kind wire.Kind) bool {
	return v.roles.election.IsCandidate(member, kind)
}
