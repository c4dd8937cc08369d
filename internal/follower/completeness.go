package follower

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/health"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// retryInterval follows a failed request to an upstream.
const retryInterval = 50 * time.Millisecond

// GetHealth has HasQuorum while an attestation is fresh, and Live while one that the history covers is.
func (f *Follower) GetHealth() health.State {
	state := f.freshness.getState()
	isCaughtUp := state.covered != nil && f.history.HasClosedEpochs()
	return health.State{
		CaughtUp: isCaughtUp, Live: isCaughtUp && f.freshness.isFresh(state.covered), HasQuorum: f.freshness.isFresh(state.latest),
		HasStorage: !f.hasStorageFailed.Load(), IsComparing: f.mayHaveForgedLinks(),
	}
}

// mayHaveForgedLinks reports whether the stored chains of a forgeable epoch do not reach its closing yet. Their links may be from
// before the follower knew that the keys were retired, or from an earlier release.
func (f *Follower) mayHaveForgedLinks() bool {
	return !f.history.HasClosedEpochs() && slices.ContainsFunc(f.history.ListParts(), func(part *history.Part) bool {
		return part.IsClosed() && part.NeedsLinks() && f.GetRosterFile().IsForgeable(part.File.Roster.Epoch)
	})
}

// GetCompleteThrough returns a time by which the history has whatever any honest member had delivered, or why the follower is not live.
func (f *Follower) GetCompleteThrough(context.Context) (evidence.Time, error) {
	switch state := f.freshness.getState(); {
	case !f.freshness.isFresh(state.latest):
		return 0, nodeerror.NewCaused(nodeerror.ErrNoQuorum, "no upstream of this follower supplies a fresh statement of a quorum")
	case !f.freshness.isFresh(state.covered) || !f.history.HasClosedEpochs():
		return 0, nodeerror.ErrCatchingUp
	default:
		return state.covered.Earliest, nil
	}
}

// WaitUntilComplete is GetCompleteThrough once the history has whatever any honest member had delivered before the call.
func (f *Follower) WaitUntilComplete(ctx context.Context) (evidence.Time, error) {
	calledAt := f.freshness.counter.Read()
	for {
		state := f.freshness.getState()
		completeThrough, err := f.GetCompleteThrough(ctx)
		if err != nil || ctx.Err() != nil || state.covered != nil && state.covered.requestedAt > calledAt {
			return completeThrough, cmp.Or(err, ctx.Err())
		}
		live, cancel := context.WithTimeout(ctx, f.freshness.getRemainingTime(state.covered))
		if state.latest != nil && state.latest.requestedAt > calledAt {
			wait.ForValue(live, state.changed)
		} else if _, err := f.attestations.Request(live); err != nil {
			wait.ForDuration(live, retryInterval)
		}
		cancel()
	}
}

// RequestAttestation passes a downstream follower's nonce on. It refuses while this one is not live, so that the other moves on at once.
func (f *Follower) RequestAttestation(ctx context.Context, nonce attestation.Nonce) (*attestation.Attestation, error) {
	if _, err := f.GetCompleteThrough(ctx); err != nil {
		return nil, err
	}
	return f.attestations.Request(ctx, nonce)
}

// RequestEndorsement passes a downstream reader's list on, one at a time: the follower needs the other slots of its upstream.
func (f *Follower) RequestEndorsement(ctx context.Context, list *attestation.LinkList) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, f.GetRoster().ComputeMaxLag()/2)
	defer cancel()
	current := f.session.Load()
	if current == nil || f.endorsementSlot.Acquire(ctx, 1) != nil {
		return nil, nodeerror.ErrCatchingUp
	}
	defer f.endorsementSlot.Release(1)
	body, err := current.FetchEndorsement(ctx, f.history.ListParts()[list.Epoch-1].File.Roster, list)
	if err != nil || list.VerifyEndorsement(f.GetRoster(), body) != nil {
		return nil, nodeerror.NewCaused(nodeerror.ErrNoQuorum, "the upstream of this follower has supplied no endorsement")
	}
	return body, nil
}

// collectAttestation is the Collect of f.attestations. The session's end is its timeout.
func (f *Follower) collectAttestation(nonce attestation.Nonce) (*attestation.Attestation, error) {
	current, part, requestedAt := f.session.Load(), f.history.GetLastPart(), f.freshness.counter.Read()
	if current == nil {
		return nil, nodeerror.ErrCatchingUp
	}
	signed, err := current.FetchAttestation(current.ctx, part.File.Roster, nonce)
	if err != nil {
		return nil, err
	}
	f.recordAttestation(current, signed)
	f.freshness.updateState(&attested{Checkpoint: signed.Checkpoint, part: part, requestedAt: requestedAt, batchCount: len(signed.Batches)})
	return signed, nil
}
