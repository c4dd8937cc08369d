package ed25519x8

import (
	"bytes"
	"testing"

	"filippo.io/edwards25519"
)

// checkProducts compares [s]B - [k]A with the library, in each backend, as the last of equationCount equations.
// The byte slices are little-endian, and are reduced modulo L.
func checkProducts(t *testing.T, shape combShape, equationCount int, secret, s, k []byte) {
	t.Helper()
	reduceScalar := func(encoding []byte) *edwards25519.Scalar {
		var wide [64]byte
		copy(wide[:], encoding)
		return requireValue(edwards25519.NewScalar().SetUniformBytes(wide[:]))
	}
	key := new(edwards25519.Point).ScalarBaseMult(reduceScalar(secret))
	expected := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(reduceScalar(k), new(edwards25519.Point).Negate(key), reduceScalar(s))
	equations, points := make([]equation, equationCount), make([]projectivePoint, equationCount)
	equations[equationCount-1] = equation{s: [32]byte(reduceScalar(s).Bytes()), k: [32]byte(reduceScalar(k).Bytes())}
	for _, backend := range ListBackends() {
		backend.newPointFunction([][32]byte{[32]byte(key.Bytes())}, shape)(points, equations)
		normalizePoints(points)
		actual, affine := &points[equationCount-1], []projectivePoint{newProjectivePoint(expected)}
		if normalizePoints(affine); actual.x.Equal(&affine[0].x) != 1 || !hasEncoding(&actual.x, &actual.y, (*[32]byte)(expected.Bytes())) {
			t.Fatalf("%v, %d rows, %d equations: differs from the library for secret %x, s %x and k %x",
				backend, shape.rowCount, equationCount, secret, s, k)
		}
	}
}

func TestProductsOfBoundaryScalars(t *testing.T) {
	one := requireValue(edwards25519.NewScalar().SetCanonicalBytes((&[32]byte{1})[:]))
	power := edwards25519.NewScalar().Set(one)
	for exponent := range 256 {
		negation, predecessor := edwards25519.NewScalar().Negate(power), edwards25519.NewScalar().Subtract(power, one)
		shape, equationCount := newCombShape(4+exponent%5), 1+exponent%maxLaneCount
		checkProducts(t, shape, equationCount, one.Bytes(), nil, nil)
		// With the key B, the first sum is the identity, and the second adds equal points.
		checkProducts(t, shape, equationCount, one.Bytes(), predecessor.Bytes(), predecessor.Bytes())
		checkProducts(t, shape, equationCount, one.Bytes(), power.Bytes(), negation.Bytes())
		checkProducts(t, shape, equationCount, []byte("secret"), negation.Bytes(), predecessor.Bytes())
		power.Add(power, power)
	}
}

func FuzzProducts(f *testing.F) {
	f.Add(uint8(3), []byte("secret"), bytes.Repeat([]byte{0xff}, 31), bytes.Repeat([]byte{0x80}, 64))
	f.Fuzz(func(t *testing.T, choice uint8, secret, s, k []byte) {
		checkProducts(t, newCombShape(4+int(choice%5)), 1+int(choice%maxLaneCount), secret, s, k)
	})
}
