package evidence_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// All keys are new, so the roster takes the check of random subsets. The torsion of its two invalid keys cancels in their sum.
func TestLargeRosterRefusesKeysWithTorsion(t *testing.T) {
	const memberCount = 130
	drawKey := func(torsion *curve.EdwardsPoint) evidence.PublicKey {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(rand.Uint64()))
		return encodePoint(point.Add(point, torsion))
	}
	for _, torsion := range curve.EIGHT_TORSION {
		terms := evidence.RosterTerms{Epoch: 1, Limits: evidence.ComputeDefaultLimits(memberCount)}
		identity := curve.NewEdwardsPoint().Identity()
		for index := range memberCount {
			name := fmt.Sprint("node-", index)
			terms.Members = append(terms.Members,
				evidence.Member{Name: name, LegalName: name, IdentityKey: drawKey(identity), NodeKey: drawKey(identity)})
		}
		terms.Members[7].NodeKey, terms.Members[90].IdentityKey = drawKey(torsion), drawKey(curve.NewEdwardsPoint().Neg(torsion))
		if _, err := evidence.NewRoster(terms); torsion.IsIdentity() {
			requireSuccess(err)
		} else {
			checkErrorContains(t, err, `member "node-7": node_key`)
		}
	}
}
