// Package byzantine turns a real node into a faulty member. It filters the node's peer
// messages and sends messages of its own, signed with the member's key. It is test code:
// only quorate-harness links it.
package byzantine

import (
	"fmt"
	"maps"
	"slices"
)

// tactic adds filters and periodic tasks to a member.
type tactic func(m *member)

// behaviors maps each name to its tactics. docs/guarantees.md describes them.
var behaviors = map[string][]tactic{
	"equivocate":   {splitBatches},
	"two-stamps":   {splitStamps},
	"backdate":     {backdateBatches, voteEarlyTimes},
	"flood":        {floodEntries},
	"flood-relays": {floodRelays},

	"abandon-locks":     {abandonLocks},
	"hide-by-opening":   {hideByOpening},
	"hide-by-stamps":    {hideByStamps},
	"hide-confirmation": {hideConfirmation},
	"late-release":      {releaseLate},

	"censor":                 {obstructFailover, censorSenders},
	"partial-relay":          {obstructFailover, omitVictims},
	"withhold-certificates":  {obstructFailover, withholdCertificates},
	"withhold-confirmations": {obstructFailover, withholdConfirmations},
	"silent":                 {dropEverything},
	"churn-relays":           {requestTerms},
	"slow-relay":             {obstructFailover, delayConstantly},
	"stalling-relay":         {obstructFailover, delayPeriodically},

	"frame-relays":     {obstructFailover, frameRelays, delayConstantly},
	"withhold-tickets": {obstructFailover, frameRelays, withholdTickets, withholdBlocks},
	"split-tickets":    {obstructFailover, frameRelays, splitTickets, withholdBlocks},
	"late-stall":       {obstructFailover, frameRelays, stallLate},
	"marginal-relay":   {obstructFailover, frameRelays, delayWithinLimits},

	"drop-forwards":  {keepTree, dropEnvelopes},
	"delay-forwards": {keepTree, delayEnvelopes},
	"starve-leaves":  {keepTree, starveLeaves},
	"drop-replies":   {keepTree, withholdVotes, dropEnvelopes, dropReceipts},
	"delay-replies":  {keepTree, withholdVotes, delayEnvelopes, delayReceipts},
	"forge-replies":  {keepTree, withholdVotes, corruptEnvelopes, forgeReceipts},
	"rare-drops":     {keepTree, withholdVotes, dropEnvelopesRarely},

	"reject-all":     {rejectEntries},
	"withhold-votes": {withholdVotes},
	"invalid-votes":  {invalidateVotes},
	"corrupt-votes":  {withholdBlocks, corruptVotes},
	"extreme-times":  {voteExtremeTimes, reportExtremeReadings},

	"pick-readings": {openPickedRounds, reportEdgeReadings},

	"flood-forwarders":   {splitBatches, floodForwarders},
	"replay":             {replayMessages},
	"false-catch-up":     {claimFalseHeads, supplyFalseLinks},
	"false-rejoin":       {answerFalsely},
	"malformed":          {sendMalformedMessages, sendOversizedMessages},
	"crafted-signatures": {craftVoteSignatures, relabelCertificates},
}

// Mixed is the behavior that gives each member one of the others, by its position.
const Mixed = "mixed"

// mixedOrder puts the relays first, where their position matters, and one of each role early, for small groups.
// It omits the behaviors that have an effect only if many members have them, or together with events.
var mixedOrder = []string{
	"stalling-relay", "equivocate", "censor", "flood", "partial-relay", "two-stamps", "withhold-certificates", "slow-relay",
	"silent", "pick-readings", "churn-relays", "replay", "invalid-votes", "backdate", "malformed", "extreme-times",
	"false-catch-up", "withhold-votes", "crafted-signatures", "false-rejoin", "reject-all", "flood-forwarders",
	"drop-forwards", "delay-forwards", "flood-relays", "starve-leaves", "drop-replies", "delay-replies", "forge-replies",
	"corrupt-votes", "rare-drops", "withhold-confirmations",
	"frame-relays", "withhold-tickets", "split-tickets", "late-stall", "marginal-relay",
}

// mixedForwarding adds a fault as a forwarder to each member of Mixed, since any member can be one.
var mixedForwarding = [][]tactic{
	{dropEnvelopes}, {delayEnvelopes}, {dropEnvelopes, dropReceipts}, {dropEnvelopes}, {delayEnvelopes}, {delayEnvelopes, delayReceipts},
	{dropEnvelopes}, {delayEnvelopes}, {corruptEnvelopes, forgeReceipts}, {dropEnvelopes}, {delayEnvelopes}, {starveLeaves},
}

// mixedDrawing adds an attack on the draw to three in four members of Mixed.
var mixedDrawing = [][]tactic{nil, {frameRelays}, {withholdTickets}, {splitTickets}}

// ListBehaviors returns the names of all behaviors, sorted.
func ListBehaviors() []string {
	return slices.Sorted(slices.Values(append(slices.Collect(maps.Keys(behaviors)), Mixed)))
}

// installBehavior gives m the tactics of the behavior called name.
func (m *member) installBehavior(name string) error {
	m.actionKinds = actionKinds[name]
	var extraTactics []tactic
	if name == Mixed {
		name = mixedOrder[m.position%len(mixedOrder)]
		extraTactics = slices.Concat(mixedForwarding[m.position%len(mixedForwarding)], mixedDrawing[m.position%len(mixedDrawing)])
	}
	tactics, isKnown := behaviors[name]
	if !isKnown {
		return fmt.Errorf("behavior is %q, expected one of %v", name, ListBehaviors())
	}
	for _, install := range slices.Concat(tactics, extraTactics) {
		install(m)
	}
	return nil
}
