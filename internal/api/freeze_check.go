package api

import (
	"context"

	"github.com/hillcrest-clearing/quorate/internal/node"
)

// confirmHealth returns the health of an instant during the call, even if the machine has just been frozen.
func (s *Server) confirmHealth(ctx context.Context) node.Health {
	backend := s.getBackend()
	health := backend.GetHealth()
	if _, hasTime := backend.GetTimekeeper().GetInterval(); !hasTime || !health.Live {
		return health
	}
	if _, err := backend.GetTimekeeper().ConfirmStatusTime(ctx); err != nil {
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
	answer, err := keeper.ConfirmStatusTime(ctx)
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
