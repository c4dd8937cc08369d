package byzantine

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxRecentCount bounds the entries and blocks that a stream remembers.
const maxRecentCount = 256

// stream follows the chain that the node signs, and relays further entries beside it.
// Its callbacks and methods run under mutex.
type stream struct {
	*member
	mutex sync.Mutex
	// entries are the node's recent entries, oldest first.
	entries []evidence.Entry
	// head ends with the node's latest ready entry. Its Incarnation is 0 before the first.
	head evidence.Head
	// isTakenOver is true once head no longer follows the node: see takeOverStream.
	isTakenOver bool
	// votedTime is the trusted time in the node's latest vote, which it sent at votedAt.
	votedTime evidence.Interval
	votedAt   time.Time
	// firstTime is the latest bound of the first votedTime, or 0.
	firstTime evidence.Time
	tallies   []*tally
}

// tally gathers the votes on a block of one entry.
type tally struct {
	block             *wire.Block
	votes             []evidence.Vote
	handleCertificate func(*evidence.Certificate)
}

// followStream calls handleEntry for each new entry of the node, before any peer gets it.
func followStream(m *member, handleEntry func(s *stream, entry evidence.Entry)) *stream {
	s := &stream{member: m}
	observeEntries := func(entries []evidence.Entry) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, entry := range entries {
			if header := entry.GetHeader(); header.Sender == m.self && s.findEntry(header.Digest) == nil {
				handleEntry(s, entry)
				s.recordEntry(entry)
			}
		}
		return true
	}
	filterSent(m, func(_ int, submit *wire.Submit) bool { return observeEntries(submit.Entries) })
	filterSent(m, func(_ int, block *wire.Block) bool {
		// A relay sends no vote, so its time comes from the expiry.
		now := block.Header.Expiry.Add(-wire.ComputeVotingTime(m.roster))
		return s.setTime(evidence.Interval{Earliest: now, Latest: now}) && observeEntries(block.Entries)
	})
	filterSent(m, func(_ int, vote *wire.Vote) bool { return s.setTime(vote.Vote.Interval) })
	observeReceived(m, s.handleVote)
	return s
}

func (s *stream) setTime(interval evidence.Interval) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.votedTime, s.votedAt = interval, time.Now()
	s.firstTime = cmp.Or(s.firstTime, interval.Latest)
	return true
}

func (s *stream) getTime() evidence.Time { return s.votedTime.Earliest.Add(time.Since(s.votedAt)) }

func (s *stream) findEntry(digest evidence.Digest) evidence.Entry {
	for _, entry := range slices.Backward(s.entries) {
		if entry.GetHeader().Digest == digest {
			return entry
		}
	}
	return nil
}

func (s *stream) recordEntry(entry evidence.Entry) {
	s.entries = appendRecent(s.entries, entry)
	if ready, isReady := entry.(*evidence.Ready); isReady && !s.isTakenOver {
		if subject := s.findEntry(ready.Subject); subject != nil {
			s.head = (&evidence.Link{Ready: ready, Subject: subject}).GetHead()
		}
	}
}

// appendRecent appends element, and keeps the last maxRecentCount elements.
func appendRecent[T any](elements []T, element T) []T {
	return append(elements[max(0, len(elements)+1-maxRecentCount):], element)
}

func (s *stream) computeExpiry() evidence.Time {
	return s.getTime().Add(s.roster.Limits.BlockLifetime / 2)
}

// sendBlock signs entries, and sends them to peers in a block of this member.
func (s *stream) sendBlock(peers []int, entries ...evidence.Entry) *wire.Block {
	for _, entry := range entries {
		s.roster.SignEntry(entry, s.key)
	}
	block := wire.NewBlock(s.roster, s.self, s.computeExpiry(), entries)
	s.sendMessage(block, peers...)
	return block
}

// certifyEntry signs entry and relays it to peers. If they and this member make a quorum that
// accepts it, it sends them the certificate and calls handleCertificate.
func (s *stream) certifyEntry(peers []int, entry evidence.Entry, handleCertificate func(*evidence.Certificate)) {
	s.certifyBlock(peers, s.sendBlock(peers, entry), handleCertificate)
}

// deliverReady has peers certify ready and then confirm it, as far as their votes allow.
func (s *stream) deliverReady(peers []int, ready *evidence.Ready) {
	s.certifyEntry(peers, ready, func(*evidence.Certificate) {
		s.certifyBlock(peers, s.sendConfirmation(peers, ready), func(*evidence.Certificate) {})
	})
}

// sendConfirmation sends peers a block of this member that asks whether they hold the certified link of ready.
func (s *stream) sendConfirmation(peers []int, ready *evidence.Ready) *wire.Block {
	block := wire.NewBlock(s.roster, s.self, s.computeExpiry(), nil, wire.Confirmation{Sender: s.self, Ready: ready.Digest})
	s.sendMessage(block, peers...)
	return block
}

func (s *stream) certifyBlock(peers []int, block *wire.Block, handleCertificate func(*evidence.Certificate)) {
	s.startTally(block, func(certificate *evidence.Certificate) {
		s.sendMessage(&wire.Certificate{Certificate: certificate}, peers...)
		handleCertificate(certificate)
	})
}

// startTally calls handleCertificate once a quorum accepts the first entry of block.
func (s *stream) startTally(block *wire.Block, handleCertificate func(*evidence.Certificate)) {
	votes := []evidence.Vote{s.signVote(block.Digest, s.getTime())}
	s.tallies = appendRecent(s.tallies, &tally{block: block, votes: votes, handleCertificate: handleCertificate})
}

// signVote returns this member's vote for all entries of a block, at votedTime.
func (s *stream) signVote(blockDigest evidence.Digest, votedTime evidence.Time) evidence.Vote {
	vote := evidence.Vote{Voter: s.self, Interval: evidence.Interval{Earliest: votedTime, Latest: votedTime}}
	s.roster.SignVote(blockDigest, &vote, s.key)
	return vote
}

func (s *stream) handleVote(_ int, message *wire.Vote) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.tallies, func(t *tally) bool { return t.block.Digest == message.BlockDigest })
	if index < 0 || !message.Vote.Accepts(0) {
		return
	}
	found := s.tallies[index]
	if found.votes = replaceVote(found.votes, message.Vote); len(found.votes) == s.roster.GetQuorumSize() {
		s.tallies = slices.Delete(s.tallies, index, index+1)
		found.handleCertificate(s.roster.NewCertificate(found.block.Header, found.votes))
	}
}

// replaceVote returns a copy of votes, in order of voter, that has vote as the only one of its voter.
func replaceVote(votes []evidence.Vote, vote evidence.Vote) []evidence.Vote {
	votes = append(slices.DeleteFunc(slices.Clone(votes), func(other evidence.Vote) bool { return other.Voter == vote.Voter }), vote)
	slices.SortFunc(votes, func(a, b evidence.Vote) int { return a.Voter - b.Voter })
	return votes
}

// buildPayload returns a valid payload of one bulletin.
func buildPayload(body []byte, accepted evidence.Time) ([]byte, evidence.PayloadSummary) {
	payload := evidence.AppendBulletin(nil, &evidence.Bulletin{Content: evidence.Content{Topic: "halt", Body: body}, Accepted: accepted})
	summary, err := evidence.SummarizePayload(payload)
	if err != nil {
		panic("byzantine: " + err.Error())
	}
	return payload, summary
}

// buildBatch returns an unsigned batch of the current incarnation.
func (s *stream) buildBatch(sequence uint64, payload []byte, summary evidence.PayloadSummary) *evidence.Batch {
	return &evidence.Batch{
		Header: evidence.Header{Sender: s.self, Incarnation: s.head.Incarnation}, Opening: s.head.Opening,
		FirstSequence: sequence, PayloadSummary: summary, Payload: payload,
	}
}
