package ed25519x8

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
	for step := max(terms[0].stepCount, terms[1].stepCount) - 1; step >= 0; step-- {
		for index := range terms {
			term := &terms[index]
			for comb := 0; comb < combCount && step < term.stepCount; comb++ {
				column := comb*term.stepCount + step
				loadEntries(&a.entries, &term.combs[comb], &term.digits[column], &term.digits[max(column-1, 0)])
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
