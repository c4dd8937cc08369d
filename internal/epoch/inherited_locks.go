package epoch

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The first release delivered a link on its ready certificate, whose only holder may be down. Every rejoin restores such a link
// as a ready lock. A member that has upgraded claims its locks, and prepares no closing that omits one, until f+1 members deny it.
// So each lock ends up claimed by f+1 honest members or by none, and the claimed locks of a sender lie on one chain.

// Lock is a link of Sender that has no known ready certificate.
type Lock struct {
	Sender int
	evidence.Position
}

// SetInheritedLocks precedes each Tick with chains, and has the state of the same instant. locks has one chain for each
// sender, from the certified head on. The caller has stored their links, and keeps them until the epoch is closed.
func (c *Closer) SetInheritedLocks(locks []Lock) { c.inheritedLocks = locks }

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

// covers reports whether p has claimed lock, or has a certified link at its height.
func (p *peerState) covers(lock Lock) bool {
	return p.locks[lock] || p.status.Heights[lock.Sender] >= lock.Height
}

// isDenied reports whether an honest member lacks lock, which proves that no member has delivered it.
func (c *Closer) isDenied(lock Lock) bool {
	return c.hasHonestMember(func(peer *peerState) bool { return !peer.covers(lock) })
}

// isVouched reports whether an honest member keeps head, on a chain that includes this member's sealed head and its claims.
func (c *Closer) isVouched(head Lock, claims []Lock) bool {
	return c.hasHonestMember(func(peer *peerState) bool {
		return peer.locks[head] && peer.status.Heights[head.Sender] >= c.sealedHeights[head.Sender] &&
			!slices.ContainsFunc(claims, func(claim Lock) bool { return claim.Height > head.Height || !peer.covers(claim) })
	})
}

func (c *Closer) listClaims(sender int) []Lock {
	return slices.DeleteFunc(slices.Clone(c.claimedLocks), func(claim Lock) bool { return claim.Sender != sender })
}

// extendHeads replaces each of the certified heads by the highest lock above it that f+1 members claim.
func (c *Closer) extendHeads(heads []evidence.Position) []evidence.Position {
	for index := range c.peers {
		if status := c.peers[index].status; status != nil {
			for _, lock := range status.Locks {
				if lock.Height > heads[lock.Sender].Height && c.isVouched(lock, nil) {
					heads[lock.Sender] = lock.Position
				}
			}
		}
	}
	return heads
}

// listCertifiedHeights returns the heights of a proposal's heads, with 0 for each inherited lock, which no fetch would supply.
func (c *Closer) listCertifiedHeights(heads []evidence.Position) []uint64 {
	heights := listHeights(heads)
	for sender, head := range heads {
		if c.hasHonestMember(func(peer *peerState) bool { return peer.locks[Lock{Sender: sender, Position: head}] }) {
			heights[sender] = 0
		}
	}
	return heights
}
