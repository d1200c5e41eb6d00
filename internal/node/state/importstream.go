package state

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Limits on what a source may send, and on the memory that one Receive takes.
const (
	maxKeyBytes   = 4 << 10
	maxValueBytes = 16 << 20
)

var errEndsEarly = errors.New("the snapshot ends early")

// ReadRows reads what Snapshot.Export wrote. The bytes are only lent.
func ReadRows(r *bufio.Reader, visit func(key, value []byte) error) (err error) {
	var key, value []byte
	for first := true; ; first = false {
		if key, err = readField(r, key, maxKeyBytes); err != nil || len(key) == 0 {
			return err
		}
		if !first && bytes.Equal(key, switchKey) {
			return fmt.Errorf("%w: the position of the switch to version 4 does not come first", ErrBadSnapshot)
		}
		if value, err = readField(r, value, maxValueBytes); err != nil {
			return err
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
}

// errOverflow is ReadUvarint's error for a number that is too long, which its package does not export.
var _, errOverflow = binary.ReadUvarint(bytes.NewReader(bytes.Repeat([]byte{0x80}, binary.MaxVarintLen64)))

func readField(r *bufio.Reader, buffer []byte, limit uint64) ([]byte, error) {
	length, err := binary.ReadUvarint(r)
	if length > limit || errors.Is(err, errOverflow) {
		return nil, fmt.Errorf("%w: a field is longer than %d bytes", ErrBadSnapshot, limit)
	}
	if err == nil {
		buffer = slices.Grow(buffer[:0], int(length))[:length]
		_, err = io.ReadFull(r, buffer)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errEndsEarly, err)
	}
	return buffer, nil
}

// SkipRows reads one Export, and drops it.
func SkipRows(r *bufio.Reader) error { return ReadRows(r, func(_, _ []byte) error { return nil }) }
