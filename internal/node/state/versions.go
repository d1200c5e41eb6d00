package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"iter"
	"sync"
	"sync/atomic"
)

// address says where a version lies: the number of its chunk, then its offset there. Later versions have
// higher addresses, and none has address 0.
type address uint64

const offsetBits = 26

func (p address) chunk() uint64 { return uint64(p >> offsetBits) }
func (p address) offset() int   { return int(p & (1<<offsetBits - 1)) }

func startOf(chunk uint64) address { return address(chunk << offsetBits) }

// version is one change of one row, as it lies in the log:
//
//	next (8) ‖ older (8) ‖ hash (8) ‖ three lengths (4 each) ‖ key ‖ value ‖ previous value
//
// It holds the value that it replaces, so nothing before it is needed to hash, store or see past it.
// A head whose key has no length ends a chunk.
type version []byte

const versionHead = 36

var littleEndian = binary.LittleEndian

// next leads on through the versions in this one's bucket. It passes over the one just before, if that is
// of the same row, so that a hot row does not make the way long for others.
func (v version) next() address { return address(littleEndian.Uint64(v)) }

// older is the row's version before this one. It may be 0 if the store had that when this one was made.
func (v version) older() address { return address(littleEndian.Uint64(v[8:])) }

func (v version) hash() uint64     { return littleEndian.Uint64(v[16:]) }
func (v version) length(i int) int { return int(littleEndian.Uint32(v[24+4*i:])) }
func (v version) size() int        { return versionHead + v.length(0) + v.length(1) + v.length(2) }
func (v version) key() []byte      { return v[versionHead:][:v.length(0)] }
func (v version) value() []byte    { return rowIn(v[versionHead+v.length(0):], v.length(1)) }
func (v version) previous() []byte {
	return rowIn(v[versionHead+v.length(0)+v.length(1):], v.length(2))
}

func (v version) is(hash uint64, key []byte) bool {
	return v.hash() == hash && bytes.Equal(v.key(), key)
}

// rowIn returns the value at the start of b. No row is empty, so a length of 0 stands for none.
func rowIn(b []byte, length int) []byte {
	if length == 0 {
		return nil
	}
	return b[:length:length]
}

// logShape sizes a log.
type logShape struct {
	chunkBytes int
	indexLines int // a power of two
	// keptChunks stay after the store has them. Rows that were fetched ahead are good for that long.
	keptChunks  uint64
	spareChunks int
	// recentBytes of changes stay within reach of ViewAt.
	recentBytes int64
}

var (
	nodeShape = logShape{chunkBytes: 256 << 10, indexLines: 1 << 16, keptChunks: 128, spareChunks: 64, recentBytes: 64 << 20}
	// A simulation runs many machines, and should meet collisions and reuse early.
	smallShape = logShape{chunkBytes: 2 << 10, indexLines: 1 << 5, keptChunks: 2, spareChunks: 4, recentBytes: 8 << 10}
)

// versionLog is the rows' newest changes, in order. It is the overlay in front of the store, the undo log,
// the input of the digest and the store's queue. It lies in chunks that are used again and again, and
// holds no pointers for the collector to follow.
//
// The index gives the newest version in each bucket, and each version the one before. A search ends at
// an address that the store is known to have passed, so nothing is ever taken out of the index.
//
// Only the ordered goroutine changes the log. Others may read it from the end of any batch that they
// hold. To read past the commit they must also hold rewinding.
type versionLog struct {
	logShape
	seed    maphash.Seed
	index   []indexLine
	chunks  atomic.Pointer[chunkList]
	rewinds uint64 // how many there have been; after one, an address may hold another version

	_         [cacheLine]byte // each reader writes to the lock, and only reads what is above
	rewinding sync.RWMutex

	_     [cacheLine]byte
	end   address
	last  []byte // the last chunk, from end on
	spare [][]byte
}

// indexLine is one cache line of buckets.
type indexLine struct {
	heads [7]atomic.Uint64 // addresses
	claim uint64           // is only ever written, see claimBuckets
}

// chunkList never changes.
type chunkList struct {
	first  uint64
	chunks [][]byte
}

func newVersionLog(shape logShape) *versionLog {
	l := &versionLog{logShape: shape, seed: maphash.MakeSeed(), index: make([]indexLine, shape.indexLines), end: startOf(1)}
	l.last = make([]byte, shape.chunkBytes)
	l.chunks.Store(&chunkList{first: 1, chunks: [][]byte{l.last}})
	return l
}

func (l *versionLog) hash(key []byte) uint64 { return maphash.Bytes(l.seed, key) }

func (l *versionLog) lineOf(hash uint64) *indexLine { return &l.index[hash&uint64(len(l.index)-1)] }

func (l *versionLog) head(hash uint64) *atomic.Uint64 {
	line := l.lineOf(hash)
	return &line.heads[hash>>48*uint64(len(line.heads))>>16]
}

func (l *versionLog) at(p address) version {
	list := l.chunks.Load()
	return list.chunks[p.chunk()-list.first][p.offset():]
}

// floor is where the log begins.
func (l *versionLog) floor() address { return startOf(l.chunks.Load().first) }

// newest returns a row's last version from an address on, or 0.
func (l *versionLog) newest(hash uint64, key []byte, from address) address {
	return l.search(address(l.head(hash).Load()), hash, key, from)
}

func (l *versionLog) search(p address, hash uint64, key []byte, from address) address {
	for p >= from {
		v := l.at(p)
		if v.is(hash, key) {
			return p
		}
		p = v.next()
	}
	return 0
}

// valueAt returns a copy of a row as it was when the log ended at end, if the row has a version from
// the address from on, which must not be past end. Any goroutine may call it.
func (l *versionLog) valueAt(key []byte, from, end address) (value []byte, found bool) {
	l.rewinding.RLock()
	defer l.rewinding.RUnlock()
	hash := l.hash(key)
	for p := l.newest(hash, key, from); p != 0; {
		v := l.at(p)
		if p < end {
			return bytes.Clone(v.value()), true
		}
		value, found = v.previous(), true
		if p = v.older(); p == 0 {
			p = v.next()
		}
		p = l.search(p, hash, key, from)
	}
	return bytes.Clone(value), found
}

// begin returns the head of the next version, with room for this many bytes after it.
func (l *versionLog) begin(size int) version {
	size += 2 * versionHead // its own, and the mark at the chunk's end
	if size > len(l.last) {
		l.addChunk(size)
	}
	return l.last[:versionHead]
}

// finish adds the version that begin has returned, once its key and its value have been appended. older is the
// place of previous, or 0. It returns the version's size.
func (l *versionLog) finish(v version, keyLength int, hash uint64, previous []byte, older address) int64 {
	head := l.head(hash)
	next := address(head.Load())
	if next == older && next != 0 {
		next = l.at(next).next()
	}
	h := (*[versionHead]byte)(v)
	littleEndian.PutUint64(h[0:], uint64(next))
	littleEndian.PutUint64(h[8:], uint64(older))
	littleEndian.PutUint64(h[16:], hash)
	littleEndian.PutUint32(h[24:], uint32(keyLength))
	littleEndian.PutUint32(h[28:], uint32(len(v)-versionHead-keyLength))
	littleEndian.PutUint32(h[32:], uint32(len(previous)))
	size := len(append(v, previous...))
	head.Store(uint64(l.end))
	l.end, l.last = l.end+address(size), l.last[size:]
	return int64(size)
}

// addChunk ends the last chunk, and begins one of at least this size.
func (l *versionLog) addChunk(size int) {
	if size >= 1<<offsetBits {
		panic(fmt.Sprintf("a change of %d bytes to one row", size))
	}
	clear(l.last[:versionHead])
	var chunk []byte
	if spare := len(l.spare) - 1; spare >= 0 && size <= l.chunkBytes {
		chunk, l.spare[spare] = l.spare[spare], nil
		l.spare = l.spare[:spare]
	} else {
		chunk = make([]byte, max(size, l.chunkBytes))
	}
	list := l.chunks.Load()
	l.chunks.Store(&chunkList{list.first, append(list.chunks, chunk)}) // an older list never looks past its own length
	l.end, l.last = startOf(l.end.chunk()+1), chunk
}

// trim lets go of the chunks that are long in the store, and lie before all that anyone holds.
func (l *versionLog) trim(held, stored address) {
	list := l.chunks.Load()
	if first := min(held.chunk(), max(stored.chunk(), l.keptChunks)-l.keptChunks); first > list.first {
		l.chunks.Store(&chunkList{first, list.chunks[first-list.first:]})
		l.recycle(list.chunks[:first-list.first])
	}
}

func (l *versionLog) recycle(chunks [][]byte) {
	for _, chunk := range chunks {
		if len(chunk) == l.chunkBytes && len(l.spare) < l.spareChunks {
			l.spare = append(l.spare, chunk)
		}
	}
	clear(chunks)
}

// between yields the versions from one end that the log has had to a later one.
func (l *versionLog) between(from, end address) iter.Seq2[address, version] {
	return func(yield func(address, version) bool) {
		for p := from; p < end; {
			switch v := l.at(p); {
			case v.length(0) == 0:
				p = startOf(p.chunk() + 1)
			case yield(p, v):
				p += address(v.size())
			default:
				return
			}
		}
	}
}

// rewind forgets the versions from an address on.
func (l *versionLog) rewind(end address) {
	if end == l.end {
		return
	}
	l.rewinding.Lock()
	defer l.rewinding.Unlock()
	for _, v := range l.between(end, l.end) {
		if displaced := max(v.next(), v.older()); displaced < end {
			l.head(v.hash()).Store(uint64(displaced))
		}
	}
	list := l.chunks.Load()
	count := end.chunk() - list.first + 1
	l.chunks.Store(&chunkList{list.first, list.chunks[:count]})
	l.recycle(list.chunks[count:])
	l.end, l.last = end, l.at(end)
	l.rewinds++
}
