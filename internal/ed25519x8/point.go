package ed25519x8

import (
	"encoding/hex"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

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
	if len(points) == 0 {
		return
	}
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

func newProjectivePoint(point *edwards25519.Point) projectivePoint {
	x, y, z, _ := point.ExtendedCoordinates()
	return projectivePoint{*x, *y, *z}
}

// addPoint adds q to p, with the complete formula of RFC 8032, section 5.2.4, for a curve with -x^2 in place of x^2.
func (p *projectivePoint) addPoint(q *projectivePoint) {
	var a, c, d, e, f, g, h field.Element
	a.Multiply(&p.z, &q.z)
	c.Multiply(&p.x, &q.x)
	d.Multiply(&p.y, &q.y)
	e.Multiply(e.Multiply(&c, &d), curveD)
	f.Subtract(g.Square(&a), &e)
	g.Add(&g, &e)
	h.Multiply(h.Add(&p.x, &p.y), e.Add(&q.x, &q.y))
	d.Add(&d, &c)
	p.x.Multiply(h.Subtract(&h, &d), e.Multiply(&a, &f))
	p.y.Multiply(&d, e.Multiply(&a, &g))
	p.z.Multiply(&f, &g)
}

// hasEncoding reports whether encoding is the canonical encoding of the point (x, y).
func hasEncoding(x, y *field.Element, encoding *[32]byte) bool {
	actual := [32]byte(y.Bytes())
	actual[31] |= byte(x.IsNegative() << 7)
	return actual == *encoding
}

var (
	// order8Point generates the points of small order.
	order8Point = newProjectivePoint(requireValue(new(edwards25519.Point).SetBytes(
		requireValue(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")))))
	// sqrtMinusOne is the x of a point of order 4.
	sqrtMinusOne, _ = new(field.Element).SqrtRatio(new(field.Element).Negate(newElement(1)), newElement(1))
)

// hasEncodingInCoset reports whether encoding is the canonical encoding of the normalized p plus a point whose order divides 4.
func (p *projectivePoint) hasEncodingInCoset(encoding *[32]byte) bool {
	x, y := p.x, p.y
	for range 4 {
		if hasEncoding(&x, &y, encoding) {
			return true
		}
		// (x, y) + (i, 0) = (iy, ix) for i = sqrtMinusOne.
		x.Multiply(&x, sqrtMinusOne)
		y.Multiply(&y, sqrtMinusOne)
		x, y = y, x
	}
	return false
}
