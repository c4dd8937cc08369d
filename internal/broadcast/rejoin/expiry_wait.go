package rejoin

import (
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/clock"
)

// unknownTime is the startedBy of a member that has had no trusted time.
const unknownTime = evidence.Time(math.MaxInt64)

// expiryWait ends once every block and ballot that the member signed before its start has expired. An expiry is in UTC,
// so trusted time decides. The counter adds a minimum, for the case that more than f sources are faulty.
type expiryWait struct {
	member *local.Member
	// start is after the last signature of an earlier start. The counter overstates a suspend, so one moves start.
	start local.Now
	// startedBy is at least the true time of each signature of an earlier start.
	startedBy evidence.Time
	hasEnded  bool
}

func newExpiryWait(member *local.Member, start local.Now) expiryWait {
	return expiryWait{member: member, start: start, startedBy: unknownTime}
}

// updateState takes the time of the current input, and reports whether the wait has ended.
func (w *expiryWait) updateState() bool {
	now := w.member.Now
	if now.SuspendCount != w.start.SuspendCount {
		w.start = now
	}
	if !now.HasTime {
		return w.hasEnded
	}
	// Only the first reading relies on the counter, so a counter outside its drift bound does not keep lowering startedBy.
	if w.startedBy == unknownTime {
		w.startedBy = computeEarlierTime(now.Time.Latest, now.Counter-w.start.Counter)
	}
	w.startedBy = min(w.startedBy, now.Time.Latest)
	w.hasEnded = w.hasEnded || now.Counter-w.start.Counter >= w.member.Timing.RejoinWait && now.Time.Earliest >= w.getLastExpiry()
	return w.hasEnded
}

// getLastExpiry bounds the expiry of everything that an earlier start signed. It requires a reading of trusted time.
func (w *expiryWait) getLastExpiry() evidence.Time {
	return w.startedBy.Add(w.member.Roster.Limits.BlockLifetime)
}

// computeEarlierTime returns an upper bound on the true time at which the counter was less by elapsed. latest bounds the
// present true time. It allows for the largest supported drift, and for an inserted leap second at each change of month.
func computeEarlierTime(latest evidence.Time, elapsed time.Duration) evidence.Time {
	const leapSecondMargin = 2 * time.Second
	countMonths := func(instant evidence.Time) int {
		year, month, _ := instant.ToTime().UTC().Date()
		return 12*year + int(month)
	}
	leapCount := countMonths(latest.Add(leapSecondMargin)) - countMonths(latest.Add(-elapsed-leapSecondMargin))
	return latest.Add(time.Duration(leapCount)*time.Second - time.Duration(float64(elapsed)/(1+clock.MaxDriftPPM/1e6)))
}
