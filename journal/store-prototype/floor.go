package main

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// floor is no store: it reads one random page for each row that exists, and answers nothing. It shows what the disk
// allows at that moment, and with -blind what the driver itself costs.
type floor struct {
	path  string
	file  *os.File
	lanes []floorLane
}

type floorLane struct {
	reader   direct.Reader
	pages    direct.Pages
	requests []direct.Request
}

const floorPages = 1 << 19

func openFloor(dir string, readers []direct.Reader) (f *floor, err error) {
	f = &floor{path: filepath.Join(dir, "pages")}
	for _, reader := range readers {
		f.lanes = append(f.lanes, floorLane{reader: reader})
	}
	if f.file, err = direct.Open(f.path); errors.Is(err, os.ErrNotExist) {
		err = nil // Load makes it
	}
	return f, err
}

func (f *floor) Load(kv.Source) error {
	w, err := direct.Create(f.path)
	if err != nil {
		return err
	}
	_, err = io.CopyN(w, rand.Reader, floorPages*direct.Page)
	return errors.Join(err, w.Sync(), w.Close())
}

func (f *floor) Fetch(reads []kv.Read) error {
	return kv.InLanes(len(f.lanes), reads, func(lane int, reads []kv.Read) error {
		l, fd := &f.lanes[lane], int(f.file.Fd())
		l.requests = l.requests[:0]
		l.pages.Reset()
		for _, read := range reads {
			if read.Likely {
				l.requests = append(l.requests, direct.Request{FD: fd, Offset: int64(kv.Hash(read.Key)%floorPages) * direct.Page, Into: l.pages.Take()})
			}
		}
		return l.reader.ReadAll(l.requests)
	})
}

func (*floor) Position() uint64                                { return 0 }
func (*floor) Apply([]kv.Row, uint64) error                    { return nil }
func (*floor) Flush() error                                    { return nil }
func (*floor) Scan([]byte, func(key, value []byte) bool) error { return errors.ErrUnsupported }
func (*floor) Describe() string                                { return "no store" }
