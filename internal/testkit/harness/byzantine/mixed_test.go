package byzantine

import (
	"slices"
	"testing"
)

const referenceFaultBound = 20

func TestMixesCoverEveryBehaviorAndEveryFirstRelayWith61Members(t *testing.T) {
	var assigned, firstRelays []string
	for _, order := range [][]string{mixedOrder, mixedRelaysOrder} {
		unrotated := assignBehaviors(order, referenceFaultBound, 1)
		if unrotated[0] != order[0] {
			t.Errorf("position 0 has %q with seed 1, expected %q", unrotated[0], order[0])
		}
		for seed := range uint64(len(relayBehaviors)) {
			rotated := assignBehaviors(order, referenceFaultBound, seed)
			if !slices.Equal(slices.Sorted(slices.Values(rotated)), slices.Sorted(slices.Values(unrotated))) {
				t.Errorf("seed %d assigns %v, expected a permutation of %v", seed, rotated, unrotated)
			}
			assigned, firstRelays = append(assigned, rotated...), append(firstRelays, rotated[0])
		}
	}
	for _, name := range mixedOrder {
		if !slices.Contains(assigned, name) {
			t.Errorf("no mix assigns %q", name)
		}
	}
	for _, name := range relayBehaviors {
		if !slices.Contains(firstRelays, name) {
			t.Errorf("no seed assigns %q to position 0", name)
		}
	}
}
