package relay

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// lateVotes learns how long each sender's items must wait for votes. A rejection by an honest voter needs a prompt retry. But the faulty
// members can vote first and reject a sender, whose items then need the slowest honest voter, and would fail in every retry.
type lateVotes struct {
	member *local.Member
	// failures has at most one element for each sender.
	failures []*failedItem
	// timeouts is indexed by sender.
	timeouts []voteTimeout
	// votedAt is indexed by voter, and has the arrival of its last vote.
	votedAt []time.Duration
	// departures are those of the last blocks with a quorum, oldest first.
	departures [3]time.Duration
}

// failedItem is one that the votes which were missing at its failure could have given a quorum.
type failedItem struct {
	blockDigest                 evidence.Digest
	index, sender, missingCount int
	sentAt                      time.Duration
	hasVoted                    []bool
}

// voteTimeout runs from the departure of a block, and applies to those that leave before expiresAt.
type voteTimeout struct{ length, expiresAt time.Duration }

// getTimeout returns length, or more if an item of sender has recently failed for lack of
// a vote that came later. It ends before a tally without a quorum of votes closes.
func (l *lateVotes) getTimeout(sender int, length time.Duration) time.Duration {
	if learned := l.timeouts[sender]; l.member.Now.Counter < learned.expiresAt {
		length = max(length, learned.length)
	}
	return min(length, l.member.Timing.AnswerWindow)
}

// recordQuorum follows a quorum for an item of sender, which came after the usual end of its tally.
func (l *lateVotes) recordQuorum(sender int, sentAt time.Duration) {
	now := l.member.Now.Counter
	l.timeouts[sender] = voteTimeout{max(2*(now-sentAt), l.getTimeout(sender, l.member.RelayTimeout)), now + repeatBurst}
}

// recordFailure follows that of closed's item at index. It keeps a sender's oldest, whose votes arrive first.
func (l *lateVotes) recordFailure(closed *tally, index int) {
	item := closed.items[index]
	hasSameSender := func(other *failedItem) bool { return other.sender == item.sender }
	if !closed.hasQuorum(item) && closed.isAttainable(item) && !slices.ContainsFunc(l.failures, hasSameSender) {
		l.failures = append(l.failures, &failedItem{
			blockDigest: closed.block.Digest, index: index, sender: item.sender, sentAt: closed.sentAt,
			missingCount: l.member.Roster.GetQuorumSize() - item.acceptCount, hasVoted: slices.Clone(closed.hasVoted),
		})
	}
}

// recordVote takes every vote.
func (l *lateVotes) recordVote(message *wire.Vote) {
	l.votedAt[message.Vote.Voter] = l.member.Now.Counter
	l.failures = slices.DeleteFunc(l.failures, func(failed *failedItem) bool {
		if l.member.Now.Counter-failed.sentAt > l.member.Timing.AnswerWindow {
			return true
		}
		if voter := message.Vote.Voter; failed.blockDigest == message.BlockDigest && !failed.hasVoted[voter] {
			if failed.hasVoted[voter] = true; message.Vote.Accepts(failed.index) {
				failed.missingCount--
			}
		}
		if failed.missingCount == 0 {
			l.recordQuorum(failed.sender, failed.sentAt)
		}
		return failed.missingCount == 0
	})
}

// recordCertificate precedes a certificate of open. It renews the timeouts that its items have needed.
func (l *lateVotes) recordCertificate(open *tally) {
	if open.sentAt > l.departures[2] {
		l.departures = [...]time.Duration{l.departures[1], l.departures[2], open.sentAt}
	}
	for _, item := range open.items {
		if open.isRemainder && !item.isCertified && open.isCertifiable(item) {
			l.recordQuorum(item.sender, open.sentAt)
		}
	}
}

// countExpectedVotes returns how many voters that open lacks have voted during the last blocks. The others are silent.
func (l *lateVotes) countExpectedVotes(open *tally) (count int) {
	for voter, hasVoted := range open.hasVoted {
		if !hasVoted && l.votedAt[voter] >= l.departures[0] {
			count++
		}
	}
	return count
}

// splitTally takes open at its closeAt, and a copy. It leaves the items that are within their sender's timeout in open,
// and the others in closed, so that one sender's timeout delays no other's retry. It reports whether open has any.
func (l *lateVotes) splitTally(open, closed *tally) bool {
	open.items, open.closeAt, open.isRemainder = slices.Clone(closed.items), local.Never, true
	expectedCount := l.countExpectedVotes(closed)
	for index, item := range closed.items {
		// The group would wait a RelayTimeout for these votes too, if the faulty voters were silent instead.
		var minTimeout time.Duration
		if item.acceptCount+expectedCount >= l.member.Roster.GetQuorumSize() {
			minTimeout = l.member.RelayTimeout
		}
		dueAt := closed.sentAt + l.getTimeout(item.sender, minTimeout)
		isAwaited := !item.isCertified && l.member.Now.Counter < dueAt && closed.isAttainable(item) &&
			closed.hasQuorum(item) == closed.isCertifiable(item) // A link that has missed its stamp needs another.
		if open.items[index].isCertified, open.items[index].isOptional = !isAwaited, false; isAwaited {
			open.closeAt, closed.items[index].isCertified = min(open.closeAt, dueAt), true
		}
	}
	if open.closeAt == local.Never {
		return false
	}
	open.scheduleCertificate()
	return true
}
