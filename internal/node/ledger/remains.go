package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/platform"
)

// Remains is all that can still be read of a log. Open cuts a damaged log back and leaves the rest to the node's peers.
// A recovery has no peers, so it takes every sound frame, and must know whether any may have followed the last.
type Remains struct {
	Runs []Run
	// OpenEnd says why the log may once have gone on past its last sound frame. It is nil if nothing suggests that.
	OpenEnd error
	// Stamp is the last that can be read. It shows whose counter has stamped the log, and not that the log is whole.
	Stamp platform.Stamp
}

// Run is what some sound frames in a row hold. Its entries are committed as far as one of its certificates reaches.
type Run struct {
	First        uint64
	Entries      [][]byte
	Certificates []*entry.Certificate
}

// ReadRemains reads the log in a ledger's folder, and writes nothing. With an error comes what could be read.
func ReadRemains(fs vfs.FS, dir string, options Options) (remains Remains, err error) {
	b, err := peekBase(fs, dir)
	if err != nil {
		return remains, err
	} else if b == nil {
		b = &base{replayFrom: 1}
	}
	g := &log{fs: fs, dir: dir, options: options.withDefaults()} // It reads the frames before the base too, which show where the next one went.
	found, err := g.open()
	if err = errors.Join(err, g.close()); err != nil {
		return remains, err
	}
	dropped, err := g.readDropped()
	for _, chain := range append(found.runsAfter(b.replayFrom-1), dropped...) {
		run := Run{First: chain.frames[0].first}
		for _, f := range chain.frames {
			if run.Entries = append(run.Entries, f.entries...); f.certificate != nil {
				run.Certificates = append(run.Certificates, f.certificate)
			}
		}
		remains.Runs = append(remains.Runs, run)
	}
	remains.Stamp = b.hardState.stamp
	for _, f := range found.frames {
		if f.sequence > b.synced {
			remains.Stamp = cmp.Or(f.hardState.stamp, remains.Stamp)
		}
	}
	remains.OpenEnd = g.openEnd(found, b)
	return remains, err
}

func (g *log) openEnd(s *scan, b *base) error {
	last := &frame{}
	if len(s.frames) > 0 {
		last = s.frames[len(s.frames)-1]
	}
	newest := b.hardState
	if last.sequence > b.synced {
		newest = last.hardState
	}
	switch {
	case g.absent():
		return errors.New("the log's files are missing or empty")
	case max(s.highest, b.synced) > max(last.sequence, b.replayFrom-1):
		return errors.New("the end of the log is damaged or missing")
	case newest.damaged:
		return errors.New("the node has dropped a damaged part of its log, and has not caught up since")
	}
	for _, file := range g.files {
		// The next frame would have followed the last, or begun a file that was no longer needed.
		mayBeNext := func(place blockRun) bool {
			follows := file == last.run.file && place.offset >= last.run.offset+last.run.length
			return place.file == file && (follows || place.offset == 0 && file.last < b.replayFrom)
		}
		if slices.ContainsFunc(s.broken, mayBeNext) {
			return fmt.Errorf("%s is damaged where the log would go on", file.name)
		}
		if g.seemsCutShort(file, last.run) {
			return fmt.Errorf("%s seems to be cut short", file.name)
		}
	}
	return nil
}

// seemsCutShort tells whether a file is of no length that the log gives one, and shows no block where the next frame would lie.
func (g *log) seemsCutShort(file *logFile, last blockRun) bool {
	next := int64(0)
	if file == last.file {
		next = last.offset + last.length
	}
	usual := file.bytes >= int64(g.options.LogBytes) || file.bytes == int64(g.options.LogBytes/firstFileShare)
	return !usual && file.bytes < next+int64(g.options.BlockBytes)
}
