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
	"unsafe"

	"filippo.io/edwards25519"
)

// keyTablesSize bounds the tables of up to 2,048 keys: 32 KiB each for 128 keys, and 4 KiB each for 1,024.
const keyTablesSize = 4 << 20

// Verifier verifies signatures by a fixed list of keys. It is safe for concurrent use.
type Verifier struct {
	keys  [][32]byte
	shape combShape
	// negatedTables[i] returns the table of -keys[i], which its first call finds or builds.
	negatedTables []func() *table
}

// NewVerifier returns a verifier for keys, each of which the caller has checked to be a point of prime order.
func NewVerifier(keys [][32]byte) *Verifier {
	shape := newCombShape(maxRowCount)
	for shape.rowCount > minRowCount && len(keys)*combCount*shape.getEntryCount()*int(unsafe.Sizeof(entry{})) > keyTablesSize {
		shape = newCombShape(shape.rowCount - 1)
	}
	verifier := &Verifier{keys: keys, shape: shape}
	for index := range keys {
		verifier.negatedTables = append(verifier.negatedTables, sync.OnceValue(func() *table { return shape.getNegatedTable(keys[index]) }))
	}
	return verifier
}

// Check is one signature to verify.
type Check struct {
	KeyIndex  int
	Message   []byte
	Signature *[64]byte
}

var (
	baseShape    = newCombShape(maxRowCount)
	getBaseTable = sync.OnceValue(func() *table { return baseShape.buildTable(edwards25519.NewGeneratorPoint()) })
	accumulators = sync.Pool{New: func() any { return new(accumulator) }}
)

// newTerms returns the terms of the base point and of a key, with an arbitrary product in each lane.
func newTerms(keyShape combShape) [2]combTerm {
	terms, base := [2]combTerm{{combShape: baseShape}, {combShape: keyShape}}, &getBaseTable()[0][0]
	for lane := range laneCount {
		for comb := range combCount {
			terms[0].combs[comb][lane], terms[1].combs[comb][lane] = base, base
		}
	}
	return terms
}

// Verify reports for each check whether R and S are canonical and [8]([S]B - [k]A - R) is the identity.
// IsSupported must be true.
func (v *Verifier) Verify(checks []Check) []bool {
	verdicts, points := make([]bool, len(checks)), make([]projectivePoint, len(checks))
	terms, sums := newTerms(v.shape), accumulators.Get().(*accumulator)
	defer accumulators.Put(sums)
	for start := 0; start < len(checks); start += laneCount {
		// A lane without a check, or with a non-canonical S, computes a point that is ignored.
		group := checks[start:min(start+laneCount, len(checks))]
		for lane := range group {
			verdicts[start+lane] = v.setTerms(&terms, lane, &group[lane])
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
func (v *Verifier) setTerms(terms *[2]combTerm, lane int, check *Check) bool {
	var scalar edwards25519.Scalar
	if _, err := scalar.SetCanonicalBytes(check.Signature[32:]); err != nil {
		return false
	}
	var storage [320]byte
	challenge := sha512.Sum512(append(append(append(storage[:0], check.Signature[:32]...), v.keys[check.KeyIndex][:]...), check.Message...))
	requireValue(scalar.SetUniformBytes(challenge[:]))
	terms[0].setLane(lane, getBaseTable(), (*[32]byte)(check.Signature[32:]))
	terms[1].setLane(lane, v.negatedTables[check.KeyIndex](), (*[32]byte)(scalar.Bytes()))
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
