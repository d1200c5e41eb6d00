package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// pinLifetime is how long a pin outlives its last use. A pin shares its files with the store, and
// takes more space as compaction replaces them.
const pinLifetime = 10 * time.Minute

// ErrNoSnapshot means that this node has no usable snapshot of that size: not yet, or no longer.
var ErrNoSnapshot = errors.New("this node has no snapshot of that size")

// pins is the snapshots on disk. Each is a Pebble checkpoint in a folder named by its size.
type pins struct {
	config Config
	dir    string

	mutex  sync.Mutex
	bySize map[uint64]*pin
	closed bool
}

type pin struct {
	size   uint64
	db     *pebble.DB // open while it has users
	users  int
	expiry *time.Timer
	broken bool
}

// openPins finds the pins of an earlier run, and gives each a new lifetime.
func openPins(config Config) (*pins, error) {
	p := &pins{config: config, dir: config.FS.PathJoin(config.Dir, pinsFolder), bySize: map[uint64]*pin{}}
	if err := config.FS.MkdirAll(p.dir, 0o755); err != nil {
		return nil, err
	}
	names, err := config.FS.List(p.dir)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, name := range names {
		if size, err := strconv.ParseUint(name, 10, 64); err == nil {
			p.track(size)
		} else if err := config.FS.RemoveAll(config.FS.PathJoin(p.dir, name)); err != nil { // half made
			return nil, err
		}
	}
	return p, nil
}

func (p *pins) path(size uint64) string {
	return p.config.FS.PathJoin(p.dir, strconv.FormatUint(size, 10))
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

// drop removes a pin unless it is in use. Files that cannot be removed are found at the next start.
func (p *pins) drop(old *pin) {
	if old.users == 0 && !p.closed && p.bySize[old.size] == old {
		old.expiry.Stop()
		delete(p.bySize, old.size)
		doomed := p.path(old.size) + ".old"
		if p.config.FS.Rename(p.path(old.size), doomed) == nil {
			_ = p.config.FS.RemoveAll(doomed)
		}
	}
}

// add pins a flushed store.
func (p *pins) add(db *pebble.DB, size uint64) error {
	if slices.Contains(p.sizes(), size) {
		return nil
	}
	staging := p.path(size) + ".new"
	if err := db.Checkpoint(staging); err != nil {
		return fmt.Errorf("pinning a snapshot: %w", err)
	}
	if err := p.config.FS.Rename(staging, p.path(size)); err != nil {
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

// pinCacheBytes is small since an export reads each block once.
const pinCacheBytes = 8 << 20

func (p *pins) acquire(size uint64) (*pin, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	found := p.bySize[size]
	if found == nil || found.broken || p.closed {
		return nil, ErrNoSnapshot
	}
	if found.users == 0 {
		// An error in a pin comes back from the read that meets it, and is no reason to stop the node.
		options := pebbleOptions(p.config, new(pace), func(error) {})
		options.ReadOnly, options.CacheSize = true, pinCacheBytes
		var err error
		if found.db, err = openPebble(p.path(size), options); err != nil {
			p.drop(found)
			return nil, fmt.Errorf("%w: %w", ErrNoSnapshot, err)
		}
	}
	found.users++
	return found, nil
}

// release ends one use. A pin in which damage was met goes with its last user.
func (p *pins) release(used *pin, broken bool) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	used.broken = used.broken || broken
	if used.users--; used.users > 0 {
		return nil
	}
	err, used.db = used.db.Close(), nil
	if used.broken {
		p.drop(used)
	} else if !p.closed {
		used.expiry.Reset(pinLifetime)
	}
	return err
}

func (p *pins) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closed = true
	for _, kept := range p.bySize {
		kept.expiry.Stop()
	}
}
