// Package ed25519x8 verifies Ed25519 signatures by long-lived keys, eight at a time, with the AVX-512 IFMA
// instructions. Each signature has its own lane and its own verdict, and no step is randomized.
//
// It computes [S]B - [k]A from precomputed tables and compares the result with R. All inputs are public,
// so it runs in variable time. journal/signature-checks.md has the measurements and the alternatives.
package ed25519x8

import (
	"bytes"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
)

// Key is a public key. Its first use builds a table of 16 KiB. It is safe for concurrent use.
type Key struct {
	encoding        [32]byte
	getNegatedTable func() *table
}

// NewKey returns the key of encoding, which the caller has checked to be a point of prime order.
func NewKey(encoding [32]byte) *Key {
	return &Key{encoding: encoding, getNegatedTable: sync.OnceValue(func() *table {
		point := requireValue(new(edwards25519.Point).SetBytes(encoding[:]))
		return buildTable(point.Negate(point))
	})}
}

// Check is one signature to verify.
type Check struct {
	Key       *Key
	Message   []byte
	Signature *[64]byte
}

var (
	getBaseTable = sync.OnceValue(func() *table { return buildTable(edwards25519.NewGeneratorPoint()) })
	accumulators = sync.Pool{New: func() any { return new(accumulator) }}
)

// Verify reports for each check whether R and S are canonical and [8]([S]B - [k]A - R) is the identity.
// IsSupported must be true.
func Verify(checks []Check) []bool {
	verdicts, points := make([]bool, len(checks)), make([]projectivePoint, len(checks))
	sums := accumulators.Get().(*accumulator)
	defer accumulators.Put(sums)
	for start := 0; start < len(checks); start += laneCount {
		group := checks[start:min(start+laneCount, len(checks))]
		var terms [2]combTerm
		for lane := range laneCount {
			// A lane without a check, or with a non-canonical S, computes a point that is ignored.
			terms[0].tables[lane], terms[1].tables[lane] = getBaseTable(), getBaseTable()
			if lane < len(group) {
				verdicts[start+lane] = group[lane].setTerms(&terms, lane)
			}
		}
		sums.sumTerms(&terms)
		for lane := range group {
			point := &points[start+lane]
			extractLane(&point.x, &sums.x, lane)
			extractLane(&point.y, &sums.y, lane)
			extractLane(&point.z, &sums.z, lane)
		}
	}
	normalizePoints(points)
	for index := range checks {
		verdicts[index] = verdicts[index] && matchesR(&points[index], checks[index].Signature[:32])
	}
	return verdicts
}

// setTerms sets one lane of terms to [S]B and [k](-A). It reports whether S is canonical.
func (c *Check) setTerms(terms *[2]combTerm, lane int) bool {
	var scalar edwards25519.Scalar
	if _, err := scalar.SetCanonicalBytes(c.Signature[32:]); err != nil {
		return false
	}
	var storage [320]byte
	challenge := sha512.Sum512(append(append(append(storage[:0], c.Signature[:32]...), c.Key.encoding[:]...), c.Message...))
	requireValue(scalar.SetUniformBytes(challenge[:]))
	terms[0].setLane(lane, getBaseTable(), (*[32]byte)(c.Signature[32:]))
	terms[1].setLane(lane, c.Key.getNegatedTable(), (*[32]byte)(scalar.Bytes()))
	return true
}

// matchesR reports whether encodedR is canonical and differs from the normalized point by a point of small order.
func matchesR(point *projectivePoint, encodedR []byte) bool {
	encoding := [32]byte(point.y.Bytes())
	encoding[31] |= byte(point.x.IsNegative() << 7)
	if encoding == [32]byte(encodedR) {
		return true
	}
	// No honest signer gets here. Accepting a small-order component here keeps
	// a faulty signer from forcing the caller's slower check on every verifier.
	r, err := new(edwards25519.Point).SetBytes(encodedR)
	if err != nil || !bytes.Equal(r.Bytes(), encodedR) {
		return false
	}
	r.Subtract(r, requireValue(new(edwards25519.Point).SetBytes(encoding[:])))
	return r.MultByCofactor(r).Equal(edwards25519.NewIdentityPoint()) == 1
}
