// Package fanout has the group sizes of the time rounds' forwarders, and the engine's view of its uplink.
package fanout

import (
	"math"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// MinTreeMemberCount is the member count from which the extra hop costs less than the copies.
const MinTreeMemberCount = 24

// ComputeGroupSize returns the size of a forwarder's group: sqrt(memberCount), rounded up.
func ComputeGroupSize(memberCount int) int { return int(math.Ceil(math.Sqrt(float64(memberCount)))) }

// ComputeMaxGroupSize leaves room for all members in the groups of the honest forwarders.
func ComputeMaxGroupSize(memberCount int) int { return 2 * ComputeGroupSize(memberCount) }

// IsUsed reports whether the openers of roster use forwarders.
func IsUsed(roster *evidence.Roster) bool { return roster.GetMemberCount() >= MinTreeMemberCount }
