package follower

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// attested is a verified attestation of part's epoch. requestedAt is a counter value from before its nonce left this process.
type attested struct {
	*evidence.Checkpoint
	part        *history.Part
	requestedAt time.Duration
	batchCount  int
}

// isCovered reports whether the store has every link of a, and no other link at those heights.
func (a *attested) isCovered() bool {
	heads := a.part.Store.GetHeads()
	for sender, head := range heads {
		if head.Height < a.Lengths[sender].Height {
			return false
		}
	}
	reader := a.part.Store.NewLinkReader()
	for sender, head := range heads {
		digest, expected := head.Digest, a.GetHead(sender)
		if head.Height > expected.Height && expected.Height > 0 {
			digest, _ = reader.ReadDigest(context.Background(), sender, expected.Height) // An unreadable link does not match.
		}
		if expected.Height > 0 && digest != expected.Digest {
			return false
		}
	}
	return true
}

// freshness compares the attestations with the history. It is safe for concurrent use.
type freshness struct {
	counter counter.Counter
	history *history.History

	mutex sync.Mutex
	state freshnessState
	// uncovered has the fresh attestations after state.covered, oldest first.
	uncovered []*attested
}

// freshnessState is immutable.
type freshnessState struct {
	// latest is the last attestation, and covered the last that the history has covered. Either may be nil.
	latest, covered *attested
	// changed is closed when the state is replaced.
	changed chan struct{}
}

func (f *freshness) getState() freshnessState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.state.changed == nil {
		f.state.changed = make(chan struct{})
	}
	return f.state
}

// getRemainingTime returns for how long signed, which may be nil, is within the maximal lag of a live node.
func (f *freshness) getRemainingTime(signed *attested) time.Duration {
	if signed == nil {
		return 0
	}
	return signed.requestedAt + broadcast.ComputeMaxLag(signed.part.File.Roster) - f.counter.Read()
}

func (f *freshness) isFresh(signed *attested) bool { return f.getRemainingTime(signed) > 0 }

// isLive reports whether the history has every link that an honest member had delivered one maximal lag ago.
func (f *freshness) isLive() bool { return f.isFresh(f.getState().covered) }

// updateState follows each commit, and takes each new attestation.
func (f *freshness) updateState(added ...*attested) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	next := f.state
	for _, signed := range added {
		next.latest, f.uncovered = signed, append(f.uncovered, signed)
	}
	f.uncovered = slices.DeleteFunc(f.uncovered, func(signed *attested) bool { return !f.isFresh(signed) })
	for len(f.uncovered) > 0 && f.history.HasClosedEpochs() && f.uncovered[0].isCovered() {
		next.covered, f.uncovered = f.uncovered[0], f.uncovered[1:]
	}
	if next != f.state {
		if next.changed != nil {
			close(next.changed)
		}
		f.state = freshnessState{latest: next.latest, covered: next.covered}
	}
}

// getTimeLimit returns an upper bound of the true time: the last attestation was signed between its request and its Latest.
func (f *freshness) getTimeLimit() evidence.Time {
	if latest := f.getState().latest; f.isFresh(latest) {
		return latest.Latest.Add(f.counter.Read() - latest.requestedAt)
	}
	return math.MaxInt64
}
