package chainproof

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// newTracer trusts a closing at the end of genuine, whose successor replaces the keys of renewed.
func newTracer(genuine []evidence.Delivery, renewed ...string) *Tracer {
	first := testroster.Epoch{Group: testGroup, File: testGroup.NewRosterFile()}
	heads, last := first.GetStartHeads(), genuine[len(genuine)-1].Ready
	heads[0].Position = evidence.Position{Height: last.Height, Digest: last.Digest}
	file := first.Adopt(first.NewSuccessor(nil, renewed), heads, 1<<60).File
	return &Tracer{GetRosterFile: func() *evidence.RosterFile { return file }}
}

// proveFrom proves links of sender 0 at a node that has stored. It calls onRequest before each reply.
func proveFrom(ctx context.Context, tracer *Tracer, links, stored []evidence.Delivery, onRequest func()) error {
	heights := make([]uint64, testRoster.GetMemberCount())
	heights[0] = links[0].Ready.Height - 1
	return tracer.ProveLinks(ctx, testRoster, heights, links, func(ctx context.Context, first, last []uint64) ([]*evidence.Ready, error) {
		onRequest()
		reply := AppendEntries(nil, first, last, func(_ int, height uint64) *evidence.Link { return stored[height-1].Link })
		return ReadEntries(testRoster, codec.NewReader(reply)), ctx.Err()
	})
}

func TestTracerRefusesAChainOfRetiredKeys(t *testing.T) {
	genuine := buildChain(nil, 1000, 1)
	forged := buildChain(genuine[:5], 1000, 2)
	for expected, stored := range map[string][]evidence.Delivery{"retired keys may have signed it": genuine, "has not supplied": forged} {
		tracer := newTracer(genuine, "node-0", "node-1", "node-2")
		if err := proveFrom(t.Context(), tracer, forged[:10], stored, func() {}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
	requireNoRequest := func() { t.Error("a request is sent, expected none") }
	if err := errors.Join(
		proveFrom(t.Context(), newTracer(genuine, "node-0", "node-1"), genuine[:10], genuine, requireNoRequest),
		proveFrom(t.Context(), newTracer(genuine, "node-0", "node-1", "node-2"), genuine[990:], genuine, requireNoRequest),
	); err != nil {
		t.Error(err)
	}
}

// Each call has time for 3 replies. The fetches of 700 links do not align with the strides of a trace.
func TestTracerContinuesAcrossTimeoutsInBoundedMemory(t *testing.T) {
	const linkCount, fetchSize = 140_000, 700
	genuine, requestCount := buildChain(nil, linkCount, 1), 0
	tracer := newTracer(genuine, "node-0", "node-1", "node-2")
	for height := 0; height < linkCount; {
		ctx, cancel := context.WithCancel(t.Context())
		lastCount := requestCount + 3
		err := proveFrom(ctx, tracer, genuine[height:height+fetchSize], genuine, func() {
			if requestCount++; requestCount > lastCount {
				cancel()
			}
		})
		if cancel(); err == nil {
			height += fetchSize
		} else if !errors.Is(err, ErrTraceUnfinished) || requestCount > 4*linkCount/maxTraceLength {
			t.Fatalf("the error at height %d after %d requests is %v", height, requestCount, err)
		}
		for _, proven := range tracer.traces {
			if len(proven) > maxDigestCount+2 {
				t.Fatalf("the trace has %d digests, expected at most %d", len(proven), maxDigestCount+2)
			}
		}
	}
}
