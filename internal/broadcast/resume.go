package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A node that had no quorum or no trusted time may have missed any number of deliveries, and both can return
// before its first fetch does. So it asks its peers for their link counts, and is resuming until it has
// reached those of a quorum. Faulty peers cannot prolong this, because the honest members are a quorum.

// maxResumeAnswerCount replaces the quorum in a large group, where a lapse of time at all nodes
// would otherwise cost n² messages.
const maxResumeAnswerCount = 16

// resumePoll is the state of a node's poll after an outage.
type resumePoll struct {
	isActive bool
	// nextAt is 0 until requests have left after the outage.
	nextAt        time.Duration
	rotationIndex int
	// linkCounts has each reachable peer's first answer after the outage.
	linkCounts map[int]uint64
	// reachedAt is when the node reached enough of linkCounts, or 0. The poll ends once those links are on disk.
	reachedAt time.Duration
}

// IsResuming reports whether the node may still lack deliveries from a period without a quorum or trusted time.
func (e *Engine) IsResuming() bool { return e.catchUp.resume.isActive }

func (r *resumePoll) recordAnswer(peer int, linkCount uint64) {
	if _, hasAnswered := r.linkCounts[peer]; r.nextAt != 0 && !hasAnswered {
		r.linkCounts[peer] = linkCount
	}
}

func (e *Engine) maintainResumePoll() {
	resume := &e.catchUp.resume
	if !e.HasQuorum() || !e.now.HasTime {
		*resume = resumePoll{isActive: true}
		return
	}
	if !resume.isActive || resume.reachedAt != 0 {
		return
	}
	missingCount := e.roster.GetQuorumSize() - 1
	if e.roster.IsLargeGroup() {
		missingCount = maxResumeAnswerCount
	}
	requestCount := min(2*missingCount, e.reachableCount-1)
	for _, linkCount := range resume.linkCounts {
		if linkCount <= e.catchUp.linkCount {
			missingCount--
		}
	}
	if missingCount <= 0 {
		reachedAt := e.now.Counter
		resume.reachedAt = reachedAt
		e.runAfterSync(func() {
			if resume.reachedAt == reachedAt { // no further outage has begun
				*resume = resumePoll{}
			}
		})
	} else if e.now.Counter >= resume.nextAt {
		e.sendResumeRequests(requestCount)
	}
}

// sendResumeRequests asks those of the next peerCount reachable peers that have not answered.
func (e *Engine) sendResumeRequests(peerCount int) {
	resume := &e.catchUp.resume
	if resume.nextAt == 0 {
		resume.linkCounts = map[int]uint64{}
	}
	resume.nextAt = e.now.Counter + lagPollFactor/2*e.timing.minTimeout
	for range peerCount {
		peer, found := e.takeNextPeer(&resume.rotationIndex)
		if _, hasAnswered := resume.linkCounts[peer]; found && !hasAnswered {
			e.send(peer, &wire.Progress{IsRequest: true, LinkCount: e.catchUp.linkCount})
		}
	}
}
