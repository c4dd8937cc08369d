package api

import (
	"context"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/node"
)

// livenessCheck is one confirmHealth that all open streams share. done is closed once isLive is set.
type livenessCheck struct {
	done   chan struct{}
	isLive bool
}

// livenessChecks schedules the checks behind progress lines.
type livenessChecks struct {
	mutex sync.Mutex
	// next has not started, or is nil.
	next *livenessCheck
}

// joinLivenessCheck returns a check that starts after the call, within one progress interval. A large
// group has a longer one, 40% of the maximal lag, since its checks ask more peers.
func (s *Server) joinLivenessCheck() *livenessCheck {
	checks := &s.lines.livenessChecks
	checks.mutex.Lock()
	defer checks.mutex.Unlock()
	if checks.next == nil {
		check := &livenessCheck{done: make(chan struct{})}
		checks.next = check
		time.AfterFunc(max(progressInterval, broadcast.ComputeMaxLag(s.getSource().GetRoster())*2/5), func() {
			checks.mutex.Lock()
			checks.next = nil
			checks.mutex.Unlock()
			check.isLive = s.confirmLiveness(context.Background())
			close(check.done)
		})
	}
	return checks.next
}

// limitConfirmation adds the time within which the peers of a live node answer.
func (s *Server) limitConfirmation(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, broadcast.ComputeMaxLag(s.getSource().GetRoster())/2)
}

// confirmLiveness is the Live of confirmHealth, or false after the timeout of limitConfirmation.
func (s *Server) confirmLiveness(ctx context.Context) bool {
	ctx, cancel := s.limitConfirmation(ctx)
	defer cancel()
	return s.confirmHealth(ctx).Live
}

// confirmHealth returns the health of an instant during the call, even if the machine has just been frozen.
func (s *Server) confirmHealth(ctx context.Context) node.Health {
	if s.follower != nil {
		return s.confirmFollowerHealth(ctx)
	}
	backend := s.getBackend()
	_, hasTime := backend.GetTimekeeper().GetInterval()
	if health := backend.GetHealth(); !hasTime || !health.Live {
		return health
	}
	if _, err := backend.GetTimekeeper().ConfirmTime(ctx); err != nil {
		return removeTrustedTime(backend.GetHealth())
	}
	return backend.GetHealth()
}

// takeConfirmedSnapshot is takeSnapshot with the health of confirmHealth, and a confirmed interval.
func (s *Server) takeConfirmedSnapshot(ctx context.Context) *snapshot {
	keeper := s.getBackend().GetTimekeeper()
	if _, hasTime := keeper.GetInterval(); !hasTime {
		return s.takeSnapshot()
	}
	answer, err := keeper.ConfirmTime(ctx)
	state := s.takeSnapshot()
	if state.time.Err == nil {
		state.time.Answer, state.time.Err = answer, err
	}
	if err != nil {
		state.broadcast.Health = removeTrustedTime(state.broadcast.Health)
	}
	return state
}

func removeTrustedTime(health node.Health) node.Health {
	health.HasTime, health.Live, health.CanPublish = false, false, false
	return health
}
