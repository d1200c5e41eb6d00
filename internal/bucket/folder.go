package bucket

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/wake"
)

// Source is a Bucket or a Folder, for those who only read.
type Source interface {
	List(ctx context.Context, folder string) ([]Object, error)
	Read(ctx context.Context, key string, data []byte, offset int64) error
}

// Insist is Read for a long job, which a moment's failure of a bucket should not end. It tries for about half a minute.
func Insist(ctx context.Context, from Source, key string, data []byte, offset int64) error {
	_, isFolder := from.(Folder)
	for pause := 500 * time.Millisecond; ; pause *= 2 {
		err := from.Read(ctx, key, data, offset)
		if err == nil || isFolder || Lacks(err) || pause > 8*time.Second || !wake.Sleep(ctx, pause) {
			return err
		}
	}
}

// Lacks tells whether a read has failed because the bucket says that it does not have those bytes.
func Lacks(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) }

// Folder is a copy of a bucket on a disk, or of a ledger's part of it, or any folder of packs.
type Folder struct{ root, packs string }

// OpenFolder finds a ledger's objects under a folder.
func OpenFolder(dir string, ledger entry.ID) Folder {
	within := func(dir, name string) string {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			return filepath.Join(dir, name)
		}
		return dir
	}
	root := within(dir, ledger.String())
	return Folder{root, within(root, packsFolder)}
}

func (f Folder) path(key string) string {
	if rest, isPack := strings.CutPrefix(key, packsFolder); isPack {
		return filepath.Join(f.packs, rest)
	}
	return filepath.Join(f.root, key)
}

// List is as that of a Bucket.
func (f Folder) List(_ context.Context, folder string) (objects []Object, err error) {
	found, err := os.ReadDir(f.path(folder))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	}
	for _, each := range found {
		if info, err := os.Stat(f.path(folder + "/" + each.Name())); err != nil {
			objects = append(objects, Object{Name: each.Name()}) // It may be a link to a volume that is away. Its reader meets the failure.
		} else if info.Mode().IsRegular() {
			objects = append(objects, Object{Name: each.Name(), Size: info.Size()})
		}
	}
	return objects, err
}

// Read is as that of a Bucket.
func (f Folder) Read(_ context.Context, key string, data []byte, offset int64) error {
	file, err := os.Open(f.path(key))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(data, offset)
	return err
}
