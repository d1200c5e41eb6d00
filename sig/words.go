package sig

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519/field"
)

// words is a number modulo p = 2^255 − 19 in four words, lowest first. Adding points is most of a check, and in
// this form it needs fewer multiplications and carries than in the library's, which has five limbs.
//
// Any value may be multiplied. A product is below 2^255 + 2^11, and only such values may be added or subtracted.
type words struct{ w0, w1, w2, w3 uint64 }

// wordsOf returns a value below p.
func wordsOf(e *field.Element) words {
	b, le := e.Bytes(), binary.LittleEndian
	return words{le.Uint64(b), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])}
}

func (v *words) element() (e field.Element) {
	var b [64]byte
	for i, w := range [...]uint64{v.w0, v.w1, v.w2, v.w3} {
		binary.LittleEndian.PutUint64(b[8*i:], w)
	}
	_, _ = e.SetWideBytes(b[:]) // fails only on another length
	return e
}

// sumAndDifference sets a + b and a − b. What passes 2^256 comes back as 38.
func sumAndDifference(sum, difference, a, b *words) {
	s0, carry := bits.Add64(a.w0, b.w0, 0)
	s1, carry := bits.Add64(a.w1, b.w1, carry)
	s2, carry := bits.Add64(a.w2, b.w2, carry)
	s3, carry := bits.Add64(a.w3, b.w3, carry)
	s0 += 38 & -carry // after a carry the rest is at most 2^12

	d0, borrow := bits.Sub64(a.w0, b.w0, 0)
	d1, borrow := bits.Sub64(a.w1, b.w1, borrow)
	d2, borrow := bits.Sub64(a.w2, b.w2, borrow)
	d3, borrow := bits.Sub64(a.w3, b.w3, borrow)
	d0, borrow = bits.Sub64(d0, 38&-borrow, 0) // after a borrow the rest is above 2^254
	d1, borrow = bits.Sub64(d1, 0, borrow)
	d2, borrow = bits.Sub64(d2, 0, borrow)
	d3, _ = bits.Sub64(d3, 0, borrow)

	sum.w0, sum.w1, sum.w2, sum.w3 = s0, s1, s2, s3
	difference.w0, difference.w1, difference.w2, difference.w3 = d0, d1, d2, d3
}

// multiply sets v to a × b. Its rows are written out, since a loop is slower.
func (v *words) multiply(a, b *words) {
	var r0, r1, r2, r3, r4, r5, r6, r7, c uint64

	h0, r0 := bits.Mul64(a.w0, b.w0)
	h1, l1 := bits.Mul64(a.w0, b.w1)
	h2, l2 := bits.Mul64(a.w0, b.w2)
	h3, l3 := bits.Mul64(a.w0, b.w3)
	r1, c = bits.Add64(l1, h0, 0)
	r2, c = bits.Add64(l2, h1, c)
	r3, c = bits.Add64(l3, h2, c)
	r4, _ = bits.Add64(0, h3, c)

	h0, l0 := bits.Mul64(a.w1, b.w0)
	h1, l1 = bits.Mul64(a.w1, b.w1)
	h2, l2 = bits.Mul64(a.w1, b.w2)
	h3, l3 = bits.Mul64(a.w1, b.w3)
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	r1, c = bits.Add64(r1, l0, 0)
	r2, c = bits.Add64(r2, l1, c)
	r3, c = bits.Add64(r3, l2, c)
	r4, c = bits.Add64(r4, l3, c)
	r5, _ = bits.Add64(h3, 0, c)

	h0, l0 = bits.Mul64(a.w2, b.w0)
	h1, l1 = bits.Mul64(a.w2, b.w1)
	h2, l2 = bits.Mul64(a.w2, b.w2)
	h3, l3 = bits.Mul64(a.w2, b.w3)
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	r2, c = bits.Add64(r2, l0, 0)
	r3, c = bits.Add64(r3, l1, c)
	r4, c = bits.Add64(r4, l2, c)
	r5, c = bits.Add64(r5, l3, c)
	r6, _ = bits.Add64(h3, 0, c)

	h0, l0 = bits.Mul64(a.w3, b.w0)
	h1, l1 = bits.Mul64(a.w3, b.w1)
	h2, l2 = bits.Mul64(a.w3, b.w2)
	h3, l3 = bits.Mul64(a.w3, b.w3)
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	r3, c = bits.Add64(r3, l0, 0)
	r4, c = bits.Add64(r4, l1, c)
	r5, c = bits.Add64(r5, l2, c)
	r6, c = bits.Add64(r6, l3, c)
	r7, _ = bits.Add64(h3, 0, c)

	// The upper half comes back times 38, which leaves at most 38 in r4.
	h0, l0 = bits.Mul64(38, r4)
	h1, l1 = bits.Mul64(38, r5)
	h2, l2 = bits.Mul64(38, r6)
	h3, l3 = bits.Mul64(38, r7)
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	r0, c = bits.Add64(r0, l0, 0)
	r1, c = bits.Add64(r1, l1, c)
	r2, c = bits.Add64(r2, l2, c)
	r3, c = bits.Add64(r3, l3, c)
	r4, _ = bits.Add64(h3, 0, c)

	// What is left from 2^255 up comes back times 19.
	top := r3 &^ (1 << 63)
	r0, c = bits.Add64(r0, 19*(r4<<1|r3>>63), 0)
	r1, c = bits.Add64(r1, 0, c)
	r2, c = bits.Add64(r2, 0, c)
	r3, _ = bits.Add64(top, 0, c)
	v.w0, v.w1, v.w2, v.w3 = r0, r1, r2, r3
}
