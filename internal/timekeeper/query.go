package timekeeper

import (
	"context"
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
)

var errSuspended = fmt.Errorf("%w: the host was suspended; retry after the next round", clock.ErrUnavailable)

// Answer is the trusted time and the newest round that it rests on.
type Answer = clock.Answer

// Round is a delivered round. It is immutable.
type Round = *evidence.Round

// Status is a snapshot of the time state.
type Status struct {
	clock.Status
	// SourceError is why the last poll of this node's own source failed, or nil.
	SourceError error
}

// GetInterval returns an interval that contains the true time at some instant during the call. It takes no lock.
// After a freeze of the machine its Latest is stale until the next round: see ConfirmTime.
func (k *Keeper) GetInterval() (evidence.Interval, bool) {
	answer, err := k.GetTime()
	return answer.Interval, err == nil
}

// GetTime is GetInterval with the round, or with a reason for the refusal that wraps clock.ErrUnavailable.
func (k *Keeper) GetTime() (Answer, error) {
	var hostTime evidence.Time
	if k.config.ReadHostClock != nil {
		var err error
		if hostTime, err = k.config.ReadHostClock(); err != nil {
			return Answer{}, fmt.Errorf("%w: %w", clock.ErrUnavailable, err)
		}
	}
	current := k.snapshot.Load()
	now := k.config.Counter.Read()
	if k.config.Counter.CountSuspends() != current.suspendCount {
		return Answer{}, errSuspended
	}
	answer, err := current.ComputeAnswer(now)
	if staleAt := time.Duration(k.peerTimes.staleAt.Load()); err == nil && staleAt != 0 && current.NonceAt <= staleAt {
		return Answer{}, errBehind
	}
	if lead := time.Duration(hostTime - answer.Interval.Latest); err == nil && lead > k.config.Roster.Limits.MaxReadingWidth {
		return Answer{}, fmt.Errorf("%w: host_clock_device is %s ahead of the trusted time, expected at most max_reading_width: "+
			"this machine has been frozen, or the device does not give UTC", clock.ErrUnavailable, lead)
	} else if err == nil && lead > 0 {
		answer.Interval.Latest = hostTime
	}
	return answer, err
}

// IsRoundOverdue reports whether the newest round has reached half of MaxRoundAge. A busy host regularly
// delivers the next round later than that, and so waits for 70%. It takes no lock.
func (k *Keeper) IsRoundOverdue(now time.Duration) bool {
	overdueAge := k.config.MaxRoundAge / 2
	if k.IsHostBusy(now) {
		overdueAge = k.config.MaxRoundAge * 7 / 10
	}
	return now-k.snapshot.Load().NonceAt > overdueAge
}

// WaitForFreshTime is ConfirmTime from a round that began after the call did. It gives up
// after MaxRoundAge or when ctx ends, with an error that wraps clock.ErrUnavailable.
func (k *Keeper) WaitForFreshTime(ctx context.Context) (Answer, error) {
	roundContext, cancel := context.WithTimeout(ctx, k.config.MaxRoundAge)
	defer cancel()
	var requestedAt time.Duration
	k.updateNode(func(now time.Duration) {
		requestedAt = now
		k.node.RequestRound(now)
	})
	for {
		current := k.snapshot.Load()
		if current.Round != nil && current.NonceAt >= requestedAt {
			return k.ConfirmTime(ctx)
		}
		select {
		case <-current.replaced:
		case <-roundContext.Done():
			if _, err := k.GetTime(); err != nil {
				return Answer{}, err
			}
			return Answer{}, fmt.Errorf("%w: no fresh round was delivered: %w", clock.ErrUnavailable, roundContext.Err())
		}
	}
}

// GetRound returns the round with roundID, for at least a minute after an Answer named it.
func (k *Keeper) GetRound(roundID evidence.Digest) (Round, bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.node.GetRound(roundID)
}

// GetStatus returns a snapshot of the time state.
func (k *Keeper) GetStatus() (status Status) {
	k.updateNode(func(now time.Duration) { status = Status{Status: k.node.GetStatus(now), SourceError: k.sourceError} })
	if _, err := k.GetTime(); status.Err == nil && err != nil {
		status.Answer, status.Err = Answer{}, err
	}
	return status
}

// GetQuorumRoundTrip returns the smoothed ping round trip to the (q-1)-th fastest peer, or 0 if it is unknown. It takes no lock.
func (k *Keeper) GetQuorumRoundTrip() time.Duration { return time.Duration(k.quorumRoundTrip.Load()) }

// IsHostBusy reports whether this node is in a large group, and has recently been short of processors. It takes no lock.
func (k *Keeper) IsHostBusy(now time.Duration) bool { return now < time.Duration(k.busyUntil.Load()) }

// SetByteTime records the result of clock.Config.GetByteTime. It takes no lock.
func (k *Keeper) SetByteTime(byteTime time.Duration) { k.byteTime.Store(int64(byteTime)) }
