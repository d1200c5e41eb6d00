package sig

import (
	"encoding/binary"
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// grade is a size of tables. Each bit of width saves a few additions, and doubles a table.
type grade struct {
	keyWidth int
	base     func() *table
}

var (
	// A check takes 47 additions with 4.3 MB, and 1.2 MB for each key.
	narrow = newGrade(12, 10)
	// It takes 38 with 26 MB, and 4.3 MB for each key.
	wide = newGrade(15, 12)
)

// maxTerms is the most additions of a check.
const maxTerms = 47

func newGrade(baseWidth, keyWidth int) *grade {
	return &grade{keyWidth, sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint(), baseWidth) })}
}

// A reduced scalar is below 2^scalarBits, or so little above it that no carry reaches its top digit.
const scalarBits = 252

// table holds what multiplying one point needs. A scalar is cut into signed digits of width bits, and row i
// holds the point times 2^(i·width) times each of 1 to 2^(width−1). The top digit has no sign, so the last
// row goes up to its greatest value.
type table struct {
	width, top int      // top is the bit at which that digit begins
	multiples  []addend // good only while the table is reachable
}

func newTable(p *edwards25519.Point, width int) *table {
	t, columns := &table{width: width, top: (scalarBits - 1) / width * width}, 1<<(width-1)
	t.allocate(t.top/width*columns + 1<<(scalarBits-t.top))
	unit := pointOf(p)
	for bit, rest := 0, t.multiples; bit <= t.top; bit += width {
		row := rest
		if bit < t.top {
			row, rest = rest[:columns], rest[columns:]
		}
		unit = fill(row, unit)
		unit.add(term{addend: &row[len(row)-1]})
	}
	return t
}

// fill sets a row to the multiples of a point, and returns the last.
func fill(row []addend, unit point) point {
	scratch, sum := [256]point{unit}, identity
	normalize(scratch[:1])
	row[0].set(&scratch[0])
	for part := range slices.Chunk(row, len(scratch)) {
		points := scratch[:len(part)]
		for i := range points {
			sum.add(term{addend: &row[0]})
			points[i] = sum
		}
		normalize(points)
		for i := range points {
			part[i].set(&points[i])
		}
	}
	return sum
}

// gather appends the terms whose sum is the table's point times a scalar, given in its canonical encoding.
// It takes no branch on a digit's sign, which the processor would guess wrongly half of the time.
func (t *table) gather(terms []term, scalar []byte) []term {
	var bytes [36]byte
	copy(bytes[:], scalar)
	from := func(bit uint) int { return int(binary.LittleEndian.Uint32(bytes[bit/8%32:]) >> (bit % 8)) }
	width, top, row := uint(t.width)%32, uint(t.top), t.multiples
	columns, carry := 1<<width/2, 0
	for bit := uint(0); bit < top; bit, row = bit+width, row[columns:] {
		digit := from(bit)&(2*columns-1) + carry
		carry = (digit + columns - 1) >> width
		if digit -= carry << width; digit != 0 { // It is negative just if it carries.
			terms = append(terms, term{&row[digit*(1-2*carry)-1], carry})
		}
	}
	if digit := from(top) + carry; digit != 0 {
		terms = append(terms, term{addend: &row[digit-1]})
	}
	return terms
}
