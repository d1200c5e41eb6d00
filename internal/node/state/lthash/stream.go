package lthash

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math/bits"
	"reflect"
)

// stream is AES-128-CTR under one seed after another.
//
// The standard library cannot change a stream's key, and making a new one for each row is two thirds of a
// node's garbage. So the next key goes straight into the library's own fields. That is done only if they are
// exactly the ones below, and give the same bytes as a new stream. Otherwise each row gets a new stream, so
// another release of Go can cost time, and never a right digest. journal/cost-of-a-write.md has the figures.
type stream struct {
	cipher.Stream
	fields *streamFields // nil if the stream cannot be used again
}

type streamFields struct {
	rounds             int
	enc, dec           [60]uint32
	ivlo, ivhi, offset uint64
}

func newStream(seed *[32]byte) cipher.Stream {
	block, _ := aes.NewCipher(seed[:16]) // fails only on a key of the wrong length
	return cipher.NewCTR(block, seed[16:])
}

// reusableStream returns a stream that restart can use again, if the library is as we know it.
func reusableStream() stream {
	seed := [32]byte{}
	s := stream{Stream: newStream(&seed)}
	if v := reflect.ValueOf(s.Stream); v.Kind() == reflect.Struct && v.NumField() == 1 && v.Field(0).Kind() == reflect.Pointer &&
		layout(v.Field(0).Type().Elem(), "", 0) == layout(reflect.TypeFor[streamFields](), "", 0) {
		s.fields = (*streamFields)(v.Field(0).UnsafePointer())
	}
	var got, want Sum
	for range 2 {
		s.restart(&seed)
		s.XORKeyStream(got[:], zeros[:])
		if newStream(&seed).XORKeyStream(want[:], zeros[:]); got != want {
			return stream{}
		}
		seed = [32]byte(want[:])
	}
	return s
}

// layout lists the name, type and offset of each field, however deeply it is nested.
func layout(t reflect.Type, name string, offset uintptr) (list string) {
	if t.Kind() != reflect.Struct {
		return fmt.Sprintln(name, t, offset)
	}
	for f := range t.Fields() {
		list += layout(f.Type, f.Name, offset+f.Offset)
	}
	return list
}

// restart begins the stream of a seed, whose halves are the key and the first counter.
func (s *stream) restart(seed *[32]byte) {
	f := s.fields
	if f == nil {
		s.Stream = newStream(seed)
		return
	}
	le := binary.LittleEndian
	a, b, c, d := le.Uint32(seed[0:]), le.Uint32(seed[4:]), le.Uint32(seed[8:]), le.Uint32(seed[12:])
	*(*[4]uint32)(f.enc[:]) = [4]uint32{a, b, c, d}
	for i, constant := range roundConstants { // FIPS 197, §5.2
		a ^= constant ^ sBox[byte(d>>8)] ^ sBox[byte(d>>16)]<<8 ^ sBox[d>>24]<<16 ^ sBox[byte(d)]<<24
		b ^= a
		c ^= b
		d ^= c
		*(*[4]uint32)(f.enc[4*i+4:]) = [4]uint32{a, b, c, d}
	}
	f.ivhi, f.ivlo, f.offset = binary.BigEndian.Uint64(seed[16:]), binary.BigEndian.Uint64(seed[24:]), 0
}

var roundConstants = [...]uint32{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36}

// sBox is that of FIPS 197, §5.1.1: an affine map of each byte's inverse.
var sBox = func() (box [256]uint32) {
	powers := [256]byte{1} // of 3, which generates the field
	for i, p := range powers[:255] {
		powers[i+1] = p ^ p<<1 ^ p>>7*0x1b
	}
	box[0] = 0x63
	for i, p := range powers {
		q := powers[255-i]
		box[p] = uint32(q ^ bits.RotateLeft8(q, 1) ^ bits.RotateLeft8(q, 2) ^ bits.RotateLeft8(q, 3) ^ bits.RotateLeft8(q, 4) ^ 0x63)
	}
	return box
}()
