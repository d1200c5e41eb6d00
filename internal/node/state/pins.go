package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	rowstore "tidewater.example/tidewater/internal/node/store"
)

// pinLifetime is how long a pin outlives its last use, and so how long a joiner may be down and still resume.
// A pin shares its files with the store, and takes more space as merges replace them.
const pinLifetime = 10 * time.Minute

// ErrNoSnapshot means that this node has no usable snapshot of that size: not yet, or no longer.
var ErrNoSnapshot = errors.New("this node has no snapshot of that size")

// pins decides how long the store keeps each of its snapshots.
type pins struct {
	rows *rowstore.Store

	mutex  sync.Mutex
	bySize map[uint64]*pin
	closed bool
}

type pin struct {
	size   uint64
	view   *rowstore.View // open while it has users
	users  int
	expiry *time.Timer
}

// openPins gives each pin of an earlier run a new lifetime.
func openPins(rows *rowstore.Store) *pins {
	p := &pins{rows: rows, bySize: map[uint64]*pin{}}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, size := range rows.Pins() {
		p.track(size)
	}
	return p
}

func (p *pins) track(size uint64) {
	added := &pin{size: size}
	added.expiry = time.AfterFunc(pinLifetime, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.drop(added)
	})
	p.bySize[size] = added
}

// drop removes a pin unless it is in use.
func (p *pins) drop(old *pin) {
	if old.users == 0 && !p.closed && p.bySize[old.size] == old {
		old.expiry.Stop()
		delete(p.bySize, old.size)
		_ = p.rows.Unpin(old.size) // One that stays is found at the next start.
	}
}

// add pins the store, which is at the given size.
func (p *pins) add(size uint64) error {
	if slices.Contains(p.sizes(), size) {
		return nil
	}
	if err := p.rows.Pin(); err != nil {
		return fmt.Errorf("pinning a snapshot: %w", err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, old := range slices.Sorted(maps.Keys(p.bySize)) {
		if len(p.bySize) >= maxPins {
			p.drop(p.bySize[old])
		}
	}
	p.track(size)
	return nil
}

func (p *pins) sizes() []uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Sorted(maps.Keys(p.bySize))
}

func (p *pins) acquire(size uint64) (*pin, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	found := p.bySize[size]
	if found == nil || p.closed {
		return nil, ErrNoSnapshot
	}
	if found.users == 0 {
		var err error
		if found.view, err = p.rows.OpenPin(size); err != nil {
			p.drop(found)
			return nil, fmt.Errorf("%w: %w", ErrNoSnapshot, err)
		}
	}
	found.users++
	return found, nil
}

// release ends one use. A pin in which damage was met stays, for the sake of its other pages.
func (p *pins) release(used *pin) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if used.users--; used.users > 0 {
		return
	}
	used.view.Close()
	if used.view = nil; !p.closed {
		used.expiry.Reset(pinLifetime)
	}
}

func (p *pins) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closed = true
	for _, kept := range p.bySize {
		kept.expiry.Stop()
	}
}
