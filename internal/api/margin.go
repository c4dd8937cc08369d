package api

import (
	"errors"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

// findFailedMembers returns the indexes of the members that do not vote, give no time or lack their history, and how many
// of them must be counted against faultBound. Each member counts once, since nodes and time sources share that bound.
func (state *snapshot) findFailedMembers(faultBound int) (members []int, failureCount int) {
	for index, peer := range state.peers {
		switch {
		case !peer.Reachable, peer.DuplicateKey, state.broadcast.Senders[index].Equivocation != nil,
			state.time.Sources[index].Verdict.IsFaulty(),
			peer.ServiceState == transport.StateStorageUnavailable, peer.ServiceState == transport.StateSourceFailed:
			members = append(members, index)
			failureCount++
		case peer.ServiceState != transport.StateServing:
			members = append(members, index)
		}
	}
	// Once more than faultBound members have failed, the others lose their quorum or time too, and need no repair.
	failureCount = max(failureCount, min(len(members), faultBound+1))
	if errors.Is(state.time.Err, clock.ErrNoRound) {
		// More than f sources are missing or disagree, and without an agreed time no verdict can name them.
		failureCount = max(failureCount, faultBound+1)
	}
	return members, failureCount
}
