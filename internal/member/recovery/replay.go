package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// replay checks entries from the genesis on, by the nodes' own rules, and the certificates that it is offered for them.
type replay struct {
	machine *state.Machine
	trust   *receipt.Trust // has the only orders that may be among the entries
	tree    *watchedTree
	partial [][]byte // the start of a unit that has yet to arrive whole

	offered map[uint64][]*entry.Certificate // by size

	// certificate is the last that has held, or nil if the genesis or an order came later. checkpoints begins there.
	certificate *entry.Certificate
	checkpoints []merkle.Prefix
	anchored    bool // the first of those is known to be committed

	committed uint64 // the size up to which the entries are what some log has committed
	settled   bool   // so are the entries that are being taken

	// Since the last checkpoint, whose tree is given, these entries have been applied. They can still be undone.
	sealed  *merkle.Edge
	pending [][]byte

	// applied is told of the entries up to each checkpoint, and of a certificate that ends there.
	applied func(entries [][]byte, certificate *entry.Certificate) error
}

// openReplay opens the state in a folder or, if none is named, an empty one in memory. The caller closes its machine.
func openReplay(config state.Config, trust *receipt.Trust, applied func([][]byte, *entry.Certificate) error) (r *replay, err error) {
	r = &replay{trust: trust, applied: applied, offered: map[uint64][]*entry.Certificate{}, tree: newWatchedTree()}
	if config.Dir == "" {
		r.machine = state.NewInMemory(config.Genesis, state.NewMemoryStore())
	} else {
		r.machine, err = state.Open(config)
	}
	return r, err
}

// withScratchState gives work a temporary folder for a state, under dir or, if that is empty, under the system's.
func withScratchState(genesis *governance.Genesis, dir string, work func(state.Config) error) error {
	scratch, err := os.MkdirTemp(dir, "tidewater-recovery-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	return work(state.Config{Dir: scratch, Genesis: genesis})
}

// offer takes unchecked certificates, before the entries that they cover.
func (r *replay) offer(certificates ...*entry.Certificate) {
	for _, c := range certificates {
		if c.Size > r.tree.Size() {
			r.offered[c.Size] = append(r.offered[c.Size], c)
		}
	}
}

// next returns the position of the entry that take wants next.
func (r *replay) next() uint64 { return r.tree.Size() + uint64(len(r.partial)) }

// take applies the next entries, as far as they make whole units.
func (r *replay) take(entries [][]byte) error {
	entries, whole := append(r.partial, entries...), 0
	for whole < len(entries) && whole+entry.UnitLength(entries[whole]) <= len(entries) {
		whole += max(1, entry.UnitLength(entries[whole]))
	}
	r.partial = slices.Clone(entries[whole:])
	units, malformed := r.machine.PrepareEntriesAt(r.tree.Size(), entries[:whole], true)
	for _, unit := range units {
		if err := r.check(unit, &r.tree.Edge); err != nil {
			return r.invalid(err)
		}
		if err := r.accept(unit); err != nil {
			return err
		}
	}
	if malformed != nil {
		return r.invalid(malformed)
	}
	return nil
}

var errInvalid = errors.New("not valid")

func (r *replay) invalid(cause error) error {
	if errors.Is(cause, state.ErrStopped) {
		return cause
	}
	return fmt.Errorf("the entry at position %d is %w: %w", r.tree.Size(), errInvalid, cause)
}

// check applies a unit to the state alone.
func (r *replay) check(unit *state.Unit, tree *merkle.Edge) error {
	if err := r.trust.CheckUnit(tree.Size(), unit.Entries); err != nil {
		return err
	}
	return r.machine.Apply(unit, tree)
}

func (r *replay) accept(unit *state.Unit) error {
	r.tree.add(unit.Leaves...)
	r.pending = append(r.pending, unit.Entries...)
	if unit.Kind != entry.KindRoot && unit.Kind != entry.KindGenesis && unit.Kind != entry.KindOrder {
		return nil
	}
	certificate := r.noteCheckpoint(unit.Kind != entry.KindRoot)
	err := cmp.Or(r.machine.Advance(), r.applied(r.pending, certificate))
	r.pending = r.pending[:0]
	return err
}

// retreat goes back to the last checkpoint.
func (r *replay) retreat() {
	r.machine.Rollback(r.sealed.Size())
	r.tree.Edge, r.pending, r.partial = *r.sealed.Clone(), nil, nil
}

// noteCheckpoint lists the tip, and returns its certificate if one was offered. The genesis and an order need none.
func (r *replay) noteCheckpoint(needsNone bool) *entry.Certificate {
	if r.sealed = r.tree.Clone(); r.settled {
		r.committed = r.tree.Size()
	}
	certificate := r.certify(&r.tree.Edge)
	if delete(r.offered, r.tree.Size()); certificate != nil || needsNone {
		r.certificate, r.checkpoints, r.anchored = certificate, nil, true
	}
	if r.checkpoints = append(r.checkpoints, prefixOf(&r.tree.Edge)); len(r.checkpoints) > entry.MaxBaseCheckpoints {
		r.checkpoints = shorten(r.checkpoints, r.committed)
	}
	return certificate
}

// certify returns an offered certificate that holds for the state's tip, whose tree is given, or nil.
func (r *replay) certify(tree *merkle.Edge) *entry.Certificate {
	roster := r.machine.Roster()
	sets := []entry.NodeSet{roster.Current}
	if roster.Next != nil {
		sets = append(sets, *roster.Next)
	}
	for _, c := range r.offered[tree.Size()] {
		if c.Root == tree.Root() && receipt.CheckSignaturesWith(sig.VerifyAll, r.trust.ID(), c, sets...) == nil {
			return c
		}
	}
	return nil
}

func prefixOf(tree *merkle.Edge) merkle.Prefix {
	return merkle.Prefix{Size: tree.Size(), Root: tree.Root()}
}
