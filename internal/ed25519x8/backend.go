package ed25519x8

import (
	"sync"

	"filippo.io/edwards25519/field"
)

const maxLaneCount = 8

// Backend is an implementation of the arithmetic modulo p = 2^255 - 19. All backends give the same verdicts.
type Backend interface {
	// String returns the backend's name.
	String() string
	// newPointFunction returns a function that sets points[i] to [S]B - [k]A of equations[i].
	newPointFunction(keys [][32]byte, keyShape combShape) func(points []projectivePoint, equations []equation)
}

// ListBackends returns the backends that this processor and build support, the fastest first.
func ListBackends() []Backend { return append(listVectorBackends(), portableBackend) }

// backend computes on a Vector, which has one element in each of laneCount lanes, and reads tables of Entry.
//
// A product of multiply is called reduced. addSubtract need not reduce its results, so its b must be reduced.
// Measured in reduced values, a sum is a + 1 and a difference a + 2. multiply takes an a of up to 4 and a b of up to 3.
type backend[Vector, Entry any] struct {
	name      string
	laneCount int
	one       Vector
	// multiply sets product to a * b in each lane. The arguments may alias.
	multiply func(product, a, b *Vector)
	// addSubtract sets sum to a + b and difference to a - b in each lane. The results may alias a and b.
	addSubtract func(sum, difference, a, b *Vector)
	// loadEntries sets each lane of entries to the point that the lane's digit selects
	// from the lane's comb. It may prefetch the points that nextDigits selects.
	loadEntries func(entries *[3]Vector, combs *[maxLaneCount][]Entry, digits, nextDigits *[maxLaneCount]digit)
	// extractLane sets element to one lane of a reduced source.
	extractLane func(element *field.Element, source *Vector, lane int)
	encodeEntry func(*entry) Entry

	accumulators sync.Pool
}

func (b *backend[Vector, Entry]) String() string { return b.name }

func (b *backend[Vector, Entry]) newPointFunction(keys [][32]byte, keyShape combShape) func([]projectivePoint, []equation) {
	deferTable := func(shape combShape, key [32]byte) func() *table[Entry] {
		return sync.OnceValue(func() *table[Entry] { return getNegatedTable(shape, key, b.encodeEntry) })
	}
	getKeyTables := make([]func() *table[Entry], len(keys))
	for index, key := range keys {
		getKeyTables[index] = deferTable(keyShape, key)
	}
	getLargeBaseTable, getSmallBaseTable := deferTable(baseShape, negatedBase), deferTable(keyShape, negatedBase)
	return func(points []projectivePoint, equations []equation) {
		sums, isPooled := b.accumulators.Get().(*accumulator[Vector, Entry])
		if !isPooled {
			sums = &accumulator[Vector, Entry]{backend: b}
		}
		defer b.accumulators.Put(sums)
		for start := 0; start < len(equations); start += b.laneCount {
			group, getBaseTable := equations[start:min(start+b.laneCount, len(equations))], getLargeBaseTable
			if len(group)*combsPerEquation <= b.laneCount {
				// Both terms then share one slot, so they need the same number of steps.
				getBaseTable = getSmallBaseTable
			}
			sums.resetSlots(len(group), getBaseTable().combs[0])
			for index := range group {
				sums.setTerm(index, 0, getBaseTable(), &group[index].s)
				sums.setTerm(index, 1, getKeyTables[group[index].keyIndex](), &group[index].k)
			}
			sums.sumSlots()
			for index := range group {
				sums.extractPoint(&points[start+index], index)
			}
		}
	}
}

// portableBackend has one lane, and uses the library's arithmetic.
var portableBackend = &backend[field.Element, entry]{
	name: "portable", laneCount: 1, one: *newElement(1),
	multiply: func(product, a, b *field.Element) { product.Multiply(a, b) },
	addSubtract: func(sum, difference, a, b *field.Element) {
		var result field.Element
		result.Subtract(a, b)
		sum.Add(a, b)
		*difference = result
	},
	loadEntries: func(entries *entry, combs *[maxLaneCount][]entry, digits, _ *[maxLaneCount]digit) {
		if *entries = combs[0][digits[0]%negationBit]; digits[0] >= negationBit {
			entries[0], entries[1] = entries[1], entries[0]
			entries[2].Negate(&entries[2])
		}
	},
	extractLane: func(element, source *field.Element, _ int) { *element = *source },
	encodeEntry: func(source *entry) entry { return *source },
}
