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
	// items is parallel to the items of block.
	items []tallyItem
	// stampEnd is that of the fresh links, and predictedDelay the time from the block's departure until then.
	stampEnd       evidence.Time
	predictedDelay time.Duration
	// quorumAt is when the q-th vote arrived, or 0.
	sentAt, quorumAt time.Duration
	// votes are in order of arrival, one for each voter in hasVoted that is not ignored.
	votes    []evidence.Vote
	hasVoted []bool
	// futureVotes are those of hasVoted that do not count yet.
	futureVotes []evidence.Vote
	// certifyAt is when the next certificate is due, and closeAt when the items without one have failed.
	certifyAt, closeAt time.Duration
	// sentCount counts the certificates that have left, and unverifiedCount those without a verdict.
	sentCount, unverifiedCount int
	// isOfEarlierTerm is true once this member has started another term, which must not wait for the block's votes.
	isOfEarlierTerm bool
	// isRemainder is true if the tally has only the items that wait for late votes. The others count as certified.
	isRemainder bool
}

type tallyItem struct {
	sender      int
	acceptCount int
	// missingTimelyCount is the number of further accepting votes from before the end of its stamp that a fresh link needs.
	missingTimelyCount int
	isCertified        bool
	// isOptional is true if the item neither delays a certificate nor causes a further one.
	isOptional bool
	// isFirstAttempt is true for a sender's first items in a handover. isExpired is true once no further vote is awaited for one.
	isFirstAttempt, isExpired bool
}

// newTally starts the tally of block. The items of the senders for which isOptional holds only share the certificates of others.
func newTally(member *local.Member, block *wire.Block, isOptional func(sender int) bool) *tally {
	now := member.Now.Counter
	started := &tally{
		member: member, block: block, sentAt: now, hasVoted: make([]bool, member.Roster.GetMemberCount()),
		certifyAt: local.Never, closeAt: now + member.Timing.RejoinWait,
	}
	started.stampEnd = block.Round.Add(member.Roster.Limits.StampWindow)
	started.predictedDelay = time.Duration(started.stampEnd - member.Now.Time.Earliest)
	started.items = make([]tallyItem, block.CountItems())
	for index := range started.items {
		started.items[index].sender = block.GetSender(index)
	}
	started.resetItems()
	if slices.ContainsFunc(started.items, func(item tallyItem) bool { return !isOptional(item.sender) }) {
		for index := range started.items {
			started.items[index].isOptional = isOptional(started.items[index].sender)
		}
	}
	return started
}

func (t *tally) resetItems() {
	for index := range t.items {
		item := &t.items[index]
		if item.acceptCount, item.missingTimelyCount, item.isCertified = 0, 0, false; index < len(t.block.Proposed) {
			item.missingTimelyCount = t.member.Roster.GetFaultBound() + 1
		}
	}
}

func (t *tally) isTimely(vote evidence.Vote) bool { return vote.Interval.Latest <= t.stampEnd }

// hasQuorum reports whether item has a quorum, and isCertifiable whether it also has the timely votes that it needs.
func (t *tally) hasQuorum(item tallyItem) bool {
	return item.acceptCount >= t.member.Roster.GetQuorumSize()
}

func (t *tally) isCertifiable(item tallyItem) bool {
	return t.hasQuorum(item) && item.missingTimelyCount <= 0
}

// isAttainable reports whether item is certifiable, or the missing votes could make it so.
func (t *tally) isAttainable(item tallyItem) bool {
	missingCount := len(t.hasVoted) - len(t.votes)
	return !item.isExpired && item.acceptCount+missingCount >= t.member.Roster.GetQuorumSize() && item.missingTimelyCount <= missingCount
}

// countDueVotes leaves a vote in futureVotes while its time is far ahead. In a certificate of exactly a quorum, that time
// would be the release time. An honest voter with such a wide interval waits as long for each round.
func (t *tally) countDueVotes() {
	const lifetimeDivisor = 8
	maxLatest := t.member.Now.Time.Latest.Add(t.member.Roster.Limits.BlockLifetime / lifetimeDivisor)
	t.futureVotes = slices.DeleteFunc(t.futureVotes, func(vote evidence.Vote) bool {
		isDue := vote.Interval.Latest <= maxLatest
		if isDue {
			t.addVote(vote)
		}
		return isDue
	})
}

func (t *tally) addVote(vote evidence.Vote) {
	t.votes = append(t.votes, vote)
	for index := range t.items {
		if vote.Accepts(index) {
			if t.items[index].acceptCount++; t.isTimely(vote) {
				t.items[index].missingTimelyCount--
			}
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
// lateCount of the latter lack only timely votes.
func (t *tally) countItems() (certifiableCount, undecidedCount, lateCount int) {
	for _, item := range t.items {
		switch {
		case item.isCertified || item.isOptional:
		case t.isCertifiable(item):
			certifiableCount++
		case t.isAttainable(item):
			if undecidedCount++; t.hasQuorum(item) {
				lateCount++
			}
		}
	}
	return certifiableCount, undecidedCount, lateCount
}

// lacksOwnEcho reports whether an echo of a link of this member has no certificate yet.
func (t *tally) lacksOwnEcho() bool {
	return slices.ContainsFunc(t.items[:len(t.block.Proposed)+len(t.block.Repetitions)], func(item tallyItem) bool {
		return item.sender == t.member.Self && !t.isCertifiable(item)
	})
}

// computeBusyTime returns the time to the q-th vote, less that for which all those voters have only waited for the round.
func (t *tally) computeBusyTime() time.Duration {
	idleTime := t.quorumAt - t.sentAt
	for _, vote := range t.votes {
		idleTime = min(idleTime, time.Duration(t.block.Round-min(max(vote.Interval.Latest, 0), t.block.Round)))
	}
	return t.quorumAt - t.sentAt - idleTime
}

// estimateTransferTime returns twice the time in which half of the voters have received the block. The faulty ones are fewer.
func (t *tally) estimateTransferTime() time.Duration {
	sentAt, arrivals := t.stampEnd.Add(-t.predictedDelay), make([]evidence.Time, len(t.votes))
	for index, vote := range t.votes {
		arrivals[index] = max(vote.Interval.Latest, sentAt)
	}
	slices.Sort(arrivals)
	return 2 * time.Duration(arrivals[len(arrivals)/2]-sentAt)
}

// getQuorumTime returns the time that the first q votes took, or a lower bound of what further ones take.
func (t *tally) getQuorumTime() time.Duration {
	return max(t.quorumAt-t.sentAt, t.member.Timing.TickInterval/4)
}

// scheduleCertificate certifies at once if no item is undecided. Otherwise it allows a short time for more votes, since every
// member must handle each further certificate. The voters time the relay, so it owes them one even if that certifies nothing.
func (t *tally) scheduleCertificate() {
	now := t.member.Now.Counter
	certifiableCount, undecidedCount, lateCount := t.countItems()
	if lateCount > 0 && lateCount == undecidedCount {
		// Most voters that held the block in time have voted by now.
		t.closeAt = min(t.closeAt, now+t.getQuorumTime()/4)
	}
	switch {
	case certifiableCount == 0 && t.sentCount+t.unverifiedCount > 0:
		if undecidedCount == 0 {
			t.closeAt = now
		}
	case undecidedCount == 0:
		t.certifyAt = now
	case certifiableCount == 0:
		t.certifyAt = min(t.certifyAt, now+2*t.getQuorumTime(), t.closeAt)
	default:
		t.certifyAt = min(t.certifyAt, now+local.ComputeBackoff(t.getQuorumTime()/4, t.sentCount, local.Never))
	}
}

// buildCertificate returns a certificate of the items that have a quorum and none yet.
func (t *tally) buildCertificate() *evidence.Certificate {
	var indexes []int
	for index := range t.items {
		if item := &t.items[index]; !item.isCertified && t.isCertifiable(*item) {
			indexes, item.isCertified = append(indexes, index), true
		}
	}
	t.certifyAt = local.Never
	t.unverifiedCount++
	t.closeAt = min(t.closeAt, t.member.Now.Counter+2*t.getQuorumTime())
	t.scheduleCertificate()
	return t.member.Roster.NewCertificate(t.block.Header, t.selectVotes(indexes))
}

// selectVotes returns, in order of voter, enough votes to certify the items at
// indexes: exactly a quorum if that many accept all of them, and enough of those are timely.
func (t *tally) selectVotes(indexes []int) []evidence.Vote {
	var timely, late, partial []evidence.Vote
	for _, vote := range t.votes {
		switch isComplete := !slices.ContainsFunc(indexes, func(index int) bool { return !vote.Accepts(index) }); {
		case isComplete && t.isTimely(vote):
			timely = append(timely, vote)
		case isComplete:
			late = append(late, vote)
		case slices.ContainsFunc(indexes, vote.Accepts):
			partial = append(partial, vote)
		}
	}
	roster, selected := t.member.Roster, slices.Concat(timely, late)
	selected = selected[:min(len(selected), roster.GetQuorumSize())]
	hasFreshLink := len(indexes) > 0 && indexes[0] < len(t.block.Proposed)
	if len(selected) < roster.GetQuorumSize() || hasFreshLink && len(timely) <= roster.GetFaultBound() {
		selected = append(selected, partial...)
	}
	slices.SortFunc(selected, func(a, b evidence.Vote) int { return a.Voter - b.Voter })
	return selected
}

// removeVotes starts again without the votes of voters.
func (t *tally) removeVotes(voters []int) {
	t.resetItems()
	votes := t.votes
	t.votes, t.certifyAt, t.closeAt = nil, local.Never, t.sentAt+t.member.Timing.RejoinWait
	for _, vote := range votes {
		if !slices.Contains(voters, vote.Voter) {
			t.addVote(vote)
		}
	}
}
