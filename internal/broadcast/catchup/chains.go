// Package catchup gives totality, and the evidence that a member is current. The Fetcher gets the links that peers
// claim, the Supplier answers such fetches, the Finisher has abandoned locks confirmed, and the Poll bounds the lag.
package catchup

import "github.com/hillcrest-clearing/quorate/evidence"

// Chains is a member's view of all senders' chains.
type Chains interface {
	// GetHead returns the end of the locked chain, and GetLockedHead that of the links that the member has held since lockedBy.
	GetHead(sender int) evidence.Head
	GetLockedHead(sender int, lockedBy evidence.Time) evidence.Head
	GetDeliveredHeight(sender int) uint64
	// GetCertified returns the locks.
	GetCertified(sender int) []evidence.Delivery
}

// Claim is a peer's statement of its locked heights, or of its delivered ones. Heights is indexed by sender.
type Claim struct {
	Heights     []uint64
	IsDelivered bool
	// IsSealed is true if no further block is expected, so that waiting cannot reach the claim.
	IsSealed bool
}

func getHeight(chains Chains, sender int, isDelivered bool) uint64 {
	if isDelivered {
		return chains.GetDeliveredHeight(sender)
	}
	return chains.GetHead(sender).Height
}

func listHeights(chains Chains, memberCount int, isDelivered bool) []uint64 {
	heights := make([]uint64, memberCount)
	for sender := range heights {
		heights[sender] = getHeight(chains, sender, isDelivered)
	}
	return heights
}

func hasReached(chains Chains, claim Claim) bool {
	for sender, height := range claim.Heights {
		if height > getHeight(chains, sender, claim.IsDelivered) {
			return false
		}
	}
	return true
}
