package sig

import (
	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// The curve arithmetic here is what package edwards25519 keeps private: adding a precomputed point.
// It takes variable time, and sees only public values. The field is CIRCL's, whose products cost
// about half as much as that package's.

// point is a curve point in extended coordinates: (x/z, y/z), where t = xy/z.
type point struct{ x, y, z, t fp.Elt }

var (
	identity = pointOf(edwards25519.NewIdentityPoint())
	half     = quotient(fp.Elt{1}, fp.Elt{2})
	minusD   = quotient(fp.Elt{0x41, 0xdb, 1}, fp.Elt{0x42, 0xdb, 1}) // 121665/121666
)

func quotient(a, b fp.Elt) fp.Elt {
	fp.Inv(&b, &b)
	fp.Mul(&a, &a, &b)
	return a
}

func pointOf(q *edwards25519.Point) point {
	x, y, z, t := q.ExtendedCoordinates()
	return point{fp.Elt(x.Bytes()), fp.Elt(y.Bytes()), fp.Elt(z.Bytes()), fp.Elt(t.Bytes())}
}

// normalize divides each point's x and y by its z, with one inversion for all (Montgomery's trick),
// and leaves z and t stale. No curve point has z = 0, so none can spoil another.
func normalize(points []point) {
	product, inverse := fp.Elt{1}, fp.Elt{}
	for i := range points {
		points[i].t = product
		fp.Mul(&product, &product, &points[i].z)
	}
	fp.Inv(&product, &product)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		fp.Mul(&inverse, &product, &p.t)
		fp.Mul(&product, &product, &p.z)
		fp.Mul(&p.x, &p.x, &inverse)
		fp.Mul(&p.y, &p.y, &inverse)
	}
}

// encoding returns the RFC 8032 encoding of a normalized point.
func (p *point) encoding() [32]byte {
	x, y := p.x, p.y
	fp.Modp(&x)
	fp.Modp(&y)
	y[31] |= x[0] << 7
	return y
}

// addend is a point in the form that is cheapest to add: (y + x)/2, (y − x)/2 and −dxy.
type addend struct {
	sums [2]fp.Elt
	dxy  fp.Elt
}

// set converts a normalized point.
func (a *addend) set(p *point) {
	fp.Mul(&a.sums[0], &p.y, &half)
	fp.Mul(&a.sums[1], &p.x, &half)
	fp.AddSub(&a.sums[0], &a.sums[1])
	fp.Mul(&a.dxy, &p.x, &p.y)
	fp.Mul(&a.dxy, &a.dxy, &minusD)
}

// term is an addend with a sign.
type term struct {
	*addend
	negative int // 0 or 1
}

// signedSums returns those of the term. Negating a point negates x, which swaps them.
func (q term) signedSums() (plus, minus *fp.Elt) {
	return &q.sums[q.negative&1], &q.sums[^q.negative&1]
}

// add adds a term to p, by the mixed addition of Hisil, Wong, Carter and Dawson (2008, §3.1), with every
// value halved. That is complete on this curve: it holds for equal points and for points of small order too.
func (p *point) add(q term) {
	var c fp.Elt
	plus, minus := q.signedSums()
	withC := [2]*fp.Elt{&p.z, &c} // A negative term negates c, which swaps these two.
	e, f, g, h := &p.x, withC[q.negative&1], withC[^q.negative&1], &p.y
	fp.AddSub(h, e)
	fp.Mul(&c, &p.t, &q.dxy)
	fp.Mul(e, e, minus)
	fp.Mul(h, h, plus)
	fp.AddSub(&p.z, &c)
	fp.AddSub(h, e)
	fp.Mul(&p.t, e, h)
	fp.Mul(&p.x, e, f)
	fp.Mul(&p.y, g, h)
	fp.Mul(&p.z, &p.z, &c)
}

// setSum sets p to the sum of some terms.
func (p *point) setSum(terms []term) {
	if *p = identity; len(terms) == 0 {
		return
	}
	prefetch(terms)
	plus, minus := terms[0].signedSums()
	p.y, p.x = *plus, *minus
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&p.t, &p.x, &p.y)
	for _, q := range terms[1:] {
		p.add(q)
	}
}

// prefetch reads both ends of each addend, and so its cache lines. Tables are too large to stay in the cache, and a
// loop this short lets the processor wait for all the misses together.
//
//go:noinline
func prefetch(terms []term) (sum byte) {
	for i := range terms {
		sum += terms[i].sums[0][0] + terms[i].dxy[fp.Size-1]
	}
	return sum
}
