package follower

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
)

// CollectCheckpoint returns a checkpoint of the last epoch that is not before a fresh attestation.
func (f *Follower) CollectCheckpoint(ctx context.Context) (*evidence.Checkpoint, error) {
	completeThrough, err := f.WaitUntilComplete(ctx)
	if err != nil {
		return nil, err
	}
	signed, part, err := f.fetchCheckpoint(ctx, nil)
	if err == nil { // The history must cover signed.
		_, err = f.WaitUntilComplete(ctx)
	}
	if err != nil {
		return nil, err
	}
	if part != f.history.GetLastPart() || signed.Earliest < completeThrough || !f.checkpoints.Load().IsGenuine(part, signed) {
		return nil, errors.New("the upstream's checkpoint is old or invalid")
	}
	return signed, nil
}

// FindCheckpoint returns the result of search among all epochs, or nil. It stores a better one of the upstream.
func (f *Follower) FindCheckpoint(ctx context.Context, search checkpoint.Search) (*evidence.Checkpoint, *history.Part) {
	stored := f.checkpoints.Load()
	own, ownPart := stored.FindCheckpoint(search, uint64(len(stored.PinLogs)))
	// One that was stored before its epoch closed lacks the proof that the closing pins it.
	lacksPin := own != nil && own.PinProof == nil && stored.PinLogs[ownPart.File.Roster.Epoch].RequiresProofs()
	if search.IsNear(own) && !lacksPin {
		return own, ownPart
	}
	ctx, cancel := context.WithTimeout(ctx, 2*f.GetRoster().Limits.BlockLifetime)
	defer cancel()
	offered, part, _ := f.fetchCheckpoint(ctx, url.Values{
		"unix_nanoseconds": {fmt.Sprint(int64(search.Limit))}, "forward": {fmt.Sprint(search.IsForward)},
	})
	if offered == nil || stored.PinLogs[part.File.Roster.Epoch] == nil {
		return own, ownPart
	}
	isBetter := search.IsImprovement(part.File.Roster, offered, own) || lacksPin && offered.Interval == own.Interval
	if !isBetter || !stored.IsGenuine(part, offered) {
		return own, ownPart
	}
	if err := stored.AddCheckpoint(part.File.Roster, offered); err != nil {
		f.logger.Warn("cannot store a checkpoint", "error", err)
	}
	return offered, part
}

// fetchCheckpoint returns the upstream's unverified checkpoint, which may be nil.
func (f *Follower) fetchCheckpoint(ctx context.Context, parameters url.Values) (*evidence.Checkpoint, *history.Part, error) {
	current := f.session.Load()
	if current == nil {
		return nil, nil, nodeerror.ErrCatchingUp
	}
	data, err := current.FetchBody(ctx, "/v1/evidence/checkpoint", parameters)
	if err != nil || len(data) == 0 {
		return nil, nil, err
	}
	reader, parts := codec.NewReader(data), f.history.ListParts()
	epoch := reader.ReadUint64()
	if epoch == 0 || epoch > uint64(len(parts)) {
		return nil, nil, fmt.Errorf("the upstream's checkpoint has epoch %d, expected 1 to %d", epoch, len(parts))
	}
	signed := parts[epoch-1].File.Roster.ReadCheckpointRecord(reader)
	if err := reader.Finish(); err != nil {
		return nil, nil, fmt.Errorf("the upstream's checkpoint: %w", err)
	}
	return signed, parts[epoch-1], nil
}

// checkpointCopier stores the checkpoint of each period, so that exports need no upstream.
type checkpointCopier struct {
	follower *Follower
	// copiedThrough is the Earliest of the last copied checkpoint, or 0 before the first call.
	copiedThrough evidence.Time
}

// copyCheckpoints copies the next ones while the follower is live.
func (c *checkpointCopier) copyCheckpoints(ctx context.Context) {
	f := c.follower
	if stored := f.checkpoints.Load(); c.copiedThrough == 0 {
		if last, _ := stored.FindCheckpoint(checkpoint.Search{Limit: math.MaxInt64}, uint64(len(stored.PinLogs))); last != nil {
			c.copiedThrough = last.Earliest
		}
	}
	for f.freshness.isLive() && ctx.Err() == nil {
		found, _ := f.FindCheckpoint(ctx, checkpoint.Search{Limit: c.copiedThrough + 1, IsForward: true})
		if found == nil {
			return
		}
		c.copiedThrough = found.Earliest
	}
}
