// Package ed25519x8 verifies Ed25519 signatures by long-lived keys: eight at a time with AVX-512 IFMA, four with AVX2,
// and one on other processors. Each signature has its own verdict, and no step is randomized.
//
// It computes [S]B - [k]A from precomputed tables and compares the result with R. All inputs are public,
// so it runs in variable time. journal/signature-checks.md has the measurements and the alternatives.
package ed25519x8

import (
	"crypto/sha512"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// keyTablesSize bounds the tables of up to 2,048 keys: 32 KiB each for 128 keys, and 4 KiB each for 1,024.
const keyTablesSize, maxKeyRowCount = 4 << 20, 8

var (
	// baseShape gives the base point, which every check reads, a table of 256 KiB.
	baseShape   = newCombShape(maxRowCount)
	negatedBase = [32]byte(new(edwards25519.Point).Negate(edwards25519.NewGeneratorPoint()).Bytes())
)

// Verifier verifies signatures by a fixed list of keys. It is safe for concurrent use.
type Verifier struct {
	keys          [][32]byte
	computePoints func([]projectivePoint, []equation)
}

// NewVerifier returns a verifier for keys, each of which the caller has checked to be a point of prime order.
// It finds or builds the table of a key on that key's first use.
func NewVerifier(backend Backend, keys [][32]byte) *Verifier {
	return &Verifier{keys: keys, computePoints: backend.newPointFunction(keys, selectKeyShape(len(keys)))}
}

func selectKeyShape(keyCount int) combShape {
	shape := newCombShape(maxKeyRowCount)
	for shape.rowCount > minRowCount && keyCount*combCount*shape.getEntryCount()*entrySize > keyTablesSize {
		shape = newCombShape(shape.rowCount - 1)
	}
	return shape
}

// Check is one signature to verify.
type Check struct {
	KeyIndex  int
	Message   []byte
	Signature *[64]byte
}

func (c *Check) getEncodedR() *[32]byte { return (*[32]byte)(c.Signature[:32]) }

// equation holds the little-endian scalars S and k of a check. Both are below L.
type equation struct {
	keyIndex int
	s, k     [32]byte
}

// Verify reports for each check whether R and S are canonical and [8]([S]B - [k]A - R) is the identity.
func (v *Verifier) Verify(checks []Check) []bool {
	verdicts, equations, points := make([]bool, len(checks)), make([]equation, len(checks)), make([]projectivePoint, len(checks))
	for index := range checks {
		verdicts[index] = v.setEquation(&equations[index], &checks[index])
	}
	v.computePoints(points, equations)
	normalizePoints(points)
	// R is valid if it encodes the point plus one of the 8 points of small order. An honest signer's R is the first
	// candidate. The last four need a second inversion, which all checks share, and none needs a square root.
	var remainingIndexes []int
	remainingPoints := points[:0]
	for index := range checks {
		if point := &points[index]; verdicts[index] && !point.hasEncodingInCoset(checks[index].getEncodedR()) {
			point.addPoint(&order8Point)
			remainingIndexes, remainingPoints = append(remainingIndexes, index), append(remainingPoints, *point)
		}
	}
	normalizePoints(remainingPoints)
	for position, index := range remainingIndexes {
		verdicts[index] = remainingPoints[position].hasEncodingInCoset(checks[index].getEncodedR())
	}
	return verdicts
}

// setEquation reports whether the S of check is canonical. If it is not, the scalars of result stay zero.
func (v *Verifier) setEquation(result *equation, check *Check) bool {
	result.keyIndex = check.KeyIndex
	if !scalar.ScMinimalVartime(check.Signature[32:]) {
		return false
	}
	var storage [320]byte
	challenge := sha512.Sum512(append(append(append(storage[:0], check.Signature[:32]...), v.keys[check.KeyIndex][:]...), check.Message...))
	result.s = [32]byte(check.Signature[32:])
	var k scalar.Scalar
	return requireValue(k.SetBytesModOrderWide(challenge[:])).ToBytes(result.k[:]) == nil
}
