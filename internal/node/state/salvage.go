package state

import (
	"errors"
	"fmt"

	rowstore "tidewater.example/tidewater/internal/node/store"
	"tidewater.example/tidewater/merkle"
)

// maxSalvageBacklog bounds the changes that a Salvage replays, since they all stay in memory.
const maxSalvageBacklog = 256 << 20

var errBacklogFull = errors.New("no more changes fit in memory")

// Salvage is a state that has been set aside, opened for the rows that can still be read. Its files are not changed.
// It is safe for concurrent use.
//
// Damaged nodes stop at different sizes, and rows add up to a digest only if they are all of one size. So a Salvage
// also gives its rows as they are at later root entries. Those need not be committed: whoever takes rows checks them
// against a root entry that is.
type Salvage struct {
	store   *diskStore
	size    uint64
	machine *Machine // nil if the roster cannot be read
}

// StoredSize returns the size of the state in a folder. It reads only the manifest.
func StoredSize(config Config) (uint64, error) {
	c := config.withDefaults()
	stored, err := rowstore.ReadProgress(c.storeIn(c.path(storeFolder)))
	if err != nil {
		return 0, err
	}
	at, err := decodeProgress(stored.Record)
	if err == nil && at.size > 0 && at.ledger != c.Genesis.ID() {
		return 0, errOtherLedger(at.ledger, c.Genesis.ID())
	}
	return at.size, err
}

// OpenSalvage opens the store in a folder, and replays the history towards end for as long as it can.
func OpenSalvage(config Config, history History, end uint64) (*Salvage, error) {
	c := config.withDefaults()
	settings := c.storeIn(c.path(storeFolder))
	settings.ReadOnly, settings.OpenTables = true, settings.OpenTables/8+1 // It is open beside the node's own store.
	store, err := openDiskStore(c, settings)
	if err != nil {
		return nil, err
	}
	at, err := store.progress()
	if err != nil {
		return nil, errors.Join(err, store.close())
	}
	s := &Salvage{store: store, size: at.size}
	if s.machine, err = newMachine(c.Genesis, store, at, store.failure, false); err == nil {
		err = s.machine.Replay(history, end, s.replayed)
	}
	if err != nil {
		c.Log.Info("the state that was set aside cannot be brought up to date", "cause", err)
	}
	return s, nil
}

// replayed makes each root entry visible, but none durable, so the store takes none.
func (s *Salvage) replayed(u *Unit, _ *merkle.Edge) error {
	if u.Root != nil {
		s.machine.Commit(s.machine.Size())
	}
	if s.machine.Backlog() > maxSalvageBacklog {
		return errBacklogFull
	}
	return nil
}

// Size returns the size of the store, which is the least that it has a snapshot of.
func (s *Salvage) Size() uint64 { return s.size }

// OpenSnapshot opens the state at the store's size, or at a root entry that the replay has reached.
func (s *Salvage) OpenSnapshot(size uint64) (*Snapshot, error) {
	stored, err := s.store.rows.View()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoSnapshot, err)
	}
	snapshot, err := snapshotOf(stored, stored.Close)
	if err != nil || size == s.size {
		return snapshot, err
	}
	if s.machine != nil {
		for b := s.machine.trailer.stored.Load(); b != nil; b = b.next.Load() {
			if b.size == size {
				snapshot.since = b.since
				snapshot.scan = View{s.machine, b}.Visit // No batch is dropped while the store stands still.
				snapshot.replayed = func(span KeyRange) []correction {
					return View{s.machine, b}.corrections(nil, s.machine.trailer.stored.Load(), s.size, span)
				}
				return snapshot, nil
			}
		}
	}
	snapshot.Close()
	return nil, ErrNoSnapshot
}

// Close must follow that of every snapshot.
func (s *Salvage) Close() {
	if s.machine != nil {
		_ = s.machine.Close() // Nothing has been written.
	} else {
		_ = s.store.close()
	}
}
