package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/node/pack/packtest"
)

const (
	archiveFiles = packtest.Pattern
	// packIndexes matches the same files, and stands for their indexes.
	packIndexes = "ledger/./archive/*.pack"
	feedsFile   = "state/feeds" // A node has none until its first segment is full.
)

// storedFiles are the kinds of file that packages ledger and datadir describe, under a node's data folder.
var storedFiles = []string{
	"ledger/*.log", "state/store/*.table", packIndexes, "ledger/*.base", archiveFiles,
	"state/store/manifest", "ledger-id", feedsFile, "../../../platform/NODE.counter",
}

// rot flips one bit in a node's files, while it runs or after a kill or a clean stop. Every other round
// aims at a known entry, and the rest go through the kinds of file. Now and then every voter is hit.
func rot(l *local, round int) {
	victims := l.lineUp(l.draw.IntN(2) == 0)
	halt := []func(...string) error{nil, l.Kill, l.Stop}[l.draw.IntN(3)]
	if round%8 == 6 {
		halt = l.Kill
	} else {
		victims = victims[:1]
	}
	var steps []func()
	for i, name := range victims {
		d := &damage{local: l, node: name, halt: halt, spot: l.draw.Float64(), bit: l.draw.IntN(8)}
		if round%2 == 0 {
			// Each victim is hit in a stretch of its own, in the older half of the ledger.
			d.aim((float64(i) + l.draw.Float64()/2) / float64(2*len(victims)))
		} else {
			d.pattern = storedFiles[round/2%len(storedFiles)]
		}
		steps = append(steps, d.strike)
	}
	together(steps...)
}

// damage is one flipped bit, from the harm to the proof of repair.
type damage struct {
	*local
	node    string
	halt    func(nodes ...string) error // nil if the node runs meanwhile
	pattern string
	spot    float64 // how far into the entry or the files
	bit     int
	target  *client.Entry // if set, the bit is in this write's record
	author  string
}

// aim picks the first write that is at least this far into the ledger.
func (d *damage) aim(share float64) {
	d.pattern = archiveFiles
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	span, err := d.observer.Entries(ctx, client.Query{From: uint64(share * float64(d.observer.Position())), Limit: 16})
	if err != nil {
		d.Incident("no node serves an old entry: %v", err)
		return
	}
	for _, e := range span.Entries {
		if header, _, err := entry.ParseHeader(e.Bytes); err == nil && entry.KindOf(e.Bytes) == entry.KindWrite {
			d.target, d.author = &e, header.Member
			return
		}
	}
}

func (d *damage) strike() {
	if d.target != nil { // On a young ledger or a slow disk it may not be in the archive yet.
		await(50*time.Millisecond, d.archived)
	}
	// Like one whose disk is restored, the node counts as down until it is confirmed.
	defer d.begin(record.Fault{Kind: "rot", Nodes: []string{d.node}, Down: []string{d.node}})()
	if d.halt != nil {
		d.must(d.halt(d.node))
		time.Sleep(100 * time.Millisecond) // so that all the victims are down before any starts
	}
	flip, flipped := d.flip()
	d.revive(d.node)
	if !flipped && d.pattern == feedsFile {
		d.begin(record.Fault{Kind: "no-feeds-to-flip", Nodes: []string{d.node}})()
		return
	} else if !flipped {
		d.Incident("no bit was flipped in %s of %s, which has no such file or entry", d.pattern, d.node)
		return
	}
	d.Say("flipped a bit in %s of %s, at byte %d", flip.File, d.node, flip.Offset)
	trouble := d.awaitRepair()
	if d.halt == nil && trouble == nil {
		// Some files are read only at a start, and a running node answers from its memory.
		time.Sleep(time.Second)
		d.must(d.Kill(d.node))
		d.revive(d.node)
		trouble = d.awaitRepair()
	}
	if trouble != nil {
		flip.Lasting = trouble.Error()
	}
	d.Add(func(r *record.Record) { r.Flips = append(r.Flips, flip) })
}

// files returns the victim's files of the chosen kind. A running node may remove some meanwhile.
func (d *damage) files() (paths []string, contents [][]byte) {
	pattern := filepath.Join(d.DataDir(d.node), d.pattern)
	if filepath.Base(pattern) == "NODE.counter" {
		pattern = filepath.Join(filepath.Dir(pattern), d.node+".*.counter", "value.counter")
	}
	found, err := filepath.Glob(pattern)
	d.must(err)
	for _, path := range found {
		if content, err := os.ReadFile(path); err == nil {
			paths, contents = append(paths, path), append(contents, content)
		}
	}
	return paths, contents
}

// archived tells whether the victim's archive has a sound copy of the target.
func (d *damage) archived() bool {
	_, contents := d.files()
	return slices.ContainsFunc(contents, func(content []byte) bool {
		_, length := packtest.RecordOf(content, d.target.Position)
		return length > 0
	})
}

// flip does the harm, unless the node has no such file yet, or has not archived the target.
func (d *damage) flip() (flip record.Flip, flipped bool) {
	paths, contents := d.files()
	var candidates []record.Flip
	for i, content := range contents {
		// Files that are made ahead of need end in zeros, which nothing reads.
		first, length := 0, len(bytes.TrimRight(content, "\x00"))
		if d.target != nil {
			first, length = packtest.RecordOf(content, d.target.Position)
		} else if d.pattern == packIndexes {
			first = int(packtest.IndexOffset(content))
			length -= first
		}
		if first >= 0 && length > 0 {
			candidates = append(candidates, record.Flip{Node: d.node, File: paths[i], Offset: int64(first) + int64(d.spot*float64(length))})
		}
	}
	if len(candidates) == 0 {
		return flip, false
	}
	flip = candidates[int(d.spot*1000)%len(candidates)]
	flip.At = record.Now()
	err := packtest.Flip(flip.File, flip.Offset, d.bit)
	if !errors.Is(err, os.ErrNotExist) {
		d.must(err)
	}
	return flip, err == nil
}

func (d *damage) awaitRepair() (trouble error) {
	await(50*time.Millisecond, func() bool { trouble = d.unrepaired(); return trouble == nil || !d.Running(d.node) })
	return trouble
}

// unrepaired asks for the target through a member's feed, because the SDK passes that on unchecked from a node that it trusts.
// So whatever the node serves gets into the record.
func (d *damage) unrepaired() error {
	if d.target != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		span, err := d.observer.Entries(ctx, client.Query{From: d.target.Position, Limit: 1, Member: d.author, Node: d.node})
		if err != nil {
			return fmt.Errorf("it does not serve position %d: %w", d.target.Position, err)
		}
		d.Page(d.node+", with a flipped bit,", d.author, d.target.Position, span)
		if !d.archived() {
			return fmt.Errorf("its archive has no sound copy of position %d", d.target.Position)
		}
	}
	if status := d.status(d.node); !status.Confirmed || !status.Whole {
		return fmt.Errorf("it says %+v", status)
	}
	return nil
}
