package session

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/files"
)

// profilePatience is how long the profile's disk may hold up a call. After that it counts as one that cannot be written.
// It is counted in steps, so that a pause of the whole program is only one of them.
const profilePatience, patienceStep = 2 * time.Second, 100 * time.Millisecond

var errProfileStalls = fmt.Errorf("storing the session: the profile's disk has not answered for %v", profilePatience)

// folder holds empty files named by certified sizes, of which the largest counts. Adding a name
// and then removing smaller ones never lowers that, so processes share a profile without a lock.
//
// One goroutine at a time visits it for all callers that wait, so that a disk which hangs holds only that one.
type folder struct {
	path    string
	largest atomic.Uint64 // at the last visit

	mu      sync.Mutex
	present *visit // nil if no goroutine is at work
	next    *visit // for callers that have come since that one began
}

type visit struct {
	size uint64 // to add
	hung bool   // a caller has given up on it
	done chan struct{}
	err  error
}

// await returns after a visit that began after the call, and added size.
func (f *folder) await(size uint64) error {
	f.mu.Lock()
	if f.next == nil {
		f.next = &visit{done: make(chan struct{})}
	}
	v := f.next
	if v.size = max(v.size, size); f.present == nil {
		go f.work(f.begin())
	}
	hung := f.present.hung
	f.mu.Unlock()
	if hung {
		return errProfileStalls
	}
	for range profilePatience / patienceStep {
		select {
		case <-v.done:
			return v.err
		case <-time.After(patienceStep):
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.present != nil {
		f.present.hung = true
	}
	return errProfileStalls
}

// begin needs f.mu.
func (f *folder) begin() *visit {
	f.present, f.next = f.next, nil
	return f.present
}

func (f *folder) work(v *visit) {
	for v != nil {
		var largest uint64
		largest, v.err = f.visit(v.size)
		f.largest.Store(max(largest, f.largest.Load()))
		close(v.done)
		f.mu.Lock()
		v = f.begin()
		f.mu.Unlock()
	}
}

// visit adds a name if it is new, removes all but the largest, and returns that.
func (f *folder) visit(size uint64) (largest uint64, err error) {
	if last := f.largest.Load(); size > last && os.Rename(f.name(last), f.name(size)) != nil {
		if err = errors.Join(files.MakeDir(f.path), os.WriteFile(f.name(size), nil, 0o600)); err != nil {
			err = fmt.Errorf("storing the session: %w", err)
		}
	}
	sizes, listErr := f.list()
	largest = slices.Max(append(sizes, 0))
	for _, smaller := range sizes {
		if smaller < largest {
			_ = os.Remove(f.name(smaller)) // one that stays does no harm
		}
	}
	return largest, errors.Join(err, listErr)
}

func (f *folder) name(size uint64) string {
	return filepath.Join(f.path, strconv.FormatUint(size, 10))
}

func (f *folder) list() ([]uint64, error) {
	all, err := os.ReadDir(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the session: %w", err)
	}
	var sizes []uint64
	for _, file := range all {
		if size, err := strconv.ParseUint(file.Name(), 10, 64); err == nil && file.Name() == strconv.FormatUint(size, 10) {
			sizes = append(sizes, size)
		}
	}
	return sizes, nil
}
