package relay

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// tally gathers the votes on one block of this member.
type tally struct {
	member *local.Member
	block  *wire.Block
	// items is parallel to block.Header.Entries.
	items []tallyItem
	// quorumAt is when the q-th vote arrived, or 0.
	sentAt, quorumAt time.Duration
	// votes are in order of arrival, one for each voter in hasVoted that is not ignored.
	votes    []evidence.Vote
	hasVoted []bool
	// certifyAt is when the next certificate is due, and closeAt when the items without one have failed.
	certifyAt, closeAt time.Duration
	// sentCount counts the certificates that have left, and unverifiedCount those without a verdict.
	sentCount, unverifiedCount int
	// isOfEarlierTerm is true once this member has started another term, which must not wait for the block's votes.
	isOfEarlierTerm bool
}

type tallyItem struct {
	sender      int
	acceptCount int
	isCertified bool
	// isOptional is true if the item neither delays a certificate nor causes a further one.
	isOptional bool
}

// newTally starts the tally of block. The items of the senders for which isOptional holds only share the certificates of others.
func newTally(member *local.Member, block *wire.Block, isOptional func(sender int) bool) *tally {
	now := member.Now.Counter
	started := &tally{
		member: member, block: block, sentAt: now, hasVoted: make([]bool, member.Roster.GetMemberCount()),
		certifyAt: local.Never, closeAt: now + member.Timing.RejoinWait,
	}
	for _, entry := range block.Entries {
		started.items = append(started.items, tallyItem{sender: entry.GetHeader().Sender})
	}
	for _, confirmation := range block.Confirmations {
		started.items = append(started.items, tallyItem{sender: confirmation.Sender})
	}
	if slices.ContainsFunc(started.items, func(item tallyItem) bool { return !isOptional(item.sender) }) {
		for index := range started.items {
			started.items[index].isOptional = isOptional(started.items[index].sender)
		}
	}
	return started
}

func (t *tally) addVote(vote evidence.Vote) {
	t.hasVoted[vote.Voter] = true
	t.votes = append(t.votes, vote)
	for index := range t.items {
		if vote.Accepts(index) {
			t.items[index].acceptCount++
		}
	}
	if len(t.votes) >= t.member.Roster.GetQuorumSize() {
		if t.quorumAt == 0 {
			t.quorumAt = t.member.Now.Counter
		}
		t.scheduleCertificate()
	}
}

// countItems returns how many uncertified items have a quorum, and how many may still get one.
func (t *tally) countItems() (certifiableCount, undecidedCount int) {
	quorumSize, missingCount := t.member.Roster.GetQuorumSize(), len(t.hasVoted)-len(t.votes)
	for _, item := range t.items {
		switch {
		case item.isCertified || item.isOptional:
		case item.acceptCount >= quorumSize:
			certifiableCount++
		case item.acceptCount+missingCount >= quorumSize:
			undecidedCount++
		}
	}
	return certifiableCount, undecidedCount
}

// getQuorumTime returns the time that the first q votes took, or a lower bound of what further ones take.
func (t *tally) getQuorumTime() time.Duration {
	return max(t.quorumAt-t.sentAt, t.member.Timing.TickInterval/4)
}

// scheduleCertificate certifies at once if no item is undecided. Otherwise it allows a short time for more votes, since every
// member must handle each further certificate. The voters time the relay, so it owes them one even if that certifies nothing.
func (t *tally) scheduleCertificate() {
	now := t.member.Now.Counter
	switch certifiableCount, undecidedCount := t.countItems(); {
	case certifiableCount == 0 && t.sentCount+t.unverifiedCount > 0:
		if undecidedCount == 0 {
			t.closeAt = now
		}
	case undecidedCount == 0:
		t.certifyAt = now
	case certifiableCount == 0:
		t.certifyAt = min(t.certifyAt, now+2*t.getQuorumTime())
	default:
		t.certifyAt = min(t.certifyAt, now+local.ComputeBackoff(t.getQuorumTime()/4, t.sentCount, local.Never))
	}
}

// buildCertificate returns a certificate of the items that have a quorum and none yet.
func (t *tally) buildCertificate() *evidence.Certificate {
	quorumSize := t.member.Roster.GetQuorumSize()
	var indexes []int
	for index := range t.items {
		if item := &t.items[index]; !item.isCertified && item.acceptCount >= quorumSize {
			indexes, item.isCertified = append(indexes, index), true
		}
	}
	t.certifyAt = local.Never
	t.unverifiedCount++
	t.closeAt = min(t.closeAt, t.member.Now.Counter+2*t.getQuorumTime())
	t.scheduleCertificate()
	return t.member.Roster.NewCertificate(t.block.Header, selectVotes(t.votes, indexes, quorumSize))
}

// selectVotes returns, in order of voter, enough of votes to certify the items at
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

// removeVotes starts again without the votes of voters.
func (t *tally) removeVotes(voters []int) {
	for index := range t.items {
		t.items[index].acceptCount, t.items[index].isCertified = 0, false
	}
	votes := t.votes
	t.votes, t.certifyAt, t.closeAt = nil, local.Never, t.sentAt+t.member.Timing.RejoinWait
	for _, vote := range votes {
		if !slices.Contains(voters, vote.Voter) {
			t.addVote(vote)
		}
	}
}
