package timekeeper

import (
	"math"
	"math/rand/v2"
)

// A sample of one size exceeds its faultBound with a probability below 2^-sampleSecurityBits. A check tries about 2^10 sizes at most.
const sampleSecurityBits = 50

// maySampleHave reports whether size random peers include faultyCount faulty ones with more than that probability, if a third of
// all peers are faulty. It requires faultyCount >= size/3. The Chernoff-Hoeffding bound also holds for draws without replacement.
func maySampleHave(faultyCount, size int) bool {
	if faultyCount > size {
		return false
	}
	exponent := float64(faultyCount) * math.Log2(3*float64(faultyCount)/float64(size))
	if honestCount := float64(size - faultyCount); honestCount > 0 {
		exponent += honestCount * math.Log2(1.5*honestCount/float64(size))
	}
	return exponent < sampleSecurityBits
}

// peerSample is a growing, uniformly random subset of the peers.
type peerSample struct {
	// peers has all of them, the sample first.
	peers []int
	size  int
	// isSampled is indexed by member.
	isSampled []bool
	// faultBound bounds the faulty members of the sample. It is min(size, groupFaultBound) if that is below 32.
	faultBound, groupFaultBound int
}

func newPeerSample(memberCount, self, faultBound int) *peerSample {
	sample := &peerSample{isSampled: make([]bool, memberCount), groupFaultBound: faultBound}
	for member := range memberCount {
		if member != self {
			sample.peers = append(sample.peers, member)
		}
	}
	return sample
}

func (s *peerSample) removeAllPeers() {
	clear(s.isSampled)
	s.size, s.faultBound = 0, 0
}

// getPeer returns the peer at index, and draws it if index is the size. It requires index < len(s.peers).
func (s *peerSample) getPeer(index int) int {
	if index == s.size {
		drawn := index + rand.IntN(len(s.peers)-index)
		s.peers[index], s.peers[drawn] = s.peers[drawn], s.peers[index]
		s.isSampled[s.peers[index]] = true
		s.size++
		for s.faultBound < s.groupFaultBound && maySampleHave(s.faultBound+1, s.size) {
			s.faultBound++
		}
	}
	return s.peers[index]
}
