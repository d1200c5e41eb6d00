package sig

import (
	"encoding/binary"

	"filippo.io/edwards25519"
)

// Each bit of width saves a few additions, and doubles a table.
const (
	baseWidth = 12 // 4.3 MB, once
	keyWidth  = 10 // 1.3 MB a key
)

// scalarBits is the length of a reduced scalar, and one bit for the carry of signed digits.
const scalarBits = 254

const maxTerms = (scalarBits+baseWidth-1)/baseWidth + (scalarBits+keyWidth-1)/keyWidth

// table holds what multiplying one point needs. A scalar is cut into signed digits of width bits,
// and row i holds the point times 2^(i·width) times each of 1 to 2^(width−1).
type table struct {
	width     int
	multiples []addend
}

func newTable(p *edwards25519.Point, width int) *table {
	rows, columns := (scalarBits+width-1)/width, 1<<(width-1)
	t := &table{width: width, multiples: make([]addend, rows*columns)}
	points, unit := make([]point, columns), []point{pointOf(p)}
	for row := range rows {
		multiples, sum := t.multiples[row*columns:][:columns], identity
		normalize(unit)
		multiples[0].set(&unit[0])
		for i := range points {
			sum.add(term{addend: &multiples[0]})
			points[i] = sum
		}
		normalize(points)
		for i := range points {
			multiples[i].set(&points[i])
		}
		sum.add(term{addend: &multiples[columns-1]})
		unit[0] = sum
	}
	return t
}

// gather appends the terms whose sum is the table's point times s.
func (t *table) gather(terms []term, s *edwards25519.Scalar) []term {
	var bytes [36]byte
	copy(bytes[:], s.Bytes())
	columns, carry := 1<<(t.width-1), 0
	for bit, row := 0, 0; bit < scalarBits; bit, row = bit+t.width, row+columns {
		digit := int(binary.LittleEndian.Uint32(bytes[bit/8:])>>(bit%8))&(2*columns-1) + carry
		carry = (digit + columns - 1) >> t.width
		digit -= carry << t.width
		if digit != 0 {
			terms = append(terms, term{&t.multiples[row+max(digit, -digit)-1], digit < 0})
		}
	}
	return terms
}
