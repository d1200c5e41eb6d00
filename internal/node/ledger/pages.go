package ledger

import (
	"errors"
	"io"
	"os"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// A pack that is cut short loses its index with its last entries, and the entries before the cut cannot be proved without the
// hashes of those after it. So the hash of each page's entries is kept apart from the packs too. Those hashes are too many for
// the outline, and are read only after damage.

// pagesName is the file beside the base that has those hashes, each at the place of its page, and zeros where it has none.
// It needs no checksum, since a hash counts only if it leads to one that the outline has.
const pagesName = "pages"

const hashBytes = len(merkle.Hash{})

func (a *archive) pagesPath() string { return a.fs.PathJoin(a.fs.PathDir(a.dir), pagesName) }

func (a *archive) pageOffset(position uint64) int64 {
	return int64(position>>a.PageHeight) * int64(hashBytes)
}

// storedPages returns what the file says of each page of a subtree.
func (a *archive) storedPages(s Subtree) ([]merkle.Hash, error) {
	hashes := make([]merkle.Hash, (s.End()-s.First())>>a.PageHeight)
	data := make([]byte, len(hashes)*hashBytes)
	file, err := a.fs.Open(a.pagesPath())
	if err == nil {
		_, err = file.ReadAt(data, a.pageOffset(s.First()))
		file.Close()
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrNotExist) && !disk.Unreadable(err) {
		return nil, err
	}
	for i := range hashes {
		hashes[i] = merkle.Hash(data[i*hashBytes:])
	}
	return hashes, nil
}

// learnPages adds to the outline the stored hashes of a segment's pages, as far as they are true.
func (a *archive) learnPages(segment uint64) error {
	s, claimed := Subtree{Level: a.segmentHeight, Index: segment}, pack.Hashes{}
	hashes, err := a.storedPages(s)
	for i, hash := range hashes {
		if hash != (merkle.Hash{}) {
			claimed[Subtree{Level: a.PageHeight, Index: s.First()>>a.PageHeight + uint64(i)}] = hash
		}
	}
	a.learn(claimed)
	return err
}

// keepPages durably stores the hashes of a pack's pages, unless the file has them. nodes is trusted.
func (a *archive) keepPages(span Span, nodes merkle.Nodes) error {
	for s := range pack.Cover(span.First, span.End) {
		if s.Level <= a.PageHeight { // The base has that.
			continue
		}
		stored, err := a.storedPages(s)
		if err != nil {
			return err
		} else if root, known := a.outline.get(s); known && root == merkle.RootOf(stored) {
			continue
		}
		var data []byte
		for i := range uint64(len(stored)) {
			hash, err := nodes.Node(a.PageHeight, s.First()>>a.PageHeight+i)
			if err != nil {
				return err
			}
			data = append(data, hash[:]...)
		}
		if err := a.fail(a.writePages(data, a.pageOffset(s.First()))); err != nil {
			return err
		}
	}
	return nil
}

func (a *archive) writePages(data []byte, offset int64) error {
	file, err := disk.OpenOrRenew(a.fs, a.pagesPath())
	if err != nil {
		return err
	}
	return errors.Join(disk.Overwrite(file, data, offset), file.Close(), disk.SyncDir(a.fs, a.fs.PathDir(a.dir)))
}

// keepPagesOfSome does keepPages for a few of the sound packs in some segments, once for each pack.
func (a *archive) keepPagesOfSome(segments []uint64, most int) error {
	for _, segment := range segments {
		for _, f := range a.catalog.list(segment) {
			if most == 0 || !f.isSoundPack() || f.paged.Load() {
				continue
			}
			err := a.keepPages(f.span, a)
			if most--; err != nil && !errors.Is(err, ErrMissing) { // That is a hole by now.
				return err
			}
			f.paged.Store(err == nil)
		}
	}
	return nil
}
