package ledger

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
)

// FuzzFiles overwrites part of any one file. The ledger must open, and answer nothing wrongly.
func FuzzFiles(f *testing.F) {
	d, memory := crashedWithTail(f)
	all := contents(f, memory)
	paths := slices.Sorted(maps.Keys(all))
	for i, path := range paths {
		f.Add(uint8(i), uint16(256), all[path][:min(300, len(all[path]))])
	}
	f.Fuzz(func(t *testing.T, which uint8, offset uint16, patch []byte) {
		fs, path := memory.CrashClone(vfs.CrashCloneCfg{}), paths[int(which)%len(paths)]
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		must(t, disk.Overwrite(file, patch, int64(int(offset)%len(all[path]))))
		l, err := Open(fs, folder, Tiny())
		must(t, err)
		scrub(t, l)
		_, err = l.Reclaim(everything)
		must(t, err)
		must(t, serves(l, d.synced, true))
	})
}

// FuzzParsers gives every parser bytes that pass their checksum.
func FuzzParsers(f *testing.F) {
	d, _ := crashedWithTail(f)
	s, err := d.Extract(Span{8, 24}, 1<<20)
	must(f, err)
	f.Add(s.Append(nil))
	f.Add(d.log.frames[0].appendPayload(nil))
	encoded := d.bases.last.encode()
	f.Add(encoded[baseHeaderBytes : len(encoded)-disk.ChecksumBytes])
	f.Add(appendEntries(appendOptional(nil, s.Waypoints[0]), s.Entries[:4]))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := entry.NewReader(data)
		if s := ReadStretch(&r); r.Finish("stretch") == nil {
			if !bytes.Equal(s.Append(nil), data) {
				t.Fatal("a stretch has two encodings")
			}
			_, _ = d.BaseRoot(s)
			_, _ = d.verify(s, d.Committed(), nil)
		}
		if parsed, err := parseFrame(1000, data); err == nil && !bytes.HasPrefix(data, parsed.appendPayload(nil)) {
			t.Fatal("a frame has two encodings")
		}
		for _, version := range []byte{oldFormat, baseFormat} {
			header := littleEndian.AppendUint32([]byte{version}, uint32(baseHeaderBytes+len(data)+disk.ChecksumBytes))
			sealed := disk.Seal(append(header, data...), 0, 0)
			if b, err := parseBase(sealed); err == nil && !bytes.Equal(b.encode(), sealed) {
				t.Fatal("a base has two encodings")
			}
		}
		header := disk.Seal(littleEndian.AppendUint32(littleEndian.AppendUint64([]byte{oldFormat}, 0), 100), 0, 0)
		if parsed, err := d.archive.parseOldRecord(disk.Seal(append(header, data...), len(header), 0), 0, nil); err == nil && len(parsed.Entries) != 4 {
			t.Fatal("a bundle has the wrong length")
		}
		d.archive.parseName(string(data))
	})
}
