package braid

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	// A lane sends a piece that is not full at most this often, so that many small frames share a packet.
	gatherTime    = time.Millisecond
	longestGather = 20 * time.Millisecond
	thriftyGather = 40 * time.Millisecond
	// A block stays open for so many gatherings, which is how long a lost piece may wait for its parity. One
	// with under fewPieces stays open two or four times as long, since parity is most of its cost and a loss in it is rare.
	blockGathers = 5
	fewPieces    = 8
	longestBlock = 60 * time.Millisecond
	// A lane runs at most this far ahead of the other side's handler, and of the first block that it lacks.
	windowBytes  = 16 << 20
	windowBlocks = 4096

	never = time.Duration(1<<63 - 1)
)

// A cutter turns one lane's bytes into shards, and keeps them until the other side has them.
type cutter struct {
	lane  int
	uncut []byte
	due   []leaving
	// blocks are those from first on. The last may be open.
	blocks        []*sentBlock
	first         uint64
	open          *sentBlock
	gatherUntil   time.Duration
	cut, consumed uint64 // bytes
}

type sentBlock struct {
	lane     int
	number   uint64
	bodies   [][]byte
	data     int // zero while it is open
	openedAt time.Duration
	closesAt time.Duration // or closed
	unsent   int
	sentAt   time.Duration // of the latest shard
	dealt    bool          // a shard of it is on a strand
}

func (b *sentBlock) bare() bool { return b.data == len(b.bodies) }

// leaving is a shard that is to be sent.
type leaving struct {
	block *sentBlock
	index int
	spare bool // a second copy
}

// A shape says how blocks are to be made just now.
type shape struct {
	data   int // at most
	parity func(data int) int
	gather time.Duration
}

// prepare makes a shard due if it can. If none is, it returns when one will be, short of new bytes or a report.
func (c *cutter) prepare(now time.Duration, s shape) (wake time.Duration) {
	if len(c.due) > 0 {
		return now
	}
	may := c.mayCut()
	full := may && len(c.uncut) >= pieceBytes
	switch {
	// Behind a backlog a block is filled however long that takes, since parity would only lengthen the wait.
	case c.open != nil && (len(c.open.bodies) >= s.data || now >= c.open.closesAt && !full):
		c.open.closesAt = now
		c.close(s.parity(len(c.open.bodies)))
		return now
	case full || may && now >= c.gatherUntil:
		c.cutPiece(now, min(len(c.uncut), pieceBytes), s.gather)
		return now
	}
	wake = never
	if may {
		wake = c.gatherUntil
	}
	if c.open != nil {
		wake = min(wake, c.open.closesAt)
	}
	return wake
}

func (c *cutter) mayCut() bool {
	return len(c.uncut) > 0 && c.cut-c.consumed < windowBytes && (c.open != nil || len(c.blocks) < windowBlocks)
}

// cutBare makes a whole block due, of up to most bytes and with no parity, and returns its size.
func (c *cutter) cutBare(now time.Duration, most int) (size int) {
	size = min(len(c.uncut), most)
	for left := size; left > 0; left -= pieceBytes {
		c.cutPiece(now, min(left, pieceBytes), 0)
	}
	c.open.data, c.open = len(c.open.bodies), nil
	return size
}

func (c *cutter) cutPiece(now time.Duration, size int, gather time.Duration) {
	if c.open == nil {
		c.open = &sentBlock{lane: c.lane, number: c.first + uint64(len(c.blocks)), openedAt: now}
		c.blocks = append(c.blocks, c.open)
	}
	if size < pieceBytes {
		c.gatherUntil = now + gather
	}
	body := binary.BigEndian.AppendUint16(make([]byte, 0, lengthSize+size), uint16(size))
	c.open.bodies = append(c.open.bodies, append(body, c.uncut[:size]...))
	span := blockGathers * gather
	if count := len(c.open.bodies); count < fewPieces/2 {
		span *= 4
	} else if count < fewPieces {
		span *= 2
	}
	c.open.closesAt = c.open.openedAt + min(span, max(longestBlock, 3*gather))
	c.uncut, c.cut = c.uncut[size:], c.cut+uint64(size)
	c.queue(c.open, len(c.open.bodies)-1, len(c.open.bodies))
}

func (c *cutter) close(parity int) {
	b := c.open
	c.open, b.data = nil, len(b.bodies)
	b.bodies = append(b.bodies, parityOf(b.bodies, parity)...)
	c.queue(b, b.data, len(b.bodies))
}

// again makes a block due once more. A bare one gets parity now, since the path has lost something.
func (c *cutter) again(b *sentBlock) {
	end := b.data + 1 // parity says where the block ends
	if b.bare() {
		b.bodies = append(b.bodies, parityOf(b.bodies, 1+b.data/3)...)
		end = len(b.bodies)
	}
	b.dealt = false
	c.queue(b, 0, end)
}

// owedSince returns when the first block that the other side lacks was closed, or never.
func (c *cutter) owedSince() time.Duration {
	if len(c.blocks) == 0 || c.blocks[0] == c.open {
		return never
	}
	return c.blocks[0].closesAt
}

// queue makes a block's shards due, from one index up to another.
func (c *cutter) queue(b *sentBlock, from, to int) {
	for i := from; i < to; i++ {
		c.due = append(c.due, leaving{block: b, index: i})
		b.unsent++
	}
}

// queueInTurn makes a shard due before those of later blocks, which are of no use without it.
func (c *cutter) queueInTurn(shard leaving) {
	at := len(c.due)
	for at > 0 && c.due[at-1].block.number > shard.block.number {
		at--
	}
	c.due = slices.Insert(c.due, at, shard)
	shard.block.unsent++
}

// pop returns the first shard that is due.
func (c *cutter) pop(now time.Duration) shard {
	b, index := c.due[0].block, c.due[0].index
	if len(c.due) == 1 {
		c.due = c.due[:0]
	} else {
		c.due = c.due[1:]
	}
	b.unsent, b.sentAt = b.unsent-1, now
	s := shard{lane: c.lane, stamp: now, block: b.number, index: index, body: b.bodies[index]}
	if b.data > 0 && index >= b.data || b.bare() && index == b.data-1 {
		s.data, s.parity = b.data, len(b.bodies)-b.data
	}
	return s
}

// acknowledge forgets the blocks that have arrived.
func (c *cutter) acknowledge(p *progress) {
	for c.first < p.next && len(c.blocks) > 0 && c.blocks[0] != c.open {
		c.blocks[0] = nil
		c.blocks, c.first = c.blocks[1:], c.first+1
	}
	c.consumed = max(c.consumed, min(p.consumed, c.cut))
}

// sendOverdue sends again up to most of the blocks that are overdue and have not arrived, and tells whether there were any.
// TCP mends a lost packet by itself. This is for strands that have died, or are backing off for seconds.
func (c *cutter) sendOverdue(p *progress, overdue func(*sentBlock) bool, most int) (missing bool) {
	for _, b := range c.blocks[:min(len(c.blocks), reportedBlocks)] {
		if most > 0 && b != c.open && b.unsent == 0 && overdue(b) && !p.has(b.number) {
			most, missing = most-1, true
			c.again(b)
		}
	}
	return missing
}
