package sig

import (
	"unsafe"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// The curve arithmetic here is what package edwards25519 keeps private: adding a precomputed point.
// It takes variable time, and sees only public values.

// point is a curve point in extended coordinates: (x/z, y/z), where t = xy/z. Each is in the range of a product.
type point struct{ x, y, z, t words }

var (
	identity = pointOf(edwards25519.NewIdentityPoint())
	half     = wordsOf(fraction(1, 2))
	curveD   = wordsOf(new(field.Element).Negate(fraction(121665, 121666)))
)

func fraction(numerator, denominator uint32) *field.Element {
	f := new(field.Element).One()
	return f.Mult32(f.Invert(f.Mult32(f, denominator)), numerator)
}

func pointOf(q *edwards25519.Point) point {
	x, y, z, t := q.ExtendedCoordinates()
	return point{wordsOf(x), wordsOf(y), wordsOf(z), wordsOf(t)}
}

// normalize divides each point's x and y by its z, with one inversion for all (Montgomery's trick),
// and leaves z and t stale. No curve point has z = 0, so none can spoil another.
func normalize(points []point) {
	product, inverse := words{w0: 1}, words{}
	for i := range points {
		points[i].t = product
		product.multiply(&product, &points[i].z)
	}
	e := product.element()
	product = wordsOf(e.Invert(&e))
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		inverse.multiply(&product, &p.t)
		product.multiply(&product, &p.z)
		p.x.multiply(&p.x, &inverse)
		p.y.multiply(&p.y, &inverse)
	}
}

// encoding returns the RFC 8032 encoding of a normalized point.
func (p *point) encoding() [32]byte {
	x, y := p.x.element(), p.y.element()
	b := [32]byte(y.Bytes())
	b[31] |= byte(x.IsNegative() << 7)
	return b
}

// addend is a point in the form that is cheapest to add: (y + x)/2, (y − x)/2 and dxy.
type addend struct{ plus, minus, dxy words }

// set converts a normalized point.
func (a *addend) set(p *point) {
	*a = addend{} // Fresh memory that is read before it is written takes two page faults, and the second stops other cores.
	sumAndDifference(&a.plus, &a.minus, &p.y, &p.x)
	a.plus.multiply(&a.plus, &half)
	a.minus.multiply(&a.minus, &half)
	a.dxy.multiply(&p.x, &p.y)
	a.dxy.multiply(&a.dxy, &curveD)
}

// term is an addend with a sign.
type term struct {
	*addend
	negative bool
}

// add adds a term to p, by the mixed addition of Hisil, Wong, Carter and Dawson (2008, §3.1), with every
// value halved. That is complete on this curve: it holds for equal points and for points of small order too.
func (p *point) add(q term) {
	var a, b, c, e, f, g, h words
	// Negating a point negates x, which swaps the sums and negates c.
	plus, minus, zPlusC, zMinusC := &q.plus, &q.minus, &g, &f
	if q.negative {
		plus, minus, zPlusC, zMinusC = minus, plus, zMinusC, zPlusC
	}
	sumAndDifference(&b, &a, &p.y, &p.x)
	c.multiply(&p.t, &q.dxy)
	a.multiply(&a, minus)
	b.multiply(&b, plus)
	sumAndDifference(zPlusC, zMinusC, &p.z, &c)
	sumAndDifference(&h, &e, &b, &a)
	p.z.multiply(&f, &g)
	p.x.multiply(&e, &f)
	p.y.multiply(&g, &h)
	p.t.multiply(&e, &h)
}

func (p *point) addAll(terms []term) {
	prefetch(terms)
	for _, q := range terms {
		p.add(q)
	}
}

// prefetch reads both ends of each addend, and so its cache lines. Tables are too large to stay in the cache, and a
// loop this short lets the processor wait for all the misses together.
//
//go:noinline
func prefetch(terms []term) (sum byte) {
	for i := range terms {
		bytes := (*[unsafe.Sizeof(addend{})]byte)(unsafe.Pointer(terms[i].addend))
		sum += bytes[0] + bytes[len(bytes)-1]
	}
	return sum
}
