package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/platform"
)

// log makes changes durable. Its files are zeroed once and then overwritten in turn, because a sync
// that changes no metadata does not wait for the file system's journal.
type log struct {
	fs      vfs.FS
	dir     string
	options Options

	// The sync goroutine alone uses these.
	written         uint64 // the sequence of the last batch
	sinceUpkeep     int64
	payload, blocks []byte

	writing sync.Mutex // held while frames are written or erased; taken after Ledger.upkeep

	mutex      sync.Mutex // guards the rest; never held while the disk is used
	files      []*logFile
	current    *logFile
	offset     int64
	tip        tip
	frames     []*frame // the chain from replayFrom on
	replayFrom uint64   // as the base on disk has it: earlier frames may be overwritten
}

// tip is the ledger as it stands on disk.
type tip struct {
	sequence    uint64 // of the last frame
	size        uint64
	hardState   hardState
	certificate *entry.Certificate
}

// need says how badly the log needs upkeep.
type need int

const (
	upkeepNotDue need = iota
	upkeepDue
	// upkeepOverdue makes Write wait, which bounds memory and the time of a restart.
	upkeepOverdue
)

const (
	upkeepsPerFile = 32 // so the archive is written in pieces too small to delay a sync of the log
	overdueFiles   = 8
)

// write adds one frame, which is durable when it returns.
func (g *log) write(batches []*Batch) (need, error) {
	g.writing.Lock()
	defer g.writing.Unlock()
	g.mutex.Lock()
	f, discarded := g.compose(batches)
	g.mutex.Unlock()

	g.payload = f.appendPayload(g.payload[:0])
	g.blocks = appendBlocks(g.blocks[:0], g.options.BlockBytes, f.sequence, g.payload)
	f.run = g.reserve(f.sequence, int64(len(g.blocks)))
	if err := f.run.file.frames.Overwrite(f.run.file.File, g.blocks, f.run.offset); err != nil {
		return upkeepNotDue, err
	}
	if err := erase(discarded); err != nil {
		return upkeepNotDue, err
	}
	if cap(g.blocks) > g.options.LogBytes {
		g.payload, g.blocks = nil, nil
	}
	// Even in a file that is lost the frame is the tip: it has replaced others, and is put back with that file.
	needs := g.publish(f)
	if err := disk.StillAt(g.fs, g.fs.PathJoin(g.dir, f.run.file.name), f.run.file); errors.Is(err, disk.ErrRemoved) {
		return upkeepNotDue, err
	}
	return needs, nil
}

// compose merges batches into the next frame. It also returns where the frames lie that it replaces.
func (g *log) compose(batches []*Batch) (f *frame, discarded []blockRun) {
	f = &frame{sequence: g.tip.sequence + 1, previous: g.tip.sequence, hardState: g.tip.hardState, first: g.tip.size}
	for _, b := range batches {
		if g.written++; b.Sequence != g.written {
			panic(fmt.Sprintf("batch %d is written where %d is due", b.Sequence, g.written))
		}
		if first := b.Size - uint64(len(b.entries)); first <= f.first {
			f.first, f.entries = first, b.entries
		} else {
			f.entries = slices.Concat(f.entries[:first-f.first], b.entries)
		}
		f.hardState.term, f.hardState.votedFor, f.hardState.heard, f.certificate = b.term, b.votedFor, b.heard, b.certificate
		if b.Stamp != (platform.Stamp{}) {
			f.hardState.stamp, f.hardState.damaged = b.Stamp, false
		}
	}
	if f.first == g.tip.size {
		if f.certificate == g.tip.certificate {
			f.certificate = nil
		}
		return f, nil
	}
	// The base is never past a certificate, so every frame with a discarded entry is still here.
	replaced := g.frames[slices.IndexFunc(g.frames, func(old *frame) bool { return old.end() > f.first }):]
	for _, old := range replaced {
		discarded = append(discarded, old.run)
	}
	oldest := replaced[0]
	f.previous, f.first, f.entries = oldest.previous, oldest.first, slices.Concat(oldest.entries[:f.first-oldest.first], f.entries)
	return f, discarded
}

// reserve finds room for a frame. With no spare file the current one grows, which is only slower.
func (g *log) reserve(sequence uint64, length int64) blockRun {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.offset+length > g.current.bytes {
		if spare := g.spare(); spare != nil {
			g.current, g.offset = spare, 0
		}
	}
	place := blockRun{file: g.current, offset: g.offset, length: length}
	g.offset += length
	g.current.bytes, g.current.last = max(g.current.bytes, g.offset), sequence
	return place
}

// publish makes a synced frame the tip.
func (g *log) publish(f *frame) need {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.link(f)
	if g.sinceUpkeep += f.run.length; g.sinceUpkeep < int64(g.options.LogBytes/upkeepsPerFile) {
		return upkeepNotDue
	}
	g.sinceUpkeep = 0
	if g.offset > overdueFiles*int64(g.options.LogBytes) {
		return upkeepOverdue
	}
	return upkeepDue
}

// link puts a frame at the end of the chain, in place of those that it skips.
func (g *log) link(f *frame) {
	for len(g.frames) > 0 && g.frames[len(g.frames)-1].sequence > f.previous {
		g.frames = g.frames[:len(g.frames)-1]
	}
	g.frames = append(g.frames, f)
	g.tip.sequence, g.tip.size, g.tip.hardState = f.sequence, f.end(), f.hardState
	if c := f.certificate; c != nil && (g.tip.certificate == nil || c.Size >= g.tip.certificate.Size) {
		g.tip.certificate = c
	}
}

// survey returns the tip, and the first frame that a base would need if it stood at the tip's
// certificate, or at floor if that is later. frees tells whether such a base would free a file.
func (g *log) survey(floor uint64) (t tip, size, replayFrom uint64, frees bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	t, size, replayFrom = g.tip, floor, g.tip.sequence+1
	if t.certificate != nil {
		size = max(size, t.certificate.Size)
	}
	for i := len(g.frames) - 1; i >= 0 && g.frames[i].end() > size; i-- {
		replayFrom = g.frames[i].sequence
	}
	frees = slices.ContainsFunc(g.files, func(file *logFile) bool {
		return file != g.current && file.last >= g.replayFrom && file.last < replayFrom
	})
	return t, size, replayFrom, frees
}

// release lets the frames before replayFrom be overwritten.
func (g *log) release(replayFrom uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.replayFrom = replayFrom
	g.frames = slices.DeleteFunc(g.frames, func(f *frame) bool { return f.sequence < replayFrom })
}

// erase durably zeroes parts of log files.
func erase(places []blockRun) error {
	return overwrite(places, func(i int) []byte { return make([]byte, places[i].length) })
}

// overwrite durably gives parts of log files new contents.
func overwrite(places []blockRun, contents func(i int) []byte) error {
	var touched []*logFile
	for i, place := range places {
		if err := disk.WriteAt(place.file, contents(i), place.offset); err != nil {
			return err
		}
		if !slices.Contains(touched, place.file) {
			touched = append(touched, place.file)
		}
	}
	for _, file := range touched {
		if err := file.SyncData(); err != nil {
			return err
		}
	}
	return nil
}
