package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
)

const manifestFormat = 1

// manifest lists the tables that hold exactly one state. A store has one, and so has each pin and each built part.
type manifest struct {
	secret secret
	at     Progress
	runs   []runInfo // newest first
}

type runInfo struct {
	runState
	tables []tableInfo
}

// runState is a run's place among the others.
type runState struct {
	tier    int
	growing bool   // a merge is still adding to it
	from    []byte // unless empty, a merge is using it up, and has taken over the keys before this one
}

// tableInfo describes a file: pages of blocks, then sealed separators, then perhaps a sealed filter.
type tableInfo struct {
	id                                 uint64
	pages, separatorBytes, filterBytes int
	hasIndex                           bool // some of its rows are index rows
	first, last                        []byte
}

func (t *tableInfo) filterOffset() int { return roundUp(t.separatorBytes, 8) }

func (t *tableInfo) summaryBytes() int { return t.filterOffset() + t.filterBytes }

func (t *tableInfo) fileBytes() int {
	return t.pages*pageBytes + roundUp(t.summaryBytes(), pageBytes)
}

func appendFlag(b []byte, flag bool) []byte {
	if flag {
		return append(b, 1)
	}
	return append(b, 0)
}

func (r *runInfo) encode() []byte {
	b := entry.AppendUint(entry.AppendBytes(appendFlag([]byte{byte(r.tier)}, r.growing), r.from), uint64(len(r.tables)))
	for _, t := range r.tables {
		for _, n := range [...]uint64{t.id, uint64(t.pages), uint64(t.separatorBytes), uint64(t.filterBytes)} {
			b = binary.AppendUvarint(b, n)
		}
		b = entry.AppendBytes(entry.AppendBytes(appendFlag(b, t.hasIndex), t.first), t.last)
	}
	return b
}

func encodeRuns(runs []runInfo) (encoded [][]byte) {
	for _, r := range runs {
		encoded = append(encoded, r.encode())
	}
	return encoded
}

func encodeManifest(secret secret, at Progress, runs [][]byte) []byte {
	head := entry.AppendUint(entry.AppendUint([]byte{manifestFormat}, secret[0]), secret[1])
	head = entry.AppendUint(entry.AppendBytes(entry.AppendUint(head, at.Size), at.Record), uint64(len(runs)))
	return disk.Seal(slices.Concat(append([][]byte{head}, runs...)...), 0, 0)
}

// decodeManifest reads what follows the format's number.
func decodeManifest(b []byte) (m manifest, err error) {
	r := entry.NewReader(b)
	bounded := func(limit int) int {
		n := r.Uint()
		if n > uint64(limit) {
			r.Failf("%d is above the limit of %d", n, limit)
			return 0
		}
		return int(n)
	}
	m.secret, m.at.Size, m.at.Record = secret{r.Uint(), r.Uint()}, r.Uint(), r.Bytes(len(b))
	for runs := bounded(len(b)); runs > 0 && r.Err() == nil; runs-- {
		run := runInfo{runState: runState{tier: bounded(bottomTier), growing: bounded(1) == 1, from: r.Bytes(MaxKeyBytes)}}
		var previous []byte
		for tables := bounded(len(b)); tables > 0 && r.Err() == nil; tables-- {
			t := tableInfo{
				id: r.Uint(), pages: bounded(1 << 18), separatorBytes: bounded(1 << 30), filterBytes: bounded(1 << 28),
				hasIndex: bounded(1) == 1, first: r.Bytes(MaxKeyBytes), last: r.Bytes(MaxKeyBytes),
			}
			if t.pages == 0 || t.separatorBytes == 0 || bytes.Compare(previous, t.first) >= 0 || bytes.Compare(t.first, t.last) > 0 {
				r.Failf("table %x is empty or out of order", t.id)
			}
			run.tables, previous = append(run.tables, t), t.last
		}
		m.runs = append(m.runs, run)
	}
	return m, r.Finish("manifest")
}

func (f *folder) readManifest(name string) (manifest, error) {
	sealed, err := disk.ReadFile(f.FS, f.path(name))
	if err != nil {
		return manifest{}, readFailure(f.path(name), err)
	}
	return f.parseManifest(name, sealed)
}

func (f *folder) parseManifest(name string, sealed []byte) (manifest, error) {
	b, intact := disk.Unseal(sealed, 0)
	if !intact || len(b) == 0 {
		return manifest{}, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, f.path(name))
	}
	if b[0] != manifestFormat {
		return manifest{}, fmt.Errorf("%s has format %d, which needs a later release", f.path(name), b[0])
	}
	m, err := decodeManifest(b[1:])
	if err != nil {
		return manifest{}, fmt.Errorf("%w: %s: %w", ErrDamaged, f.path(name), err)
	}
	return m, nil
}

// writeManifest makes the names of new tables durable, and then the manifest that lists them.
func (f *folder) writeManifest(name string, at Progress, runs [][]byte) error {
	if err := f.sync(); err != nil {
		return err
	}
	b := encodeManifest(f.secret, at, runs)
	f.written.Add(uint64(len(b)))
	return disk.ReplaceFile(f.FS, f.path(name), b)
}
