package state

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	rowstore "tidewater.example/tidewater/internal/node/store"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

var (
	// ErrBadSnapshot means that a source sent something that no snapshot could hold.
	ErrBadSnapshot = errors.New("the snapshot is malformed")
	// ErrMismatch means that the rows are not those that the root entry vouches for.
	ErrMismatch = errors.New("the snapshot's rows do not match the root entry's state digest")
)

// MaxPartsAtOnce is how many ranges may be received at once. Each takes about 25 MB of memory.
const MaxPartsAtOnce = 16

// planFile, in the import's folder, says which state and which ranges the parts there belong to.
const planFile = "plan"

// Import builds a store from a snapshot. Each range goes straight into a sorted part, which outlasts a
// restart. The parts become a store only once they are known to be right.
type Import struct {
	config  Config
	at      progress // less its sum
	digest  merkle.Hash
	builder *rowstore.Builder // nil once closed
	parts   []importPart
	chosen  map[string][]byte // by Reconsider
}

// importPart is what has been received of one range.
type importPart struct {
	span     KeyRange
	received bool
	sum      rowSum
	pieces   []listPiece
	doubts   []doubt // of a join; they do not outlast a restart
}

// NewImport begins to build the state at size, in place of any store in the folder. It keeps the ranges that an
// earlier import of the same snapshot has received. The caller vouches that root is the committed entry at
// position size-1, and must call Close.
func NewImport(config Config, size uint64, root *entry.Root, ranges []KeyRange) (*Import, error) {
	if err := checkRanges(ranges); err != nil {
		return nil, err
	}
	at := progress{ledger: config.Genesis.ID(), size: size, time: root.Time, term: root.Term, leader: root.Leader}
	return newImport(config.withDefaults(), at, root.State, ranges)
}

func checkRanges(ranges []KeyRange) error {
	if len(ranges) == 0 || len(ranges) > MaxRanges || len(ranges[len(ranges)-1].End) > 0 {
		return fmt.Errorf("%w: its %d ranges do not cover all keys, or are too many", ErrBadSnapshot, len(ranges))
	}
	var end []byte
	for i, r := range ranges {
		if !bytes.Equal(r.Start, end) || !r.contains(r.Start) || i > 0 && len(end) == 0 {
			return fmt.Errorf("%w: range %d does not begin where the one before ends", ErrBadSnapshot, i)
		}
		end = r.End
	}
	return nil
}

func newImport(config Config, at progress, digest merkle.Hash, ranges []KeyRange) (*Import, error) {
	at.sum = rowSum{}
	im := &Import{config: config, at: at, digest: digest, parts: make([]importPart, len(ranges))}
	plan := append(at.encode(), digest[:]...)
	for i, r := range ranges {
		im.parts[i].span, plan = r, entry.AppendBytes(plan, r.End)
	}
	if err := im.openBuilder(sha256.Sum256(plan)); err != nil {
		return nil, fmt.Errorf("beginning an import: %w", err)
	}
	for i, note := range im.builder.Parts() {
		if i < len(im.parts) {
			im.parts[i].readNote(i, note)
		}
	}
	return im, nil
}

// openBuilder goes on with the parts in the folder if they are sound and follow the same plan.
func (im *Import) openBuilder(plan [sha256.Size]byte) (err error) {
	c, settings := im.config, im.config.storeIn(im.config.path(importFolder, storeFolder))
	if err := c.FS.RemoveAll(c.path(storeFolder)); err != nil {
		return err
	}
	if earlier, _ := disk.ReadFile(c.FS, c.path(importFolder, planFile)); bytes.Equal(earlier, plan[:]) {
		if im.builder, err = rowstore.OpenBuilder(settings); err == nil {
			return nil
		}
	}
	if err := c.FS.RemoveAll(c.path(importFolder)); err != nil {
		return err
	}
	if err := disk.MakeDir(c.FS, c.path(importFolder)); err != nil {
		return err
	}
	if err := disk.ReplaceFile(c.FS, c.path(importFolder, planFile), plan[:]); err != nil {
		return err
	}
	im.builder, err = rowstore.OpenBuilder(settings)
	return err
}

func (im *Import) notesPath(i int) string {
	return im.config.path(importFolder, fmt.Sprint("notes-", i))
}

// note returns what a later run needs to know of a part.
func (p *importPart) note() []byte {
	b := p.sum.appendLanes(entry.AppendUint(nil, p.sum.since))
	for _, piece := range p.pieces {
		b = entry.AppendUint(entry.AppendUint(entry.AppendBytes(b, piece.list), piece.offset), piece.length)
	}
	return b
}

func (p *importPart) readNote(number int, note []byte) {
	r := entry.NewReader(note)
	p.sum = readLanes(&r, r.Uint())
	for r.Len() > 0 && r.Err() == nil {
		p.pieces = append(p.pieces, listPiece{string(r.Bytes(maxKeyBytes)), number, r.Uint(), r.Below(2 * notesBytes)})
	}
	p.received = r.Finish("part's note") == nil
}

// Close leaves what has been received for a later import.
func (im *Import) Close() {
	if im.builder != nil {
		_ = im.builder.Close() // All that counts is synced.
		im.builder = nil
	}
}

// Received tells whether range i is complete, and returns the digest of its rows.
func (im *Import) Received(i int) (digest merkle.Hash, received bool) {
	return im.parts[i].sum.digest(), im.parts[i].received
}

// Receive reads one Export of range i, in place of any earlier one, and returns the digest of its
// rows. They are synced when it returns. Different ranges may be received at once.
func (im *Import) Receive(i int, r *bufio.Reader) (merkle.Hash, error) {
	return im.take(i, func(add func(key, value []byte) error) error { return ReadRows(r, add) })
}

// take writes a range's rows to a part, and notes the index rows that they imply.
func (im *Import) take(i int, rows func(add func(key, value []byte) error) error) (digest merkle.Hash, err error) {
	p := &im.parts[i]
	*p = importPart{span: p.span}
	part, err := im.builder.NewPart(i)
	if err != nil {
		return digest, err
	}
	defer part.Abort()
	notes := &listNotes{number: i, keys: map[trade.Listing]*[]byte{}}
	if notes.file, err = im.config.FS.Create(im.notesPath(i), vfs.WriteCategoryUnspecified); err != nil {
		return digest, err
	}
	defer notes.file.Close()
	p.sum, err = sumRows(im.config.Genesis, p.span, rows, func(key, value []byte) error {
		if err := part.Add(key, value); err != nil {
			return err
		}
		return notes.add(key, value)
	})
	if err != nil {
		return digest, err
	}
	if err := errors.Join(notes.spill(), notes.file.Sync(), disk.SyncDir(im.config.FS, im.config.path(importFolder))); err != nil {
		return digest, err
	}
	p.pieces = notes.pieces
	err = part.Commit(p.note())
	p.received = err == nil
	return p.sum.digest(), err
}

// Finish checks all rows against the root entry. If they match, it leaves a closed and synced store
// in the folder. After ErrMismatch, ranges may be received again. After ErrDamaged the folder must be removed.
func (im *Import) Finish() error {
	var all wholeSum
	for i := range im.parts {
		if !im.parts[i].received {
			return fmt.Errorf("range %d of the snapshot has not been received", i)
		}
		all.addRange(&im.parts[i].sum)
	}
	if !all.matches(im.digest) {
		return ErrMismatch
	}
	at := im.at
	at.sum = all.rowSum
	err := im.writeIndex()
	if err == nil {
		err = im.builder.Finish(at.stored())
	}
	if im.Close(); errors.Is(err, rowstore.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return fmt.Errorf("building the state store: %w", err)
	}
	c := im.config
	if err := c.FS.Rename(c.path(importFolder, storeFolder), c.path(storeFolder)); err != nil {
		return err
	}
	if err := errors.Join(disk.SyncDir(c.FS, c.Dir), disk.SyncDir(c.FS, c.FS.PathDir(c.Dir))); err != nil {
		return err
	}
	return c.FS.RemoveAll(c.path(importFolder))
}
