package store

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"
)

// chunkBytes is the size of a sequential read or write.
const chunkBytes = 256 << 10

// aligned returns memory that direct reads can fill.
func aligned(size int) []byte {
	b := make([]byte, size+pageBytes)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % pageBytes)
	return b[skip : skip+size : skip+size]
}

var chunks = sync.Pool{New: func() any { return (*[chunkBytes]byte)(aligned(chunkBytes)) }}

// request is the read of one block.
type request struct {
	file   *tableFile
	page   int
	into   []byte // aligned
	direct bool   // it passes the page cache by
	done   bool
}

// The portable way to read side by side is goroutines, each of which costs about as much as a few reads from memory.
const (
	readsPerReader = 4
	maxReaders     = 32
)

// readAll issues reads together. Whatever the system's own way leaves undone or fails at is read the portable way,
// which is also the one that reports errors. waited is false if the page cache had them all.
func readAll(requests []request) (waited bool, err error) {
	readNatively(requests)
	left := 0
	for i := range requests {
		if waited = waited || requests[i].direct; !requests[i].done {
			left++
		}
	}
	if left == 0 {
		return waited, nil
	}
	var next atomic.Int64
	read := func() error {
		for i := next.Add(1); i <= int64(len(requests)); i = next.Add(1) {
			if r := &requests[i-1]; !r.done {
				if err := r.file.readPages(r.into, r.page, r.direct); err != nil {
					return err
				}
			}
		}
		return nil
	}
	var readers errgroup.Group
	for range min(left/readsPerReader, maxReaders) - 1 {
		readers.Go(read)
	}
	err = read()
	if others := readers.Wait(); err == nil {
		err = others
	}
	return true, err
}
