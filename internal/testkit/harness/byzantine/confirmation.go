package byzantine

import (
	"cmp"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// withholdConfirmations relays at full speed, but puts a vote that rejects the confirmations into each certificate.
// Every link is then locked in time, and nothing is delivered.
func withholdConfirmations(m *member) {
	type sentBlock struct {
		*wire.Block
		// altered maps the digest of each of the node's certificates to the one that is sent.
		altered map[evidence.Digest]*evidence.Certificate
	}
	var (
		mutex  sync.Mutex
		blocks []sentBlock
	)
	findBlock := func(digest evidence.Digest) int {
		return slices.IndexFunc(blocks, func(block sentBlock) bool { return block.Digest == digest })
	}
	alterCertificate := func(certificate *evidence.Certificate) *evidence.Certificate {
		mutex.Lock()
		defer mutex.Unlock()
		index := findBlock(certificate.BlockDigest)
		if index < 0 {
			return certificate
		}
		block := blocks[index]
		if block.altered[certificate.Digest] == nil {
			block.altered[certificate.Digest] = m.rejectItems(certificate, len(block.Proposed)+len(block.Repetitions), block.CountItems())
		}
		return block.altered[certificate.Digest]
	}
	m.outgoing = append(m.outgoing, dropKinds(m.honest, wire.KindSupply))
	filterSent(m, func(peer int, message *wire.Certificate) bool {
		altered := alterCertificate(message.Certificate)
		if altered != message.Certificate {
			m.sendMessage(&wire.Certificate{Certificate: altered}, peer)
		}
		return altered == message.Certificate
	})
	filterSent(m, func(peer int, block *wire.Block) bool {
		mutex.Lock()
		if len(block.Confirmations) > 0 && findBlock(block.Digest) < 0 {
			blocks = appendRecent(blocks, sentBlock{block, map[evidence.Digest]*evidence.Certificate{}})
		}
		mutex.Unlock()
		altered := *block
		if block.Previous != nil {
			altered.Previous = alterCertificate(block.Previous)
		}
		if altered.Previous != block.Previous {
			m.sendMessage(&altered, peer)
		}
		return altered.Previous == block.Previous
	})
}

// rejectItems returns a bare quorum of the votes in certificate, in which this member's rejects the items
// from start up to end. It keeps the earliest votes, so that the other fresh links keep their echo certificate.
func (m *member) rejectItems(certificate *evidence.Certificate, start, end int) *evidence.Certificate {
	round := m.roster.ComputeRound(&certificate.BlockHeader)
	vote := evidence.Vote{Voter: m.self, Interval: evidence.Interval{Earliest: round, Latest: round}}
	for index := start; index < end; index++ {
		vote.Reject(index)
	}
	m.roster.SignVote(certificate.BlockDigest, &vote, m.key)
	others := slices.DeleteFunc(slices.Clone(certificate.Votes), func(other evidence.Vote) bool { return other.Voter == m.self })
	slices.SortFunc(others, func(a, b evidence.Vote) int { return cmp.Compare(a.Interval.Latest, b.Interval.Latest) })
	return m.roster.NewCertificate(certificate.BlockHeader, replaceVote(others[:m.roster.GetQuorumSize()-1], vote))
}
