package ed25519x8

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

var fieldOrder = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// reduceLane returns the value of a lane modulo p. It checks the bound on the limbs, and extractLane.
func reduceLane(t *testing.T, source *vector, lane int) *big.Int {
	t.Helper()
	value := new(big.Int)
	for index := limbCount - 1; index >= 0; index-- {
		if source[index][lane] >= 1<<52 {
			t.Fatalf("limb %d of lane %d is %#x, expected below 2^52", index, lane, source[index][lane])
		}
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(source[index][lane]))
	}
	value.Mod(value, fieldOrder)
	var element field.Element
	extractLane(&element, source, lane)
	encoding := element.Bytes()
	if slices.Reverse(encoding); new(big.Int).SetBytes(encoding).Cmp(value) != 0 {
		t.Fatalf("extractLane returns %x for lane %d of %x, expected %x", encoding, lane, source, value)
	}
	return value
}

func checkArithmetic(t *testing.T, a, b *vector) {
	t.Helper()
	var product, sum, difference vector
	multiply(&product, a, b)
	addSubtract(&sum, &difference, a, b)
	for lane := range laneCount {
		x, y := reduceLane(t, a, lane), reduceLane(t, b, lane)
		for result, expected := range map[*vector]*big.Int{
			&product: new(big.Int).Mul(x, y), &sum: new(big.Int).Add(x, y), &difference: new(big.Int).Sub(x, y),
		} {
			if actual := reduceLane(t, result, lane); actual.Cmp(expected.Mod(expected, fieldOrder)) != 0 {
				t.Fatalf("lane %d of %x and %x gives %x, expected %x", lane, a, b, actual, expected)
			}
		}
	}
}

func TestArithmeticAtLimbBoundaries(t *testing.T) {
	skipIfUnsupported(t)
	boundaries := []uint64{0, 1, 18, 19, 1 << 26, 1<<51 - 20, 1<<51 - 19, 1<<51 - 1, 1 << 51, 1<<51 + 1, 1<<52 - 38, 1<<52 - 2, 1<<52 - 1}
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 5000 {
		var a, b vector
		// Few choices give long carry chains, and one choice gives the extreme sums.
		choices := make([]uint64, 1+round%4)
		for index := range choices {
			choices[index] = boundaries[random.IntN(len(boundaries))]
		}
		for index := range limbCount {
			for lane := range laneCount {
				a[index][lane], b[index][lane] = choices[random.IntN(len(choices))], choices[random.IntN(len(choices))]
			}
		}
		checkArithmetic(t, &a, &b)
	}
}

func FuzzArithmetic(f *testing.F) {
	skipIfUnsupported(f)
	const maxLimb = uint64(1<<52 - 1)
	f.Add(maxLimb, maxLimb, maxLimb, maxLimb, maxLimb, uint64(1), uint64(2), maxLimb, uint64(0), maxLimb)
	f.Fuzz(func(t *testing.T, a0, a1, a2, a3, a4, b0, b1, b2, b3, b4 uint64) {
		limbs := []uint64{a0, a1, a2, a3, a4, b0, b1, b2, b3, b4}
		var a, b vector
		for index := range limbCount {
			for lane := range laneCount {
				a[index][lane], b[index][lane] = limbs[(lane+index)%10]&maxLimb, limbs[(lane+index+limbCount)%10]&maxLimb
			}
		}
		checkArithmetic(t, &a, &b)
	})
}

// checkProducts compares [s]B + [k]A with the library. The arguments are little-endian, and are reduced modulo L.
func checkProducts(t *testing.T, shape combShape, lane int, secret, s, k []byte) {
	t.Helper()
	reduceScalar := func(encoding []byte) *edwards25519.Scalar {
		var wide [64]byte
		copy(wide[:], encoding)
		return requireValue(edwards25519.NewScalar().SetUniformBytes(wide[:]))
	}
	key := new(edwards25519.Point).ScalarBaseMult(reduceScalar(secret))
	terms := newTerms(shape)
	terms[0].setLane(lane, getBaseTable(), (*[32]byte)(reduceScalar(s).Bytes()))
	terms[1].setLane(lane, shape.buildTable(key), (*[32]byte)(reduceScalar(k).Bytes()))
	sums := new(accumulator)
	sums.sumTerms(&terms)
	var coordinates [4]field.Element
	for index, source := range []*vector{&sums.x, &sums.y, &sums.z, &sums.t} {
		extractLane(&coordinates[index], source, lane)
	}
	actual, err := new(edwards25519.Point).SetExtendedCoordinates(&coordinates[0], &coordinates[1], &coordinates[2], &coordinates[3])
	expected := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(reduceScalar(k), key, reduceScalar(s))
	if err != nil || !bytes.Equal(actual.Bytes(), expected.Bytes()) {
		t.Fatalf("lane %d differs from the library for secret %x, s %x and k %x (error: %v)", lane, secret, s, k, err)
	}
}

func TestProductsOfBoundaryScalars(t *testing.T) {
	skipIfUnsupported(t)
	one := requireValue(edwards25519.NewScalar().SetCanonicalBytes((&[32]byte{1})[:]))
	power := edwards25519.NewScalar().Set(one)
	for exponent := range 256 {
		negation, predecessor := edwards25519.NewScalar().Negate(power), edwards25519.NewScalar().Subtract(power, one)
		shape := newCombShape(4 + exponent%5)
		checkProducts(t, shape, exponent%laneCount, one.Bytes(), nil, nil)
		// With the key B, the first sum is the identity, and the second adds equal points.
		checkProducts(t, shape, exponent%laneCount, one.Bytes(), power.Bytes(), negation.Bytes())
		checkProducts(t, shape, exponent%laneCount, one.Bytes(), predecessor.Bytes(), predecessor.Bytes())
		checkProducts(t, shape, exponent%laneCount, []byte("secret"), negation.Bytes(), predecessor.Bytes())
		power.Add(power, power)
	}
}

func FuzzProducts(f *testing.F) {
	skipIfUnsupported(f)
	f.Add(uint8(3), []byte("secret"), bytes.Repeat([]byte{0xff}, 31), bytes.Repeat([]byte{0x80}, 64))
	f.Fuzz(func(t *testing.T, lane uint8, secret, s, k []byte) {
		checkProducts(t, newCombShape(4+int(lane%5)), int(lane%laneCount), secret, s, k)
	})
}

func TestAccumulatorIsAlignedToCacheLines(t *testing.T) {
	for range 10 {
		if sums := accumulators.New().(*accumulator); uintptr(unsafe.Pointer(sums))%64 != 0 {
			t.Fatalf("accumulator is at %p, expected a multiple of 64", sums)
		}
	}
}
