// Package treehash gives the hashes of package merkle in about two thirds of the time. A node makes four for each write.
//
// For inputs this short, crypto/sha256 spends a third of its time on buffering and padding. So a Hasher pads the input itself,
// and reads the result from the hash's saved state. Verifiers use package merkle, and do not rest on how that state is laid out.
package treehash

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"sync"

	"tidewater.example/tidewater/merkle"
)

const (
	longestPadded = 4 * sha256.BlockSize
	// The padding is at least a byte that ends the input, and eight for its length.
	leastPadding = 1 + 8
	// A saved state begins with four bytes that name the function.
	stateOffset = 4
)

type savingHash interface {
	hash.Hash
	encoding.BinaryAppender
}

// Hasher belongs to one goroutine at a time.
type Hasher struct {
	sha   savingHash
	leaf  [longestPadded + sha256.BlockSize]byte
	node  [2 * sha256.BlockSize]byte // its padding never changes
	saved [2 * sha256.BlockSize]byte
	level []merkle.Hash
}

var hashers = sync.Pool{New: func() any {
	h := &Hasher{sha: sha256.New().(savingHash)}
	h.leaf[0] = 1
	copy(h.node[:], h.pad(1+2*sha256.Size))
	if h.Leaf(nil) != merkle.LeafHash(nil) {
		panic("this release of Go saves the state of SHA-256 in a new way; build with the one that go.mod names")
	}
	return h
}}

// New returns a Hasher, which should be released.
func New() *Hasher { return hashers.Get().(*Hasher) }

// Release ends the use of the Hasher.
func (h *Hasher) Release() { hashers.Put(h) }

// pad returns the first bytes of leaf, with their padding.
func (h *Hasher) pad(length int) []byte {
	end := (length + leastPadding + sha256.BlockSize - 1) &^ (sha256.BlockSize - 1)
	*(*[sha256.BlockSize]byte)(h.leaf[length:]) = [sha256.BlockSize]byte{}
	h.leaf[length] = 0x80
	binary.BigEndian.PutUint64(h.leaf[end-8:], uint64(8*length))
	return h.leaf[:end]
}

func (h *Hasher) sum(padded []byte) merkle.Hash {
	h.sha.Reset()
	_, _ = h.sha.Write(padded) // Neither call ever fails.
	saved, _ := h.sha.AppendBinary(h.saved[:0])
	return merkle.Hash(saved[stateOffset:])
}

// Leaf is merkle.LeafHash.
func (h *Hasher) Leaf(data []byte) merkle.Hash {
	if 1+len(data)+leastPadding > longestPadded {
		return merkle.LeafHash(data)
	}
	h.leaf[0] = 0
	return h.sum(h.pad(1 + copy(h.leaf[1:], data)))
}

// Node is merkle.NodeHash.
func (h *Hasher) Node(left, right *merkle.Hash) merkle.Hash {
	*(*merkle.Hash)(h.node[1:]), *(*merkle.Hash)(h.node[1+sha256.Size:]) = *left, *right
	return h.sum(h.node[:])
}

// Root is merkle.RootOf. It goes level by level, so that no hash waits for the one just before.
func (h *Hasher) Root(leaves []merkle.Hash) merkle.Hash {
	for len(leaves) > 1 {
		h.level = h.level[:0]
		for ; len(leaves) > 1; leaves = leaves[2:] {
			h.level = append(h.level, h.Node(&leaves[0], &leaves[1]))
		}
		h.level = append(h.level, leaves...)
		leaves = h.level
	}
	return merkle.RootOf(leaves)
}
