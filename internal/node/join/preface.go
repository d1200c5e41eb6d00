package join

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

const (
	// A snapshot that is further behind its source than this is not worth beginning, for the catching up after it.
	freshEntries = 200_000
	// askAgainAfter is the wait before another snapshot point is asked for. Each costs every node a flush.
	askAgainAfter = 3 * time.Second
)

// findPreface waits for a verified preface of a snapshot that is ahead of this node, and asks for one to be
// made if there is none. It returns nil once ctx ends, or once it has waited a while and it has stored one.
func (f *fetch) findPreface(ctx context.Context) (found *preface, root *entry.Root) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	candidates := make(chan []candidate, 1)
	var askedAt time.Time
	for stalled := 0; ; stalled++ {
		// One job: the first source that has a preface ends the pass.
		result := f.share(ctx, f.sources(stalled, f.isBanned), 1, 1, func(l *link, _ int) (err error) {
			found, root, err = f.askPreface(l)
			return err
		})
		if result.done == 1 {
			return found, root
		}
		if time.Since(askedAt) >= askAgainAfter {
			if askedAt.IsZero() {
				watching.Go(func() { f.watchStandstill(ctx, candidates) })
			} else {
				f.Log.Info("no peer has offered a snapshot yet", "last", result.err)
				f.noState.CompareAndSwap(nil, &errNoOffer)
				if f.pardon(); len(f.usableSnapshots(ctx)) > 0 {
					return nil, nil
				}
			}
			askedAt = time.Now()
			f.share(ctx, f.sources(stalled, f.isBanned), 1, 1, func(l *link, _ int) error {
				_, err := ask(l, request{kind: askPoint}, readListing)
				return err
			})
		}
		select {
		case some := <-candidates:
			if found, root = f.lastResort(ctx, some); found != nil {
				return found, root
			}
		case <-time.After(retryPause):
		case <-ctx.Done():
			return nil, nil
		}
	}
}

func (n *Node) stateSize() uint64 {
	view := n.State.View()
	defer view.Release()
	return view.Size()
}

func (f *fetch) askPreface(l *link) (*preface, *entry.Root, error) {
	listed, err := ask(l, request{kind: askList}, readListing)
	if err != nil {
		return nil, nil, err
	}
	size := slices.Max(append(listed.sizes, 0))
	if size <= f.stateSize() || f.givenUp[size] > 0 || size+freshEntries < listed.committed {
		return nil, nil, fmt.Errorf("%w: it has no fresh snapshot", errRefused)
	}
	return f.askPrefaceAt(l, size)
}

func (f *fetch) askPrefaceAt(l *link, size uint64) (*preface, *entry.Root, error) {
	o, err := ask(l, request{kind: askPreface, size: size}, readPreface)
	if err != nil {
		return nil, nil, err
	}
	root, err := f.verify(o, size)
	if err != nil {
		f.ban(l.name, err)
	}
	o.source = l.name
	return o, root, err
}

// verify checks that a preface's base is committed on this ledger, and returns the root entry that it
// ends with.
func (n *Node) verify(o *preface, size uint64) (*entry.Root, error) {
	if o.base.End() != size {
		return nil, fmt.Errorf("the snapshot is at %d, not at %d", o.base.End(), size)
	}
	o.base.Waypoints = nil // They are not worth a check of their own.
	treeRoot, err := n.Ledger.BaseRoot(o.base)
	if err != nil {
		return nil, err
	}
	trust, err := n.trust()
	if err == nil {
		trust, err = trust.Extend(o.links)
	}
	if err == nil {
		err = errors.Join(
			trust.CheckCertificate(o.certificate),
			merkle.CheckConsistency(size, treeRoot, o.certificate.Size, o.certificate.Root, o.proof),
		)
	}
	if err != nil {
		return nil, fmt.Errorf("the snapshot is not certified on this ledger: %w", err)
	}
	return entry.ParseRoot(o.base.Entries[len(o.base.Entries)-1])
}
