package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Builder makes a store from sorted parts, which may be written side by side and outlast a restart.
// Until Finish, Open takes its folder for damaged.
type Builder struct {
	*folder
	mutex sync.Mutex
	parts map[int]manifest // each has a run for the base and one for the archive
}

// OpenBuilder begins a store in an empty or missing folder, or goes on with the parts that are committed there.
func OpenBuilder(config Config) (*Builder, error) {
	f, names, err := openFolder(config)
	if err != nil {
		return nil, err
	}
	b := &Builder{folder: f, parts: map[int]manifest{}}
	if err := b.recover(names); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

func (b *Builder) recover(names []string) error {
	if !slices.Contains(names, buildName) {
		if slices.Contains(names, manifestName) {
			return fmt.Errorf("%s holds a store already", b.Dir)
		}
		b.secret = secret{random(), random()}
		if err := b.writeManifest(buildName, Progress{}, nil); err != nil {
			return err
		}
	}
	build, err := b.readManifest(buildName)
	if err != nil {
		return err
	}
	b.secret = build.secret
	used := map[string]bool{}
	for _, name := range names {
		if number, isPart := nameNumber(partPrefix, name); isPart {
			m, err := b.readPart(name)
			if errors.Is(err, ErrDamaged) {
				continue
			} else if err != nil {
				return err
			}
			b.parts[int(number)], used[name] = m, true
			for _, t := range m.tables() {
				used[tableName(t.id)] = true
			}
		}
	}
	for _, name := range names {
		// A manifest is that of a Finish, whose store nobody has opened.
		if !used[name] && (isTable(name) || strings.HasPrefix(name, partPrefix) || name == manifestName) {
			if err := b.removeFile(name); err != nil {
				return err
			}
		}
	}
	return b.sync()
}

func (m manifest) tables() (tables []tableInfo) {
	for _, r := range m.runs {
		tables = append(tables, r.tables...)
	}
	return tables
}

// readPart reads a part's manifest, and checks that its tables are there.
func (b *Builder) readPart(name string) (manifest, error) {
	m, err := b.readManifest(name)
	if err != nil {
		return m, err
	}
	if m.secret != b.secret || len(m.runs) != 2 {
		return m, ErrDamaged
	}
	for _, t := range m.tables() {
		path := b.path(tableName(t.id))
		if info, err := b.FS.Stat(path); err != nil {
			return m, readFailure(path, err)
		} else if info.Size() != int64(t.fileBytes()) {
			return m, ErrDamaged
		}
	}
	return m, nil
}

// Parts returns the note of each committed part, by its number.
func (b *Builder) Parts() map[int][]byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	notes := map[int][]byte{}
	for number, m := range b.parts {
		notes[number] = m.at.Record
	}
	return notes
}

// NewPart begins a part, and durably drops any earlier one of that number. Numbers need not follow the keys' order.
func (b *Builder) NewPart(number int) (*Part, error) {
	b.mutex.Lock()
	old, replaces := b.parts[number]
	delete(b.parts, number)
	b.mutex.Unlock()
	if replaces {
		if err := errors.Join(b.removeFile(numberedName(partPrefix, uint64(number))), b.sync()); err != nil {
			return nil, err
		}
		(&writer{folder: b.folder, tables: old.tables()}).abort()
	}
	return &Part{builder: b, number: number, live: writer{folder: b.folder, tier: baseTier}, final: writer{folder: b.folder, tier: oldestTier}}, nil
}

// zone tells whether a key is before the index rows, among them or after them. No built table has keys of two zones.
func (c *Config) zone(key []byte) int { return cmp.Compare(key[0], c.IndexPrefix) + 1 }

// checkOverlap returns ErrOrder if a key could be in two parts.
func (b *Builder) checkOverlap() error {
	type span struct{ first, last []byte }
	var spans []span
	for _, m := range b.parts {
		var zones [3]span
		for _, t := range m.tables() {
			z := &zones[b.zone(t.first)]
			if z.first == nil || bytes.Compare(t.first, z.first) < 0 {
				z.first = t.first
			}
			if bytes.Compare(t.last, z.last) > 0 {
				z.last = t.last
			}
		}
		spans = append(spans, slices.DeleteFunc(zones[:], func(z span) bool { return z.first == nil })...)
	}
	slices.SortFunc(spans, func(a, b span) int { return bytes.Compare(a.first, b.first) })
	for i := 1; i < len(spans); i++ {
		if bytes.Compare(spans[i].first, spans[i-1].last) <= 0 {
			return fmt.Errorf("%w: two parts hold keys around %.60q", ErrOrder, spans[i].first)
		}
	}
	return nil
}

// Finish leaves a synced store in the folder, or returns ErrOrder if two parts overlap. A part may reach across the
// index rows of others.
func (b *Builder) Finish(at Progress) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := b.checkOverlap(); err != nil {
		return err
	}
	runs := []runInfo{{runState: runState{tier: baseTier}}, {runState: runState{tier: oldestTier}}}
	var filterBytes int64
	for i := range runs {
		for _, m := range b.parts {
			runs[i].tables = append(runs[i].tables, m.runs[i].tables...)
		}
		slices.SortFunc(runs[i].tables, func(a, b tableInfo) int { return bytes.Compare(a.first, b.first) })
		for _, t := range runs[i].tables {
			filterBytes += int64(t.filterBytes)
		}
	}
	if filterBytes > b.FilterBytes {
		runs[1].tier = bottomTier
	}
	return b.writeManifest(manifestName, at, encodeRuns(slices.DeleteFunc(runs, func(r runInfo) bool { return len(r.tables) == 0 })))
}

// Close unlocks the folder, and removes nothing. It must be called, also after Finish.
func (b *Builder) Close() error { return b.lock.Close() }

// Part is rows in ascending order. One goroutine uses it, and ends it with Commit or Abort.
type Part struct {
	builder     *Builder
	number      int
	live, final writer
	last        []byte
	err         error
}

// Add copies a row. It returns ErrOrder unless the key is greater than the one before. After an error the part can only
// be aborted.
func (p *Part) Add(key, value []byte) error {
	if p.err == nil {
		p.err = p.add(key, value)
	}
	return p.err
}

func (p *Part) add(key, value []byte) error {
	if err := checkRow(key, value); err != nil {
		return err
	}
	if bytes.Compare(key, p.last) <= 0 {
		return fmt.Errorf("%w: %.60q", ErrOrder, key)
	}
	b := p.builder
	if len(p.last) > 0 && b.zone(key) != b.zone(p.last) {
		if err := p.cut(); err != nil {
			return err
		}
	}
	p.last = append(p.last[:0], key...)
	w := &p.live
	if !b.isIndex(key) && b.IsFinal(key, value) {
		w = &p.final
	}
	if w.add(&row{key: key, value: value}); w.full() {
		return w.cut()
	}
	return w.err
}

func (p *Part) cut() error { return errors.Join(p.live.cut(), p.final.cut()) }

// Commit returns once the part and the caller's note on it are synced.
func (p *Part) Commit(note []byte) error {
	if p.err == nil {
		p.err = p.cut()
	}
	if p.err != nil {
		return p.err
	}
	b := p.builder
	m := manifest{at: Progress{Record: bytes.Clone(note)}, runs: []runInfo{{tables: p.live.tables}, {tables: p.final.tables}}}
	if p.err = b.writeManifest(numberedName(partPrefix, uint64(p.number)), m.at, encodeRuns(m.runs)); p.err != nil {
		return p.err
	}
	p.live, p.final, p.err = writer{}, writer{}, ErrClosed
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.parts[p.number] = m
	return nil
}

// Abort removes the part's files. After Commit it does nothing.
func (p *Part) Abort() {
	p.live.abort()
	p.final.abort()
	p.err = ErrClosed
}
