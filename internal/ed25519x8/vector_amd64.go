//go:build !purego

package ed25519x8

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

//go:generate go run -C _asm . -out ../vector_amd64.s -pkg ed25519x8

const (
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// ifmaVector holds in each lane the sum of ifmaVector[i][lane] * 2^(51i).
// Invariant: each limb is below 2^52, because the multiplier ignores higher bits. So every result is reduced.
type ifmaVector = [limbCount][8]uint64

// avx2Vector holds in each lane the sum of avx2Vector[i][lane] * 2^ceil(25.5i).
// Invariant: a reduced value has even limbs below 2^26, and odd limbs below 2^25 + 2^18.
type avx2Vector = [2 * limbCount][4]uint64

// limbEntry has the limbs of an entry's three elements, each below 2^51, and fills two cache lines.
type limbEntry = [entrySize / 8]uint64

var ifmaBackend = &backend[ifmaVector, limbEntry]{
	name: "avx512ifma", laneCount: 8, one: ifmaVector{{1, 1, 1, 1, 1, 1, 1, 1}},
	multiply: multiplyIFMA, addSubtract: addSubtractIFMA, loadEntries: loadEntriesIFMA, encodeEntry: splitLimbs,
	extractLane: func(element *field.Element, source *ifmaVector, lane int) {
		joinLimbs(element, source[0][lane], source[1][lane], source[2][lane], source[3][lane], source[4][lane])
	},
}

var avx2Backend = &backend[avx2Vector, limbEntry]{
	name: "avx2", laneCount: 4, one: avx2Vector{{1, 1, 1, 1}},
	multiply: multiplyAVX2, addSubtract: addSubtractAVX2, loadEntries: loadEntriesAVX2, encodeEntry: splitLimbs,
	extractLane: func(element *field.Element, source *avx2Vector, lane int) {
		getLimb := func(index int) uint64 { return source[2*index][lane] + source[2*index+1][lane]<<26 }
		joinLimbs(element, getLimb(0), getLimb(1), getLimb(2), getLimb(3), getLimb(4))
	},
}

func listVectorBackends() (backends []Backend) {
	if cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL {
		backends = append(backends, ifmaBackend)
	}
	if cpu.X86.HasAVX2 {
		backends = append(backends, avx2Backend)
	}
	return backends
}

func splitLimbs(source *entry) (limbs limbEntry) {
	for position := range source {
		var encoding [33]byte
		copy(encoding[:], source[position].Bytes())
		for index := range limbCount {
			limbs[position*limbCount+index] = binary.LittleEndian.Uint64(encoding[index*limbBits/8:]) >> (index * limbBits % 8) & limbMask
		}
	}
	return limbs
}

// joinLimbs sets element to the sum of li * 2^(51i).
func joinLimbs(element *field.Element, l0, l1, l2, l3, l4 uint64) {
	for (l0|l1|l2|l3|l4)>>limbBits != 0 {
		l0, l1, l2, l3, l4 = l0&limbMask+19*(l4>>limbBits), l1&limbMask+l0>>limbBits,
			l2&limbMask+l1>>limbBits, l3&limbMask+l2>>limbBits, l4&limbMask+l3>>limbBits
	}
	var encoding [32]byte
	for index, word := range [...]uint64{l0 | l1<<51, l1>>13 | l2<<38, l2>>26 | l3<<25, l3>>39 | l4<<12} {
		binary.LittleEndian.PutUint64(encoding[8*index:], word)
	}
	requireValue(element.SetBytes(encoding[:]))
}

//go:noescape
func multiplyIFMA(product, a, b *ifmaVector)

//go:noescape
func addSubtractIFMA(sum, difference, a, b *ifmaVector)

//go:noescape
func loadEntriesIFMA(entries *[3]ifmaVector, combs *[maxLaneCount][]limbEntry, digits, nextDigits *[maxLaneCount]digit)

//go:noescape
func multiplyAVX2(product, a, b *avx2Vector)

//go:noescape
func addSubtractAVX2(sum, difference, a, b *avx2Vector)

//go:noescape
func loadEntriesAVX2(entries *[3]avx2Vector, combs *[maxLaneCount][]limbEntry, digits, nextDigits *[maxLaneCount]digit)
