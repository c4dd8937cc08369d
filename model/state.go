package model

import (
	"hash/maphash"
	"slices"
)

// roundSets has a set of rounds for each link.
type roundSets [maxLinkCount]set

// voter is one honest member.
type voter struct {
	// disk has the last synced value of locks.
	locks, disk, backup rounds
	// echoes has the highest echoed round of each link. A restart erases it.
	echoes rounds
	// echoVotes and readyVotes hold the votes that may still join a certificate.
	echoVotes, readyVotes roundSets
	// lastVoteRound is the highest round that the wait at the next start outlasts.
	lastVoteRound uint8
	// payloads has only the pinned payloads: all others are evicted at once.
	payloads set
	// sealedLinks has the links that the voter held at its seal and still holds.
	sealedLinks set
	// missedLinks has each delivered link that an answer of the voter could omit, for a time after that delivery.
	missedLinks set
	// answered has the peers whose answers the rejoin has merged, and restarted those that started after its query.
	answered, restarted set
	// isRejoining makes the voter count among the f. A start with an intact disk also
	// rejoins, but its adoptions and its seal are steps that any voter can take.
	isRejoining, isSealed bool
}

// state is one state of the group. It is a value: assignment copies it.
type state struct {
	voters [maxVoterCount]voter
	groupState
}

type groupState struct {
	certificates roundSets
	// delivered has the links with q ready votes, and their ancestors, whether or not an honest voter knows it.
	delivered set
	// closings has the head of each chain that can have q prepares.
	closings set
	// Rounds up to expiredRound get no more votes.
	expiredRound, wipeCount uint8
}

// countVoters returns the number of honest voters that satisfy predicate, plus the Byzantine members.
func (r *rules) countVoters(s *state, predicate func(*voter) bool) int {
	count := r.ByzantineCount
	for index := range r.voterCount {
		if predicate(&s.voters[index]) {
			count++
		}
	}
	return count
}

var hashSeed = maphash.MakeSeed()

// HashState ignores the order of the voters unless a rejoin refers to their indexes.
func (r *rules) HashState(s *state) uint64 {
	var hashes [maxVoterCount + 1]uint64
	isSymmetric := true
	for index := range r.voterCount {
		v := &s.voters[index]
		hashes[index] = maphash.Comparable(hashSeed, *v)
		isSymmetric = isSymmetric && v.answered|v.restarted == 0
	}
	if isSymmetric {
		slices.Sort(hashes[:r.voterCount])
	}
	hashes[maxVoterCount] = maphash.Comparable(hashSeed, s.groupState)
	return maphash.Comparable(hashSeed, hashes)
}
