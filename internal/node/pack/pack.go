package pack

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

// Suffix ends the name of a pack.
const Suffix = ".pack"

// Version begins each record and each page. It means CRC-32C and SHA-256.
const Version = 2

var (
	// ErrDamaged means that stored bytes are absent, unreadable or fail their checksum.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrUnknown means that stored bytes are intact, in a form that this release does not know.
	ErrUnknown = errors.New("it was written by a newer release: run that one")
)

var littleEndian = binary.LittleEndian

// Layout says how entries are grouped. A bundle holds 2^BundleHeight entries, at least four, and a page
// describes 2^PageHeight. Both begin at multiples of their length, apart from a pack's first page.
type Layout struct{ BundleHeight, PageHeight int }

// Standard is the layout of every node's packs.
var Standard = Layout{BundleHeight: 5, PageHeight: 12}

// Name is what a pack's file is called.
type Name struct {
	First, End uint64
	Hash       [sha256.Size]byte
}

// String gives the positions a fixed width, so that a listing is in their order.
func (n Name) String() string { return fmt.Sprintf("%015d-%015d-%x%s", n.First, n.End, n.Hash, Suffix) }

// ParseName tells whether a file has a pack's name.
func ParseName(name string) (n Name, ok bool) {
	first, rest, _ := strings.Cut(name, "-")
	end, rest, _ := strings.Cut(rest, "-")
	hash, isPack := strings.CutSuffix(rest, Suffix)
	if !isPack || len(hash) != 2*sha256.Size || strings.ToLower(hash) != hash {
		return n, false
	}
	var firstOK, endOK bool
	n.First, firstOK = parsePosition(first)
	n.End, endOK = parsePosition(end)
	_, err := hex.Decode(n.Hash[:], []byte(hash))
	return n, err == nil && firstOK && endOK && n.First < n.End
}

// parsePosition takes only the digits that String gives.
func parsePosition(digits string) (uint64, bool) {
	const width = 15
	position, err := strconv.ParseUint(digits, 10, 63)
	return position, err == nil && (len(digits) == width || len(digits) > width && digits[0] != '0')
}

// Object is a pack as a listing of a folder or bucket shows it, which is all that it takes to read the pack.
type Object struct {
	Name Name
	Size int64
}

// Bundle is an aligned run of entries.
type Bundle struct {
	First    uint64
	Root     merkle.Hash        // of its entries
	Waypoint *entry.Certificate // one whose last entry is here, or nil
	Entries  [][]byte

	record  []byte // in place of the entries, on the way from one pack to another
	lengths partLengths
}

// RootOf returns the Merkle root of some entries.
func RootOf(entries [][]byte) merkle.Hash {
	leaves := make([]merkle.Hash, len(entries))
	for i, data := range entries {
		leaves[i] = merkle.LeafHash(data)
	}
	return merkle.RootOf(leaves)
}

// Subtree names a complete subtree: the positions from Index<<Level up to (Index+1)<<Level.
type Subtree struct {
	Level int
	Index uint64
}

// First returns the subtree's first position.
func (s Subtree) First() uint64 { return s.Index << s.Level }

// End returns the position after its last.
func (s Subtree) End() uint64 { return (s.Index + 1) << s.Level }

// Cover yields, from left to right, the fewest subtrees that make up the positions from first up to end.
// From 0, that is the tree's edge at end.
func Cover(first, end uint64) iter.Seq[Subtree] {
	return func(yield func(Subtree) bool) {
		for level, index := range merkle.Subtrees(first, end) {
			if !yield(Subtree{level, index}) {
				return
			}
		}
	}
}

// Hashes is some of a tree's hashes.
type Hashes map[Subtree]merkle.Hash

// Node implements merkle.Nodes.
func (h Hashes) Node(level int, index uint64) (merkle.Hash, error) {
	if hash, ok := h[Subtree{level, index}]; ok {
		return hash, nil
	}
	return merkle.Hash{}, fmt.Errorf("the hash of positions %d to %d is not here", index<<level, (index+1)<<level)
}

// Join adds a subtree's hash, and those of the subtrees that it completes with what is there to its left.
func (h Hashes) Join(s Subtree, hash merkle.Hash) {
	for h[s] = hash; s.Index%2 == 1; h[s] = hash {
		left, ok := h[Subtree{s.Level, s.Index - 1}]
		if !ok {
			return
		}
		s, hash = Subtree{s.Level + 1, s.Index / 2}, merkle.NodeHash(left, hash)
	}
}

// Fill fills b from an offset. It returns ErrDamaged if the file is too short or the medium has lost those bytes,
// and another error if the trouble lies elsewhere, such as with the limit on open files.
func Fill(r io.ReaderAt, b []byte, offset int64) error {
	n, err := r.ReadAt(b, offset)
	switch {
	case n == len(b):
		return nil
	case err == nil || errors.Is(err, io.EOF) || disk.Unreadable(err):
		return ErrDamaged
	}
	return err
}
