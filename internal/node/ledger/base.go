package ledger

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
)

// base is a committed point from which a restart replays the log. All before its stretch is durable
// in the archive, or in a hole.
type base struct {
	format      byte
	generation  uint64 // counts saves
	replayFrom  uint64 // the first frame that is still needed
	synced      uint64 // the last frame that was synced when the base was saved
	hardState   hardState
	certificate *entry.Certificate
	stretch     *Stretch
	holes       []Span
	hashes      pack.Hashes // of the outline
}

// tip is that of a log with no frame past the base.
func (b *base) tip() tip {
	return tip{sequence: b.replayFrom - 1, size: b.stretch.End(), hardState: b.hardState, certificate: b.certificate}
}

const (
	baseHeaderBytes = 1 + 4 // format, length
	// baseFormat adds the hashes, and says that the archive is made of packs. Earlier releases refuse it.
	baseFormat = 2
)

func (b *base) encode() []byte {
	data := append(make([]byte, 0, 8192), b.format, 0, 0, 0, 0)
	data = entry.AppendUint(entry.AppendUint(entry.AppendUint(data, b.generation), b.replayFrom), b.synced)
	data = b.stretch.Append(appendOptional(b.hardState.append(data), b.certificate))
	data = entry.AppendUint(data, uint64(len(b.holes)))
	for _, hole := range b.holes {
		data = entry.AppendUint(entry.AppendUint(data, hole.First), hole.End)
	}
	if b.format == baseFormat {
		data = appendSubtrees(data, b.hashes)
	}
	littleEndian.PutUint32(data[1:], uint32(len(data)+disk.ChecksumBytes))
	return disk.Seal(data, 0, 0)
}

// parseBase returns nil if the data is damaged. An error means that it is intact but not understood.
func parseBase(data []byte) (*base, error) {
	if len(data) < baseHeaderBytes {
		return nil, nil
	}
	data, ok := disk.Unseal(data[:min(int(littleEndian.Uint32(data[1:])), len(data))], 0)
	if !ok || len(data) < baseHeaderBytes {
		return nil, nil
	}
	if data[0] != baseFormat && data[0] != oldFormat {
		return nil, fmt.Errorf("it has format %d, which is unknown to this release: run a newer one", data[0])
	}
	r := entry.NewReader(data[baseHeaderBytes:])
	b := &base{
		format: data[0], generation: r.Uint(), replayFrom: r.Uint(), synced: r.Uint(),
		hardState: readHardState(&r), certificate: readOptional(&r), stretch: ReadStretch(&r),
	}
	for range r.Count(math.MaxInt32) {
		b.holes = append(b.holes, Span{First: r.Uint(), End: r.Uint()})
	}
	if b.format == baseFormat {
		b.hashes = readSubtrees(&r)
	}
	return b, r.Finish("base")
}

// baseFiles keeps the base twice. The copies are written one after the other, so neither a torn write
// nor a flipped bit loses it.
type baseFiles struct {
	copies []vfs.File
	last   *base // nil if no copy is intact
}

func baseName(i int) string { return fmt.Sprint(i+1, ".base") }

// open reads the copies, and leaves both of them durable and equal. It writes both even if they look so: after
// a failed sync Linux shows a base that never reached the disk, and no later sync brings it there.
func (f *baseFiles) open(fs vfs.FS, dir string) error {
	var found [2]*base
	for i := range found {
		file, data, _, err := disk.OpenAround(fs, fs.PathJoin(dir, baseName(i)))
		if err != nil {
			return err
		}
		f.copies = append(f.copies, file)
		if found[i], err = parseBase(data); err != nil {
			return err
		}
	}
	newest, other := 0, 1
	if found[0] == nil || found[1] != nil && found[1].generation > found[0].generation {
		newest, other = 1, 0
	}
	if f.last = found[newest]; f.last == nil {
		return nil
	}
	// The copy that a failed save may have left in doubt goes first, so that a tear spares the sound one.
	order := []int{other, newest}
	if found[other] != nil && found[other].generation < f.last.generation {
		order = []int{newest, other}
	}
	data := f.last.encode()
	for _, i := range order {
		if err := disk.Overwrite(f.copies[i], data, 0); err != nil {
			return err
		}
	}
	return nil
}

// save returns once the base is durable.
func (f *baseFiles) save(b *base) error {
	if f.last != nil {
		b.generation = f.last.generation + 1
	}
	data := b.encode()
	for _, file := range f.copies {
		if err := disk.Overwrite(file, data, 0); err != nil {
			return err
		}
	}
	f.last = b
	return nil
}

func (f *baseFiles) close() (err error) {
	for _, file := range f.copies {
		err = errors.Join(err, file.Close())
	}
	return err
}
