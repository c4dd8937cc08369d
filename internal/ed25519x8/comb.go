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
	minRowCount, maxRowCount = 4, 11
	maxStepCount             = 256 / combCount / minRowCount
)

func newCombShape(rowCount int) combShape {
	stepCount := (256/combCount + rowCount - 1) / rowCount
	return combShape{rowCount: rowCount, columnCount: combCount * stepCount, stepCount: stepCount}
}

// getEntryCount returns the length of one comb.
func (s combShape) getEntryCount() int { return 1 << (s.rowCount - 1) }

// entry has (y+x)/2, (y-x)/2 and dxy of a point.
type entry = [3]field.Element

// entrySize is the most bytes that a backend uses for an entry.
const entrySize = 128

// table holds multiples of a point P. Entry e of comb c is the sum over all rows
// of ±2^(columnCount*row + stepCount*c) P, with + if bit row of e is set.
type table[Entry any] struct {
	combShape

	combs [combCount][]Entry
}

// digit selects the entry digit % negationBit of a comb, negated if negationBit is set.
type digit = uint16

const negationBit = 1 << 15

func newElement(value uint32) *field.Element {
	return new(field.Element).Mult32(new(field.Element).One(), value)
}

func divideElements(numerator, denominator uint32) *field.Element {
	return new(field.Element).Multiply(newElement(numerator), new(field.Element).Invert(newElement(denominator)))
}

var oneHalf, curveD = divideElements(1, 2), new(field.Element).Negate(divideElements(121665, 121666))

// buildTable returns the table of point.
func buildTable[Entry any](s combShape, point *edwards25519.Point, encodeEntry func(*entry) Entry) *table[Entry] {
	// powers[c][row] is 2^(columnCount*row + stepCount*c) P.
	var powers [combCount][maxRowCount]edwards25519.Point
	powers[0][0].Set(point)
	for index, power := 1, new(edwards25519.Point).Set(point); index < combCount*s.rowCount; index++ {
		for range s.stepCount {
			power.Double(power)
		}
		powers[index%combCount][index/combCount].Set(power)
	}
	result := &table[Entry]{combShape: s}
	for index := range result.combs {
		result.combs[index] = buildComb(powers[index][:s.rowCount], encodeEntry)
	}
	return result
}

// buildComb returns the sums of ±rows[i] in which the last row is negative. It overwrites rows.
func buildComb[Entry any](rows []edwards25519.Point, encodeEntry func(*entry) Entry) []Entry {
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
		points[index] = newProjectivePoint(&sums[index])
	}
	normalizePoints(points)
	entries, elements := make([]Entry, len(points)), new(entry)
	for index := range points {
		x, y := &points[index].x, &points[index].y
		elements[0].Multiply(elements[0].Add(y, x), oneHalf)
		elements[1].Subtract(&elements[0], x)
		elements[2].Multiply(elements[2].Multiply(x, y), curveD)
		entries[index] = encodeEntry(elements)
	}
	return entries
}

// groupOrder is L, in little-endian words.
var groupOrder = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// computeDigits sets digits[column] for a little-endian scalar below L, which multiplies a point of order L.
func (s combShape) computeDigits(digits *[combCount * maxStepCount]digit, scalar *[32]byte) {
	// An even scalar becomes odd by adding L. For an odd scalar s, and n = rowCount*columnCount,
	// bit i+1 of s + 2^n is set if the sign of 2^i is +.
	var words [5]uint64
	carry, evenMask := uint64(0), uint64(scalar[0]&1)-1
	for index, orderWord := range groupOrder {
		words[index], carry = bits.Add64(binary.LittleEndian.Uint64(scalar[8*index:]), orderWord&evenMask, carry)
	}
	words[4] = 1 << (s.rowCount*s.columnCount - 256)
	var storage [maxRowCount]uint64
	rows := storage[:s.rowCount]
	for row := range rows {
		offset := uint((s.rowCount-1-row)*s.columnCount + 1)
		rows[row] = words[offset/64]>>(offset%64) | words[offset/64+1]<<(64-offset%64)
	}
	// signs has the digits of four columns. The multiplication moves bit i of a row to bit 16i.
	const lowBits = 0x0001000100010001
	for column := 0; column < s.columnCount; column += 4 {
		signs := uint64(0)
		for _, row := range rows {
			signs = 2*signs + (row>>(column&63)&15)*(1|1<<15|1<<30|1<<45)&lowBits
		}
		// A comb has only the sums whose last row is negative. Each other sum is the negation of its complement.
		isNegated := signs >> ((s.rowCount - 1) & 63) & lowBits
		signs ^= isNegated * (1<<(s.rowCount&63) - 1 | negationBit)
		*(*[4]digit)(digits[column:]) = [4]digit{digit(signs), digit(signs >> 16), digit(signs >> 32), digit(signs >> 48)}
	}
}
