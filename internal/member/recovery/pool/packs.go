package pool

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// packFile is one pack, wherever it is kept.
type packFile struct {
	pack.Name
	size int64
	file io.ReaderAt
}

// addPackFolder takes a folder of packs. Beside a disk they count only if they reach past it.
func (p *Pool) addPackFolder(dir string, besideDisk bool) error {
	all, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	var files []packFile
	for _, file := range all {
		path := filepath.Join(dir, file.Name())
		if name, isPack := pack.ParseName(file.Name()); isPack {
			info, err := os.Stat(path)
			if err != nil {
				return err
			}
			files = append(files, packFile{name, info.Size(), fileAt(path)})
		}
	}
	log := packLog(dir, files)
	switch last := len(p.Logs) - 1; {
	case log == nil && !besideDisk:
		return errors.New("it holds no pack that can be read as far as a root entry")
	case log == nil, besideDisk && last >= 0 && strings.HasPrefix(dir, p.Logs[last].Name) && log.Committed <= p.Logs[last].Committed:
	default:
		p.Logs = append(p.Logs, log)
	}
	return nil
}

// packLog returns the log that ends at the last root entry in some packs, or nil.
func packLog(name string, files []packFile) *Log {
	slices.SortFunc(files, func(a, b packFile) int { return cmp.Compare(b.End, a.End) })
	r := &packs{files: files}
	for _, f := range files {
		if size := lastCheckpoint(r, 0, f.End); size > 0 {
			if root, err := r.rootAt(size); err == nil {
				return &Log{Name: name, Committed: size, Last: merkle.Prefix{Size: size, Root: root}, reader: r}
			}
		}
	}
	return nil
}

// fileAt opens its path for each read, since an archive can have more packs than a process may have open files.
type fileAt string

func (path fileAt) ReadAt(b []byte, offset int64) (int, error) {
	f, err := os.Open(string(path))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.ReadAt(b, offset)
}

// packs reads from whichever pack has a position undamaged.
type packs struct {
	files []packFile
	// Of the last read, since the next one mostly follows it.
	reader pack.Reader
	page   *pack.Page
}

func (p *packs) Read(from uint64) (entries [][]byte, certificates []*entry.Certificate, err error) {
	bundle, err := p.bundle(from)
	if bundle == nil {
		return nil, nil, err
	}
	if bundle.Waypoint != nil {
		certificates = append(certificates, bundle.Waypoint)
	}
	return bundle.Entries[from-bundle.First:], certificates, nil
}

func (p *packs) bundle(position uint64) (bundle *pack.Bundle, err error) {
	if p.page != nil && p.page.First <= position && position < p.page.End {
		if bundle, err = p.reader.Bundle(p.page, position); err == nil {
			return bundle, nil
		}
	}
	for _, f := range p.files {
		if position < f.First || position >= f.End {
			continue
		}
		p.reader = pack.Reader{Layout: pack.Standard, Name: f.Name, File: f.file, Size: f.size}
		if p.page, err = p.reader.Page(position); err == nil {
			if bundle, err = p.reader.Bundle(p.page, position); err == nil {
				return bundle, nil
			}
		}
		p.page, err = nil, fmt.Errorf("%v: %w", f.Name, err)
	}
	return nil, err
}

func (p *packs) rootAt(size uint64) (merkle.Hash, error) {
	bundle, err := p.bundle(size - 1)
	if bundle == nil {
		return merkle.Hash{}, cmp.Or(err, pack.ErrDamaged)
	}
	edge, err := merkle.EdgeAt(p.page.Hashes, bundle.First)
	if err != nil {
		return merkle.Hash{}, err
	}
	for _, e := range bundle.Entries[:size-bundle.First] {
		edge.Append(merkle.LeafHash(e))
	}
	return edge.Root(), nil
}
