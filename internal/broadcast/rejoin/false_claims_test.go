package rejoin

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const intact, empty, restored = wire.VoterIntact, wire.VoterEmpty, wire.VoterRestored

// Members 1 and 2 lie, and member 3 has its own disk but has missed the lost links. The others report a restore.
func TestFalseClaimsOfIntactStateDoNotPreventARecovery(t *testing.T) {
	for _, state := range []wire.VoterState{restored, empty} {
		r := startQueryAs(t, state, 1)
		r.Member.SetReachable(5, true)
		r.Member.SetReachable(6, true)
		r.answerAs(intact, intact, intact, restored, restored, restored)
		r.requireComplete(false)
		roletest.RequireEqual(t, "NeedsRecovery", r.NeedsRecovery(), true)
	}
}

// The same members, but 5 and 6 start later, so that at first only f members report a restore.
func TestCopyAwaitsAbsentMembersIfTheClaimsCanBeFalse(t *testing.T) {
	for lateState, isComplete := range map[wire.VoterState]bool{restored: false, intact: true} {
		r := startQueryAs(t, restored, 1)
		r.MarkAsCopy()
		r.answerAs(intact, intact, intact, restored)
		r.requireComplete(false)
		roletest.RequireElements(t, "awaited peers", r.ListAwaitedPeers(), 5, 6)
		r.waitForQuery()
		r.answerAs(intact, intact, intact, restored, lateState, lateState)
		r.requireComplete(isComplete)
		roletest.RequireEqual(t, "NeedsRecovery", r.NeedsRecovery(), !isComplete)
	}
}

// Each case that completes with fewer than n-q+1+f claims is an assumption of docs/guarantees.md.
func TestFewClaimsSufficeOnlyWithoutASignOfAGroupRestore(t *testing.T) {
	for name, test := range map[string]struct {
		// states starts with that of the member itself. The members beyond it are absent.
		states             []wire.VoterState
		skippedPeers       []int
		isCopy, isComplete bool
	}{
		"copy, f-1 absent":     {[]wire.VoterState{restored, intact, intact, intact, intact, intact}, nil, true, true},
		"copy, f absent":       {[]wire.VoterState{restored, intact, intact, intact, intact}, nil, true, false},
		"copy, f left out":     {[]wire.VoterState{restored, intact, intact, intact, restored}, []int{5, 6}, true, true},
		"copy, liars left out": {[]wire.VoterState{restored, intact, intact, intact, intact, restored, restored}, []int{5, 6}, true, true},
		"damaged, f absent":    {[]wire.VoterState{restored, intact, intact, intact, restored}, nil, false, true},
		"empty, f absent":      {[]wire.VoterState{empty, intact, intact, intact, empty}, nil, false, true},
		"intact, f+1 reports":  {[]wire.VoterState{intact, intact, intact, restored, restored, restored}, nil, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := startQueryAs(t, test.states[0], 1)
			if test.isCopy {
				r.MarkAsCopy()
			}
			for _, peer := range test.skippedPeers {
				r.SkipPeer(peer)
			}
			r.answerAs(test.states[1:]...)
			r.requireComplete(test.isComplete)
		})
	}
}

func TestRestoreWithoutEndsTheWaitForAHeadThatIsNeverSupplied(t *testing.T) {
	for _, isSkipped := range []bool{false, true} {
		r := startQueryAs(t, restored, 1)
		if isSkipped {
			r.SkipPeer(6)
		}
		r.answer(wire.Summary{Height: 2}, 6)
		r.answerAs(restored, restored, restored, restored, restored)
		r.requireComplete(false)
		roletest.RequireEqual(t, "NeedsRecovery", r.NeedsRecovery(), isSkipped)
		if !isSkipped {
			roletest.RequireElements(t, "awaited peers", r.ListAwaitedPeers(), 6)
		}
	}
}
