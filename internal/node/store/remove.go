package store

import (
	"context"
	"sync"
	"time"
)

// A disk that is told of freed blocks stalls while it frees them, and the log's syncs wait. So the files that are due are
// removed at a pace that would take removeSpread for all, or for fewFiles if there are fewer, and never above removeRate.
const (
	removeSpread = 4 * time.Second
	fewFiles     = 10
	removeRate   = 2 << 30
)

// remover closes and removes the tables that no version lists, away from the readers that let go of them.
// What it fails to remove, the next start does.
type remover struct {
	folder *folder
	wake   chan struct{}

	mutex   sync.Mutex
	tables  []*table
	names   []string // of files that are not open
	stopped bool
}

func (r *remover) add(t *table) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stopped {
		t.close()
		return
	}
	r.tables = append(r.tables, t)
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// stop keeps all files from now on. That is for a store that closes, or no longer knows which manifest is on disk.
func (r *remover) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, t := range r.tables {
		t.close()
	}
	r.tables, r.names, r.stopped = nil, nil, true
}

// removeOne returns about how many bytes it has freed, or 0 if there was nothing to do.
func (r *remover) removeOne() (size int) {
	r.mutex.Lock()
	var name string
	var open *table
	if len(r.tables) > 0 {
		open, r.tables = r.tables[0], r.tables[1:]
		name, size = tableName(open.id), open.fileBytes()
	} else if len(r.names) > 0 {
		name, size, r.names = r.names[0], r.folder.tuning.tablePages*pageBytes, r.names[1:]
	}
	r.mutex.Unlock()
	if open != nil {
		open.close()
	}
	if size > 0 {
		_ = r.folder.FS.Remove(r.folder.path(name))
	}
	return size
}

func (r *remover) pause() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return removeSpread / time.Duration(max(fewFiles, len(r.tables)+len(r.names)))
}

func (r *remover) run(ctx context.Context) {
	for p := (pace{ctx: ctx, bytesPerSecond: removeRate}); ctx.Err() == nil; {
		if size := r.removeOne(); size > 0 {
			_ = p.spend(size)
			sleep(ctx, r.pause())
			continue
		}
		select {
		case <-r.wake:
		case <-ctx.Done():
		}
	}
}
