package ledger

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

// CheckOwner returns an error if the contents of a ledger's folder show that a part of it is another ledger's.
// genesis is the leaf hash of the first entry. It writes nothing, and passes over what is damaged or missing.
//
// The checksums do not cover whose the data is, so Open would serve such a part, and write into it.
func CheckOwner(fs vfs.FS, dir string, options Options, genesis merkle.Hash) error {
	options = options.withDefaults()
	foreign := func(first uint64, entries [][]byte) bool {
		return first == 0 && len(entries) > 0 && merkle.LeafHash(entries[0]) != genesis
	}
	a := newArchive(fs, fs.PathJoin(dir, "archive"), options)
	defer a.files.close()
	if stored, err := a.load(0); err == nil && foreign(0, stored.entries) {
		return fmt.Errorf("%s holds the history of another ledger", a.files.dir)
	} else if err != nil && !errors.Is(err, errDamaged) {
		return err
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
			log.places = map[uint64][]extent{}
			log.read(&logFile{}, data, options.BlockBytes, 0)
		} else if b, _ := parseBase(data); b == nil {
			continue
		} else if foreign(b.stretch.First, b.stretch.Entries) {
			return fmt.Errorf("%s holds the base of another ledger", dir)
		} else if a.contradicts(b.stretch) {
			return fmt.Errorf("the base in %s and the history in %s are not of the same ledger", dir, a.files.dir)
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
	entriesName   = regexp.MustCompile(`^[0-9]{20}\.entries$`)
)

// HoldsLog tells whether a folder is that of a ledger, by the names in it.
func HoldsLog(fs vfs.FS, dir string) bool { return holdsName(fs, dir, logOrBaseName) }

// HoldsArchive tells whether a folder is that of an archive, by the names in it.
func HoldsArchive(fs vfs.FS, dir string) bool { return holdsName(fs, dir, entriesName) }

// Young tells whether the base in a ledger's folder shows that nothing need be in its archive yet. It writes nothing.
func Young(fs vfs.FS, dir string) (young bool) {
	for i := range 2 {
		data, _ := disk.ReadFile(fs, fs.PathJoin(dir, baseName(i))) // One that is missing or unreadable shows nothing.
		b, err := parseBase(data)
		if err != nil || b != nil && b.stretch.First > 0 {
			return false
		}
		young = young || b != nil
	}
	return young
}

func holdsName(fs vfs.FS, dir string, pattern *regexp.Regexp) bool {
	names, _ := fs.List(dir) // One that is missing or unreadable shows nothing.
	return slices.ContainsFunc(names, pattern.MatchString)
}

// contradicts tells whether the index has hashes on a stretch's edge, and all of them differ. If any agrees,
// the others are damage.
func (a *archive) contradicts(s *Stretch) (differs bool) {
	edge := s.Edge
	for level := 63; level >= a.bundleHeight && len(edge) > 0; level-- {
		if s.First>>level&1 == 0 {
			continue
		}
		if hash, err := a.storedNode(level, s.First>>level-1); err == nil && hash == edge[0] {
			return false
		} else if err == nil {
			differs = true
		}
		edge = edge[1:]
	}
	return differs
}
