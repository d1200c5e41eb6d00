package state

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// An index row's key is the name of a list, followed by the key of the row that it lists. Rows arrive
// in order, so an import need not sort or merge: it notes each list's keys as they come, and at the end
// joins the pieces of each list in the order of their ranges.

// listNotes gathers the keys that some consecutive rows add to each list, each after its length.
type listNotes map[trade.Listing]*[]byte

func (n listNotes) add(key, value []byte) {
	var scratch [4]trade.Listing
	for _, listing := range trade.AppendListings(scratch[:0], key, value) {
		keys := n[listing]
		if keys == nil {
			keys = new([]byte)
			n[trade.Listing{List: listing.List, Member: strings.Clone(listing.Member)}] = keys
		}
		*keys = entry.AppendBytes(*keys, key)
	}
}

// listPiece is where one list's notes lie in a scratch file.
type listPiece struct {
	list, path     string
	offset, length int
}

// spill moves the notes to a file.
func (n listNotes) spill(fs vfs.FS, path string) (pieces []listPiece, err error) {
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	offset := 0
	for listing, keys := range n {
		list := string(listing.AppendKey(nil, nil))
		pieces, offset = append(pieces, listPiece{list, path, offset, len(*keys)}), offset+len(*keys)
		if _, err = f.Write(*keys); err != nil {
			break
		}
	}
	clear(n)
	return pieces, errors.Join(err, f.Close())
}

// writeIndex turns all notes into sorted files that do not overlap, on all cores.
func (im *Import) writeIndex() (paths []string, err error) {
	const fileBytes = 4 << 20
	var pieces []listPiece
	for i := range im.parts {
		pieces = append(pieces, im.parts[i].pieces...)
	}
	slices.SortStableFunc(pieces, func(a, b listPiece) int { return cmp.Compare(a.list, b.list) })
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for len(pieces) > 0 {
		count := 0
		for size := 0; count < len(pieces) && size < fileBytes; count++ {
			size += pieces[count].length
		}
		share, path := pieces[:count], im.scratch("index-%d.sst", len(paths))
		pieces, paths = pieces[count:], append(paths, path)
		writers.Go(func() error {
			table, err := im.createTable(path)
			if err != nil {
				return err
			}
			for i := 0; i < len(share) && err == nil; i++ {
				err = share[i].copyTo(table, im.config.FS)
			}
			return errors.Join(err, table.Close())
		})
	}
	return paths, writers.Wait()
}

func (p listPiece) copyTo(table *sstable.Writer, fs vfs.FS) error {
	f, err := fs.Open(p.path)
	if err != nil {
		return err
	}
	defer f.Close()
	keys, indexKey := make([]byte, p.length), []byte(p.list)
	_, err = f.ReadAt(keys, int64(p.offset))
	r := entry.NewReader(keys)
	for err == nil && r.Len() > 0 {
		indexKey = append(indexKey[:len(p.list)], r.Bytes(maxKeyBytes)...)
		err = table.Set(indexKey, nil)
	}
	return errors.Join(err, r.Err())
}
