package chainproof

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

var (
	testGroup  = testroster.NewGroup(7)
	testRoster = testGroup.Roster
)

// buildChain returns prefix with length links in all. They have only ready entries, whose subject starts with branch.
func buildChain(prefix []evidence.Delivery, length int, branch byte) []evidence.Delivery {
	links := slices.Clone(prefix)
	for len(links) < length {
		ready := &evidence.Ready{Header: evidence.Header{Incarnation: 1}, Height: uint64(len(links) + 1), Subject: evidence.Digest{branch}}
		if ready.Time = 1; len(links) > 0 {
			ready.Predecessor = links[len(links)-1].Ready.Digest
		}
		ready.Digest = testRoster.ComputeEntryDigest(ready)
		links = append(links, evidence.Delivery{Link: &evidence.Link{Ready: ready}})
	}
	return links
}

type fixture struct {
	prover     *Prover
	epoch      *Epoch
	heads      []evidence.Position
	entryCount int
	// unforkedSince is keyed by peer.
	unforkedSince map[int]evidence.Time
}

// newFixture trusts the head of genuine. Each peer replies from its element of stores, unless that is nil. The others are unreachable.
func newFixture(t *testing.T, genuine []evidence.Delivery, stores ...[]evidence.Delivery) *fixture {
	t.Helper()
	head := genuine[len(genuine)-1].Ready
	f := &fixture{prover: NewProver(testRoster, time.Hour), heads: []evidence.Position{{Height: head.Height, Digest: head.Digest}}}
	f.epoch = &Epoch{Roster: testRoster, ListTrusted: func(context.Context, int, uint64) []evidence.Position { return f.heads }}
	f.epoch.SendQuery = func(peer int, data []byte) bool {
		if peer >= len(stores) || stores[peer] == nil {
			return peer < len(stores)
		}
		query, err := ParseQuery(testRoster, data)
		if err != nil {
			t.Fatal(err)
		}
		query.spans = append(query.spans, query.spans[0]) // A repeated answer must count once.
		message := query.AppendReply(nil, f.unforkedSince[peer], func(_ int, height uint64) *evidence.Link {
			if height > uint64(len(stores[peer])) {
				return nil
			}
			f.entryCount++
			return stores[peer][height-1].Link
		})
		for range 2 {
			if _, err := f.prover.HandleReply(peer, testRoster, message); err != nil {
				t.Fatal(err)
			}
		}
		return true
	}
	return f
}

func (f *fixture) requireProvenCount(t *testing.T, links []evidence.Delivery, expected int) {
	t.Helper()
	proven, _ := f.prover.SelectProven(t.Context(), f.epoch, links, f.heads)
	if count := len(proven); count != expected {
		t.Fatalf("%d links from height %d on are proven, expected %d", count, links[0].Ready.Height, expected)
	}
}

func TestOnlyLinksOfTheTrustedChainAreProven(t *testing.T) {
	t.Parallel()
	genuine := buildChain(nil, 1000, 1)
	forged, damaged := buildChain(genuine[:5], 1010, 2), slices.Clone(genuine)
	damaged[500].Link = nil
	for name, test := range map[string]struct {
		stores        [][]evidence.Delivery
		expectedCount int
	}{
		"one holder and f forgers":       {[][]evidence.Delivery{forged, forged, {}, {}, {}, genuine}, 10},
		"one holder and f silent peers":  {[][]evidence.Delivery{nil, nil, {}, {}, {}, genuine}, 10},
		"one holder of each half":        {[][]evidence.Delivery{forged, forged, genuine[:600], damaged}, 10},
		"f+1 holders below a lost link":  {[][]evidence.Delivery{forged, forged, damaged, damaged, damaged}, 10},
		"f holders below a lost link":    {[][]evidence.Delivery{forged, forged, damaged, damaged}, 0},
		"only the forgers are reachable": {[][]evidence.Delivery{forged, forged}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, genuine, test.stores...)
			f.requireProvenCount(t, forged[:10], 0)
			f.requireProvenCount(t, forged[995:], 0)
			f.requireProvenCount(t, slices.Concat(forged[:7], genuine[7:10]), 0)
			f.requireProvenCount(t, genuine[:10], test.expectedCount)
		})
	}
}

func TestLongChainOfOneHolderIsProvenInBoundedMemory(t *testing.T) {
	t.Parallel()
	genuine := buildChain(nil, 200_000, 1)
	f := newFixture(t, genuine, genuine)
	for links := range slices.Chunk(genuine, 100) {
		if f.requireProvenCount(t, links, len(links)); len(f.epoch.traces[0]) > maxDigestCount {
			t.Fatalf("the trace has %d digests, expected at most %d", len(f.epoch.traces[0]), maxDigestCount)
		}
	}
	if t.Logf("%d entries", f.entryCount); f.entryCount > 3*len(genuine) {
		t.Errorf("the holder has read %d entries, expected at most 3 for each of %d links", f.entryCount, len(genuine))
	}
}

func TestChainOfManyHoldersIsNotTraced(t *testing.T) {
	t.Parallel()
	genuine := buildChain(nil, 1000, 1)
	f := newFixture(t, genuine, slices.Repeat([][]evidence.Delivery{genuine}, 6)...)
	if f.requireProvenCount(t, genuine[:10], 10); f.entryCount > 2*6 {
		t.Errorf("6 peers have read %d entries, expected only that of the target, twice each", f.entryCount)
	}
}

// K180: 20 returning members each had all 60 peers read one link of every sender, for each reply to a fetch.
func TestLaterSearchesAskOnlyTheWitnessesWhileThoseAnswer(t *testing.T) {
	t.Parallel()
	genuine := buildChain(nil, 1000, 1)
	stores := slices.Repeat([][]evidence.Delivery{genuine}, 6)
	f := newFixture(t, genuine, stores...)
	chunks := slices.Collect(slices.Chunk(genuine[:40], 10))
	for index, replacement := range [][]evidence.Delivery{nil, buildChain(nil, 1000, 2)} {
		f.requireProvenCount(t, chunks[2*index], 10)
		// The replies precede the wait, so only a pause of the test process could exceed the measured time.
		f.entryCount, f.epoch.witnesses.searchTime = 0, time.Minute
		if f.requireProvenCount(t, chunks[2*index+1], 10); f.entryCount != 2*3 {
			t.Errorf("the peers have read %d entries, expected that of the target, twice at each of 3 peers", f.entryCount)
		}
		stores[f.epoch.witnesses.peers[0]], f.epoch.witnesses.searchTime = replacement, time.Millisecond
	}
	f.requireProvenCount(t, genuine[40:50], 10)
}
