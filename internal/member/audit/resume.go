package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// An audit's folder. The state takes only entries that were found valid and that lead to the checkpoint in
// auditedFile, which is written before the first of them. So wherever a crash leaves the state, it stands
// for the start of any export that holds that checkpoint.
const (
	claimFile   = "audit.lock"
	auditedFile = "audited.json"
	reportFile  = "report.json" // of the last audit that finished
	stateFolder = "state"
)

// lockFolder locks a folder. It refuses one that holds other things, since an audit replaces files in it.
func lockFolder(dir string) (io.Closer, error) {
	if err := files.MakeDir(dir); err != nil {
		return nil, err
	}
	found, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, claimFile)
	if _, err := os.Stat(path); err != nil && len(found) > 0 {
		return nil, fmt.Errorf("%s is not empty, and no audit has used it: name a new folder", dir)
	}
	lock, err := vfs.Default.Lock(path)
	if err != nil {
		return nil, fmt.Errorf("locking %s (is another audit using it?): %w", dir, err)
	}
	return lock, nil
}

func (r *replay) path(name string) string { return filepath.Join(r.folder, name) }

// open takes up the state of a snapshot or of earlier audits, or begins an empty one if there is none that is sound.
func (r *replay) open(ctx context.Context, config state.Config, options Options) (err error) {
	if config.Dir = r.path(stateFolder); options.Since != 0 {
		if err := r.importSnapshot(ctx, config, options); err != nil {
			return err
		} else if r.machine, err = state.Open(config); err != nil {
			return noVerdict(err)
		}
		return r.beginAt(r.machine.Size())
	}
	earlier, err := ReadFile(r.path(auditedFile), receipt.ParseAnchor)
	if err == nil {
		if err := Compatible(r.Trust.ID(), earlier, r.Anchor); err != nil && !errors.Is(err, receipt.ErrFork) {
			return noVerdict(fmt.Errorf("name a new folder, since it cannot go on from the earlier audit in %s: %w", r.folder, err))
		} else if err := r.Admits(earlier); err != nil {
			return fmt.Errorf("the earlier audit in %s: %w", r.folder, err)
		}
		r.machine, err = state.Open(config)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, state.ErrDamaged) {
		if err = errors.Join(os.RemoveAll(r.path(reportFile)), os.RemoveAll(config.Dir), files.SyncDir(r.folder)); err == nil {
			r.machine, err = state.Open(config)
		}
	}
	if err == nil {
		err = errors.Join(files.Replace(r.path(auditedFile), r.Anchor.Marshal(), 0o600), files.SyncDir(r.folder))
	}
	if err != nil {
		return noVerdict(err)
	}
	return r.resume(r.machine.Size())
}

// resume sets the replay to where the state is. After an audit that did not finish, it counts the entries
// that the last report leaves out.
func (r *replay) resume(size uint64) error {
	if size == 0 {
		return nil
	}
	if files.ReadJSON(r.path(reportFile), &r.report) != nil || r.report.Size > size {
		r.report = Report{}
	}
	for b := range r.bundles(r.report.Size, size) {
		for _, e := range b.entries {
			b.err = errors.Join(b.err, r.count(e))
		}
		if b.err != nil {
			return b.err
		}
	}
	r.report.ResumedAt = size
	return r.beginAt(size)
}

func (r *replay) beginAt(size uint64) error {
	tree, err := merkle.EdgeAt(r.Export, size)
	if err != nil {
		return fmt.Errorf("the export's hashes are damaged: %w", err)
	}
	r.tree, r.rooted = *tree, size
	return nil
}

// forget makes the next audit start over. It comes before any entry that the hash tiles do not vouch for.
func (r *replay) forget() error {
	return errors.Join(os.RemoveAll(r.path(auditedFile)), files.SyncDir(r.folder))
}

func (r *replay) keepReport(report *Report) error {
	if err := r.machine.Close(); err != nil {
		return err
	}
	return files.WriteJSON(r.path(reportFile), report)
}

func (r *replay) close() {
	if r.machine != nil {
		_ = r.machine.Close() // If that fails, the next audit goes on from an earlier point.
	}
}
