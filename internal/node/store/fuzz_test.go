package store

import (
	"errors"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// These parsers see only bytes that have passed a checksum, so the fuzzers go in behind it.

func FuzzManifest(f *testing.F) {
	sealed := encodeManifest(secret{1, 2}, progressAt(3), encodeRuns([]runInfo{{runState{2, true, []byte("k")}, []tableInfo{
		{id: 9, pages: 1, separatorBytes: 20, hasIndex: true, first: []byte("a"), last: []byte("b")},
	}}}))
	f.Add(sealed[1 : len(sealed)-disk.ChecksumBytes])
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := decodeManifest(b)
		if err != nil {
			return
		}
		sealed := encodeManifest(m.secret, m.at, encodeRuns(m.runs))
		if again, err := decodeManifest(sealed[1 : len(sealed)-disk.ChecksumBytes]); err != nil || !reflect.DeepEqual(m, again) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}

func FuzzBlock(f *testing.F) {
	f.Add(appendItem(appendItem(nil, &row{key: []byte("ab"), value: make([]byte, 200)}, 0), &row{key: []byte("ac"), deleted: true}, 1), []byte("ac"))
	f.Fuzz(func(t *testing.T, list, key []byte) {
		if count, last, _ := seek(list, key); count > 0 && last.end() > len(list) {
			t.Fatalf("item %+v lies outside %d bytes", last, len(list))
		}
		block := padded(append(make([]byte, blockHead), list...), pageBytes)
		sealBlock(block, len(list), 0)
		only := &table{tableInfo: tableInfo{pages: len(block) / pageBytes}, files: new(openFiles)}
		only.files.add(&tableFile{table: only, file: hidden{vfs.NewMemFile(block)}})
		c := cursor{tables: []*table{only}}
		defer c.close()
		for c.next() {
			if len(c.row.key) == 0 {
				t.Fatal("a row has no key")
			}
		}
		if c.err != nil && !errors.Is(c.err, ErrDamaged) {
			t.Fatal(c.err)
		}
	})
}

type hidden struct{ vfs.File }

func (hidden) Fd() uintptr { return vfs.InvalidFd }

func FuzzSeparators(f *testing.F) {
	var w separatorWriter
	for i := range 40 {
		w.add([]byte{'k', byte(i)}, i+i/30, 1+i/29%2)
	}
	f.Add(w.appendTo(nil), []byte("k\x1f"))
	f.Fuzz(func(t *testing.T, b, key []byte) {
		if parsed, ok := parseSeparators(b); ok {
			page, pages, err := (&table{separators: parsed, tableInfo: tableInfo{pages: 50}}).find(key)
			if err == nil && (page < 0 || pages < 1 || page+pages > 50) {
				t.Fatalf("%d pages from %d on", pages, page)
			}
		}
	})
}

func FuzzFilter(f *testing.F) {
	f.Add(wideFuse(f, []uint64{1, 2, 3}), uint64(2))
	f.Add(appendBloom(nil, []uint64{1, 2, 3}), uint64(2))
	f.Fuzz(func(t *testing.T, b []byte, hash uint64) {
		if parsed, ok := parseFilter(b); ok {
			parsed.admits(hash) // must stay within its bytes
			touch(parsed.appendSlots(nil, hash))
			if size := len(parsed.narrow.Fingerprints) + 2*len(parsed.wide.Fingerprints); parsed.bloom == nil && filterHead+size != len(b) {
				t.Fatalf("%d bytes gave %d of fingerprints", len(b), size)
			}
		}
	})
}
