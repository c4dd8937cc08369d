// Command _asm generates the vector functions of package ed25519x8.
// It is a module of its own, so that the product does not depend on the generator.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// loadEntriesParameters follows the parameter entries in both loadEntries functions.
const loadEntriesParameters = "combs *[8][][16]uint64, digits, nextDigits *[8]uint16"

func main() {
	ConstraintExpr("!purego")
	generateIFMA()
	generateAVX2()
	Generate()
}

func loadPointer(parameter string) Mem { return Mem{Base: Load(Param(parameter), GP64())} }

// computeEntryAddress returns the address of combs[lane][digits[lane] % 2^15].
func computeEntryAddress(combs, digits Mem, lane int) Mem {
	const sliceSize = 24
	address := GP64()
	MOVWQZX(digits.Offset(2*lane), address)
	ANDQ(U32(1<<15-1), address)
	SHLQ(U8(7), address)
	ADDQ(combs.Offset(sliceSize*lane), address)
	return Mem{Base: address}
}

// prefetchEntry requests both cache lines of an entry.
func prefetchEntry(entry Mem) {
	PREFETCHT0(entry)
	PREFETCHT0(entry.Offset(64))
}
