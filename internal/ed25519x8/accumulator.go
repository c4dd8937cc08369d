package ed25519x8

// combsPerEquation counts the combs of an equation's two terms: the base point's, then the key's.
const combsPerEquation = 2 * combCount

// slot has one comb in each lane, and its digits. Invariant: a comb has each entry that its digits select.
type slot[Entry any] struct {
	digits    [maxStepCount][maxLaneCount]digit
	combs     [maxLaneCount][]Entry
	stepCount int
}

// accumulator holds the point (x/z, y/z) in each lane, with eh = xy/z, and the temporary values of the
// formulas of RFC 8032, section 5.1.4. They are complete: no pair of points is a special case.
type accumulator[Vector, Entry any] struct {
	// The allocator aligns an object of this size to cache lines, after a header of 8 bytes.
	_          [56]byte
	x, y, z, t Vector
	e, f, g, h Vector
	entries    [3]Vector
	unused     Vector
	prefetched Entry

	*backend[Vector, Entry]

	// An equation has 2^splitBits adjacent lanes, which share its combs, in combsPerEquation >> splitBits slots.
	splitBits int
	slots     [combsPerEquation]slot[Entry]
}

// resetSlots prepares for equationCount equations, with as many lanes as possible for each.
func (a *accumulator[Vector, Entry]) resetSlots(equationCount int, anyComb []Entry) {
	for a.splitBits = 0; 2<<a.splitBits <= min(combsPerEquation, a.laneCount/equationCount); {
		a.splitBits++
	}
	// A lane without an equation computes a point that is ignored.
	for lane := equationCount << a.splitBits; lane < a.laneCount; lane++ {
		for index := range a.slots {
			slot := &a.slots[index]
			slot.combs[lane] = anyComb
			for step := range slot.digits {
				slot.digits[step][lane] = 0
			}
		}
	}
}

// setTerm sets term 0 or 1 of an equation to the product of a little-endian scalar below L and the point of table.
func (a *accumulator[Vector, Entry]) setTerm(equation, term int, table *table[Entry], scalar *[32]byte) {
	var digits [combCount * maxStepCount]digit
	table.computeDigits(&digits, scalar)
	for index, comb := range table.combs {
		position := term*combCount + index
		slot, lane := &a.slots[position>>a.splitBits], equation<<a.splitBits+position&(1<<a.splitBits-1)
		slot.combs[lane], slot.stepCount = comb, table.stepCount
		for step, digit := range digits[index*table.stepCount:][:table.stepCount] {
			if slot.digits[step][lane] = digit; a.laneCount == 1 {
				// Go has no prefetch instruction, but the cache misses of these copies overlap.
				a.prefetched = comb[digit%negationBit]
			}
		}
	}
}

// sumSlots sets each lane to the sum of that lane's products.
func (a *accumulator[Vector, Entry]) sumSlots() {
	var zero Vector
	a.x, a.y, a.z, a.e, a.h = zero, a.one, a.one, zero, a.one
	slots := a.slots[:combsPerEquation>>a.splitBits]
	for step := max(slots[0].stepCount, slots[len(slots)-1].stepCount) - 1; step >= 0; step-- {
		for index := range slots {
			if slot := &slots[index]; step < slot.stepCount {
				a.loadEntries(&a.entries, &slot.combs, &slot.digits[step], &slot.digits[max(step-1, 0)])
				a.addEntries()
			}
		}
		if step > 0 {
			a.doublePoints()
		}
	}
}

// extractPoint sets point to the sum of an equation's lanes.
func (a *accumulator[Vector, Entry]) extractPoint(point *projectivePoint, equation int) {
	for part := range 1 << a.splitBits {
		sum, lane := *point, equation<<a.splitBits+part
		a.extractLane(&point.x, &a.x, lane)
		a.extractLane(&point.y, &a.y, lane)
		a.extractLane(&point.z, &a.z, lane)
		if part > 0 {
			point.addPoint(&sum)
		}
	}
}

// addEntries adds a.entries. Because the entries are halved, so are e, f, g and h, which gives the same point.
func (a *accumulator[Vector, Entry]) addEntries() {
	a.addSubtract(&a.y, &a.x, &a.y, &a.x)
	// Only an addition reads t, so it is computed here, from the factors of the previous operation.
	a.multiply(&a.t, &a.e, &a.h)
	a.multiply(&a.y, &a.y, &a.entries[0])
	a.multiply(&a.x, &a.x, &a.entries[1])
	a.multiply(&a.t, &a.t, &a.entries[2])
	a.addSubtract(&a.h, &a.e, &a.y, &a.x)
	a.addSubtract(&a.g, &a.f, &a.z, &a.t)
	a.multiplyFactors()
}

// doublePoints uses e = 2xy, g = y^2 - x^2, h = y^2 + x^2 and f = 2z^2 + x^2 - y^2.
func (a *accumulator[Vector, Entry]) doublePoints() {
	a.addSubtract(&a.f, &a.unused, &a.z, &a.z)
	a.multiply(&a.e, &a.x, &a.y)
	a.multiply(&a.x, &a.x, &a.x)
	a.multiply(&a.z, &a.f, &a.z)
	a.multiply(&a.y, &a.y, &a.y)
	a.addSubtract(&a.e, &a.unused, &a.e, &a.e)
	a.addSubtract(&a.f, &a.unused, &a.z, &a.x)
	a.addSubtract(&a.h, &a.g, &a.y, &a.x)
	a.addSubtract(&a.unused, &a.f, &a.f, &a.y)
	a.multiplyFactors()
}

// multiplyFactors sets the point to (e/g, h/f). Only f may be 4 times a reduced value.
func (a *accumulator[Vector, Entry]) multiplyFactors() {
	a.multiply(&a.y, &a.g, &a.h)
	a.multiply(&a.x, &a.f, &a.e)
	a.multiply(&a.z, &a.f, &a.g)
}
