package ledger

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"tidewater.example/tidewater/internal/node/disk"
)

// Only a start needs the log and the base, and by then nothing else on this node may have what they hold. While
// the ledger is open all of that is in memory. So it reads them back from the disk, and writes again what
// has decayed or been cut off.

// logBytesPerInspection lets the inspections cover a full log in about half a minute.
const logBytesPerInspection = 256 << 10

// CheckLog reads the base and all of the log back from the disk, and mends them. Any goroutine may call it.
func (l *Ledger) CheckLog() error {
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if err := l.failed(); err != nil {
		return err
	}
	return l.checkLog(math.MaxInt64)
}

// checkLog checks the base and about so many bytes of the log. The caller holds the upkeep lock.
func (l *Ledger) checkLog(bytes int64) error {
	if l.wreck.Load() != nil {
		return nil
	}
	if err := l.checkBases(); err != nil {
		return err
	}
	damaged, err := l.log.damagedAmong(l.framesDue(bytes))
	if err != nil || len(damaged) == 0 {
		return err
	}
	return l.mendLog()
}

func (l *Ledger) checkBases() error {
	want := l.bases.last.encode()
	got, reader := make([]byte, len(want)), &disk.Readback{FS: l.log.fs}
	for i, file := range l.bases.copies {
		err := asDamage(reader.Read(baseName(i), file, got, 0))
		if err == nil && bytes.Equal(got, want) {
			continue
		} else if err != nil && !errors.Is(err, errDamaged) {
			return err
		}
		if err := disk.Overwrite(file, want, 0); err != nil {
			return l.fail(err)
		}
		l.options.Log.Warn("a base of the ledger was damaged on the disk, and has been written again", "file", baseName(i))
	}
	return nil
}

// loggedFrames returns the frames that a restart needs. The caller holds the upkeep lock.
func (l *Ledger) loggedFrames() []*frame {
	if l.rift != nil {
		return l.rift.scan.frames
	}
	l.log.mutex.Lock()
	defer l.log.mutex.Unlock()
	return slices.Clone(l.log.frames)
}

// framesDue goes round the log. It always takes the first and the last frame of each file, so a file that has
// been emptied or cut short is noticed at once.
func (l *Ledger) framesDue(bytes int64) (due []*frame) {
	frames := l.loggedFrames()
	if len(frames) == 0 || frames[len(frames)-1].sequence <= l.checkedFrame || bytes > logBytesPerInspection {
		l.checkedFrame = 0
	}
	for i, f := range frames {
		switch {
		case f.sequence > l.checkedFrame && bytes > 0:
			l.checkedFrame, bytes = f.sequence, bytes-f.run.length
			due = append(due, f)
		case i == 0, i == len(frames)-1, frames[i-1].run.file != f.run.file, frames[i+1].run.file != f.run.file:
			due = append(due, f)
		}
	}
	return due
}

// damagedAmong returns the frames that the disk does not hold.
func (g *log) damagedAmong(frames []*frame) (damaged []*frame, err error) {
	var blocks []byte
	reader := &disk.Readback{FS: g.fs}
	for i, f := range frames {
		reader.Ahead = adjoiningBytes(frames[i:])
		blocks = slices.Grow(blocks[:0], int(f.run.length))[:f.run.length]
		err := asDamage(reader.Read(f.run.file.name, f.run.file.File, blocks, f.run.offset))
		if err != nil && !errors.Is(err, errDamaged) {
			return nil, err
		}
		if err != nil || !f.isIn(blocks, g.options.BlockBytes) {
			damaged = append(damaged, f)
		}
	}
	return damaged, nil
}

// adjoiningBytes returns how much of some frames one read should take. A read for each would hold up the log's syncs for
// several rounds.
func adjoiningBytes(frames []*frame) int {
	run := frames[0].run
	for _, next := range frames[1:] {
		if next.run.file != run.file || next.run.offset != run.offset+run.length || run.length >= logBytesPerInspection {
			break
		}
		run.length += next.run.length
	}
	return int(run.length)
}

// mendLog writes every damaged frame again. It looks afresh, and keeps the sync goroutine out meanwhile: a frame
// that a truncation is erasing looks damaged too, and must not come back.
func (l *Ledger) mendLog() error {
	g := l.log
	g.writing.Lock()
	defer g.writing.Unlock()
	damaged, err := g.damagedAmong(l.loggedFrames())
	if err != nil || len(damaged) == 0 {
		return err
	}
	places := make([]blockRun, len(damaged))
	for i, f := range damaged {
		places[i] = f.run
	}
	if err := overwrite(places, func(i int) []byte { return damaged[i].blocks(g.options.BlockBytes) }); err != nil {
		return l.fail(err)
	}
	l.options.Log.Warn("part of the ledger's log was damaged on the disk, and has been written again", "file", places[0].file.name, "frames", len(places))
	return nil
}
