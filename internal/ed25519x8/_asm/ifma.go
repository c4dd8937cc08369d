package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	limbCount    = 5
	limbBits     = 51
	laneCount    = 8
	registerSize = 64
	vectorSize   = limbCount * registerSize
)

// limbs holds a vector: register i has limb i of each lane.
type limbs [limbCount]VecVirtual

var limbMask, nineteen, fourPLow, fourPHigh Mem

func generateIFMA() {
	limbMask, nineteen = ConstData("limbMask", U64(1<<limbBits-1)), ConstData("nineteen", U64(19))
	// Limb 0 and limbs 1 to 4 of 4p. Both exceed 2^52.
	fourPLow, fourPHigh = ConstData("fourPLow", U64(4*(1<<limbBits-19))), ConstData("fourPHigh", U64(4*(1<<limbBits-1)))
	generateMultiplyIFMA()
	generateAddSubtractIFMA()
	generateLoadEntriesIFMA()
}

func loadLimbs(address Mem) (value limbs) {
	for index := range value {
		value[index] = ZMM()
		VMOVDQU64(address.Offset(index*registerSize), value[index])
	}
	return value
}

func storeLimbs(value limbs, address Mem) {
	for index, limb := range value {
		VMOVDQU64(limb, address.Offset(index*registerSize))
	}
}

// propagateCarries takes any 64-bit limbs to limbs below 2^51 + 19*2^13, in place.
func propagateCarries(value limbs) limbs {
	var carries limbs
	for index, limb := range value {
		carries[index] = ZMM()
		VPSRLQ(U8(limbBits), limb, carries[index])
		VPANDQ_BCST(limbMask, limb, limb)
	}
	VPMADD52LUQ_BCST(nineteen, carries[limbCount-1], value[0])
	for index := 1; index < limbCount; index++ {
		VPADDQ(carries[index-1], value[index], value[index])
	}
	return value
}

// subtractLimbs returns a + 4p - b, whose limbs are positive if those of b are below 2^52.
func subtractLimbs(a, b limbs) (difference limbs) {
	for index := range difference {
		difference[index] = ZMM()
		if index == 0 {
			VPADDQ_BCST(fourPLow, a[index], difference[index])
		} else {
			VPADDQ_BCST(fourPHigh, a[index], difference[index])
		}
		VPSUBQ(b[index], difference[index], difference[index])
	}
	return difference
}

func newZero() VecVirtual {
	zero := ZMM()
	VPXORQ(zero, zero, zero)
	return zero
}

func generateMultiplyIFMA() {
	TEXT("multiplyIFMA", NOSPLIT, "func(product, a, b *[5][8]uint64)")
	a, b := loadLimbs(loadPointer("a")), loadLimbs(loadPointer("b"))
	// The instructions split a product at bit 52, so its high half counts twice in the next column.
	// A column has at most 5 low and 5 doubled high halves, and is below 15 * 2^52.
	var columns [2 * limbCount]VecVirtual
	for column := range columns {
		low, high := newZero(), newZero()
		for i := range limbCount {
			if j := column - i; j >= 0 && j < limbCount {
				VPMADD52LUQ(a[i], b[j], low)
			}
			if j := column - 1 - i; j >= 0 && j < limbCount {
				VPMADD52HUQ(a[i], b[j], high)
			}
		}
		VPADDQ(high, low, low)
		VPADDQ(high, low, low)
		columns[column] = low
	}
	// 2^255 = 19 modulo p. The sums are below 300 * 2^52.
	for index, upper := range columns[limbCount:] {
		VPMULLQ_BCST(nineteen, upper, upper)
		VPADDQ(upper, columns[index], columns[index])
	}
	storeLimbs(propagateCarries(limbs(columns[:limbCount])), loadPointer("product"))
	VZEROUPPER()
	RET()
}

func generateAddSubtractIFMA() {
	TEXT("addSubtractIFMA", NOSPLIT, "func(sum, difference, a, b *[5][8]uint64)")
	a, b := loadLimbs(loadPointer("a")), loadLimbs(loadPointer("b"))
	storeLimbs(propagateCarries(subtractLimbs(a, b)), loadPointer("difference"))
	for index := range a {
		VPADDQ(b[index], a[index], a[index])
	}
	storeLimbs(propagateCarries(a), loadPointer("sum"))
	VZEROUPPER()
	RET()
}

// transposeWords transposes a matrix of 8 by 8 words. Each round writes the even elements of two
// adjacent rows to the first half of the result and the odd ones to the second half. The elements
// are words in round 0, and pairs of words in rounds 1 and 2.
func transposeWords(rows [laneCount]VecVirtual) [laneCount]VecVirtual {
	for round := range 3 {
		var result [laneCount]VecVirtual
		for pair := range laneCount / 2 {
			even, odd := ZMM(), ZMM()
			if round == 0 {
				VPUNPCKLQDQ(rows[2*pair+1], rows[2*pair], even)
				VPUNPCKHQDQ(rows[2*pair+1], rows[2*pair], odd)
			} else {
				VSHUFI64X2(U8(0b10_00_10_00), rows[2*pair+1], rows[2*pair], even)
				VSHUFI64X2(U8(0b11_01_11_01), rows[2*pair+1], rows[2*pair], odd)
			}
			result[pair], result[pair+laneCount/2] = even, odd
		}
		rows = result
	}
	return rows
}

func generateLoadEntriesIFMA() {
	TEXT("loadEntriesIFMA", NOSPLIT, "func(entries *[3][5][8]uint64, "+loadEntriesParameters+")")
	combs, digits, nextDigits := loadPointer("combs"), loadPointer("digits"), loadPointer("nextDigits")
	var firstHalves, secondHalves [laneCount]VecVirtual
	for lane := range laneCount {
		entry := computeEntryAddress(combs, digits, lane)
		firstHalves[lane], secondHalves[lane] = ZMM(), ZMM()
		VMOVDQU64(entry, firstHalves[lane])
		VMOVDQU64(entry.Offset(registerSize), secondHalves[lane])
		prefetchEntry(computeEntryAddress(combs, nextDigits, lane))
	}
	firstHalves, secondHalves = transposeWords(firstHalves), transposeWords(secondHalves)
	words := append(firstHalves[:], secondHalves[:]...)
	sum, difference, product := limbs(words), limbs(words[limbCount:]), limbs(words[2*limbCount:])

	// In a lane whose digit has bit 15 set, negate x: exchange y+x and y-x, and negate dxy.
	digitWords, isNegative, zero, entries := XMM(), K(), newZero(), loadPointer("entries")
	VMOVDQU(digits, digitWords)
	VPMOVW2M(digitWords, isNegative)
	negatedProduct := propagateCarries(subtractLimbs(limbs{zero, zero, zero, zero, zero}, product))
	for index, choices := range [][2]limbs{{sum, difference}, {difference, sum}, {product, negatedProduct}} {
		var selected limbs
		for limb := range selected {
			selected[limb] = ZMM()
			VMOVDQA64(choices[0][limb], selected[limb])
			VMOVDQA64(choices[1][limb], isNegative, selected[limb])
		}
		storeLimbs(selected, entries.Offset(index*vectorSize))
	}
	VZEROUPPER()
	RET()
}
