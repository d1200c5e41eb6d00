package pebblestore

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/journal/store-prototype/kv"
	"tidewater.example/tidewater/journal/store-prototype/memtable"
)

// writeTables writes ascending rows to files of about fileBytes.
func (s *Store) writeTables(rows kv.Range, prefix []byte, fileBytes uint64) (paths []string, err error) {
	var table *sstable.Writer
	key := slices.Clone(prefix)
	for row := range rows {
		if table == nil {
			paths = append(paths, filepath.Join(s.dir, fmt.Sprintf("incoming-%d.sst", s.files.Add(1))))
			file, err := s.options.FS.Create(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
			if err != nil {
				return nil, err
			}
			table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
		}
		if key = append(key[:len(prefix)], row.Key...); row.Class == kv.Deleted {
			err = table.Delete(key)
		} else {
			err = table.Set(key, row.Value)
		}
		if err == nil && table.Raw().EstimatedSize() >= fileBytes {
			err, table = table.Close(), nil
		}
		if err != nil {
			return nil, err
		}
	}
	if table != nil {
		err = table.Close()
	}
	return paths, err
}

func (s *Store) ingest(changes *memtable.Table) error {
	paths, err := s.writeTables(changes.Rows, nil, 4<<20)
	if err != nil || len(paths) == 0 {
		return err
	}
	for s.inDebt() {
		time.Sleep(10 * time.Millisecond)
	}
	return s.db.Ingest(context.Background(), paths)
}

// inDebt stands in for Pebble's own stalls, which do not hold back an ingestion.
func (s *Store) inDebt() bool {
	m := s.db.Metrics()
	return m.Compact.NumInProgress > 0 &&
		(int(m.Levels[0].Sublevels) >= s.options.L0StopWritesThreshold || m.Compact.EstimatedDebt > uint64(s.config.TopDepth)*128<<20)
}

// Load fills an empty store's last level.
func (s *Store) Load(source kv.Source) error {
	var group errgroup.Group
	var mutex sync.Mutex
	var paths []string
	group.SetLimit(runtime.GOMAXPROCS(0))
	write := func(classes kv.Classes, prefix []byte) {
		for _, rows := range source.Ranges(classes, 0, 1) {
			group.Go(func() error {
				written, err := s.writeTables(rows, prefix, 16<<20)
				mutex.Lock()
				defer mutex.Unlock()
				paths = append(paths, written...)
				return err
			})
		}
	}
	if s.config.Split {
		write(kv.Of(kv.Final), []byte{finalPrefix})
		write(kv.Of(kv.Live, kv.Index), nil)
	} else {
		write(kv.Of(kv.Live, kv.Final, kv.Index), nil)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.db.Ingest(context.Background(), paths)
}
