package epoch

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The first release delivered a link on its ready certificate, whose only holder may be down. Every rejoin restores such a link
// as a ready lock. A member that has upgraded claims its locks, and prepares no closing that omits one, until f+1 members deny it.
// So each lock ends up claimed by f+1 honest members or by none, and the claimed locks of a sender lie on one chain.
// The highest of those is then the highest claim of f+1 honest members, so a peer vouches only for its highest claim of each sender.

// Lock is a link of Sender that has no known ready certificate.
type Lock struct {
	Sender int
	evidence.Position
}

// peerClaims is what a member keeps of the locks in a status, which can take megabytes.
type peerClaims struct {
	// locks has the highest claim of each sender that has one, in the order of the senders.
	locks []Lock
	// isClaimed is indexed by the values that Closer.lockIndexes had when the status arrived. It is nil if the status had no lock.
	isClaimed []bool
}

func (c *Closer) summarizeClaims(locks []Lock) (claims peerClaims) {
	if len(locks) == 0 {
		return claims
	}
	claims.locks, claims.isClaimed = make([]Lock, len(c.peers)), make([]bool, len(c.lockIndexes))
	for _, lock := range locks {
		if lock.Height > claims.locks[lock.Sender].Height {
			claims.locks[lock.Sender] = lock
		}
		if index, isFound := c.lockIndexes[lock]; isFound {
			claims.isClaimed[index] = true
		}
	}
	claims.locks = slices.Clone(slices.DeleteFunc(claims.locks, func(lock Lock) bool { return lock.Height == 0 }))
	return claims
}

func (p *peerClaims) isHighestClaim(lock Lock) bool {
	index, isFound := slices.BinarySearchFunc(p.locks, lock.Sender, func(claim Lock, sender int) int { return claim.Sender - sender })
	return isFound && p.locks[index] == lock
}

// SetInheritedLocks precedes each Tick with chains, and has the state of the same instant. locks has one chain for each
// sender, from the certified head on. The caller has stored their links, and keeps them until the epoch is closed.
func (c *Closer) SetInheritedLocks(locks []Lock) {
	c.inheritedLocks = locks
	for _, lock := range locks {
		if _, isFound := c.lockIndexes[lock]; !isFound {
			c.lockIndexes[lock] = len(c.lockIndexes)
		}
	}
}

// updateClaims follows a change of the chains or of the inherited locks.
func (c *Closer) updateClaims() {
	for _, claim := range c.claimedLocks {
		chain := c.chains[claim.Sender]
		c.sealedHeights[claim.Sender] = max(c.sealedHeights[claim.Sender], min(claim.Height, chain[len(chain)-1].Height))
	}
	c.claimedLocks = nil
	for _, lock := range c.inheritedLocks {
		if c.deniedLocks[lock] = c.deniedLocks[lock] || c.isDenied(lock); !c.deniedLocks[lock] {
			c.claimedLocks = append(c.claimedLocks, lock)
		}
	}
}

// hasHonestMember reports whether isCounted holds for f+1 members that have rejoined.
func (c *Closer) hasHonestMember(isCounted func(peer *peerState) bool) bool {
	count := 0
	for index := range c.peers {
		if peer := &c.peers[index]; peer.status != nil && peer.status.Heights != nil && isCounted(peer) {
			count++
		}
	}
	return count > c.Roster.GetFaultBound()
}

// covers reports whether p has claimed lock, or has a certified link at its height. index is the value of lock in Closer.lockIndexes.
func (p *peerState) covers(lock Lock, index int) bool {
	return index < len(p.isClaimed) && p.isClaimed[index] || p.status.Heights[lock.Sender] >= lock.Height
}

// isDenied reports whether an honest member lacks lock, which proves that no member has delivered it.
func (c *Closer) isDenied(lock Lock) bool {
	index := c.lockIndexes[lock]
	return c.hasHonestMember(func(peer *peerState) bool {
		// A status with locks that arrived before this member knew of lock may have claimed it.
		return (peer.isClaimed == nil || index < len(peer.isClaimed)) && !peer.covers(lock, index)
	})
}

// isVouched reports whether an honest member keeps head, on a chain that includes this member's sealed head and its claims.
func (c *Closer) isVouched(head Lock, claims []Lock) bool {
	return c.hasHonestMember(func(peer *peerState) bool {
		return peer.isHighestClaim(head) && peer.status.Heights[head.Sender] >= c.sealedHeights[head.Sender] &&
			!slices.ContainsFunc(claims, func(claim Lock) bool {
				return claim.Height > head.Height || !peer.covers(claim, c.lockIndexes[claim])
			})
	})
}

func (c *Closer) listClaims(sender int) []Lock {
	return slices.DeleteFunc(slices.Clone(c.claimedLocks), func(claim Lock) bool { return claim.Sender != sender })
}

// extendHeads replaces each of the certified heads by the highest lock above it that f+1 members claim.
func (c *Closer) extendHeads(heads []evidence.Position) []evidence.Position {
	// remaining[index] has the claims of that member for the senders from sender on.
	remaining, claimCounts := make([][]Lock, len(c.peers)), map[Lock]int{}
	for index := range c.peers {
		remaining[index] = c.peers[index].locks
	}
	for sender := range heads {
		clear(claimCounts)
		for index, locks := range remaining {
			if len(locks) == 0 || locks[0].Sender != sender {
				continue
			}
			lock := locks[0]
			remaining[index], claimCounts[lock] = locks[1:], claimCounts[lock]+1
			if claimCounts[lock] == c.Roster.GetFaultBound()+1 && lock.Height > heads[sender].Height && c.isVouched(lock, nil) {
				heads[sender] = lock.Position
			}
		}
	}
	return heads
}

// listCertifiedHeights returns the heights of a proposal's heads, with 0 for each inherited lock, which no fetch would supply.
func (c *Closer) listCertifiedHeights(heads []evidence.Position) []uint64 {
	heights := listHeights(heads)
	for sender, head := range heads {
		if c.hasHonestMember(func(peer *peerState) bool { return peer.isHighestClaim(Lock{Sender: sender, Position: head}) }) {
			heights[sender] = 0
		}
	}
	return heights
}
