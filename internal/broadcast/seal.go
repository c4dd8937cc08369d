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

// FetchHeads has the links up to heights, which are those of peer's heads in GetChain, fetched from peer.
func (e *Engine) FetchHeads(now Now, peer int, heights []uint64) {
	claim := catchup.Claim{Heights: heights, IsDelivered: e.roles.member.Roster.IsTwoPhase(), IsSealed: true}
	e.applyInput(now, func() { e.roles.fetcher.RecordClaim(peer, claim) })
}

// NeedsRecovery reports whether the member has merged the backups of a restored group, which must close the epoch.
func (v View) NeedsRecovery() bool { return v.roles.rejoin.NeedsRecovery() }

// HasStoredChains reports whether the member has rejoined or NeedsRecovery, and has the links of GetChain on disk.
func (v View) HasStoredChains() bool {
	return (v.IsRejoined() || v.NeedsRecovery()) && v.GetUnsyncedBytes() == 0
}

// GetChain returns the last link of sender that no other can replace, and a copy of the locks above it.
func (v View) GetChain(sender int) (head evidence.Head, locks []evidence.Delivery) {
	state := v.roles.state
	if !v.roles.member.Roster.IsTwoPhase() {
		return state.GetHead(sender), nil
	}
	return state.GetDeliveredHead(sender), slices.Clone(state.GetCertified(sender))
}
