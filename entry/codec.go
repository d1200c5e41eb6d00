package entry

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// AppendUint appends a number as an unsigned LEB128 varint.
func AppendUint(b []byte, n uint64) []byte { return binary.AppendUvarint(b, n) }

// AppendTime appends a time, which must not be negative.
func AppendTime(b []byte, t Time) []byte { return AppendUint(b, uint64(t)) }

// AppendBytes appends bytes or text after their length.
func AppendBytes[T ~[]byte | ~string](b []byte, data T) []byte {
	return append(AppendUint(b, uint64(len(data))), data...)
}

// AppendBool appends 0 or 1.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendHashes appends hashes after their count.
func AppendHashes(b []byte, hashes []merkle.Hash) []byte {
	b = AppendUint(b, uint64(len(hashes)))
	for i := range hashes {
		b = append(b, hashes[i][:]...)
	}
	return b
}

// Reader reads what the Append functions wrote. After a failure every read returns a zero value, so
// a parser checks once, with Finish. Results share memory with the input, which must never change.
type Reader struct {
	input []byte
	at    int // a number moves on more cheaply than a slice does
	err   error
	own   bool
}

// NewReader returns a Reader of b.
func NewReader(b []byte) Reader { return Reader{input: b} }

// NewOwnReader is NewReader for bytes that this program has checked and then written itself. It does not check their names again.
func NewOwnReader(b []byte) Reader { return Reader{input: b, own: true} }

// IsOwn tells whether NewOwnReader has made the Reader.
func (r *Reader) IsOwn() bool { return r.own }

// Failf records a failure, unless there has been one already.
func (r *Reader) Failf(format string, args ...any) {
	if r.err == nil {
		r.input, r.at, r.err = nil, 0, fmt.Errorf(format, args...)
	}
}

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Len returns the number of bytes left.
func (r *Reader) Len() int { return len(r.input) - r.at }

// Finish returns the first failure, counting bytes left over as one. what names the thing parsed.
func (r *Reader) Finish(what string) error {
	if r.Len() > 0 {
		r.Failf("%d bytes are left over", r.Len())
	}
	if r.err != nil {
		return fmt.Errorf("malformed %s: %w", what, r.err)
	}
	return nil
}

// Take returns the next n bytes, or nil if there are fewer.
func (r *Reader) Take(n int) []byte {
	if n > r.Len() {
		r.Failf("it ends early")
		return nil
	}
	r.at += n
	return r.input[r.at-n : r.at : r.at]
}

// Rest returns all that is left.
func (r *Reader) Rest() []byte { return r.Take(r.Len()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if at := r.at; at < len(r.input) {
		r.at++
		return r.input[at]
	}
	r.Failf("it ends early")
	return 0
}

// Bool reads 0 or 1.
func (r *Reader) Bool() bool { return r.Below(2) == 1 }

// Uint reads a varint in its shortest form.
func (r *Reader) Uint() uint64 {
	b, at := r.input, r.at
	if at < len(b) && b[at] < 0x80 {
		r.at++
		return uint64(b[at])
	}
	n, size := binary.Uvarint(b[at:])
	if size <= 0 || size > 1 && b[at+size-1] == 0 {
		r.Failf("a number is cut short, too large or padded")
		return 0
	}
	r.at += size
	return n
}

// Below reads a number that must be less than limit.
func (r *Reader) Below(limit uint64) uint64 {
	n := r.Uint()
	if n >= limit {
		r.Failf("a number is %d where the limit is %d", n, limit-1)
		return 0
	}
	return n
}

// Count reads the length of a list of at most limit items. Items take a byte or more each, so a
// short input cannot make its reader allocate much.
func (r *Reader) Count(limit int) int {
	n := int(r.Below(uint64(limit) + 1))
	if n > r.Len() {
		r.Failf("it ends early")
		return 0
	}
	return n
}

// Time reads a time.
func (r *Reader) Time() Time { return Time(r.Below(math.MaxInt64)) }

// Bytes reads at most limit bytes after their length.
func (r *Reader) Bytes(limit int) []byte {
	if b, at := r.input, r.at; at < len(b) && int(b[at]) <= min(limit, len(b)-at-1, 0x7f) { // most fields, with no further call
		end := at + 1 + int(b[at])
		r.at = end
		return b[at+1 : end : end]
	}
	return r.Take(r.Count(limit))
}

// Text is Bytes for a string. It does not copy: clone a result that should outlive a large input.
func (r *Reader) Text(limit int) string {
	b := r.Bytes(limit)
	return unsafe.String(unsafe.SliceData(b), len(b))
}

// Name reads the name of a member, auditor or node.
func (r *Reader) Name() string {
	name := r.Text(MaxNameLength)
	if r.own {
		return name
	} else if err := CheckName(name); err != nil {
		r.Failf("%w", err)
	}
	return name
}

// Hash reads 32 bytes.
func (r *Reader) Hash() (h merkle.Hash) {
	copy(h[:], r.Take(len(h)))
	return h
}

// Hashes reads at most limit hashes after their count.
func (r *Reader) Hashes(limit int) []merkle.Hash { return slices.Clone(r.HashesInPlace(limit)) }

// HashesInPlace is Hashes without the copy: the result shares the input's memory.
func (r *Reader) HashesInPlace(limit int) []merkle.Hash {
	b := r.Take(r.Count(limit) * len(merkle.Hash{}))
	if len(b) == 0 {
		return nil
	}
	return unsafe.Slice((*merkle.Hash)(b), len(b)/len(merkle.Hash{}))
}

// Signature reads 64 bytes.
func (r *Reader) Signature() (s sig.Signature) {
	copy(s[:], r.Take(len(s)))
	return s
}
