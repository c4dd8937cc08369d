package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxTallyCount bounds the blocks that gather votes.
	maxTallyCount = 64
	// invalidVotePenalty is how long a relay ignores a voter after an invalid signature.
	invalidVotePenalty = time.Minute
)

// tally gathers the votes on one block of this node.
type tally struct {
	header evidence.BlockHeader
	digest evidence.Digest
	// entries is parallel to header.Entries.
	entries []tallyEntry
	sentAt  time.Duration
	// payloadBytes is the total size of the block's batches.
	payloadBytes int64
	// votes are in order of arrival, one for each voter in hasVoted that is not ignored.
	votes    []evidence.Vote
	hasVoted []bool
	// certifyAt is when the next certificate is due.
	certifyAt time.Duration
	// certificateCount counts the issued certificates, and unverifiedCount those without a verdict.
	certificateCount, unverifiedCount int
}

type tallyEntry struct {
	sender      int
	isReady     bool
	acceptCount int
	isCertified bool
	// isOptional is true if the entry neither delays a certificate nor causes a further one.
	isOptional bool
}

func (e *Engine) startTally(block *wire.Block) {
	started := &tally{
		header:    block.Header,
		digest:    block.Digest,
		sentAt:    e.now.Counter,
		hasVoted:  make([]bool, len(e.streams)),
		certifyAt: never,
	}
	// An exposed sender's entries split the voters, so they only share the certificates of other entries.
	isExposed := func(entry evidence.Entry) bool { return e.IsExposed(entry.GetHeader().Sender) }
	hasOtherEntry := slices.ContainsFunc(block.Entries, func(entry evidence.Entry) bool { return !isExposed(entry) })
	for _, entry := range block.Entries {
		_, isReady := entry.(*evidence.Ready)
		started.payloadBytes += getPayloadSize(entry)
		started.entries = append(started.entries, tallyEntry{
			sender:     entry.GetHeader().Sender,
			isReady:    isReady,
			isOptional: hasOtherEntry && isExposed(entry),
		})
	}
	for _, confirmation := range block.Confirmations {
		started.entries = append(started.entries, tallyEntry{sender: confirmation.Sender, isReady: true})
	}
	if len(e.relay.tallies) == maxTallyCount {
		e.relay.tallies = slices.Delete(e.relay.tallies, 0, 1)
	}
	e.relay.tallies = append(e.relay.tallies, started)
}

func (e *Engine) findTally(blockDigest evidence.Digest) *tally {
	for _, tally := range slices.Backward(e.relay.tallies) {
		if tally.digest == blockDigest {
			return tally
		}
	}
	return nil
}

func (e *Engine) handleVote(message *wire.Vote) {
	tally, voter := e.findTally(message.BlockDigest), message.Vote.Voter
	if tally == nil || tally.hasVoted[voter] || e.now.Counter < e.relay.ignoredUntil[voter] {
		return
	}
	tally.hasVoted[voter] = true
	tally.addVote(message.Vote)
	if len(tally.votes) == e.roster.GetQuorumSize() {
		e.recordQuorumTime(tally)
	}
	e.scheduleCertificate(tally)
}

func (t *tally) addVote(vote evidence.Vote) {
	t.votes = append(t.votes, vote)
	for index := range t.entries {
		if vote.Accepts(index) {
			t.entries[index].acceptCount++
		}
	}
}

// countEntries returns how many uncertified entries have a quorum, and how many may still get one.
func (e *Engine) countEntries(tally *tally) (certifiableCount, undecidedCount int) {
	quorumSize := e.roster.GetQuorumSize()
	missingCount := len(e.streams) - len(tally.votes)
	for _, entry := range tally.entries {
		switch {
		case entry.isCertified || entry.isOptional:
		case entry.acceptCount >= quorumSize:
			certifiableCount++
		case entry.acceptCount+missingCount >= quorumSize:
			undecidedCount++
		}
	}
	return certifiableCount, undecidedCount
}

// scheduleCertificate certifies at once if no entry is undecided. Otherwise it allows a short
// time for more votes, since every node must verify each further certificate of the block.
func (e *Engine) scheduleCertificate(tally *tally) {
	if len(tally.votes) < e.roster.GetQuorumSize() {
		return
	}
	switch certifiableCount, undecidedCount := e.countEntries(tally); {
	case certifiableCount == 0:
	case undecidedCount == 0:
		tally.certifyAt = e.now.Counter
	default:
		delay := computeBackoff(max(e.timing.gatherTimeout, e.relay.quorumTime.mean/4), tally.certificateCount, never)
		tally.certifyAt = min(tally.certifyAt, e.now.Counter+delay)
	}
}

// runTallies issues the certificates that are due, discards finished and expired
// tallies, and returns when the next certificate is due.
func (e *Engine) runTallies() time.Duration {
	deadline := never
	e.relay.tallies = slices.DeleteFunc(e.relay.tallies, func(tally *tally) bool {
		if tally.certifyAt <= e.now.Counter {
			e.issueCertificate(tally)
		}
		deadline = min(deadline, tally.certifyAt)
		if tally.unverifiedCount > 0 {
			return false
		}
		isExpired := e.now.Counter-tally.sentAt > e.timing.rejoinWait
		if len(tally.votes) < e.roster.GetQuorumSize() {
			if isExpired {
				e.recordQuorumTime(tally)
				e.requeueEntries(tally)
			}
			return isExpired
		}
		certifiableCount, undecidedCount := e.countEntries(tally)
		return isExpired || certifiableCount+undecidedCount == 0
	})
	return deadline
}

// issueCertificate builds a certificate of the entries that have a quorum. It leaves once this
// node has verified the votes, so that an invalid certificate is always the fault of its sender.
func (e *Engine) issueCertificate(tally *tally) {
	quorumSize := e.roster.GetQuorumSize()
	var indexes []int
	for index := range tally.entries {
		if entry := &tally.entries[index]; !entry.isCertified && entry.acceptCount >= quorumSize {
			indexes, entry.isCertified = append(indexes, index), true
			if !entry.isReady {
				e.relay.setReadyExpected(entry.sender, true)
			}
		}
	}
	certificate := e.roster.NewCertificate(tally.header, selectVotes(tally.votes, indexes, quorumSize))
	tally.certifyAt = never
	tally.certificateCount++
	tally.unverifiedCount++
	e.output.Unverified = append(e.output.Unverified, certificate)
}

// selectVotes returns, in order of voter, enough of votes to certify the entries at
// indexes: exactly a quorum if that many accept all of them.
func selectVotes(votes []evidence.Vote, indexes []int, quorumSize int) []evidence.Vote {
	var complete, partial []evidence.Vote
	for _, vote := range votes {
		if !slices.ContainsFunc(indexes, func(index int) bool { return !vote.Accepts(index) }) {
			complete = append(complete, vote)
		} else if slices.ContainsFunc(indexes, vote.Accepts) {
			partial = append(partial, vote)
		}
	}
	selected := complete[:min(len(complete), quorumSize)]
	if len(selected) < quorumSize {
		selected = append(selected, partial...)
	}
	slices.SortFunc(selected, func(a, b evidence.Vote) int { return a.Voter - b.Voter })
	return selected
}

// HandleVerdict completes the verification of a certificate from Output.Unverified.
// invalidVoters are the voters whose signatures in it are invalid.
func (e *Engine) HandleVerdict(now Now, certificate *evidence.Certificate, invalidVoters []int) {
	e.now = now
	for _, voter := range invalidVoters {
		e.relay.ignoredUntil[voter] = now.Counter + invalidVotePenalty
	}
	if tally := e.findTally(certificate.BlockDigest); tally != nil {
		tally.unverifiedCount--
		if len(invalidVoters) > 0 {
			e.recountVotes(tally)
		}
	}
	if len(invalidVoters) == 0 {
		e.relay.lastCertificateAt = now.Counter
		e.distributeCertificate(certificate)
		e.handleCertificate(certificate)
	}
	e.runRelay()
}

// recountVotes starts tally again without the votes of ignored voters.
func (e *Engine) recountVotes(tally *tally) {
	for index, entry := range tally.entries {
		tally.entries[index] = tallyEntry{sender: entry.sender, isReady: entry.isReady, isOptional: entry.isOptional}
	}
	votes := tally.votes
	tally.votes, tally.certifyAt = nil, never
	for _, vote := range votes {
		if e.now.Counter >= e.relay.ignoredUntil[vote.Voter] {
			tally.addVote(vote)
		}
	}
	e.scheduleCertificate(tally)
}

// isInFlight reports whether the entry with digest is in one of the last blocks, none of which has a quorum of votes.
func (e *Engine) isInFlight(digest evidence.Digest) bool {
	for _, tally := range slices.Backward(e.relay.tallies) {
		if len(tally.votes) >= e.roster.GetQuorumSize() || e.now.Counter-tally.sentAt >= e.timing.answerWindow/4 {
			break
		}
		if slices.Contains(tally.header.Entries, digest) {
			return true
		}
	}
	return false
}
