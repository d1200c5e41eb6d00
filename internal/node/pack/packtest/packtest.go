// Package packtest finds places in a node's packs, for tests that damage them.
package packtest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/node/pack"
)

// Pattern matches the packs under a data folder.
const Pattern = "ledger/archive/*" + pack.Suffix

// Names returns the packs of a data folder, by path.
func Names(dataDir string) map[string]pack.Name {
	paths, _ := filepath.Glob(filepath.Join(dataDir, Pattern))
	names := map[string]pack.Name{}
	for _, path := range paths {
		if name, ok := pack.ParseName(filepath.Base(path)); ok {
			names[path] = name
		}
	}
	return names
}

// PackedUntil returns how far the packs of a data folder go on from a position without a break, by their names.
func PackedUntil(dataDir string, from uint64) uint64 {
	for names, moved := Names(dataDir), true; moved; {
		moved = false
		for _, name := range names {
			if name.First <= from && from < name.End {
				from, moved = name.End, true
			}
		}
	}
	return from
}

// Record is where a bundle lies.
type Record struct {
	Path   string
	Offset int64
	First  uint64
	Bytes  []byte
}

// Records returns the records of a data folder's packs, in the order of their positions.
func Records(dataDir string) (found []Record) {
	for path := range Names(dataDir) {
		data, _ := os.ReadFile(path) // A running node may have merged it.
		_ = pack.Scan(bytes.NewReader(data), int64(len(data)), func(h pack.Header, offset int64, record []byte) error {
			found = append(found, Record{path, offset, h.Number << pack.Standard.BundleHeight, data[offset:][:len(record)]})
			return nil
		})
	}
	slices.SortFunc(found, func(a, b Record) int { return cmp.Compare(a.First, b.First) })
	return found
}

// Spoil flips a bit at each of some offsets into a data folder's records, as if those were in one file.
func Spoil(dataDir string, offsets ...int64) (err error) {
	records := Records(dataDir)
	for _, offset := range offsets {
		i := slices.IndexFunc(records, func(r Record) bool { offset -= int64(len(r.Bytes)); return offset < 0 })
		if i < 0 {
			return fmt.Errorf("the packs in %s are %d bytes too short", dataDir, offset+1)
		}
		err = errors.Join(err, Flip(records[i].Path, records[i].Offset+int64(len(records[i].Bytes))+offset, 0))
	}
	return err
}

// Joined returns the bytes into which Spoil's offsets lead.
func Joined(dataDir string) (all []byte) {
	for _, r := range Records(dataDir) {
		all = append(all, r.Bytes...)
	}
	return all
}

// Find returns the offset, for Spoil, of the first record with some text in an entry. The packs must begin at 0.
func Find(dataDir, text string) (offset int64, err error) {
	tree := pack.Hashes{}
	for _, r := range Records(dataDir) {
		number := r.First >> pack.Standard.BundleHeight
		b, err := pack.Standard.ParseRecord(r.Bytes, number, tree)
		if err != nil {
			return 0, fmt.Errorf("%s, at position %d: %w", r.Path, r.First, err)
		} else if slices.ContainsFunc(b.Entries, func(data []byte) bool { return bytes.Contains(data, []byte(text)) }) {
			return offset + int64(len(r.Bytes)/2), nil
		}
		tree.Join(pack.Subtree{Level: pack.Standard.BundleHeight, Index: number}, b.Root)
		offset += int64(len(r.Bytes))
	}
	return 0, fmt.Errorf("no entry has %q in %v", text, slices.Collect(maps.Keys(Names(dataDir))))
}

// RecordOf returns where a pack has a sound record of a position, given its bytes. The length is 0 if it has none.
func RecordOf(data []byte, position uint64) (offset, length int) {
	_ = pack.Scan(bytes.NewReader(data), int64(len(data)), func(h pack.Header, at int64, record []byte) error {
		if h.Number != position>>pack.Standard.BundleHeight {
			return nil
		}
		_, err := pack.Standard.ParseRecord(record, h.Number, nil)
		if err == nil {
			offset, length = int(at), len(record)
		}
		return err
	})
	return offset, length
}

// IndexOffset returns where the index of a pack begins, given its bytes.
func IndexOffset(data []byte) (end int64) {
	_ = pack.Scan(bytes.NewReader(data), int64(len(data)), func(_ pack.Header, offset int64, record []byte) error {
		end = offset + int64(len(record))
		return nil
	})
	return end
}

// Flip flips one bit of a file. As with decay on a disk, the file's time stays.
func Flip(path string, offset int64, bit int) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var one [1]byte
	if _, err = file.ReadAt(one[:], offset); err == nil {
		_, err = file.WriteAt([]byte{one[0] ^ 1<<bit}, offset)
	}
	return errors.Join(err, os.Chtimes(path, time.Time{}, info.ModTime()))
}
