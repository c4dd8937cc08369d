package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// An AVX2 vector has each limb of 51 bits as two halves of 26 and 25 bits, because the multiplier takes 32 bits.
const (
	halfCount     = 2 * limbCount
	avx2LaneCount = 4
	avx2Size      = 32
)

// halfMasks has the masks of 26 and 25 bits, twoPHalves half 0 and the other odd and even halves of 2p,
// and twoPLimbs limb 0 and limbs 1 to 4 of 2p.
var halfMasks, twoPHalves, twoPLimbs Mem

func getHalfBits(index int) U8 { return U8(26 - index%2) }

// declareWords declares a constant array.
func declareWords(name string, words ...uint64) Mem {
	address := GLOBL(name, RODATA|NOPTR)
	for index, word := range words {
		DATA(8*index, U64(word))
	}
	return address
}

// broadcastWord returns a register with words[index] in each lane.
func broadcastWord(words Mem, index int) VecVirtual {
	register := YMM()
	VPBROADCASTQ(words.Offset(8*index), register)
	return register
}

func generateAVX2() {
	halfMasks = declareWords("halfMasks", 1<<26-1, 1<<25-1)
	twoPHalves = declareWords("twoPHalves", 2*(1<<26-19), 2*(1<<25-1), 2*(1<<26-1))
	twoPLimbs = declareWords("twoPLimbs", 2*(1<<limbBits-19), 2*(1<<limbBits-1))
	generateMultiplyAVX2()
	generateAddSubtractAVX2()
	generateLoadEntriesAVX2()
}

func generateMultiplyAVX2() {
	TEXT("multiplyAVX2", NOSPLIT, "func(product, a, b *[10][4]uint64)")
	a, b, scaledB := loadPointer("a"), loadPointer("b"), Mem{Base: GP64()}
	// 2^255 = 19 modulo p. scaledB is an aligned array of 19 times each half of b, which must be below 2^32.
	LEAQ(AllocLocal((halfCount+1)*avx2Size).Offset(avx2Size-1), scaledB.Base)
	ANDQ(I8(-avx2Size), scaledB.Base)
	factor := broadcastWord(nineteen, 0)
	for j := 1; j < halfCount; j++ {
		scaled := YMM()
		VPMULUDQ(b.Offset(j*avx2Size), factor, scaled)
		VMOVDQU(scaled, scaledB.Offset(j*avx2Size))
	}
	// Column 0 is the largest. With the bounds of avx2Vector it is below 125 * 4 * 3 * 2^52 < 2^63.
	var columns [halfCount]VecVirtual
	for i := range halfCount {
		// Half i has the weight 2^ceil(25.5i), so a product of two odd halves counts twice.
		factors := [2]VecVirtual{YMM(), YMM()}
		VMOVDQU(a.Offset(i*avx2Size), factors[0])
		if i%2 == 1 {
			VPADDQ(factors[0], factors[0], factors[1])
		}
		for j := range halfCount {
			source, product, column := b, YMM(), &columns[(i+j)%halfCount]
			if i+j >= halfCount {
				source = scaledB
			}
			VPMULUDQ(source.Offset(j*avx2Size), factors[i&j&1], product)
			if i == 0 {
				*column = product
			} else {
				VPADDQ(product, *column, *column)
			}
		}
	}
	// Two interleaved carry chains leave only halves 1 and 5 above their width, by less than 2^18.
	masks := [2]VecVirtual{broadcastWord(halfMasks, 0), broadcastWord(halfMasks, 1)}
	for _, index := range []int{0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0} {
		carry, next := YMM(), columns[(index+1)%halfCount]
		VPSRLQ(getHalfBits(index), columns[index], carry)
		VPAND(masks[index%2], columns[index], columns[index])
		VPADDQ(carry, next, next)
		if index == halfCount-1 {
			// This carry exceeds 32 bits, so shifts multiply it: 19 = 1 + 2 + 16.
			for _, shift := range []U8{1, 3} {
				VPSLLQ(shift, carry, carry)
				VPADDQ(carry, next, next)
			}
		}
	}
	product := loadPointer("product")
	for index, column := range columns {
		VMOVDQU(column, product.Offset(index*avx2Size))
	}
	VZEROUPPER()
	RET()
}

func generateAddSubtractAVX2() {
	TEXT("addSubtractAVX2", NOSPLIT, "func(sum, difference, a, b *[10][4]uint64)")
	sum, difference, a, b := loadPointer("sum"), loadPointer("difference"), loadPointer("a"), loadPointer("b")
	twoP := [3]VecVirtual{broadcastWord(twoPHalves, 0), broadcastWord(twoPHalves, 1), broadcastWord(twoPHalves, 2)}
	for index := range halfCount {
		x, y, offset := YMM(), YMM(), index*avx2Size
		VMOVDQU(a.Offset(offset), x)
		VPADDQ(twoP[min(index, 2-index%2)], x, y)
		VPADDQ(b.Offset(offset), x, x)
		VPSUBQ(b.Offset(offset), y, y)
		VMOVDQU(x, sum.Offset(offset))
		VMOVDQU(y, difference.Offset(offset))
	}
	VZEROUPPER()
	RET()
}

// gatherWords returns the words at index and index + 1 of each lane's entry.
func gatherWords(entries [avx2LaneCount]Mem, index int) [2]VecVirtual {
	rows, words := [2]VecVirtual{YMM(), YMM()}, [2]VecVirtual{YMM(), YMM()}
	for lane, row := range rows {
		VBROADCASTI128(entries[lane].Offset(8*index), row)
		VINSERTI128(U8(1), entries[lane+2].Offset(8*index), row, row)
	}
	VPUNPCKLQDQ(rows[1], rows[0], words[0])
	VPUNPCKHQDQ(rows[1], rows[0], words[1])
	return words
}

func generateLoadEntriesAVX2() {
	TEXT("loadEntriesAVX2", NOSPLIT, "func(entries *[3][10][4]uint64, "+loadEntriesParameters+")")
	combs, digits, nextDigits, results := loadPointer("combs"), loadPointer("digits"), loadPointer("nextDigits"), loadPointer("entries")
	var entries [avx2LaneCount]Mem
	for lane := range entries {
		entries[lane] = computeEntryAddress(combs, digits, lane)
		prefetchEntry(computeEntryAddress(combs, nextDigits, lane))
	}
	// In a lane whose digit has bit 15 set, negate x: exchange y+x and y-x, and negate dxy.
	isNegative, mask := YMM(), broadcastWord(halfMasks, 0)
	VPMOVSXWQ(digits, isNegative)
	for firstLimb := 0; firstLimb < limbCount; firstLimb += 2 {
		sum, difference := gatherWords(entries, firstLimb), gatherWords(entries, limbCount+firstLimb)
		product := gatherWords(entries, 2*limbCount+firstLimb)
		for word := range min(2, limbCount-firstLimb) {
			limb := firstLimb + word
			negatedProduct := broadcastWord(twoPLimbs, min(limb, 1))
			VPSUBQ(product[word], negatedProduct, negatedProduct)
			for index, choices := range [][2]VecVirtual{
				{sum[word], difference[word]}, {difference[word], sum[word]}, {product[word], negatedProduct},
			} {
				low, high, offset := YMM(), YMM(), (index*halfCount+2*limb)*avx2Size
				VBLENDVPD(isNegative, choices[1], choices[0], low)
				VPSRLQ(getHalfBits(0), low, high)
				VPAND(mask, low, low)
				VMOVDQU(low, results.Offset(offset))
				VMOVDQU(high, results.Offset(offset+avx2Size))
			}
		}
	}
	VZEROUPPER()
	RET()
}
