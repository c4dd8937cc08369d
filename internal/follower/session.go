package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/upstream"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// upstreamState is an item of follow.
type upstreamState struct {
	config.Upstream
	// lastError is nil, or what has ended the last session, until another one makes the follower live.
	lastError atomic.Pointer[string]
	// index is that in Follower.upstreams.
	index int
	// batchCount is that of its last covered attestation, or 0. It belongs to runSessions.
	batchCount int
}

// Each follower adds a batch to an attestation, and readers limit their number. Above maxPreferredBatchCount, a follower therefore
// prefers the upstream with the fewest: a faulty one can add so many that no reader of this follower accepts the result.
const maxPreferredBatchCount = 8

// session is the use of one upstream. All its requests end with ctx.
type session struct {
	*connection
	upstream *upstreamState
	ctx      context.Context
	end      context.CancelCauseFunc
}

// confirmEpoch returns nil if a quorum runs the last epoch of offered during the call, and that may replace the follower's.
func (f *Follower) confirmEpoch(current *session, offered *evidence.RosterFile) error {
	signed, err := current.FetchFreshAttestation(current.ctx, offered.Roster)
	if err == nil {
		err = upstream.CheckRollback(f.GetRosterFile(), offered, signed)
	}
	if err == nil {
		f.recordAttestation(current, signed)
	}
	return err
}

func (f *Follower) recordAttestation(current *session, signed *attestation.Attestation) {
	f.attestedTime.Store(int64(signed.Earliest))
	f.timeouts.RecordAttestation(current.upstream.index)
}

// confirmLastEpoch is confirmEpoch for the follower's epochs, or else for the upstream's, which it does not store.
func (f *Follower) confirmLastEpoch(current *session) error {
	if f.confirmEpoch(current, f.GetRosterFile()) == nil {
		return nil
	}
	offered, err := current.FetchEpochs(current.ctx)
	if err != nil {
		return err
	}
	return f.confirmEpoch(current, offered)
}

// probeUpstream is confirmLastEpoch at the upstream at index, beside the current session.
func (f *Follower) probeUpstream(ctx context.Context, index int) error {
	opened, err := openConnection(f.settings, f.upstreams[index].Upstream)
	if err != nil {
		return err
	}
	defer opened.transport.CloseIdleConnections()
	opened.Tracer = &chainproof.Tracer{GetRosterFile: f.GetRosterFile}
	ctx, cancel := context.WithTimeout(ctx, broadcast.ComputeMaxLag(f.GetRoster())<<f.timeouts.GetShift(index))
	defer cancel()
	return f.confirmLastEpoch(&session{connection: opened, upstream: f.upstreams[index], ctx: ctx})
}

// errStorage marks a failure that is not the upstream's.
var errStorage = errors.New("cannot write to data_dir")

// ListUpstreams returns the state of each item of follow.
func (f *Follower) ListUpstreams() (list []client.UpstreamStatus) {
	current := f.session.Load()
	for _, each := range f.upstreams {
		list = append(list, client.UpstreamStatus{
			URL: each.URL, InUse: current != nil && current.upstream == each && current.ctx.Err() == nil,
			LastError: *cmp.Or(each.lastError.Load(), new("")),
		})
	}
	return list
}

// runSessions takes the upstreams in turn.
func (f *Follower) runSessions(ctx context.Context) {
	for {
		minDuration := time.After(4 * retryInterval)
		for _, each := range f.upstreams {
			err := f.runSession(ctx, each)
			if f.timeouts.EndTurn(each.index); ctx.Err() != nil || f.rival != nil {
				return
			}
			if errors.Is(err, errStorage) {
				continue // copyHistory has logged it.
			}
			if previous := each.lastError.Swap(new(err.Error())); previous == nil || *previous != err.Error() {
				f.logger.Warn("the follower tries the next upstream", "failed", each.URL, "error", err)
			}
		}
		if _, ok := wait.ForValue(ctx, minDuration); !ok {
			return
		}
	}
}

// runSession returns why target is of no further use.
func (f *Follower) runSession(ctx context.Context, target *upstreamState) error {
	opened, err := openConnection(f.settings, target.Upstream)
	if err != nil {
		return err
	}
	defer opened.transport.CloseIdleConnections()
	opened.Tracer = &f.tracer
	ctx, end := context.WithCancelCause(ctx)
	current := &session{connection: opened, upstream: target, ctx: ctx, end: end}
	f.session.Store(current)
	var tasks sync.WaitGroup
	var refusal atomic.Pointer[error]
	tasks.Go(func() { f.requestAttestations(ctx, &refusal) })
	tasks.Go(func() { end(f.watchSession(current, &refusal)) })
	tasks.Go(func() {
		if f.timeouts.WaitForReturn(ctx, target.index, broadcast.ComputeMaxLag(f.GetRoster()), f.probeUpstream) {
			end(upstream.ErrOtherIsBack)
		}
	})
	// The session outlasts a failed write, since retention needs its time and its links to free a full disk.
	for err = f.copyHistory(current); errors.Is(err, errStorage); err = f.copyHistory(current) {
		if !f.freshness.isFresh(f.freshness.getState().latest) {
			_ = f.confirmLastEpoch(current) // The group may be in an epoch that the disk cannot store.
		}
		if !wait.ForDuration(ctx, 4*retryInterval) {
			break
		}
	}
	end(err)
	tasks.Wait()
	return context.Cause(ctx)
}

// requestAttestations keeps one fresh. It stores the result of each request in refusal.
func (f *Follower) requestAttestations(ctx context.Context, refusal *atomic.Pointer[error]) {
	for delay := time.Duration(0); wait.ForDuration(ctx, delay); {
		_, err := f.attestations.Request(ctx)
		if refusal.Store(&err); err != nil {
			delay = 2 * retryInterval
		} else {
			delay = broadcast.ComputeMaxLag(f.GetRoster()) / 5
		}
	}
}

// watchSession returns once the follower has lacked a covered attestation of the session for a timeout. No other progress counts,
// since a faulty upstream can send a little of everything. During a catch-up the upstreams therefore take turns.
func (f *Follower) watchSession(current *session, refusal *atomic.Pointer[error]) error {
	target, startedAt := current.upstream, f.freshness.counter.Read()
	for lastAt := startedAt; current.ctx.Err() == nil; {
		state := f.freshness.getState()
		if state.covered != nil && state.covered.requestedAt > lastAt {
			if lastAt == startedAt {
				f.logger.Info("the follower is live", "upstream", target.URL)
			}
			lastAt, target.batchCount = state.covered.requestedAt, state.covered.batchCount
			target.lastError.Store(nil)
			f.timeouts.RecordLive()
			hasFewerBatches := func(other *upstreamState) bool { return other.batchCount < target.batchCount }
			if target.batchCount > maxPreferredBatchCount && slices.ContainsFunc(f.upstreams, hasFewerBatches) {
				return fmt.Errorf("the upstream's attestation has passed %d nodes, and another upstream may be nearer", target.batchCount)
			}
		}
		remaining := lastAt + broadcast.ComputeMaxLag(f.GetRoster())<<f.timeouts.GetShift(target.index) - f.freshness.counter.Read()
		if remaining <= 0 {
			break
		}
		timeout, cancel := context.WithTimeout(current.ctx, remaining)
		wait.ForValue(timeout, state.changed)
		cancel()
	}
	// An upstream that has answered no request for an attestation is silent, and not slow.
	if current.ctx.Err() == nil && current.HasTransfer() && refusal.Load() != nil {
		f.timeouts.DoubleTimeout(target.index)
	}
	switch err := refusal.Load(); {
	case f.hasStorageFailed.Load():
		return errStorage
	case err != nil && *err != nil:
		return *err
	case err == nil || !f.freshness.isFresh(f.freshness.getState().latest):
		return errors.New("the upstream has supplied no attestation in time")
	}
	return fmt.Errorf("the upstream has not supplied all attested links within %s", broadcast.ComputeMaxLag(f.GetRoster()))
}
