package traffic

import (
	"encoding/binary"

	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// members are in the order of their names.
var members = [...]string{
	"bank1", "bank2", "bank3", "bank4", "bank5", "insurer1", "insurer2", "insurer3",
	"shipper1", "shipper2", "shipper3", "shipper4",
}

// zipf maps a random byte to a member.
type zipf [256]uint8

var anyone, carriers, banks = newZipf(0, len(members)), newZipf(8, 4), newZipf(0, 5)

func newZipf(first, count int) *zipf {
	var z zipf
	var total, sum float64
	for k := range count {
		total += 1 / float64(k+1)
	}
	for k, at := 0, 0; k < count; k++ {
		for sum += 1 / float64(k+1); at < len(z) && float64(at) < sum/total*float64(len(z)); at++ {
			z[at] = uint8(first + k)
		}
	}
	return &z
}

// mix is SplitMix64's finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// draw returns the n-th random number of a bill, drawing or reference.
func draw(serial uint32, n uint8) uint64 { return mix(uint64(serial)<<8 | uint64(n) | 1<<60) }

// number is what a key spells: random, but with the serial in its low half so that it is unique.
func number(serial uint32) uint64 { return draw(serial, 0)<<32 | uint64(serial) }

// appendNumber spells a number so that the spellings sort as the numbers do.
func appendNumber(b []byte, n uint64) []byte {
	const digits = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	var text [13]byte
	for i := range text {
		text[i] = digits[n>>(60-5*i)&31]
	}
	return append(b, text[:]...)
}

// bill is one version of a bill. Its row follows from these two numbers, so every read can be checked.
type bill struct {
	serial  uint32
	version uint8
}

func carrier(serial uint32) uint8 { return carriers[uint8(draw(serial, 1))] }

// life is how many events a bill gets. The mean of 6⅔ makes 15% of the writes issues.
func life(serial uint32) uint8 { return [...]uint8{4, 5, 6, 7, 8, 10}[draw(serial, 2)%6] }

func (b bill) finished() bool    { return b.version == life(b.serial) }
func (b bill) surrendered() bool { return b.version == life(b.serial)-1 }

func (b bill) class() kv.Class {
	if b.finished() {
		return kv.Final
	}
	return kv.Live
}

// holder changes with each event before the surrender, except for one note in a long life.
func (b bill) holder() uint8 {
	events := life(b.serial)
	move := min(b.version, events-2)
	if move == 2 && events >= 7 {
		move = 1
	}
	return anyone[uint8(draw(b.serial, 16+move))]
}

func (b bill) appendKey(key []byte) []byte {
	key = append(append(key, kv.BillPrefix), members[carrier(b.serial)]...)
	return appendNumber(append(key, '/'), number(b.serial))
}

func appendParty(row []byte, member uint8, customer uint64) []byte {
	row = append(append(row, byte(len(members[member]))), members[member]...)
	return binary.LittleEndian.AppendUint64(append(row, 9, 'c'), mix(customer%256)&0x0f0f0f0f0f0f0f0f|0x4040404040404040)
}

func appendCommitment(row []byte, serial uint32) []byte {
	for i := range uint8(4) {
		row = binary.LittleEndian.AppendUint64(row, draw(serial, 8+i))
	}
	return row
}

func appendPosition(row []byte, random uint64) []byte {
	return binary.AppendUvarint(row, 1<<28+random%(1<<30))
}

// appendValue lays the row out as the product does: state, flags, holder, endorsee, credit, commitment and history.
func (b bill) appendValue(row []byte) []byte {
	random := draw(b.serial, 32+b.version)
	row = appendParty(append(row, byte(b.class()), 0), b.holder(), random)
	if random>>8%4 == 0 {
		row = appendParty(row, b.holder(), random)
	} else {
		row = append(row, 0)
	}
	row = appendPosition(appendCommitment(append(row, 0), b.serial), draw(b.serial, 3))
	row = appendPosition(append(row, b.version, b.version), random)
	for event := range b.version {
		row = binary.LittleEndian.AppendUint32(row, uint32(draw(b.serial, 48+event)))
	}
	return row
}

// The two lists of a member.
const (
	awaiting = 'a'
	held     = 'h'
)

func appendList(key []byte, list byte, member uint8) []byte {
	return append(append(append(key, kv.IndexPrefix, list), members[member]...), 0)
}

// listedBy returns the member on whose list the bill is, if any.
func (b bill) listedBy(list byte) (member uint8, listed bool) {
	if list == awaiting {
		return carrier(b.serial), b.surrendered()
	}
	return b.holder(), b.version > 0 && !b.finished()
}

// family is a kind of row that is final from birth.
type family struct {
	owners      *zipf
	appendKey   func(key []byte, owner uint8, serial uint32) []byte
	appendValue func(row []byte, serial uint32) []byte
}

func (f *family) owner(serial uint32) uint8 { return f.owners[uint8(draw(serial, 4))] }

var references = &family{
	owners: anyone,
	appendKey: func(key []byte, owner uint8, serial uint32) []byte {
		key = append(append(key, kv.ReferencePrefix, byte(len(members[owner]))), members[owner]...)
		return appendNumber(key, number(serial))
	},
	appendValue: func(row []byte, serial uint32) []byte { return appendPosition(row, draw(serial, 5)) },
}

// drawings stand for credits and history pages too.
var drawings = &family{
	owners: banks,
	appendKey: func(key []byte, owner uint8, serial uint32) []byte {
		key = append(append(append(key, kv.DrawingPrefix), members[owner]...), '/')
		return appendNumber(append(appendNumber(key, number(serial)), 0), draw(serial, 6))
	},
	appendValue: func(row []byte, serial uint32) []byte {
		row = appendParty(append(row, 4, 0), anyone[uint8(serial)], uint64(serial))
		return appendPosition(bill{serial: serial}.appendKey(appendCommitment(row, serial)), draw(serial, 7))
	},
}
