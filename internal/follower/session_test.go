package follower

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/upstream"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// steppingCounter advances by an hour with each read, so each timeout has expired at the next one.
type steppingCounter struct{ hours atomic.Int64 }

func (c *steppingCounter) Read() time.Duration { return time.Duration(c.hours.Add(1)) * time.Hour }

func (*steppingCounter) CountSuspends() uint64 { return 0 }

// startSession returns an empty follower with two upstreams, and its session with the first.
func startSession(t *testing.T, group *testroster.Group) (*Follower, *session) {
	t.Helper()
	opened, err := history.Open(store.Options{Directory: t.TempDir()}, "node-0", group.NewRosterFile())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = opened.Close() })
	f := &Follower{logger: slog.New(slog.DiscardHandler), history: opened, upstreams: []*upstreamState{{}, {index: 1}}}
	f.timeouts = upstream.NewTimeouts(len(f.upstreams))
	f.freshness.counter, f.tracer.GetRosterFile = new(steppingCounter), f.GetRosterFile
	ctx, end := context.WithCancelCause(t.Context())
	current := &session{connection: &connection{}, upstream: f.upstreams[0], ctx: ctx, end: end}
	current.Tracer = &f.tracer
	f.session.Store(current)
	return f, current
}

// watchLiveSession returns the result of watchSession after one covered attestation with batchCount batches.
func watchLiveSession(f *Follower, current *session, batchCount int) error {
	requestedAt := f.freshness.counter.Read() + time.Hour + time.Second
	f.freshness.state.covered = &attested{part: f.history.GetLastPart(), requestedAt: requestedAt, batchCount: batchCount}
	var refusal atomic.Pointer[error]
	refusal.Store(new(io.EOF))
	return f.watchSession(current, &refusal)
}

func TestLiveSessionResetsTheTimeoutsOfAllUpstreams(t *testing.T) {
	f, current := startSession(t, testroster.NewGroup(4))
	f.timeouts.DoubleTimeout(1)
	if err := watchLiveSession(f, current, 1); f.timeouts.GetShift(1) != 0 {
		t.Errorf("after %v, the timeout's shift is %d, expected 0", err, f.timeouts.GetShift(1))
	}
}

// A faulty upstream pads its attestations until the follower's own batch exceeds the limit of its readers.
func TestFollowerLeavesAnUpstreamWithManyBatchesForANearerOne(t *testing.T) {
	for _, each := range []struct {
		batchCount, otherCount int
		isLeft                 bool
	}{{32, 0, true}, {32, 9, true}, {9, 9, false}, {9, 32, false}, {maxPreferredBatchCount, 1, false}} {
		f, current := startSession(t, testroster.NewGroup(4))
		f.upstreams[1].batchCount = each.otherCount
		if err := watchLiveSession(f, current, each.batchCount); errors.Is(err, io.EOF) == each.isLeft {
			t.Errorf("the session of %+v has ended with %v", each, err)
		}
	}
}

func TestRepairEndsASessionThatSuppliesOnlyLaterLinks(t *testing.T) {
	group, heads, now := testroster.NewGroup(4), make([]evidence.Head, 4), evidence.Time(1_800_000_000*time.Second)
	group.Deliver(heads, now, group.SignOpening(0, 1, heads[0]))
	links := group.Deliver(heads, now, group.SignBatch(0, heads[0], now, evidence.Content{ID: "halt"}))
	frame := codec.AppendBytes32(nil, wire.Append(nil, &wire.Supply{Purpose: wire.PurposeCatchUp, Deliveries: links}))
	for height, isEnded := range []bool{true, false} {
		f, current := startSession(t, group)
		f.tracer.RecordAttestation(group.Roster, new(evidence.NewCheckpointStatement(evidence.Interval{}, heads)))
		current.OpenResponse = func(context.Context, string, url.Values) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(frame)), nil
		}
		_, err := f.fetchEarlierLinks(f.history.GetLastPart(), []uint64{uint64(height), 0, 0, 0})
		if (current.ctx.Err() != nil) != isEnded {
			t.Errorf("the fetch above height %d has the error %v, expected the end of the session: %t", height, err, isEnded)
		}
	}
}
