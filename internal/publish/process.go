package publish

import (
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/internal/history"
)

// Process is the state of publishing that outlasts an epoch. Its methods are safe for concurrent use.
type Process struct {
	current   atomic.Pointer[Publisher]
	calls     publishCalls
	ownership streamOwnership
	// hasAdmittedRequest is true once this process has found a bulletin to be new.
	hasAdmittedRequest atomic.Bool
}

// NewProcess returns a Process that needs SetCurrent before its first request.
func NewProcess() *Process {
	created := new(Process)
	created.SetOwnedIncarnation(history.Incarnation{})
	return created
}

// SetCurrent passes later requests, and those that wait for the next epoch, to next.
func (s *Process) SetCurrent(next *Publisher) {
	if previous := s.current.Swap(next); previous != nil {
		close(previous.handover.replaced)
	}
}

// GetReplacedSignal returns a channel that is closed once another publisher is current.
func (p *Publisher) GetReplacedSignal() <-chan struct{} { return p.handover.replaced }

// SetOwnedIncarnation takes the incarnation that this process has opened, or the zero value after a fence.
func (s *Process) SetOwnedIncarnation(owned history.Incarnation) { s.ownership.owned.Store(&owned) }

// AddProcessID takes the GetProcessID of a new engine.
func (s *Process) AddProcessID(id uint64) { s.ownership.processIDs.Store(id, struct{}{}) }
