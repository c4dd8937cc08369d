package model

import (
	"cmp"
	"hash/maphash"
	"slices"
)

// voter is one honest member's voting state.
type voter struct {
	disk
	// backup is the zero value if there is none.
	backup disk
	// echoVotes and readyVotes hold the voter's votes in unexpired blocks, on entries without a certificate.
	echoVotes, readyVotes set
	// confirmations holds the undelivered links that the voter confirmed in unexpired blocks.
	confirmations set
	// missedLinks holds each delivered link that the voter's head lacked at some time
	// after that delivery, while the voter had rejoined.
	missedLinks set
	// answered holds the peers whose answers to the current rejoin query were merged,
	// and restarted those that started after the query. Both are empty unless isRejoining.
	answered, restarted set
	// hasLostState implies isRejoining, and makes the voter count among the f.
	isRejoining, hasLostState bool
}

// state is one state of the group. It is a value: assignment copies it.
type state struct {
	history
	voters [maxVoterCount]voter
	// echoCertified holds subjects, and readyCertified links, that have a certificate.
	echoCertified, readyCertified set
	// delivered holds the links that some honest node may have delivered, and their ancestors.
	delivered set
	// readySigned holds the links whose ready entry exists. Each has an echo certificate.
	readySigned set
	// senderTip is the last link of the honest sender's process, or root before its first opening.
	senderTip uint16
	// restartCount and backupCount count the faults so far.
	restartCount, backupCount uint8
}

func newState(config *Config, links history) state {
	initial := state{history: links, echoCertified: newSet(root), readyCertified: newSet(root), readySigned: newSet(root)}
	initial.delivered = newSet(root)
	for index := range config.getVoters().iterateIndexes() {
		initial.voters[index].disk = emptyDisk
	}
	return initial
}

// isChainSigned reports whether the link at index and all of its ancestors have ready entries.
func (s *state) isChainSigned(index uint8) bool { return s.links[index].chain&^s.readySigned == 0 }

func (s *state) selectVoters(predicate func(*voter) bool) (selected set) {
	for index := range uint8(maxVoterCount) {
		if predicate(&s.voters[index]) {
			selected |= newSet(index)
		}
	}
	return selected
}

var fingerprintSeed = maphash.MakeSeed()

// computeFingerprint hashes s with its voters sorted, so most states that differ
// only by a permutation of the voters have one fingerprint.
func (s *state) computeFingerprint(voterCount int) uint64 {
	var keys [maxVoterCount]uint64
	var storage, newIndexes [maxVoterCount]uint8
	order := storage[:voterCount]
	for index := range order {
		order[index], keys[index] = uint8(index), s.voters[index].computeSortKey()
	}
	slices.SortFunc(order, func(a, b uint8) int { return cmp.Compare(keys[a], keys[b]) })
	sorted := *s
	for newIndex, oldIndex := range order {
		sorted.voters[newIndex], newIndexes[oldIndex] = s.voters[oldIndex], uint8(newIndex)
	}
	permute := func(voters set) (permuted set) {
		for index := range voters.iterateIndexes() {
			permuted |= newSet(newIndexes[index])
		}
		return permuted
	}
	for index := range order {
		permuted := &sorted.voters[index]
		permuted.answered, permuted.restarted = permute(permuted.answered), permute(permuted.restarted)
	}
	return maphash.Comparable(fingerprintSeed, sorted)
}

// computeSortKey mixes fields that do not name other voters. A collision costs only a duplicate state.
func (v *voter) computeSortKey() (key uint64) {
	for _, field := range [...]set{
		v.promises, v.echoLocks, v.readyLocks, v.releasedLocks, v.certified, v.echoVotes, v.readyVotes,
		v.backup.certified, v.missedLinks,
	} {
		key = key*251 + uint64(field)
	}
	if v.isRejoining {
		return ^key
	}
	return key
}
