package node

import (
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// historyFetchTimeout is how long a node asks for its missing links in vain before it reports that no peer has them.
// It goes on asking. At about three requests a second, that covers nearly every peer of a group of 61.
const historyFetchTimeout = time.Minute

// maxChainStartCount bounds the memory of a historyWatch.
const maxChainStartCount = 1 << 17

// chainStart identifies the first link of one sender in a reply.
type chainStart struct {
	part   *history.Part
	sender int
	height uint64
}

// historyWatch tells a fetch of missing history that advances from one that no peer serves.
type historyWatch struct {
	mutex sync.Mutex
	// hasFailed is true if the last fetch of skipped or moved links got no reply.
	hasFailed bool
	// damage is the last sample of the damaged links of all epochs.
	damage []store.Damage
	// advancedAt is the last counter value at which the node got links, or needed none.
	advancedAt time.Duration
	isStalled  bool
	// chainStarts has those of the replies since the node began to wait.
	chainStarts map[chainStart]bool
}

// recordReply reports whether the reply to a fetch above heights is progress. It is not if it repeats earlier ones,
// as with each attempt to restore a file of which the peers have only the start.
func (w *historyWatch) recordReply(part *history.Part, heights []uint64, links []evidence.Delivery) (isNew bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.chainStarts == nil || len(w.chainStarts) >= maxChainStartCount {
		w.chainStarts = map[chainStart]bool{}
	}
	for _, link := range links {
		start := chainStart{part: part, sender: link.Ready.Sender, height: link.Ready.Height}
		if start.height-1 == heights[start.sender] && !w.chainStarts[start] {
			w.chainStarts[start], isNew = true, true
		}
	}
	return isNew
}

func (w *historyWatch) recordFetch(err error, now time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasFailed = err != nil; err == nil {
		w.advancedAt = now
	}
}

// recordSample takes the damaged links. isWaiting is true if the node lacks links, and has reached a quorum since the previous call.
func (w *historyWatch) recordSample(damage []store.Damage, isWaiting bool, now time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasFailed = w.hasFailed && isWaiting; !isWaiting || !slices.Equal(damage, w.damage) || len(damage) == 0 && !w.hasFailed {
		w.advancedAt = now
	}
	if !isWaiting {
		w.chainStarts = nil
	}
	w.damage, w.isStalled = damage, now-w.advancedAt >= historyFetchTimeout
}

// hasStalled reports whether no peer has supplied any of the missing links for historyFetchTimeout.
func (w *historyWatch) hasStalled() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isStalled
}
