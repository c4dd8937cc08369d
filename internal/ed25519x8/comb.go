package ed25519x8

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// combShape holds the parameters of the signed comb method (Hamburg, "Fast and compact elliptic-curve
// cryptography", section 3.3). It writes an odd scalar as the sum of ±2^i, with i = columnCount*row + column.
// A comb has the sum of a column for each choice of signs, and serves stepCount adjacent columns.
// So a product takes columnCount additions and stepCount - 1 doublings.
type combShape struct {
	// minRowCount <= rowCount <= maxRowCount, columnCount = combCount*stepCount, and rowCount*columnCount >= 256.
	rowCount, columnCount, stepCount int
}

const (
	combCount                = 2
	minRowCount, maxRowCount = 4, 8
	maxColumnCount           = 256 / minRowCount
)

func newCombShape(rowCount int) combShape {
	stepCount := (256/combCount + rowCount - 1) / rowCount
	return combShape{rowCount: rowCount, columnCount: combCount * stepCount, stepCount: stepCount}
}

// getEntryCount returns the length of one comb.
func (s combShape) getEntryCount() int { return 1 << (s.rowCount - 1) }

// entry has the limbs of (y+x)/2, (y-x)/2 and dxy of a point, and fills two cache lines.
type entry = [16]uint64

// table holds multiples of a point P. Entry e of comb c is the sum over all rows
// of ±2^(columnCount*row + stepCount*c) P, with + if bit row of e is set.
type table [combCount][]entry

// digit selects the entry digit % 128 of a comb, negated if bit 7 is set.
type digit = byte

func newElement(value uint32) *field.Element {
	return new(field.Element).Mult32(new(field.Element).One(), value)
}

func divideElements(numerator, denominator uint32) *field.Element {
	return new(field.Element).Multiply(newElement(numerator), new(field.Element).Invert(newElement(denominator)))
}

var oneHalf, curveD = divideElements(1, 2), new(field.Element).Negate(divideElements(121665, 121666))

// buildTable returns the table of point.
func (s combShape) buildTable(point *edwards25519.Point) *table {
	// powers[c][row] is 2^(columnCount*row + stepCount*c) P.
	var powers [combCount][maxRowCount]edwards25519.Point
	powers[0][0].Set(point)
	for index, power := 1, new(edwards25519.Point).Set(point); index < combCount*s.rowCount; index++ {
		for range s.stepCount {
			power.Double(power)
		}
		powers[index%combCount][index/combCount].Set(power)
	}
	var combs table
	for index := range combs {
		combs[index] = buildComb(powers[index][:s.rowCount])
	}
	return &combs
}

// buildComb returns the sums of ±rows[i] in which the last row is negative. It overwrites rows.
func buildComb(rows []edwards25519.Point) []entry {
	sums := make([]edwards25519.Point, 1<<(len(rows)-1))
	sums[0].Set(edwards25519.NewIdentityPoint())
	for index := range rows {
		sums[0].Subtract(&sums[0], &rows[index])
		// A sum grows by twice a row when that row's sign becomes +.
		rows[index].Double(&rows[index])
	}
	points := make([]projectivePoint, len(sums))
	for index := range sums {
		if index > 0 {
			sums[index].Add(&sums[index&(index-1)], &rows[bits.TrailingZeros(uint(index))])
		}
		x, y, z, _ := sums[index].ExtendedCoordinates()
		points[index] = projectivePoint{*x, *y, *z}
	}
	normalizePoints(points)
	entries := make([]entry, len(points))
	for index := range points {
		var elements [3]field.Element
		x, y := &points[index].x, &points[index].y
		elements[0].Multiply(elements[0].Add(y, x), oneHalf)
		elements[1].Subtract(&elements[0], x)
		elements[2].Multiply(elements[2].Multiply(x, y), curveD)
		for position := range elements {
			*(*[limbCount]uint64)(entries[index][position*limbCount:]) = splitLimbs(&elements[position])
		}
	}
	return entries
}

// groupOrder is L, in little-endian words.
var groupOrder = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// combTerm is a product of a scalar and a point of order L in each lane.
type combTerm struct {
	combShape
	// combs[c][lane] is the first entry of a comb. Invariant: that comb has each entry that the lane's digits select.
	combs  [combCount][laneCount]*entry
	digits [maxColumnCount][laneCount]digit
}

// setLane sets one lane to the product of a little-endian scalar below L and the point of combs, which have t's shape.
func (t *combTerm) setLane(lane int, combs *table, scalar *[32]byte) {
	for index, comb := range combs {
		t.combs[index][lane] = &comb[0]
	}
	// An even scalar becomes odd by adding L. For an odd scalar s, and n = rowCount*columnCount,
	// bit i+1 of s + 2^n is set if the sign of 2^i is +.
	var words [5]uint64
	carry, evenMask := uint64(0), uint64(scalar[0]&1)-1
	for index, orderWord := range groupOrder {
		words[index], carry = bits.Add64(binary.LittleEndian.Uint64(scalar[8*index:]), orderWord&evenMask, carry)
	}
	words[4] = 1 << (t.rowCount*t.columnCount - 256)
	// Byte c of columns[b] collects the signs of column 8b + c, with one bit for each row.
	var storage [maxColumnCount / 8]uint64
	columns := storage[:(t.columnCount+7)/8]
	for row := range uint(t.rowCount) {
		offset := row*uint(t.columnCount) + 1
		word := words[offset/64]>>(offset%64) | words[offset/64+1]<<(64-offset%64)
		for block := range columns {
			columns[block] |= spreadBits[byte(word)] << (row & 7)
			word >>= 8
		}
	}
	for block, signs := range columns {
		// A comb has only the sums whose last row is negative. Each other sum is the negation of its complement.
		isNegated := signs >> (t.rowCount - 1) & 0x0101010101010101
		signs = (signs ^ isNegated*(1<<t.rowCount-1)) | isNegated<<7
		for column := range 8 {
			t.digits[8*block+column][lane] = digit(signs)
			signs >>= 8
		}
	}
}

// spreadBits[value] has bit i of value at bit 8i.
var spreadBits = func() (words [256]uint64) {
	for value := 1; value < len(words); value++ {
		words[value] = words[value>>1]<<8 | uint64(value&1)
	}
	return words
}()
