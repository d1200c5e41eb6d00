package sig

import (
	"unsafe"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// The curve arithmetic here is what package edwards25519 keeps private: adding a precomputed point.
// It takes variable time, and sees only public values.

// point is a curve point in extended coordinates: (x/z, y/z), where t = xy/z.
type point struct{ x, y, z, t field.Element }

var identity = func() (p point) {
	p.set(edwards25519.NewIdentityPoint())
	return p
}()

// twiceD is 2d, for the curve's constant d = −121665/121666.
var twiceD = func() *field.Element {
	one, d := new(field.Element).One(), new(field.Element)
	d.Mult32(d.Invert(d.Mult32(one, 121666)), 2*121665)
	return d.Negate(d)
}()

func (p *point) set(q *edwards25519.Point) {
	x, y, z, t := q.ExtendedCoordinates()
	*p = point{*x, *y, *z, *t}
}

// normalize divides each point's x and y by its z, with one inversion for all (Montgomery's trick),
// and leaves z and t stale. No curve point has z = 0, so none can spoil another.
func normalize(points []point) {
	var product, inverse field.Element
	product.One()
	for i := range points {
		points[i].t = product
		product.Multiply(&product, &points[i].z)
	}
	product.Invert(&product)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		inverse.Multiply(&product, &p.t)
		product.Multiply(&product, &p.z)
		p.x.Multiply(&p.x, &inverse)
		p.y.Multiply(&p.y, &inverse)
	}
}

// encoding returns the RFC 8032 encoding of a normalized point.
func (p *point) encoding() [32]byte {
	b := [32]byte(p.y.Bytes())
	b[31] |= byte(p.x.IsNegative() << 7)
	return b
}

// addend is a point in the form that is cheapest to add, padded to two cache lines.
type addend struct {
	yPlusX, yMinusX, twiceDXY field.Element
	_                         [8]byte
}

// set converts a normalized point.
func (a *addend) set(p *point) {
	*a = addend{} // Fresh memory that is read before it is written takes two page faults, and the second stops other cores.
	a.yPlusX.Add(&p.y, &p.x)
	a.yMinusX.Subtract(&p.y, &p.x)
	a.twiceDXY.Multiply(a.twiceDXY.Multiply(&p.x, &p.y), twiceD)
}

// term is an addend with a sign.
type term struct {
	*addend
	negative bool
}

// addAll adds the terms to p, by the mixed addition of Hisil, Wong, Carter and Dawson (2008, §3.1).
// That is complete on this curve: it holds for equal points and for points of small order too.
func (p *point) addAll(terms []term) {
	prefetch(terms)
	var a, b, c, d, e, f, g, h field.Element
	for i := range terms {
		q := &terms[i]
		// Negating a point negates x, which swaps the sums and negates c.
		plus, minus, dPlusC, dMinusC := &q.yPlusX, &q.yMinusX, &g, &f
		if q.negative {
			plus, minus, dPlusC, dMinusC = minus, plus, dMinusC, dPlusC
		}
		a.Subtract(&p.y, &p.x)
		b.Add(&p.y, &p.x)
		d.Add(&p.z, &p.z)
		c.Multiply(&p.t, &q.twiceDXY)
		a.Multiply(&a, minus)
		b.Multiply(&b, plus)
		dPlusC.Add(&d, &c)
		dMinusC.Subtract(&d, &c)
		e.Subtract(&b, &a)
		h.Add(&b, &a)
		p.z.Multiply(&f, &g)
		p.x.Multiply(&e, &f)
		p.y.Multiply(&g, &h)
		p.t.Multiply(&e, &h)
	}
}

// prefetch reads both cache lines of each addend. Tables are too large to stay in the cache, and a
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
