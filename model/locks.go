package model

import (
	"math/bits"
	"slices"
)

// set is a bit set of link indexes, voter indexes or rounds.
type set uint8

func newSet[Index int | uint8](index Index) set { return 1 << index }
func (s set) containsIndex(index int) bool      { return s>>index&1 == 1 }
func (s set) getSize() int                      { return bits.OnesCount8(uint8(s)) }

// getLast returns the greatest index, or -1. In a chain that is the head.
func (s set) getLast() int { return bits.Len8(uint8(s)) - 1 }

// rounds has a round for each link, or 0. As a voter's locks it has one chain,
// in which an ancestor's round is at least its descendant's.
type rounds [maxLinkCount]uint8

func (r *rounds) getMaxRound(links set) (round uint8) {
	for ; links != 0; links &= links - 1 {
		round = max(round, r[bits.TrailingZeros8(uint8(links))])
	}
	return round
}

func (r *rounds) getLinks() (links set) {
	for link, round := range r {
		links |= set(min(round, 1)) << link
	}
	return links
}

// rules is the transition system of a Config.
type rules struct {
	Config
	faultBound, quorumSize, voterCount int
	// chains has each link with its ancestors, and conflicts the links that are neither its ancestors nor
	// its descendants. Index len(Parents) is the empty chain.
	chains, conflicts [maxLinkCount + 1]set
}

func newRules(config Config) *rules {
	r := &rules{Config: config, faultBound: (config.MemberCount - 1) / 3, voterCount: config.MemberCount - config.ByzantineCount}
	if r.quorumSize = (r.MemberCount+r.faultBound)/2 + 1; r.Mutation == QuorumIs2FPlus1 {
		r.quorumSize = 2*r.faultBound + 1
	}
	for link, parent := range r.Parents {
		if r.chains[link] = newSet(link); parent >= 0 {
			r.chains[link] |= r.chains[parent]
		}
		for earlier := range link {
			if !r.chains[link].containsIndex(earlier) {
				r.conflicts[link] |= newSet(earlier)
				r.conflicts[earlier] |= newSet(link)
			}
		}
	}
	return r
}

// adoptCertificate locks link and its ancestors, unless a conflicting link is locked at round or above.
func (r *rules) adoptCertificate(locks *rounds, link int, round uint8) {
	rivalRound := locks.getMaxRound(r.conflicts[link])
	if rivalRound >= round && r.Mutation != ReplaceByAnyRound || rivalRound > 0 && r.Mutation == NeverReplace {
		return
	}
	for other := range r.Parents {
		switch {
		case r.conflicts[link].containsIndex(other):
			locks[other] = 0
		case !r.chains[link].containsIndex(other):
			if r.Mutation == DropDescendants && locks[other] < round {
				locks[other] = 0
			}
		default:
			locks[other] = max(locks[other], round)
		}
	}
}

// mergeLocks adopts each link of sources whose chain is in payloads, highest round first.
func (r *rules) mergeLocks(locks *rounds, payloads set, sources ...rounds) {
	var highest rounds
	for _, source := range sources {
		for link := range r.Parents {
			if r.chains[link]&^payloads == 0 {
				highest[link] = max(highest[link], source[link])
			}
		}
	}
	for highest != (rounds{}) {
		link := slices.Index(highest[:], slices.Max(highest[:]))
		r.adoptCertificate(locks, link, highest[link])
		highest[link] = 0
	}
}

// acceptsEcho reports whether v echoes link in a block of round that also has the ancestors that v has not locked.
// Limits on the proposer only refuse more echoes, and package progress checks those.
func (r *rules) acceptsEcho(v *voter, link int, round uint8) bool {
	for ancestor, stamp := range r.Stamps {
		if r.chains[link].containsIndex(ancestor) && v.locks[ancestor] == 0 && stamp != round || ancestor == link && round < stamp {
			return false
		}
	}
	if r.Mutation == EchoTwiceInRound {
		round++
	}
	hasRival := v.locks.getMaxRound(r.conflicts[link]) > 0 && r.Mutation != EchoIgnoringLocks
	return !hasRival && v.echoes.getMaxRound(r.conflicts[link]) < round
}

// acceptsReady is the verdict on the ready item (link, round), for an unexpired round.
func (r *rules) acceptsReady(v *voter, link int, round uint8) bool {
	isLocked := v.locks[link] >= round || r.Mutation == ReadyAboveLock && v.locks[link] > 0 ||
		r.Mutation == ReadyWithoutLock && v.echoes[link] >= round
	return isLocked && (v.echoes.getMaxRound(r.conflicts[link]) < round || r.Mutation == ReadyIgnoringEchoes)
}
