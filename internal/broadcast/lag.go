package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A node keeps asking its peers for their heads. A peer confirms the node once the node's disk has reached
// that peer's reply, and the confirmation expires ComputeMaxLag after the request left. The node is current while
// q-1 peers confirm it. Any n-q+1 honest peers include one of those, so the node has every link that so many had
// delivered ComputeMaxLag ago. The honest peers are at least q-1, so it needs no confirmation of a faulty one.
//
// In a large group that would be n² messages. There a prefix of the node's random rotation suffices, if its
// confirming peers exceed the others by sampleMargin. If at most a third of all peers would confirm,
// such a prefix exists with a probability of at most 2^-sampleMargin.

const (
	sampleMargin = 20
	// spareMargin is polled beyond sampleMargin, so that a few failures need no larger sample.
	spareMargin = 4
	// A peer is asked every pollIntervalPercent of the maximal lag. Further peers are asked
	// once the sample's confirmations are older than widenSamplePercent of it.
	pollIntervalPercent, widenSamplePercent = 40, 65
)

// ComputeMaxLag returns how long a node of roster can lack a link while it counts as current.
func ComputeMaxLag(roster *evidence.Roster) time.Duration {
	if roster.IsLargeGroup() {
		return min(time.Duration(roster.GetMemberCount())*40*time.Millisecond, 10*time.Second)
	}
	return 2500 * time.Millisecond
}

// lagPoll is the state of a node's requests for its peers' heads.
type lagPoll struct {
	// peers is indexed by member.
	peers []peerPoll
	// storedHeights is indexed by sender. It has the heights of the heads on disk.
	storedHeights []uint64
	currentUntil  time.Duration
	// completeThrough is the (q-1)-th highest confirmedThrough. All peers are asked while it is below demandedThrough.
	completeThrough, demandedThrough evidence.Time
}

type peerPoll struct {
	// expiresAt is the time of the latest request plus the maximal lag, or 0.
	expiresAt time.Duration
	// isPending is true from that request until the disk has reached the reply.
	isPending bool
	// heights is the reply while isPending, or nil.
	heights []uint64
	// confirmedUntil is expiresAt of the latest request whose reply the disk has reached.
	confirmedUntil time.Duration
	// requestedAt is at most the true time of the latest request, and confirmedThrough is that of confirmedUntil's.
	requestedAt, confirmedThrough evidence.Time
}

// GetCompleteThrough returns a time by which the disk has every link that any honest node had delivered, or 0.
func (e *Engine) GetCompleteThrough() evidence.Time { return e.lag.completeThrough }

// DemandCompleteness makes the node ask all peers until GetCompleteThrough has reached through.
func (e *Engine) DemandCompleteness(through evidence.Time) {
	e.lag.demandedThrough = max(e.lag.demandedThrough, through)
}

// GetCurrentUntil returns the counter value before which the node is known to lag by less than ComputeMaxLag.
// It is a deadline and not a flag, so that it also expires in a process that is paused or starved.
func (e *Engine) GetCurrentUntil() time.Duration { return e.lag.currentUntil }

// IsBehind reports whether the node is fetching deliveries in bulk, and is not current.
func (e *Engine) IsBehind() bool { return e.isFetchingInBulk() && e.now.Counter >= e.lag.currentUntil }

// computePollNonce differs for each request to one peer, so that a delayed reply cannot count for a later request.
func (e *Engine) computePollNonce(poll *peerPoll) uint64 { return e.processID + uint64(poll.expiresAt) }

func (e *Engine) handleProgressRequest(peer int, request *wire.ProgressRequest) {
	if e.IsRejoined() {
		e.send(peer, &wire.Progress{Nonce: request.Nonce, Heights: e.getHeights()})
	}
}

func (e *Engine) handleProgress(peer int, progress *wire.Progress) {
	if poll := &e.lag.peers[peer]; poll.isPending && progress.Nonce == e.computePollNonce(poll) {
		// This node is the q-th member of the poll.
		poll.heights = e.getHeights()
		for sender, height := range progress.Heights {
			poll.heights[sender] = max(poll.heights[sender], height)
		}
	}
}

// cancelRequest makes a new request to peer due. Its earlier confirmation stays true.
func (l *lagPoll) cancelRequest(peer int) {
	l.peers[peer] = peerPoll{confirmedUntil: l.peers[peer].confirmedUntil, confirmedThrough: l.peers[peer].confirmedThrough}
}

func (l *lagPoll) recordStored(deliveries []evidence.Delivery) {
	for _, delivery := range deliveries {
		l.storedHeights[delivery.Ready.Sender] = delivery.Ready.Height
	}
}

func (l *lagPoll) hasStored(heights []uint64) bool {
	for sender, height := range heights {
		if height > l.storedHeights[sender] {
			return false
		}
	}
	return true
}

func (e *Engine) maintainLagPoll() {
	lag := &e.lag
	if !e.IsRejoined() || !e.HasQuorum() || !e.now.HasTime {
		// Only requests from after an outage count, so the node is not current while it lacks a link of that outage.
		clear(lag.peers)
		lag.currentUntil = 0
		return
	}
	for peer := range lag.peers {
		switch poll := &lag.peers[peer]; {
		case poll.heights == nil:
		case lag.hasStored(poll.heights):
			*poll = peerPoll{expiresAt: poll.expiresAt, confirmedUntil: poll.expiresAt, confirmedThrough: poll.requestedAt}
		default:
			e.recordClaim(peer, claim{heights: poll.heights})
		}
	}
	times := make([]evidence.Time, len(lag.peers))
	for peer := range lag.peers {
		times[peer] = lag.peers[peer].confirmedThrough
	}
	times[e.self] = e.now.Time.Earliest
	slices.Sort(times)
	lag.completeThrough = max(lag.completeThrough, times[len(times)-e.roster.GetQuorumSize()])
	// A longer prefix can stay sufficient for longer than the shortest one.
	for lag.currentUntil != never {
		_, expiresAt := e.findConfirmingSample(max(lag.currentUntil, e.now.Counter), sampleMargin)
		if expiresAt == 0 {
			break
		}
		lag.currentUntil = expiresAt
	}
	e.sendProgressRequests()
}

// findConfirmingSample returns the shortest prefix of the rotation that has enough confirmations which are valid
// at validAt, and the first expiry among those. If there is none, it returns the whole rotation and 0.
func (e *Engine) findConfirmingSample(validAt time.Duration, margin int) (sample []int, expiresAt time.Duration) {
	rotation, confirmingCount, otherCount := e.catchUp.rotation, 0, 0
	expiresAt = never
	for index, peer := range rotation {
		if confirmedUntil := e.lag.peers[peer].confirmedUntil; confirmedUntil > validAt {
			confirmingCount++
			expiresAt = min(expiresAt, confirmedUntil)
		} else if peer != e.self {
			otherCount++
		}
		hasMargin := e.roster.IsLargeGroup() && confirmingCount-otherCount >= margin
		if hasMargin || confirmingCount >= e.roster.GetQuorumSize()-1 {
			return rotation[:index+1], expiresAt
		}
	}
	return rotation, 0
}

// sendProgressRequests asks the peers of the sample that are due. The limit for one call spreads the
// requests over time, and bounds their rate: 200 a second in a small group, and 64 from 200 members on.
func (e *Engine) sendProgressRequests() {
	maxLag, sample := ComputeMaxLag(e.roster), e.catchUp.rotation
	isDemanded := e.lag.completeThrough < e.lag.demandedThrough
	if e.roster.IsLargeGroup() && !isDemanded {
		sample, _ = e.findConfirmingSample(e.now.Counter+maxLag-maxLag*widenSamplePercent/100, sampleMargin+spareMargin)
	}
	remainingCount := max(4, len(e.streams)/50)
	for _, peer := range sample {
		poll := &e.lag.peers[peer]
		dueAt := poll.expiresAt
		if !poll.isPending {
			dueAt -= maxLag - maxLag*pollIntervalPercent/100
			if isDemanded && poll.confirmedThrough < e.lag.demandedThrough {
				dueAt = 0
			}
		}
		if peer == e.self || !e.reachable[peer] || e.now.Counter < dueAt {
			continue
		}
		poll.expiresAt, poll.requestedAt = e.now.Counter+maxLag, e.now.Time.Earliest
		poll.isPending, poll.heights = true, nil
		e.send(peer, &wire.ProgressRequest{Nonce: e.computePollNonce(poll)})
		if remainingCount--; remainingCount == 0 {
			return
		}
	}
}
