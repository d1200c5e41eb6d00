package ledger

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// CheckOwner returns an error if the contents of a ledger's folder show that a part of it is another ledger's.
// genesis is the leaf hash of the first entry. It writes nothing, and passes over what is damaged or missing.
//
// The checksums do not cover whose the data is, so Open would write into such a part.
func CheckOwner(fs vfs.FS, dir string, options Options, genesis merkle.Hash) error {
	options = options.withDefaults()
	foreign := func(first uint64, entries [][]byte) bool {
		return first == 0 && len(entries) > 0 && merkle.LeafHash(entries[0]) != genesis
	}
	a := newArchive(fs, fs.PathJoin(dir, "archive"), options)
	defer a.handles.close()
	if entries, err := a.firstEntries(); err != nil {
		return err
	} else if foreign(0, entries) {
		return fmt.Errorf("%s holds the history of another ledger", a.dir)
	}
	names, err := fs.List(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var log scan
	for _, name := range names {
		isLog := strings.HasSuffix(name, logSuffix)
		if !isLog && name != baseName(0) && name != baseName(1) {
			continue
		}
		data, err := disk.ReadFile(fs, fs.PathJoin(dir, name))
		if err != nil && !disk.Unreadable(err) {
			return err
		}
		if isLog {
			log.places = map[uint64][]blockRun{}
			log.read(&logFile{}, data, options.BlockBytes, 0)
		} else if b, _ := parseBase(data); b == nil {
			continue
		} else if foreign(b.stretch.First, b.stretch.Entries) {
			return fmt.Errorf("%s holds the base of another ledger", dir)
		} else if a.contradicts(b.stretch) {
			return fmt.Errorf("the base in %s and the history in %s are not of the same ledger", dir, a.dir)
		}
	}
	for _, f := range log.frames {
		if foreign(f.first, f.entries) {
			return fmt.Errorf("%s holds the log of another ledger", dir)
		}
	}
	return nil
}

var (
	logOrBaseName = regexp.MustCompile(`^[12]\.(log|base)$`)
	entriesName   = regexp.MustCompile(`^[0-9]{20}\.entries$|^[0-9]+-[0-9]+-[0-9a-f]+\.(pack|draft|entries-old)$`)
)

// HoldsLog tells whether a folder is that of a ledger, by the names in it.
func HoldsLog(fs vfs.FS, dir string) bool { return holdsName(fs, dir, logOrBaseName) }

// HoldsArchive tells whether a folder is that of an archive, by the names in it.
func HoldsArchive(fs vfs.FS, dir string) bool { return holdsName(fs, dir, entriesName) }

func holdsName(fs vfs.FS, dir string, pattern *regexp.Regexp) bool {
	names, _ := fs.List(dir) // One that is missing or unreadable shows nothing.
	return slices.ContainsFunc(names, pattern.MatchString)
}

// unlisted returns the archive's files without listing them in the catalog, which would freeze old ones.
func (a *archive) unlisted() (files []*file) {
	names, _ := a.fs.List(a.dir) // One that is missing or unreadable shows nothing.
	for _, name := range names {
		if f := a.parseName(name); f != nil {
			files = append(files, f)
		}
	}
	return files
}

// firstEntries returns the first bundle of the ledger, if a file of the archive begins with it.
func (a *archive) firstEntries() ([][]byte, error) {
	r := &reader{archive: a}
	for _, f := range append(a.unlisted(), a.unfrozen(0, entriesSuffix)) {
		record := make([]byte, pack.HeaderBytes)
		if f.span.First > 0 {
			continue
		} else if err := pack.Fill(r.bytesOf(f, nil), record, 0); err != nil && !errors.Is(err, errDamaged) {
			return nil, err
		}
		h, ok := pack.ParseHeader(record)
		if !ok {
			continue
		} else if record = make([]byte, h.Length); pack.Fill(r.bytesOf(f, nil), record, 0) != nil {
			continue
		}
		for _, parse := range []recordParser{a.ParseRecord, a.parseOldRecord} {
			if b, err := parse(record, 0, pack.Hashes{}); err == nil {
				return b.Entries, nil
			}
		}
	}
	return nil, nil
}

// contradicts tells whether the archive has hashes on a stretch's edge, and all of them differ. If any agrees,
// the others are damage.
func (a *archive) contradicts(s *Stretch) (differs bool) {
	r, stored := &reader{archive: a}, pack.Hashes{}
	for _, f := range a.unlisted() {
		if info, err := a.fs.Stat(f.path); err == nil && f.isPack() && a.segmentOf(f.span.First)+1 >= a.segmentOf(s.First) {
			f.size = info.Size()
			_ = f.form.(*packForm).eachPage(r, f, func(page *pack.Page) bool { maps.Copy(stored, page.Hashes); return false })
		}
	}
	for i, node := range slices.Collect(pack.Cover(0, s.First)) {
		hash, has := stored[node]
		if !has && node.Level >= a.BundleHeight {
			var err error
			hash, err = r.oldNode(a.unfrozen(node.End()-1, indexSuffix), node)
			has = err == nil
		}
		if has && i < len(s.Edge) && hash == s.Edge[i] {
			return false
		}
		differs = differs || has
	}
	return differs
}
