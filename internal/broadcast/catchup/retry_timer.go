package catchup

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

// minBytesPerSecond is the slowest downlink for which a retryTimer allows before its backoff.
const minBytesPerSecond = 100_000

// retryTimer has the time after which a Fetch is repeated at another peer: twice what a reply takes at the highest rate that
// any peer has shown. A faulty peer cannot show a higher rate than the downlink has, and its slow replies lower none.
type retryTimer struct {
	member *local.Member
	// rate is in bytes a second, and 0 before the first reply. It halves with each late Fetch, so that it can follow a slower downlink.
	rate float64
	// size rises at once to that of the new links of a reply, and falls gradually.
	size float64
	// backoff doubles with each late Fetch, and lasts until a reply has shown a rate.
	backoff time.Duration
}

func (t *retryTimer) recordReply(size int64, rate float64) {
	if t.rate = max(t.rate, rate); size > 0 {
		t.size = max(float64(size), t.size+(float64(size)-t.size)/8)
	}
}

// computeTimeout allows a third of the maximal lag for the delays that the size does not explain, such as the peers' syncs.
func (t *retryTimer) computeTimeout() time.Duration {
	timeout := max(t.member.GetReplyTimeout()/2, t.member.CycleTime, t.backoff)
	if t.rate == 0 {
		return timeout
	}
	seconds := min(2*t.size/t.rate, 2*t.size/minBytesPerSecond+ComputeMaxLag(t.member.Roster).Seconds()/3)
	return max(timeout, time.Duration(seconds*float64(time.Second)))
}
