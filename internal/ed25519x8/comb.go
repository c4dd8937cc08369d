package ed25519x8

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// combShape holds the parameters of the signed comb method (Hamburg, "Fast and compact elliptic-curve
// cryptography", section 3.3). It writes an odd scalar as the sum of ±2^i, with i = columnCount*row + column.
// A table has the sum of a column for each choice of signs, so a product takes one addition for each column.
type combShape struct {
	// 4 <= rowCount <= 8, and rowCount*columnCount >= 256.
	rowCount, columnCount int
	span                  int
}

const maxColumnCount = 64

func newCombShape(rowCount, combCount int) combShape {
	columnCount := (255 + rowCount) / rowCount
	return combShape{rowCount: rowCount, columnCount: columnCount, span: (columnCount + combCount - 1) / combCount}
}

func (s combShape) getEntryCount() int { return 1 << (s.rowCount - 1) }

// entry has the limbs of (y+x)/2, (y-x)/2 and dxy of a point, and fills two cache lines.
type entry = [16]uint64

// table holds multiples of a point P. Entry e is the sum over all rows
// of ±2^(columnCount*row) P, with + if bit row of e is set.
type table []entry

// digit selects the entry digit % 128 of a table, negated if bit 7 is set.
type digit = byte

func newElement(value uint32) *field.Element {
	return new(field.Element).Mult32(new(field.Element).One(), value)
}

func divideElements(numerator, denominator uint32) *field.Element {
	return new(field.Element).Multiply(newElement(numerator), new(field.Element).Invert(newElement(denominator)))
}

var oneHalf, curveD = divideElements(1, 2), new(field.Element).Negate(divideElements(121665, 121666))

func (s combShape) buildTable(point *edwards25519.Point) (entries table) {
	multiple := new(edwards25519.Point).Set(point)
	entries = make(table, 0, (s.columnCount+s.span-1)/s.span*s.getEntryCount())
	for column := 0; column < s.columnCount; column += s.span {
		entries = append(entries, s.buildComb(multiple)...)
		for range s.span {
			multiple.Double(multiple)
		}
	}
	return entries
}

// buildComb returns the table of point.
func (s combShape) buildComb(point *edwards25519.Point) table {
	// doubledRows[row] is 2 * 2^(columnCount*row) P: the change of a sum when the row's sign becomes +.
	doubledRows := make([]edwards25519.Point, s.rowCount-1)
	sums, multiple := make([]edwards25519.Point, s.getEntryCount()), new(edwards25519.Point).Set(point)
	sums[0].Negate(multiple)
	for row := range doubledRows {
		doubledRows[row].Set(multiple.Double(multiple))
		for range s.columnCount - 1 {
			multiple.Double(multiple)
		}
		sums[0].Subtract(&sums[0], multiple)
	}
	points := make([]projectivePoint, len(sums))
	for index := range sums {
		if index > 0 {
			sums[index].Add(&sums[index&(index-1)], &doubledRows[bits.TrailingZeros(uint(index))])
		}
		x, y, z, _ := sums[index].ExtendedCoordinates()
		points[index] = projectivePoint{*x, *y, *z}
	}
	normalizePoints(points)
	entries := make(table, len(points))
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
	// tables[lane] is the first entry of a table of this shape. Each digit selects an entry of that table.
	tables [4][laneCount]*entry
	digits [maxColumnCount][laneCount]digit
}

// setLane sets one lane to the product of the point of entries and a little-endian scalar below L.
func (t *combTerm) setLane(lane int, entries table, scalar *[32]byte) {
	for comb := 0; comb*t.getEntryCount() < len(entries); comb++ {
		t.tables[comb][lane] = &entries[comb*t.getEntryCount()]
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
		// A table has only the sums whose last row is negative. Each other sum is the negation of its complement.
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

// accumulator holds the point (x/z, y/z) in each lane, with t = xy/z, and the temporary values of the
// formulas of RFC 8032, section 5.1.4. They are complete: no pair of points is a special case.
// Its size is 4,096 bytes, so the allocator aligns it to cache lines.
type accumulator struct {
	x, y, z, t vector
	e, f, g, h vector
	entries    [3]vector
	unused     vector
	_          [256]byte
}

// sumTerms sets each lane to the sum of that lane of terms.
func (a *accumulator) sumTerms(terms *[2]combTerm) {
	one := vector{{1, 1, 1, 1, 1, 1, 1, 1}}
	a.x, a.y, a.z, a.t = vector{}, one, one, vector{}
	for step := max(terms[0].span, terms[1].span) - 1; step >= 0; step-- {
		for index := range terms {
			term := &terms[index]
			for comb, column := 0, step; step < term.span && column < term.columnCount; comb, column = comb+1, column+term.span {
				loadEntries(&a.entries, &term.tables[comb], &term.digits[column], &term.digits[max(column-1, 0)])
				a.addEntries()
			}
		}
		if step > 0 {
			a.doublePoints()
		}
	}
}

// addEntries adds a.entries. Because the entries are halved, so are e, f, g and h, which gives the same point.
func (a *accumulator) addEntries() {
	addSubtract(&a.y, &a.x, &a.y, &a.x)
	multiply(&a.t, &a.t, &a.entries[2])
	multiply(&a.y, &a.y, &a.entries[0])
	multiply(&a.x, &a.x, &a.entries[1])
	addSubtract(&a.g, &a.f, &a.z, &a.t)
	addSubtract(&a.h, &a.e, &a.y, &a.x)
	a.multiplyFactors()
}

// doublePoints uses e = 2xy, g = y^2 - x^2, h = y^2 + x^2 and f = 2z^2 - g.
func (a *accumulator) doublePoints() {
	multiply(&a.e, &a.x, &a.y)
	multiply(&a.x, &a.x, &a.x)
	multiply(&a.y, &a.y, &a.y)
	multiply(&a.z, &a.z, &a.z)
	addSubtract(&a.e, &a.unused, &a.e, &a.e)
	addSubtract(&a.h, &a.g, &a.y, &a.x)
	addSubtract(&a.z, &a.unused, &a.z, &a.z)
	addSubtract(&a.unused, &a.f, &a.z, &a.g)
	a.multiplyFactors()
}

// multiplyFactors sets the point to (e/g, h/f).
func (a *accumulator) multiplyFactors() {
	multiply(&a.y, &a.g, &a.h)
	multiply(&a.x, &a.e, &a.f)
	multiply(&a.t, &a.e, &a.h)
	multiply(&a.z, &a.f, &a.g)
}
