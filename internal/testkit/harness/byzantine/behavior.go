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

// behaviors maps each name to its tactics. docs/faults.md describes them.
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
	"unconfirmed-links": {certifyWithoutConfirmation},
	"late-certificates": {revealAfterEviction},

	"repeat-echoes":      {obstructFailover, voteForFaultyRelays, repeatEchoes},
	"alternate-stamps":   {obstructFailover, voteForFaultyRelays, alternateStamps},
	"false-rounds":       {obstructFailover, voteForFaultyRelays, proposeFalseRounds},
	"replay-entries":     {obstructFailover, voteForFaultyRelays, replayEntries},
	"empty-certificates": {obstructFailover, voteForFaultyRelays, sendEmptyCertificates},

	"censor":                 {obstructFailover, censorSenders},
	"partial-relay":          {obstructFailover, omitVictims},
	"withhold-certificates":  {obstructFailover, withholdCertificates},
	"withhold-confirmations": {obstructFailover, withholdConfirmations},
	"silent":                 {dropEverything},
	"silent-relay":           {contestDraws, dropEverything},
	"churn-relays":           {requestTerms},
	"slow-relay":             {obstructFailover, delayConstantly},
	"stalling-relay":         {obstructFailover, delayPeriodically},

	"frame-relays":     {obstructFailover, frameRelays, withholdBlocksUntilFraming, delayConstantly},
	"withhold-tickets": {obstructFailover, frameRelays, withholdTickets, withholdBlocks},
	"split-tickets":    {obstructFailover, frameRelays, splitTickets, withholdBlocks},
	"late-stall":       {obstructFailover, frameRelays, stallLate},
	"imitate-pauses":   {obstructFailover, frameRelays, imitatePauses},
	"marginal-relay":   {obstructFailover, frameRelays, delayWithinLimits},

	"reject-victims":  {withholdBlocks, frameRelays, rejectVictims},
	"serve-witnesses": {obstructFailover, serveThroughWitnesses},
	"few-witnesses":   {obstructFailover, serveThroughFewWitnesses},
	"starve-victims":  {frameRelays, rejectVictims, serveThroughWitnesses, falsifyProbeReplies},

	"hold-bulk":   {frameRelays, rejectConfirmations, swapBlocks, holdBulkBatches},
	"fill-blocks": {frameRelays, rejectConfirmations, swapBlocks, fillBlocks},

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
	"false-latest":   {voteFalseLatest},
	"extreme-times":  {voteExtremeTimes, reportExtremeReadings},

	"pick-readings": {openPickedRounds, reportEdgeReadings},
	"false-pongs":   {backdatePongs},

	"flood-forwarders":   {splitBatches, floodForwarders},
	"repeat-envelopes":   {repeatEnvelopes},
	"replay":             {replayMessages},
	"false-catch-up":     {claimFalseHeads, supplyFalseLinks, forgeBackfill},
	"false-rejoin":       {answerFalsely},
	"malformed":          {sendMalformedMessages, sendOversizedMessages},
	"crafted-signatures": {craftVoteSignatures, relabelCertificates},

	"false-seals":     {sendFalseSeals, proposeFalseHeads},
	"ignore-closing":  {ignoreClosing},
	"silent-proposer": {withholdProposals},
	"split-closing":   {splitClosing},
	"stolen-key":      {splitClosing, useRetiredKey},

	"false-offers":      {offerHiddenLinks},
	"late-offers":       {offerLinksLate},
	"false-comparisons": {pushConfirmations, contradictComparisons},
	"busy-locks":        {revealLocksSlowly},
	"large-locks":       {revealLargeLocks},
	"proposer-locks":    {revealLocksToProposers},
	"false-losses":      {falsifyLosses},
	"oversized-losses":  {sendOversizedReport},
	"replay-losses":     {replayLossStatements},
}

// ListBehaviors returns the names of all behaviors, sorted.
func ListBehaviors() []string {
	return slices.Sorted(slices.Values(append(slices.Collect(maps.Keys(behaviors)), Mixed, MixedRelays)))
}

// installBehavior gives m the tactics of the behavior called name.
func (m *member) installBehavior(name string) error {
	m.actionKinds, m.isMixed = actionKinds[name], name == Mixed || name == MixedRelays
	name, extraTactics := m.resolveMix(name)
	tactics, isKnown := behaviors[name]
	if !isKnown {
		return fmt.Errorf("behavior is %q, expected one of %v", name, ListBehaviors())
	}
	for _, install := range slices.Concat(tactics, extraTactics) {
		install(m)
	}
	return nil
}
