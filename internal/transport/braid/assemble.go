package braid

import "errors"

var errOverrun = errors.New("the other side has sent more than it may")

// An assembler puts one lane's shards back in order.
type assembler struct {
	blocks map[uint64]*arriving
	next   uint64 // the block that is being handed on
	passed int    // its pieces that have been
	held   int    // bytes in blocks
}

// arriving is a block of which some shards have come.
type arriving struct {
	bodies       [maxData + maxParity][]byte
	count, bytes int
	data, parity int // zero until the end of the block is known
	whole        bool
}

// add takes a shard and keeps its body. It calls pass with each piece of the lane that is now next in order.
// A piece is passed on as soon as it can be, without waiting for the rest of its block.
func (a *assembler) add(s shard, pass func([]byte)) error {
	if s.block < a.next {
		return nil
	}
	if s.block-a.next >= windowBlocks || a.held > 8*windowBytes { // parity may be several times a small block
		return errOverrun
	}
	b := a.blocks[s.block]
	if b == nil {
		if a.blocks == nil {
			a.blocks = map[uint64]*arriving{}
		}
		b = new(arriving)
		a.blocks[s.block] = b
	}
	if b.whole || b.bodies[s.index] != nil {
		return nil
	}
	a.held += len(s.body)
	if err := b.add(s); err != nil {
		return err
	}
	for b := a.blocks[a.next]; b != nil; b = a.blocks[a.next] {
		for ; (b.data == 0 || a.passed < b.data) && b.bodies[a.passed] != nil; a.passed++ {
			pass(b.bodies[a.passed][lengthSize:])
		}
		if !b.whole {
			break
		}
		delete(a.blocks, a.next)
		a.next, a.passed, a.held = a.next+1, 0, a.held-b.bytes
	}
	return nil
}

func (b *arriving) add(s shard) error {
	if s.data > 0 {
		if b.data > 0 && (s.data != b.data || s.parity != b.parity && min(s.parity, b.parity) > 0) {
			return errMalformed
		}
		b.data, b.parity = s.data, max(s.parity, b.parity) // a bare block gets parity when it is sent again
	}
	b.bodies[s.index] = s.body
	b.count++
	b.bytes += len(s.body)
	if b.whole = b.data > 0 && b.count >= b.data; !b.whole {
		return nil
	}
	for _, body := range b.bodies[:b.data] {
		if body == nil && b.parity == 0 {
			return errMalformed
		}
		if body == nil {
			return rebuild(b.bodies[:b.data+b.parity], b.data)
		}
	}
	return nil
}

func (a *assembler) progress(consumed uint64) progress {
	p := progress{next: a.next, consumed: consumed}
	for number, b := range a.blocks {
		if at := number - a.next; b.whole && at < reportedBlocks {
			p.whole[at/8] |= 1 << (at % 8)
		}
	}
	return p
}
