package byzantine

import "slices"

// The behaviors that give each member one of the others, by its position.
const (
	Mixed       = "mixed"
	MixedRelays = "mixed-relays"
)

// mixedOrder puts the relays first, where their position matters, and one of each role early, for small groups.
// It omits the behaviors that have an effect only if many members have them, or together with events.
var mixedOrder = []string{
	"stalling-relay", "equivocate", "censor", "flood", "partial-relay", "two-stamps", "withhold-certificates", "slow-relay",
	"silent", "pick-readings", "churn-relays", "replay", "invalid-votes", "backdate", "malformed", "extreme-times",
	"false-catch-up", "withhold-votes", "crafted-signatures", "false-rejoin", "reject-all", "flood-forwarders",
	"drop-forwards", "delay-forwards", "flood-relays", "starve-leaves", "drop-replies", "delay-replies", "forge-replies",
	"corrupt-votes", "rare-drops", "withhold-confirmations",
	"frame-relays", "withhold-tickets", "split-tickets", "late-stall", "marginal-relay", "silent-relay",
}

// mixedForwarding adds a fault as a forwarder to each member of Mixed, since any member can be one.
var mixedForwarding = [][]tactic{
	{dropEnvelopes}, {delayEnvelopes}, {dropEnvelopes, dropReceipts}, {dropEnvelopes}, {delayEnvelopes}, {delayEnvelopes, delayReceipts},
	{dropEnvelopes}, {delayEnvelopes}, {corruptEnvelopes, forgeReceipts}, {dropEnvelopes}, {delayEnvelopes}, {starveLeaves},
}

// mixedDrawing adds an attack on the draw to three in four members of Mixed.
var mixedDrawing = [][]tactic{nil, {frameRelays}, {withholdTickets}, {splitTickets}}

// mixedRelaysOrder has the behaviors of mixedOrder that 20 faulty members do not reach.
var mixedRelaysOrder = []string{
	"late-stall", "marginal-relay", "silent-relay", "withhold-confirmations", "corrupt-votes", "rare-drops",
	"frame-relays", "withhold-tickets", "split-tickets", "reject-all", "flood-forwarders", "drop-forwards", "delay-forwards",
	"flood-relays", "starve-leaves", "drop-replies", "delay-replies", "forge-replies",
}

// relayBehaviors have their main effect only while the member is the relay.
var relayBehaviors = []string{
	"stalling-relay", "censor", "partial-relay", "withhold-certificates", "slow-relay",
	"late-stall", "marginal-relay", "silent-relay", "withhold-confirmations",
}

// resolveMix returns the member's behavior in the mix called name, and its additional tactics. Any other name is returned unchanged.
func (m *member) resolveMix(name string) (behavior string, extraTactics []tactic) {
	if name == Mixed {
		extraTactics = slices.Concat(mixedForwarding[m.position%len(mixedForwarding)], mixedDrawing[m.position%len(mixedDrawing)])
	}
	return selectBehavior(name, m.position, m.countFaulty(), m.seed), extraTactics
}

func selectBehavior(name string, position, faultyCount int, seed uint64) string {
	switch name {
	case Mixed:
		return assignBehaviors(mixedOrder, faultyCount, seed)[position]
	case MixedRelays:
		return assignBehaviors(mixedRelaysOrder, faultyCount, seed)[position]
	}
	return name
}

// assignBehaviors returns the first faultyCount behaviors of order, which repeats. Only position 0 is certain
// to relay, so successive seeds swap each of relayBehaviors into it. Seed 1 keeps the order.
func assignBehaviors(order []string, faultyCount int, seed uint64) []string {
	assigned := slices.Repeat(order, 1+faultyCount/len(order))[:faultyCount]
	var relayPositions []int
	for position, name := range order[:min(faultyCount, len(order))] {
		if slices.Contains(relayBehaviors, name) {
			relayPositions = append(relayPositions, position)
		}
	}
	swapped := relayPositions[(seed-1)%uint64(len(relayPositions))]
	assigned[0], assigned[swapped] = assigned[swapped], assigned[0]
	return assigned
}
