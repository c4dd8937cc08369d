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
		return readEntriesOf(stored, first, last), ctx.Err()
	})
}

func readEntriesOf(stored []evidence.Delivery, first, last []uint64) []*evidence.Ready {
	reply := AppendEntries(nil, first, last, func(_ int, height uint64) *evidence.Link { return stored[height-1].Link })
	return ReadEntries(testRoster, codec.NewReader(reply))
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
		proveFrom(t.Context(), newTracer(genuine, "node-0", "node-1"), genuine[:10], genuine, func() {}),
		proveFrom(t.Context(), newTracer(genuine, "node-0", "node-1", "node-2"), genuine[990:], genuine, requireNoRequest),
	); err != nil {
		t.Error(err)
	}
}

func newOpenEpochTracer() *Tracer {
	file := testGroup.NewRosterFile()
	return &Tracer{GetRosterFile: func() *evidence.RosterFile { return file }}
}

// attestChain records an attestation whose head of sender 0 is the last of links.
func attestChain(tracer *Tracer, links []evidence.Delivery) {
	heads, last := make([]evidence.Head, testRoster.GetMemberCount()), links[len(links)-1].Ready
	heads[0].Position = evidence.Position{Height: last.Height, Digest: last.Digest}
	tracer.RecordAttestation(testRoster, new(evidence.NewCheckpointStatement(evidence.Interval{}, heads)))
}

func TestTracerRefusesADiscardedBranchInEachEpoch(t *testing.T) {
	genuine, open := buildChain(nil, 1000, 1), newOpenEpochTracer()
	discarded := buildChain(genuine[:5], 10, 2)
	if err := proveFrom(t.Context(), open, genuine[:10], genuine, func() {}); err == nil {
		t.Error("links are proven without an attestation")
	}
	attestChain(open, genuine)
	for name, tracer := range map[string]*Tracer{"open": open, "closed": newTracer(genuine)} {
		if err := proveFrom(t.Context(), tracer, discarded, genuine, func() {}); err == nil || !strings.Contains(err.Error(), "discarded") {
			t.Errorf("in the %s epoch the error is %v, expected a refusal", name, err)
		}
		if err := proveFrom(t.Context(), tracer, genuine[:10], genuine, func() {}); err != nil {
			t.Errorf("in the %s epoch: %v", name, err)
		}
	}
}

// The group is rolled back after the first fetch, and after heads whose entries no node has supplied.
func TestTracerFollowsARollbackDuringTheCatchUp(t *testing.T) {
	discarded := buildChain(nil, 1000, 1)
	for _, length := range []int{30, 500, 510, 2000} {
		genuine, tracer := buildChain(discarded[:15], length, 2), newOpenEpochTracer()
		attestChain(tracer, discarded[:500])
		if err := proveFrom(t.Context(), tracer, discarded[:10], discarded, func() {}); err != nil {
			t.Fatal(err)
		}
		for height, other := 501, buildChain(nil, 1000, 3); height < 501+2*maxSegmentCount; height++ {
			attestChain(tracer, discarded[:height])
			if proveFrom(t.Context(), tracer, discarded[10:20], other, func() {}) == nil {
				t.Fatalf("links are proven without the entries below the head at height %d", height)
			}
		}
		attestChain(tracer, genuine)
		if proveFrom(t.Context(), tracer, discarded[10:20], genuine, func() {}) == nil {
			t.Errorf("with a new head at height %d, the discarded links are proven", length)
		}
		if err := proveFrom(t.Context(), tracer, genuine[10:20], genuine, func() {}); err != nil {
			t.Errorf("with a new head at height %d: %v", length, err)
		}
	}
}

// Each call has time for 3 replies. The fetches of 700 links do not align with the strides of a trace. In the open epoch, the head
// advances before each call, and a faulty node has a turn.
func TestTracerContinuesAcrossTimeoutsInBoundedMemory(t *testing.T) {
	const linkCount, fetchSize, maxCallCount = 140_000, 700, 300
	genuine := buildChain(nil, linkCount+2*maxCallCount, 1)
	for isOpen, tracer := range map[bool]*Tracer{false: newTracer(genuine, "node-0", "node-1", "node-2"), true: newOpenEpochTracer()} {
		for height, callCount, readCount := 0, 0, 0; height < linkCount; callCount++ {
			links, heights := genuine[height:height+fetchSize], make([]uint64, testRoster.GetMemberCount())
			if heights[0] = uint64(height); isOpen {
				attestChain(tracer, genuine[:linkCount+2*callCount])
				_ = tracer.ProveLinks(t.Context(), testRoster, heights, links,
					func(context.Context, []uint64, []uint64) ([]*evidence.Ready, error) { return nil, nil })
				attestChain(tracer, genuine[:linkCount+2*callCount+1])
			}
			ctx, cancel := context.WithCancel(t.Context())
			requestCount := 0
			fetchEntries := func(_ context.Context, first, last []uint64) ([]*evidence.Ready, error) {
				if requestCount++; requestCount > 3 {
					cancel()
					return nil, ctx.Err()
				}
				entries := readEntriesOf(genuine, first, last)
				readCount += len(entries)
				return entries, nil
			}
			err := tracer.ProveLinks(ctx, testRoster, heights, links, fetchEntries)
			if cancel(); err == nil {
				height += fetchSize
			}
			if err != nil && !errors.Is(err, ErrTraceUnfinished) || readCount > 4*linkCount || callCount == maxCallCount-1 {
				t.Fatalf("the error at height %d after %d calls and %d entries is %v", height, callCount, readCount, err)
			}
			for _, proven := range tracer.traces {
				if len(proven.digests) > maxDigestCount+2 {
					t.Fatalf("the trace has %d digests, expected at most %d", len(proven.digests), maxDigestCount+2)
				}
			}
		}
	}
}
