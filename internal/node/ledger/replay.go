package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/node/disk"
)

// scan is what the log's files hold from the base's replayFrom on.
type scan struct {
	frames  []*frame              // the complete ones, in ascending order
	places  map[uint64][]blockRun // the intact blocks of every frame, complete or not
	broken  []blockRun            // blocks that are neither intact nor zero, or cannot be read
	highest uint64
}

// open opens and reads the log's files.
func (g *log) open() (*scan, error) {
	names, err := g.fs.List(g.dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	s := &scan{places: map[uint64][]blockRun{}}
	for _, name := range names {
		if !strings.HasSuffix(name, logSuffix) {
			continue
		}
		opened, data, lost, err := disk.OpenAround(g.fs, g.fs.PathJoin(g.dir, name))
		if err != nil {
			return nil, err
		}
		file := &logFile{File: opened, name: name, bytes: int64(len(data)), frames: disk.NewOverwriter(g.fs)}
		g.files = append(g.files, file)
		for _, offset := range lost {
			s.broken = append(s.broken, blockRun{file, offset, min(disk.PageBytes, file.bytes-offset)})
		}
		s.read(file, data, g.options.BlockBytes, g.replayFrom)
	}
	slices.SortFunc(s.frames, func(a, b *frame) int { return cmp.Compare(a.sequence, b.sequence) })
	return s, nil
}

func (s *scan) read(file *logFile, data []byte, blockBytes int, replayFrom uint64) {
	var payload []byte
	var expected block
	var start int
	zeros := make([]byte, blockBytes)
	for offset := 0; offset+blockBytes <= len(data); offset += blockBytes {
		b, ok := parseBlock(data[offset : offset+blockBytes])
		if !ok && !bytes.Equal(data[offset:offset+blockBytes], zeros) {
			s.broken = append(s.broken, blockRun{file, int64(offset), int64(blockBytes)})
		}
		if !ok || b.sequence < replayFrom {
			expected = block{}
			continue
		}
		s.highest, file.last = max(s.highest, b.sequence), max(file.last, b.sequence)
		s.places[b.sequence] = append(s.places[b.sequence], blockRun{file, int64(offset), int64(blockBytes)})
		if b.index == 0 {
			payload, start = nil, offset
		} else if b.sequence != expected.sequence || b.index != expected.index {
			expected = block{}
			continue
		}
		payload, expected = append(payload, b.payload...), block{sequence: b.sequence, index: b.index + 1}
		if expected.index != b.count {
			continue
		}
		if f, err := parseFrame(b.sequence, payload); err == nil {
			f.run = blockRun{file, int64(start), int64(offset + blockBytes - start)}
			s.frames = append(s.frames, f)
		}
	}
}

// chain links what it can of the frames to the base, and tells whether that is all that was synced.
//
// A frame is begun only after the one before it is synced. So only the highest can be torn, and any
// other that is incomplete, and not skipped by a truncation, has been damaged. Damage to the highest
// looks like a tear; if the node had vouched for it, the platform counter is then ahead of the stamp.
func (g *log) chain(s *scan, b *base) (intact bool) {
	g.tip = b.tip()
	for _, f := range s.frames {
		if g.leadsTo(f) || f.previous < b.replayFrom && f.first <= b.stretch.End() {
			g.link(f)
		}
	}
	return g.tip.sequence >= s.synced(b)
}

// leadsTo tells whether a frame follows one that is on the chain.
func (g *log) leadsTo(f *frame) bool {
	i, found := slices.BinarySearchFunc(g.frames, f.previous, func(f *frame, sequence uint64) int {
		return cmp.Compare(f.sequence, sequence)
	})
	return found && g.frames[i].end() == f.first
}

// synced returns the last frame that is known to have been synced.
func (s *scan) synced(b *base) uint64 {
	synced := s.highest
	if last := len(s.frames) - 1; synced > 0 && (last < 0 || s.frames[last].sequence != synced) {
		synced--
	}
	return max(synced, b.synced)
}

// setChain replaces the chain, while nothing is being written.
func (g *log) setChain(frames []*frame, t tip) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.frames, g.tip = frames, t
}

// resume erases what is not on the chain, which is a torn frame or a discarded tail, and finds where
// the next frame goes.
func (g *log) resume(s *scan) (err error) {
	for _, f := range g.frames {
		delete(s.places, f.sequence)
	}
	stray := s.broken
	for _, places := range s.places {
		stray = append(stray, places...)
	}
	slices.SortFunc(stray, func(a, b blockRun) int {
		return cmp.Or(cmp.Compare(a.file.name, b.file.name), cmp.Compare(a.offset, b.offset))
	})
	if len(g.frames) > 0 {
		last := g.frames[len(g.frames)-1].run
		g.current, g.offset = last.file, last.offset+last.length
		err = rewrite(last) // first, since it may be the truncation that makes others stray
	} else if g.current = g.spare(); g.current == nil {
		g.current, err = g.addFile(int64(g.options.LogBytes / firstFileShare))
	}
	if err != nil {
		return err
	}
	return erase(stray)
}

// rewrite makes the last frame durable even if the last process stopped because its sync failed. Linux
// may then keep the pages but mark them clean, so that another sync alone would pass them over.
func rewrite(place blockRun) error {
	blocks := make([]byte, place.length)
	if _, err := place.file.ReadAt(blocks, place.offset); err != nil {
		return err
	}
	return disk.Overwrite(place.file, blocks, place.offset)
}
