package state

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/trade"
)

// An index row's key is the name of a list, followed by the key of the row that it lists. Rows arrive
// in order, so an import need not sort or merge: it notes each list's keys as they come, and at the end
// joins the pieces of each list in the order of their ranges.

// notesBytes bounds the notes that one range keeps in memory, and those that go into one part of the index.
const notesBytes = 4 << 20

// listPiece is where some of one list's keys lie in a range's file of notes. They end in a checksum.
type listPiece struct {
	list           string
	number         int // of the range
	offset, length uint64
}

// listNotes gathers the keys that a range's rows add to each list, each after its length.
type listNotes struct {
	file    vfs.File
	number  int
	keys    map[trade.Listing]*[]byte
	waiting int // bytes
	written uint64
	pieces  []listPiece
}

func (n *listNotes) add(key, value []byte) error {
	var scratch [8]trade.Listing
	for _, listing := range trade.AppendListings(scratch[:0], key, value) {
		keys := n.keys[listing]
		if keys == nil {
			keys = new([]byte)
			n.keys[trade.Listing{List: listing.List, Member: strings.Clone(listing.Member)}] = keys
		}
		*keys, n.waiting = entry.AppendBytes(*keys, key), n.waiting+len(key)
	}
	if n.waiting >= notesBytes {
		return n.spill()
	}
	return nil
}

// spill moves the notes to the file.
func (n *listNotes) spill() error {
	for listing, keys := range n.keys {
		sealed := disk.Seal(*keys, 0, n.written)
		n.pieces = append(n.pieces, listPiece{string(listing.AppendKey(nil, nil)), n.number, n.written, uint64(len(sealed))})
		n.written += uint64(len(sealed))
		if _, err := n.file.Write(sealed); err != nil {
			return err
		}
	}
	clear(n.keys)
	n.waiting = 0
	return nil
}

// writeIndex turns all notes into parts that do not overlap, on all cores. The same rows give the same
// parts, so it passes over those that an earlier run has made.
func (im *Import) writeIndex() error {
	var pieces []listPiece
	for i := range im.parts {
		pieces = append(pieces, im.parts[i].pieces...)
	}
	slices.SortStableFunc(pieces, func(a, b listPiece) int { return cmp.Compare(a.list, b.list) })
	var writers errgroup.Group
	writers.SetLimit(min(runtime.GOMAXPROCS(0), MaxPartsAtOnce))
	made := im.builder.Parts()
	for number := len(im.parts); len(pieces) > 0; number++ {
		count := 0
		for size := uint64(0); count < len(pieces) && size < notesBytes; count++ {
			size += pieces[count].length
		}
		share := pieces[:count]
		pieces = pieces[count:]
		if _, done := made[number]; !done {
			writers.Go(func() error { return im.writeIndexPart(number, share) })
		}
	}
	return writers.Wait()
}

func (im *Import) writeIndexPart(number int, pieces []listPiece) error {
	part, err := im.builder.NewPart(number)
	if err != nil {
		return err
	}
	defer part.Abort()
	for _, piece := range pieces {
		keys, err := im.readPiece(piece)
		indexKey := []byte(piece.list)
		for r := entry.NewReader(keys); err == nil && r.Len() > 0; {
			indexKey = append(indexKey[:len(piece.list)], r.Bytes(maxKeyBytes)...)
			err = cmp.Or(r.Err(), part.Add(indexKey, nil))
		}
		if err != nil {
			return err
		}
	}
	return part.Commit(nil)
}

func (im *Import) readPiece(p listPiece) ([]byte, error) {
	sealed, path := make([]byte, p.length), im.notesPath(p.number)
	f, err := im.config.FS.Open(path)
	if err == nil {
		defer f.Close()
		_, err = f.ReadAt(sealed, int64(p.offset))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) && !disk.Unreadable(err) {
		return nil, err
	}
	keys, intact := disk.Unseal(sealed, p.offset)
	if !intact {
		return nil, fmt.Errorf("%w: %s is not as it was written", ErrDamaged, path)
	}
	return keys, nil
}
