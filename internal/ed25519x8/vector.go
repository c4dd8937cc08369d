package ed25519x8

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// vector holds one element modulo p = 2^255 - 19 in each lane: the sum of vector[i][lane] * 2^(51i).
// Invariant: each limb is below 2^52, because the multiplier ignores higher bits.
type vector = [limbCount][laneCount]uint64

// splitLimbs returns the limbs of element, each below 2^51.
func splitLimbs(element *field.Element) (limbs [limbCount]uint64) {
	var encoding [33]byte
	copy(encoding[:], element.Bytes())
	for index := range limbs {
		limbs[index] = binary.LittleEndian.Uint64(encoding[index*limbBits/8:]) >> (index * limbBits % 8) & limbMask
	}
	return limbs
}

// extractLane sets element to one lane of source.
func extractLane(element *field.Element, source *vector, lane int) {
	l0, l1, l2, l3, l4 := source[0][lane], source[1][lane], source[2][lane], source[3][lane], source[4][lane]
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

// requireValue returns the result of a call that fails only through a bug in this package or its caller.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// projectivePoint is the point (x/z, y/z). z is not zero.
type projectivePoint struct{ x, y, z field.Element }

// normalizePoints divides x and y of each point by its z, with one inversion for all (Montgomery's method).
func normalizePoints(points []projectivePoint) {
	var product, inverse field.Element
	product.One()
	for index := range points {
		point := &points[index]
		point.x.Multiply(&point.x, &product)
		point.y.Multiply(&point.y, &product)
		product.Multiply(&product, &point.z)
	}
	inverse.Invert(&product)
	for index := len(points) - 1; index >= 0; index-- {
		point := &points[index]
		point.x.Multiply(&point.x, &inverse)
		point.y.Multiply(&point.y, &inverse)
		inverse.Multiply(&inverse, &point.z)
		point.z.One()
	}
}
