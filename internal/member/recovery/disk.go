package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// adoptBytes is how much of a base a new ledger takes between two syncs.
const adoptBytes = 4 << 20

// CheckBase replays the file of a base on an empty state, and then the newest order of a trust. So it checks every signature
// and rule in the base, the order's signatures by the members of that time, and all that the order says of its base.
func CheckBase(ctx context.Context, scratch state.Config, trust *receipt.Trust, file io.Reader, progress Progress) error {
	base, err := basefile.Open(file)
	if err == nil && base.Start != nil {
		err = basefile.ImportState(scratch, base.Start, base.Rows())
	}
	if err != nil {
		return err
	}
	r, err := openReplay(scratch, trust, func([][]byte, *entry.Certificate) error { return nil })
	if err != nil {
		return err
	}
	defer r.machine.Close()
	o := trust.Order()
	for _, c := range o.Base.Listed() {
		r.tree.watch(c.Size)
	}
	if err := r.tree.begin(base.Start); err != nil {
		return err
	}
	if err := base.Each(ctx, func(entries [][]byte, _ []*entry.Certificate) error {
		defer func() { orSilent(progress)(r.next(), o.Base.Size) }()
		return r.take(entries)
	}); err != nil {
		return err
	}
	if len(r.partial) > 0 {
		return basefile.ErrDamaged
	} else if err := r.tree.is(o.Base); err != nil {
		return err
	}
	if err := checkListed(o.Plan, r.tree); err != nil {
		return fmt.Errorf("the order is false, and must not be used: %w", err)
	}
	return r.take([][]byte{o.Entry()})
}

// FoundDisk gives a new voter's ledger a base that has passed CheckBase, and the order. It commits both, and stamps the disk so
// that the node can take part before any other has confirmed it. It finishes what an earlier call has left half done.
func FoundDisk(ctx context.Context, l *ledger.Ledger, counter *platform.Counter, trust *receipt.Trust, base *basefile.Reader) error {
	o, f := trust.Order(), &filler{ledger: l, trust: trust}
	if base.Start != nil { // The caller has installed that.
		f.position = base.Start.End()
	}
	if err := base.EachOutline(l.LearnOutline); err != nil {
		return err
	}
	if err := base.EachEarlier(func(s *ledger.Stretch, proof []merkle.Hash) error {
		s.Waypoints = slices.DeleteFunc(s.Waypoints, func(c *entry.Certificate) bool { return trust.CheckCertificateWith(sig.VerifyAll, c) != nil })
		return cmp.Or(ctx.Err(), l.Fill(s, base.Start.End(), proof))
	}); err != nil {
		return err
	}
	if err := base.Each(ctx, f.take); err != nil {
		return err
	}
	if err := f.take([][]byte{o.Entry()}, nil); err != nil {
		return err
	}
	edge, err := merkle.NewEdge(o.Base.Size, o.Base.Edge)
	if err != nil {
		return err
	}
	if edge.Append(merkle.LeafHash(o.Entry())); l.Root() != edge.Root() {
		return errors.New("its data folder holds other entries than those of this order: empty that folder, and install the order again")
	}
	start, err := counter.Begin()
	if err := cmp.Or(err, l.Adopt()); err != nil {
		return err
	}
	return l.Write(l.Cut(platform.Stamp{Start: start, Sync: 1}))
}

// filler appends to a ledger those entries of a base that it lacks.
type filler struct {
	ledger   *ledger.Ledger
	trust    *receipt.Trust
	position uint64
	waiting  []*entry.Certificate // for entries that have yet to come
	bytes    int                  // since the last sync
}

func (f *filler) take(entries [][]byte, certificates []*entry.Certificate) error {
	f.waiting = append(f.waiting, certificates...)
	for _, e := range entries {
		if f.position++; f.position > f.ledger.Size() {
			f.ledger.Append([][]byte{e}, []merkle.Hash{merkle.LeafHash(e)})
			f.bytes += len(e)
		}
		for ; len(f.waiting) > 0 && f.waiting[0].Size <= f.position; f.waiting = f.waiting[1:] { // They become waypoints, by which a follower commits as it catches up.
			if c := f.waiting[0]; c.Size == f.ledger.Size() && c.Root == f.ledger.Root() && f.trust.CheckCertificateWith(sig.VerifyAll, c) == nil {
				f.ledger.Commit(c)
			}
		}
		if f.bytes >= adoptBytes && entry.KindOf(e) == entry.KindRoot {
			if err := f.ledger.Adopt(); err != nil {
				return err
			}
			f.bytes = 0
		}
	}
	return nil
}
