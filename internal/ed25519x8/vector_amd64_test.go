//go:build !purego

package ed25519x8

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"filippo.io/edwards25519/field"
)

var fieldOrder = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// vectorWords is either type of vector. Limb i of a lane is at i*laneCount + lane.
type vectorWords [40]uint64

// vectorLayout compares a backend's arithmetic with math/big.
type vectorLayout[Vector any] struct {
	*backend[Vector, limbEntry]

	// reducedBounds has the exclusive bound of the even and of the odd limbs of a reduced value.
	reducedBounds [2]uint64
	// maxMultiples has the bounds of multiply's a and b, as multiples of reducedBounds.
	maxMultiples [2]uint64
}

var (
	ifmaLayout = vectorLayout[ifmaVector]{ifmaBackend, [2]uint64{1 << 52, 1 << 52}, [2]uint64{1, 1}}
	avx2Layout = vectorLayout[avx2Vector]{avx2Backend, [2]uint64{1 << 26, 1<<25 + 1<<18}, [2]uint64{4, 3}}
)

func (l vectorLayout[Vector]) asVector(words *vectorWords) *Vector {
	return (*Vector)(unsafe.Pointer(words))
}

// reduceLane returns the value of a lane modulo p. It checks that the limbs are below multiple times their bound.
func (l vectorLayout[Vector]) reduceLane(t *testing.T, source *vectorWords, lane int, multiple uint64) *big.Int {
	t.Helper()
	value, count := new(big.Int), len(source)/l.laneCount
	for index := range count {
		limb := source[index*l.laneCount+lane]
		if bound := multiple * l.reducedBounds[index%2]; limb >= bound {
			t.Fatalf("%v: limb %d of lane %d is %#x, expected below %#x", l, index, lane, limb, bound)
		}
		value.Add(value, new(big.Int).Lsh(new(big.Int).SetUint64(limb), uint((255*index+count-1)/count)))
	}
	return value.Mod(value, fieldOrder)
}

// checkArithmetic takes each limb from getLimb, which gets its exclusive bound.
func (l vectorLayout[Vector]) checkArithmetic(t *testing.T, getLimb func(bound uint64) uint64) {
	t.Helper()
	if !slices.Contains(ListBackends(), Backend(l.backend)) {
		return
	}
	newWords := func(multiple uint64) (words vectorWords) {
		for index := range words {
			words[index] = getLimb(multiple * l.reducedBounds[index/l.laneCount%2])
		}
		return words
	}
	a, b, c, d := newWords(l.maxMultiples[0]), newWords(l.maxMultiples[1]), newWords(1), newWords(1)
	var product, sum, difference vectorWords
	l.multiply(l.asVector(&product), l.asVector(&a), l.asVector(&b))
	l.addSubtract(l.asVector(&sum), l.asVector(&difference), l.asVector(&c), l.asVector(&d))
	for lane := range l.laneCount {
		getValue := func(words *vectorWords, multiple uint64) *big.Int {
			return l.reduceLane(t, words, lane, min(multiple, l.maxMultiples[0]))
		}
		var element field.Element
		l.extractLane(&element, l.asVector(&c), lane)
		encoding := element.Bytes()
		slices.Reverse(encoding)
		for operation, values := range map[string][2]*big.Int{
			"product":     {getValue(&product, 1), new(big.Int).Mul(getValue(&a, 4), getValue(&b, 3))},
			"sum":         {getValue(&sum, 2), new(big.Int).Add(getValue(&c, 1), getValue(&d, 1))},
			"difference":  {getValue(&difference, 3), new(big.Int).Sub(getValue(&c, 1), getValue(&d, 1))},
			"extractLane": {new(big.Int).SetBytes(encoding), getValue(&c, 1)},
		} {
			if actual, expected := values[0], values[1].Mod(values[1], fieldOrder); actual.Cmp(expected) != 0 {
				t.Fatalf("%v: %s in lane %d of %x, %x, %x and %x is %x, expected %x", l, operation, lane, a, b, c, d, actual, expected)
			}
		}
	}
}

func TestArithmeticAtLimbBoundaries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 3000 {
		// Few choices give long carry chains, and one choice gives the extreme sums.
		choices := random.Perm(17)[:1+round%4]
		getLimb := func(bound uint64) uint64 {
			boundaries := [...]uint64{
				0, 1, 18, 19, 1<<25 - 1, 1 << 25, 1<<26 - 19, 1<<26 - 1, 1 << 26, 1<<51 - 20, 1<<51 - 19, 1<<51 - 1, 1 << 51, 1<<51 + 1,
				bound - 38, bound - 2, bound - 1,
			}
			return min(boundaries[choices[random.IntN(len(choices))]], bound-1)
		}
		ifmaLayout.checkArithmetic(t, getLimb)
		avx2Layout.checkArithmetic(t, getLimb)
	}
}

func FuzzArithmetic(f *testing.F) {
	f.Add(uint64(0), uint64(1), uint64(2), uint64(0), uint64(1<<51), uint64(18), uint64(1<<26))
	f.Fuzz(func(t *testing.T, v0, v1, v2, v3, v4, v5, v6 uint64) {
		values, count := []uint64{v0, v1, v2, v3, v4, v5, v6}, 0
		getLimb := func(bound uint64) uint64 {
			count++
			return bound - 1 - values[count%len(values)]%bound
		}
		ifmaLayout.checkArithmetic(t, getLimb)
		avx2Layout.checkArithmetic(t, getLimb)
	})
}

var escapedAccumulator *accumulator[ifmaVector, limbEntry]

func TestAccumulatorIsAlignedToCacheLines(t *testing.T) {
	for range 10 {
		if escapedAccumulator = new(accumulator[ifmaVector, limbEntry]); uintptr(unsafe.Pointer(&escapedAccumulator.x))%64 != 0 {
			t.Fatalf("x is at %p, expected a multiple of 64", &escapedAccumulator.x)
		}
	}
}
