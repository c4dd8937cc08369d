package upstream

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// MaxTimeoutShift bounds how often the timeout doubles for an upstream that is too slow to complete one fetch in it.
const MaxTimeoutShift = 4

// ErrOtherIsBack ends a turn for which Timeouts.WaitForReturn has returned true.
var ErrOtherIsBack = errors.New("another upstream supplies attestations again")

// Timeouts has the timeout of each upstream of one reader, by index, as a shift of the maximal lag. It is safe for concurrent use.
//
// A stalling upstream gains the same timeout as a slow one. So all timeouts are reset when the reader is live, and when an upstream
// attests again after a turn without an attestation. Each upstream can cause the latter once until the reader is live, or a faulty
// one could keep a slow one from ever completing a fetch.
type Timeouts struct {
	mutex  sync.Mutex
	states []timeoutState
}

type timeoutState struct {
	shift int
	// hasAttested covers the time since the end of the upstream's last turn, and isDown is true if that turn had no attestation.
	hasAttested, isDown bool
	hasCausedReset      bool
}

func (s *timeoutState) mayCauseReset() bool { return s.isDown && !s.hasCausedReset }

// NewTimeouts starts each upstream with one maximal lag.
func NewTimeouts(upstreamCount int) *Timeouts {
	return &Timeouts{states: make([]timeoutState, upstreamCount)}
}

func (t *Timeouts) listStates() []timeoutState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.states)
}

// GetShift returns how often the timeout of the upstream at index has doubled.
func (t *Timeouts) GetShift(index int) int { return t.listStates()[index].shift }

// ListShifts returns GetShift of each upstream.
func (t *Timeouts) ListShifts() (shifts []int) {
	for _, state := range t.listStates() {
		shifts = append(shifts, state.shift)
	}
	return shifts
}

// DoubleTimeout follows a transfer that the timeout has ended.
func (t *Timeouts) DoubleTimeout(index int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.states[index].shift = min(t.states[index].shift+1, MaxTimeoutShift)
}

// RecordLive follows an attestation that the reader covers in time.
func (t *Timeouts) RecordLive() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.states {
		t.states[index].shift, t.states[index].hasCausedReset = 0, false
	}
}

// RecordAttestation follows a verified attestation of the upstream at index.
func (t *Timeouts) RecordAttestation(index int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own := &t.states[index]
	if own.mayCauseReset() {
		for other := range t.states {
			if other != index && t.states[other].shift > 0 {
				t.states[other].shift, own.hasCausedReset = 0, true
			}
		}
	}
	own.hasAttested, own.isDown = true, false
}

// EndTurn follows each use of the upstream at index.
func (t *Timeouts) EndTurn(index int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own := &t.states[index]
	own.hasAttested, own.isDown = false, !own.hasAttested
}

// WaitForReturn runs beside the turn of the upstream at index. While a timeout is doubled, it calls attest after each maxLag for the
// others that are down. It returns true once one of them has attested, and false once ctx has ended.
func (t *Timeouts) WaitForReturn(ctx context.Context, index int, maxLag time.Duration, attest func(context.Context, int) error) bool {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var probes sync.WaitGroup
	for other := range t.listStates() {
		probes.Go(func() {
			for other != index && wait.ForDuration(ctx, maxLag) {
				if t.listStates()[other].mayCauseReset() && slices.Max(t.ListShifts()) > 0 && attest(ctx, other) == nil {
					t.RecordAttestation(other)
					cancel(ErrOtherIsBack)
				}
			}
		})
	}
	<-ctx.Done()
	probes.Wait()
	return errors.Is(context.Cause(ctx), ErrOtherIsBack)
}
