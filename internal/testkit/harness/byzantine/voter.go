package byzantine

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// rewriteVotes sends each of the node's votes as rewrite leaves it.
func rewriteVotes(m *member, rewrite func(blockDigest evidence.Digest, vote *evidence.Vote)) {
	filterSent(m, func(peer int, message *wire.Vote) bool {
		rewritten := *message
		rewrite(rewritten.BlockDigest, &rewritten.Vote)
		m.sendMessage(&rewritten, peer)
		return false
	})
}

func rejectEntries(m *member) {
	rewriteVotes(m, func(blockDigest evidence.Digest, vote *evidence.Vote) {
		vote.Rejected = bytes.Repeat([]byte{0xff}, evidence.MaxBlockEntryCount/8)
		m.roster.SignVote(blockDigest, vote, m.key)
	})
}

// withholdVotes votes on no block and on no time round.
func withholdVotes(m *member) {
	m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindVote), filterTime(m, func(int, *clock.VoteMessage) bool { return false }))
}

// invalidateVotes spoils a few votes at random. A relay ignores a voter after its first invalid
// signature, so the members do more harm one after another than all at once.
func invalidateVotes(m *member) {
	const validVotesPerInvalid = 500
	rewriteVotes(m, func(_ evidence.Digest, vote *evidence.Vote) {
		if rand.IntN(validVotesPerInvalid) == 0 {
			vote.Signature[32] ^= 1
		}
	})
	m.outgoing = append(m.outgoing, filterTime(m, func(peer int, vote *clock.VoteMessage) bool {
		vote.Signature[32] ^= 1
		m.sendTimeMessage(vote, peer)
		return false
	}))
}

// corruptVotes spoils every vote, so that an honest relay meets many invalid signatures at once.
func corruptVotes(m *member) {
	rewriteVotes(m, func(_ evidence.Digest, vote *evidence.Vote) { vote.Signature[32] ^= 1 })
}

func voteEarlyTimes(m *member) {
	rewriteVotes(m, func(blockDigest evidence.Digest, vote *evidence.Vote) {
		vote.Interval = evidence.Interval{Earliest: vote.Interval.Earliest.Add(-time.Hour), Latest: vote.Interval.Latest.Add(-time.Hour)}
		m.roster.SignVote(blockDigest, vote, m.key)
	})
}

// voteExtremeTimes derives its choice from the block, so that all faulty voters make the same one.
func voteExtremeTimes(m *member) {
	intervals := []evidence.Interval{
		{Earliest: math.MinInt64, Latest: math.MinInt64}, {Earliest: math.MaxInt64, Latest: math.MaxInt64},
		{Earliest: math.MinInt64, Latest: math.MaxInt64}, {},
	}
	rewriteVotes(m, func(blockDigest evidence.Digest, vote *evidence.Vote) {
		vote.Interval = intervals[int(blockDigest[0])%len(intervals)]
		m.roster.SignVote(blockDigest, vote, m.key)
	})
}

// voteFalseLatest votes as soon as a block arrives, so that its vote is in the first quorum. For an honest relay, the
// vote's latest is after the stamp. For a faulty one it is the round, however old that is.
func voteFalseLatest(m *member) {
	var last lastValue[evidence.Digest]
	filterSent(m, func(peer int, message *wire.Vote) bool { // A block that arrives in shards gets only this vote.
		if message.BlockDigest != last.getValue() {
			m.sendVote(peer, message.BlockDigest, message.Vote.Interval.Latest.Add(-m.roster.Limits.StampWindow))
		}
		return false
	})
	observeBlocks(m, func(block *wire.Block) {
		last.getOrCreate(block.Round, func() evidence.Digest { return block.Digest })
		m.sendVote(block.Header.Relay, block.Digest, block.Round)
	})
}

// voteForFaultyRelays is voteFalseLatest for a member that never votes for an honest relay.
func voteForFaultyRelays(m *member) {
	observeBlocks(m, func(block *wire.Block) {
		if !slices.Contains(m.honest, block.Header.Relay) {
			m.sendVote(block.Header.Relay, block.Digest, block.Round)
		}
	})
}

// sendVote accepts every item of relay's block in round, with the times of voteFalseLatest.
func (m *member) sendVote(relay int, blockDigest evidence.Digest, round evidence.Time) {
	if slices.Contains(m.honest, relay) {
		round = round.Add(2*m.roster.Limits.StampWindow + 1)
	}
	m.sendMessage(&wire.Vote{BlockDigest: blockDigest, Vote: m.signVote(blockDigest, round)}, relay)
}

// observeBlocks passes the blocks that arrive whole, directly or through a forwarder, to observe.
func observeBlocks(m *member, observe func(*wire.Block)) {
	m.incoming = append(m.incoming, func(peer int, data []byte) bool {
		if envelope := m.decodeEnvelope(data); envelope != nil {
			peer, data = envelope.Root, envelope.Message
		}
		if wire.Kind(data[0]) == wire.KindBlock {
			if block, err := wire.Decode(m.roster, peer, data); err == nil {
				observe(block.(*wire.Block))
			}
		}
		return true
	})
}
