package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"sync/atomic"

	"tidewater.example/tidewater/internal/node/disk"
)

// The names in a store's folder.
const (
	lockName     = "lock"
	manifestName = "manifest"
	buildName    = "build"
	pinPrefix    = "pin-"
	partPrefix   = "part-"
	tableSuffix  = ".table"
	tempSuffix   = ".new"
)

// folder is what a Store and a Builder share: a locked folder of tables.
type folder struct {
	Config
	secret  secret
	lock    io.Closer
	files   openFiles
	written atomic.Uint64 // bytes
}

// openFolder locks a folder, and returns the names in it. They are durable, even if the last process died before it
// could sync them: otherwise a loss of power could bring back a manifest whose tables had since been removed.
func openFolder(config Config) (f *folder, names []string, err error) {
	f = &folder{Config: config.withDefaults()}
	f.files.fs, f.files.limit = f.FS, f.OpenTables
	if err := disk.MakeDir(f.FS, f.Dir); err != nil {
		return nil, nil, err
	}
	if f.lock, err = f.FS.Lock(f.path(lockName)); err != nil {
		return nil, nil, fmt.Errorf("the store in %s cannot be locked; is another process using it? %w", f.Dir, err)
	}
	if names, err = f.FS.List(f.Dir); err != nil {
		err = readFailure(f.Dir, err)
	} else {
		err = f.sync()
	}
	if err != nil {
		return nil, nil, errors.Join(err, f.lock.Close())
	}
	return f, names, nil
}

func (f *folder) path(name string) string { return f.FS.PathJoin(f.Dir, name) }

func (f *folder) sync() error { return disk.SyncDir(f.FS, f.Dir) }

func tableName(id uint64) string { return fmt.Sprintf("%016x%s", id, tableSuffix) }

func isTable(name string) bool { return strings.HasSuffix(name, tableSuffix) }

func numberedName(prefix string, n uint64) string { return prefix + strconv.FormatUint(n, 10) }

func nameNumber(prefix, name string) (uint64, bool) {
	digits, found := strings.CutPrefix(name, prefix)
	n, err := strconv.ParseUint(digits, 10, 64)
	return n, found && err == nil
}

// removeFile removes a file, if it is there.
func (f *folder) removeFile(name string) error {
	if err := f.FS.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func random() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // it never fails
	return binary.LittleEndian.Uint64(b[:])
}
