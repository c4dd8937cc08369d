package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Any peer can claim that its reply left more to fetch. A node that hears so asks all peers how many
// links they have delivered, and is behind if more than f of them stay ahead, so that one is honest.
// Announcements cannot serve for this, because f+1 of them take over a minute to arrive in a large group.

const (
	// lagPollFactor times timing.minTimeout is the least time between two polls, so their message rate has a bound.
	lagPollFactor = 8
	// minLagTime is the least time for which a peer must stay ahead. It exceeds that of a few fetches.
	minLagTime = behindTime / 4
)

// lagPoll is the state of a node's polls for its peers' link counts.
type lagPoll struct {
	nextAt time.Duration
	// confirmedUntil is when the next poll must have confirmed the lag again.
	confirmedUntil time.Duration
}

// IsBehind reports whether the node is fetching deliveries in bulk, and lags behind an honest peer.
func (e *Engine) IsBehind() bool {
	return e.isFetchingInBulk() && e.now.Counter < e.catchUp.poll.confirmedUntil
}

// isFetchingInBulk relies on the claim of one peer.
func (e *Engine) isFetchingInBulk() bool { return e.now.Counter < e.catchUp.behindUntil }

func (e *Engine) handleProgress(peer int, progress *wire.Progress) {
	catchUp := &e.catchUp
	if progress.IsRequest {
		e.send(peer, &wire.Progress{LinkCount: catchUp.linkCount})
	} else {
		catchUp.resume.recordAnswer(peer, progress.LinkCount)
	}
	if source := &catchUp.sources[peer]; source.linkCount <= catchUp.linkCount {
		source.linkCount, source.countedAt = progress.LinkCount, e.now.Counter
	}
}

func (e *Engine) maintainLagPoll() {
	if !e.isFetchingInBulk() {
		return
	}
	catchUp, interval := &e.catchUp, lagPollFactor*e.timing.minTimeout
	if e.now.Counter >= catchUp.poll.nextAt {
		catchUp.poll.nextAt = e.now.Counter + interval
		e.send(AllPeers, &wire.Progress{IsRequest: true, LinkCount: catchUp.linkCount})
	}
	lagTime, aheadCount := max(minLagTime, e.getExpectedLatency()), 0
	for peer := range catchUp.sources {
		source := &catchUp.sources[peer]
		if source.linkCount > catchUp.linkCount && e.now.Counter-source.countedAt >= lagTime {
			aheadCount++
		}
	}
	if aheadCount > e.roster.GetFaultBound() {
		catchUp.poll.confirmedUntil = e.now.Counter + interval + 2*lagTime
	}
}
