package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A node that had no quorum or no trusted time may have missed any number of deliveries, and both can return
// before its first fetch does. So it asks its peers for their link counts, and is resuming until it has
// reached those of a quorum. Faulty peers cannot prolong this, because the honest members are a quorum.

// In a large group, a lapse of time at all nodes would cost n² messages. So a node asks a random sample,
// which grows by resumeSampleStep at each retry, and needs resumeSamplePercent of it. Silent and unreachable
// members stay in the sample, or the peers that shared the node's outage could give all the answers.
const (
	resumeSampleStep    = 64
	resumeSamplePercent = 60
)

// resumePoll is the state of a node's poll after an outage.
type resumePoll struct {
	isActive bool
	// sample is a prefix of catchUp.rotation. It is nil until requests have left after the outage.
	sample []int
	nextAt time.Duration
	// linkCounts has each reachable peer's first answer after the outage.
	linkCounts map[int]uint64
	// reachedAt is when the node reached enough of linkCounts, or 0. The poll ends once those links are on disk.
	reachedAt time.Duration
}

// IsResuming reports whether the node may still lack deliveries from a period without a quorum or trusted time.
func (e *Engine) IsResuming() bool { return e.catchUp.resume.isActive }

func (r *resumePoll) recordAnswer(peer int, linkCount uint64) {
	if _, hasAnswered := r.linkCounts[peer]; r.sample != nil && !hasAnswered {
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
	if resume.sample != nil && e.hasReachedSample() {
		reachedAt := e.now.Counter
		resume.reachedAt = reachedAt
		e.runAfterSync(func() {
			if resume.reachedAt == reachedAt { // no further outage has begun
				*resume = resumePoll{}
			}
		})
	} else if e.now.Counter >= resume.nextAt {
		e.sendResumeRequests()
	}
}

func (e *Engine) hasReachedSample() bool {
	resume, missingCount := &e.catchUp.resume, e.roster.GetQuorumSize()-1
	if e.roster.IsLargeGroup() {
		missingCount = len(resume.sample) * resumeSamplePercent / 100
	}
	for _, peer := range resume.sample {
		if linkCount, hasAnswered := resume.linkCounts[peer]; hasAnswered && linkCount <= e.catchUp.linkCount {
			missingCount--
		}
	}
	return missingCount <= 0
}

// sendResumeRequests extends the sample, and asks those of its peers that have not answered.
func (e *Engine) sendResumeRequests() {
	resume, sample := &e.catchUp.resume, e.catchUp.rotation
	if resume.sample == nil {
		resume.linkCounts = map[int]uint64{}
	}
	if e.roster.IsLargeGroup() {
		sample = sample[:min(len(sample), len(resume.sample)+resumeSampleStep)]
	}
	resume.sample, resume.nextAt = sample, e.now.Counter+lagPollFactor/2*e.timing.minTimeout
	for _, peer := range sample {
		if _, hasAnswered := resume.linkCounts[peer]; !hasAnswered && peer != e.self && e.reachable[peer] {
			e.send(peer, &wire.Progress{IsRequest: true, LinkCount: e.catchUp.linkCount})
		}
	}
}
