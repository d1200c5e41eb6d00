// Package treehash gives the hashes of package merkle in about half the time. A node makes four for each write.
//
// For inputs this short, crypto/sha256 spends a third of its time on buffering and padding. So a Hasher pads the input itself,
// and reads the result from the hash's saved state. Verifiers use package merkle, and do not rest on how that state is laid out.
//
// Each block of a hash must wait for the one before, and leaves the processor half idle. So a Hasher queues several hashes, and
// does the first blocks of all, then the second blocks, and so on.
package treehash

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"slices"
	"sync"

	"tidewater.example/tidewater/merkle"
)

const (
	queueLength   = 16
	longestPadded = 8 * sha256.BlockSize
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
	queue  [queueLength]pending
	queued int
	saved  [2 * sha256.BlockSize]byte
	level  []merkle.Hash
	result merkle.Hash
}

// pending is a hash that has been queued.
type pending struct {
	sha    savingHash
	into   *merkle.Hash
	length int // with the padding
	input  [longestPadded + sha256.BlockSize]byte
}

var hashers = sync.Pool{New: func() any {
	h := new(Hasher)
	for i := range h.queue {
		h.queue[i].sha = sha256.New().(savingHash)
	}
	if h.Leaf(nil) != merkle.LeafHash(nil) {
		panic("this release of Go saves the state of SHA-256 in a new way; build with the one that go.mod names")
	}
	return h
}}

// New returns a Hasher, which should be released.
func New() *Hasher { return hashers.Get().(*Hasher) }

// Release flushes the Hasher, and ends its use.
func (h *Hasher) Release() {
	h.Flush()
	hashers.Put(h)
}

// enqueue takes the next pending hash, whose input has so many bytes.
func (h *Hasher) enqueue(into *merkle.Hash, length int) {
	p := &h.queue[h.queued]
	p.into, p.length = into, (length+leastPadding+sha256.BlockSize-1)&^(sha256.BlockSize-1)
	*(*[sha256.BlockSize]byte)(p.input[length:]) = [sha256.BlockSize]byte{}
	p.input[length] = 0x80
	binary.BigEndian.PutUint64(p.input[p.length-8:], uint64(8*length))
	p.sha.Reset()
	if h.queued++; h.queued == queueLength {
		h.Flush()
	}
}

// QueueLeaf sets a hash to merkle.LeafHash, by the next Flush. It copies the data.
func (h *Hasher) QueueLeaf(into *merkle.Hash, data []byte) {
	if 1+len(data)+leastPadding > longestPadded {
		*into = merkle.LeafHash(data)
		return
	}
	input := &h.queue[h.queued].input
	input[0] = 0
	h.enqueue(into, 1+copy(input[1:], data))
}

// QueueNode sets a hash to merkle.NodeHash, by the next Flush. It copies the children, so neither may still be queued.
func (h *Hasher) QueueNode(into, left, right *merkle.Hash) {
	input := &h.queue[h.queued].input
	input[0], *(*merkle.Hash)(input[1:]), *(*merkle.Hash)(input[1+sha256.Size:]) = 1, *left, *right
	h.enqueue(into, 1+2*sha256.Size)
}

// Flush makes the hashes that are queued.
func (h *Hasher) Flush() {
	queue := h.queue[:h.queued]
	for at, more := 0, true; more; at += sha256.BlockSize {
		more = false
		for i := range queue {
			if p := &queue[i]; at < p.length {
				_, _ = p.sha.Write(p.input[at : at+sha256.BlockSize]) // It never fails.
				more = more || at+sha256.BlockSize < p.length
			}
		}
	}
	for i := range queue {
		p := &queue[i]
		saved, _ := p.sha.AppendBinary(h.saved[:0]) // Nor does this.
		*p.into, p.into = merkle.Hash(saved[stateOffset:]), nil
	}
	h.queued = 0
}

// Leaf is merkle.LeafHash. It flushes.
func (h *Hasher) Leaf(data []byte) merkle.Hash {
	h.QueueLeaf(&h.result, data)
	h.Flush()
	return h.result
}

// Root is merkle.RootOf, of leaves that may still be queued. It flushes.
func (h *Hasher) Root(leaves []merkle.Hash) merkle.Hash {
	h.level = slices.Grow(h.level[:0], len(leaves))
	for h.Flush(); len(leaves) > 1; h.Flush() {
		level := h.level[:(len(leaves)+1)/2]
		for i := range len(leaves) / 2 {
			h.QueueNode(&level[i], &leaves[2*i], &leaves[2*i+1])
		}
		if len(leaves)%2 == 1 {
			level[len(level)-1] = leaves[len(leaves)-1]
		}
		leaves = level
	}
	return merkle.RootOf(leaves)
}
