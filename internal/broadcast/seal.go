package broadcast

import (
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

// FetchCertified has the links up to heights, which is indexed by sender, fetched from peer.
func (e *Engine) FetchCertified(now Now, peer int, heights []uint64) {
	e.applyInput(now, func() { e.roles.fetcher.RecordClaim(peer, catchup.Claim{Heights: heights, IsSealed: true}) })
}

// NeedsRecovery reports whether the member has merged the backups of a restored group, which must close the epoch.
func (v View) NeedsRecovery() bool { return v.roles.rejoin.NeedsRecovery() }

// ListStoredChains returns, for each sender, the position of its delivered head and of each certified link above it.
// It returns nil unless the member has rejoined or NeedsRecovery, and all of them are on disk.
func (v View) ListStoredChains() [][]evidence.Position {
	if !v.IsRejoined() && !v.NeedsRecovery() || v.GetUnsyncedBytes() > 0 {
		return nil
	}
	return v.ListCertifiedChains()
}

// ListCertifiedChains is ListStoredChains without its conditions.
func (v View) ListCertifiedChains() (chains [][]evidence.Position) {
	for sender := range v.roles.member.Roster.GetMemberCount() {
		var positions []evidence.Position
		for _, link := range v.roles.state.GetCertified(sender) {
			predecessor := link.GetHead().Position
			predecessor.Height, predecessor.Digest = link.Ready.Height-1, link.Ready.Predecessor
			if batch := link.GetBatch(); batch != nil {
				predecessor.LastSequence = batch.FirstSequence - 1
			}
			positions = append(positions, predecessor)
		}
		chains = append(chains, append(positions, v.roles.state.GetHead(sender).Position))
	}
	return chains
}
