package broadcast

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/catchup"
)

// These are the inputs and the view that package epoch needs to close the epoch.

// isVoting also decides whether the member vouches for its progress: after a seal, the next epoch may have deliveries.
func (r *roles) isVoting() bool { return r.rejoin.IsComplete() && !r.isSealed }

// SetProcessStart lets the first Engine of an epoch count its rejoin wait from the start of the process,
// since when this member has cast no vote in that epoch.
func (e *Engine) SetProcessStart(start Now) { e.roles.rejoin.RestartWait(start) }

// Seal ends this Engine's votes, and it is no longer current. It still rejoins, catches up and serves its peers.
func (e *Engine) Seal() {
	e.roles.isSealed = true
	e.roles.poll.Reset()
}

// FetchHeads has the links up to heights, which are those of peer's Chains.Heads, fetched from peer.
func (e *Engine) FetchHeads(now Now, peer int, heights []uint64) {
	claim := catchup.Claim{Heights: heights, IsDelivered: e.roles.member.Roster.IsTwoPhase(), IsSealed: true}
	e.applyInput(now, func() { e.roles.fetcher.RecordClaim(peer, claim) })
}

// NeedsRecovery reports whether the member has merged the backups of a restored group, which must close the epoch.
func (v View) NeedsRecovery() bool { return v.roles.rejoin.NeedsRecovery() }

// Chains has, by sender, the last link that no other can replace, and the locks above it.
type Chains struct {
	Heads []evidence.Head
	Locks [][]evidence.Delivery
	// isStored is true once the disk has them, or a later state.
	isStored bool
}

// TakeStoredChains returns the state at an earlier call, once that is on disk, and otherwise nil. That call followed the previous
// result, and the member had rejoined or NeedsRecovery. It waits for no idle disk, since a faulty sender can keep a write pending.
func (e *Engine) TakeStoredChains() (stored *Chains) {
	if !e.IsRejoined() && !e.NeedsRecovery() {
		return nil
	} else if e.pendingChains == nil {
		chains := e.copyChains()
		e.pendingChains = chains
		e.roles.writes.RunAfterSync(func() { chains.isStored = true })
	}
	if e.pendingChains.isStored {
		stored, e.pendingChains = e.pendingChains, nil
	}
	return stored
}

func (v View) copyChains() *Chains {
	state, memberCount := v.roles.state, v.roles.member.Roster.GetMemberCount()
	chains := &Chains{Heads: make([]evidence.Head, memberCount), Locks: make([][]evidence.Delivery, memberCount)}
	for sender := range memberCount {
		if chains.Heads[sender] = state.GetHead(sender); v.roles.member.Roster.IsTwoPhase() {
			chains.Heads[sender], chains.Locks[sender] = state.GetDeliveredHead(sender), slices.Clone(state.GetCertified(sender))
		}
	}
	return chains
}
