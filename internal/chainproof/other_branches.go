package chainproof

import (
	"context"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// RemoveOtherBranches returns links without each sender of which one is proven not to lie on the group's chain, or is unproven
// and fewer than q-1 peers have replied without contradicting it. An unproven link otherwise stays, since one honest member
// may have its only copy, and f faulty peers leave q-1 others.
// Each sender's links form a chain in ascending order, and their certificates are verified.
// The usual cost is one query, about the last link of each.
// ends is nil in an open epoch, and otherwise as in SelectProven.
func (p *Prover) RemoveOtherBranches(
	ctx context.Context, epoch *Epoch, links []evidence.Delivery, ends []evidence.Position,
) []evidence.Delivery {
	retained, _ := p.CompareBranches(ctx, epoch, links, ends)
	return retained
}

// CompareBranches is RemoveOtherBranches that also reports whether one of links is proven to lie on another branch.
func (p *Prover) CompareBranches(
	ctx context.Context, epoch *Epoch, links []evidence.Delivery, ends []evidence.Position,
) (retained []evidence.Delivery, isRefuted bool) {
	undecided, isRemoved := map[int][]evidence.Delivery{}, map[int]bool{}
	for _, link := range links {
		if ready := link.Ready; ends == nil || ready.Height <= ends[ready.Sender].Height {
			undecided[ready.Sender] = append(undecided[ready.Sender], link)
		}
	}
	// A branch can be longer than the group's chain, so a binary search finds the last link that the peers can compare.
	for round := 0; len(undecided) > 0; round++ {
		heights := map[int]uint64{}
		result := &findings{digests: map[int]evidence.Digest{}, claimed: map[int]evidence.Digest{}, isUnopposed: map[int]bool{}}
		if ends == nil { // The retired keys of a closed epoch can sign any round.
			result.confirmedSince = math.MaxInt64
		}
		for sender, chain := range undecided {
			probe := chain[selectProbe(round, len(chain))]
			heights[sender], result.claimed[sender] = probe.Ready.Height, probe.Ready.Digest
			result.confirmedSince = min(result.confirmedSince, getConfirmationRound(epoch.Roster, probe))
		}
		if p.runSearches(ctx, epoch, heights, result); !result.isDecided() {
			result.isTracing = true // One peer suffices for a trace.
			p.runSearches(ctx, epoch, heights, result)
		}
		for sender, chain := range undecided {
			index := selectProbe(round, len(chain))
			switch digest, isProven := result.digests[sender]; {
			case isProven && digest == result.claimed[sender]:
				chain = chain[index+1:]
			case !isProven && result.isUnopposed[sender]:
				chain = chain[:index]
			default:
				chain, isRemoved[sender], isRefuted = nil, true, isRefuted || isProven
			}
			if undecided[sender] = chain; len(chain) == 0 {
				delete(undecided, sender)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(links), func(link evidence.Delivery) bool { return isRemoved[link.Ready.Sender] }), isRefuted
}

// getConfirmationRound returns 0 unless link has a confirmation certificate of its own. No vote precedes its round.
func getConfirmationRound(roster *evidence.Roster, link evidence.Delivery) evidence.Time {
	if !roster.IsConfirmed(link) {
		return 0
	}
	return roster.ComputeRound(&link.Certificate.BlockHeader)
}

// isDecided reports whether each claimed sender has a proven digest or is unopposed.
func (f *findings) isDecided() bool {
	for sender := range f.claimed {
		if _, isProven := f.digests[sender]; !isProven && !f.isUnopposed[sender] {
			return false
		}
	}
	return true
}

// selectProbe returns the index of the last of linkCount links in round 0, of the first in round 1, and then of the middle one.
func selectProbe(round, linkCount int) int {
	switch round {
	case 0:
		return linkCount - 1
	case 1:
		return 0
	}
	return linkCount / 2
}
