package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/bucket/snapshot"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/receipt"
)

// An audit of packs may cover a period. It then begins at a snapshot that lies beside them, and ends at a waypoint.

// positionAt returns the first position that is dated at or after a time, or the size. While ledger time is held, writes are
// dated ahead of the root entries between them, and the result may be late. By root entries alone it is never early.
func (e *Export) positionAt(time entry.Time, rootsAlone bool) (uint64, error) {
	return search(e.packs.first, e.Size(), func(position uint64) (bool, error) {
		for ; ; position++ { // The last entry is a root entry, which has a time.
			entries, err := e.Entries(position, position+1)
			if err != nil {
				return false, err
			} else if header, _, err := entry.ParseHeader(entries[0]); err == nil && !rootsAlone {
				return header.Time >= time, nil
			} else if root, err := entry.ParseRoot(entries[0]); err == nil {
				return root.Time >= time, nil
			}
		}
	})
}

// auditUntil holds all the packs to the anchor, which may be later than the period, and then audits fewer.
func (e *Export) auditUntil(ctx context.Context, genesis *governance.Genesis, options Options) (*Report, error) {
	if options.Anchor != nil {
		if err := e.Holds(options.Anchor.Certificate.Checkpoint); err != nil {
			return nil, fmt.Errorf("the anchor: %w", err)
		}
	}
	fewer, err := e.until(options.Until)
	if err != nil {
		return nil, err
	}
	options.Anchor, options.Until = nil, 0
	return fewer.Audit(ctx, genesis, options)
}

// until returns the part of the packs that ends at a waypoint soon after a time. Only a later entry shows that none of the period is missing.
func (e *Export) until(time entry.Time) (*Export, error) {
	least, err := e.positionAt(time+1, true)
	if err == nil && least == e.Size() {
		return nil, noVerdict(fmt.Errorf("the packs have no certified entry from after %v, so the period may go on past position %d, where they end: "+
			"get the later packs, or leave out --until to audit as far as they go", time, least-1))
	}
	for end := least; err == nil && end < e.Size(); end += 1 << pack.Standard.PageHeight / 4 {
		var c *entry.Certificate
		if c, _, err = e.packs.checked().waypointBefore(end); c == nil || c.Size < least {
			continue
		} else if err := e.Trust.CheckCertificate(c); errors.Is(err, receipt.ErrNeedsReceipt) {
			continue
		} else if err := errors.Join(err, e.Holds(c.Checkpoint)); err != nil {
			return nil, faultAt(c.Size-1, fmt.Errorf("the certificate that is kept here: %w", err))
		}
		return e.packs.exportAt(c, e.Trust), nil
	}
	return e, err
}

// importSnapshot builds the state from the last sound snapshot before a time. If there is no snapshot, it builds none.
func (r *replay) importSnapshot(ctx context.Context, into state.Config, options Options) (failed error) {
	position, err := r.positionAt(options.Since, false)
	if err != nil {
		return err
	} else if position == r.Size() {
		return noVerdict(fmt.Errorf("the packs have no certified entry from %v on", options.Since))
	}
	r.report.Since = &Since{Position: position}
	stored, err := snapshot.List(ctx, r.packs.source)
	if err != nil {
		return noVerdict(err)
	}
	for _, s := range slices.DeleteFunc(stored, func(s snapshot.Stored) bool { return s.Size > position }) {
		err := r.download(ctx, s, into, options.SnapshotProgress)
		if err == nil {
			err = checkPrecedes(into, options.Since)
		}
		if errors.Is(err, errWithinPeriod) {
			r.report.Since.Position = 0
			continue
		} else if err == nil {
			r.report.Since.Position = max(r.report.Since.Position, s.Size)
			r.report.Since.Snapshot = s.Size
			return nil
		}
		failed = errors.Join(failed, noVerdict(fmt.Errorf("the snapshot %v cannot be used: %s", s, err.Error())))
	}
	return failed
}

var errWithinPeriod = errors.New("an entry before the snapshot may be dated within the period")

// checkPrecedes removes a snapshot's state again, unless all entries before it are dated before a time.
func checkPrecedes(imported state.Config, since entry.Time) error {
	machine, err := state.Open(imported)
	if err != nil {
		return err
	}
	latest := machine.LatestDate()
	if err := machine.Close(); err != nil || latest < since {
		return err
	}
	return cmp.Or(os.RemoveAll(imported.Dir), errWithinPeriod)
}

func (r *replay) download(ctx context.Context, s snapshot.Stored, into state.Config, progress Progress) error {
	entries, err := r.Entries(s.Size-1, s.Size)
	if err != nil {
		return err
	}
	root, err := entry.ParseRoot(entries[0])
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	var done uint64
	return s.Download(ctx, r.packs.source, root, into, func(bytes, total uint64) {
		mutex.Lock()
		defer mutex.Unlock()
		done += bytes
		progress(done, total)
	})
}
