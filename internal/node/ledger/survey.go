package ledger

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
)

// The methods of this file keep the catalog true to the folder, in which anyone may remove, replace or add files.

// load finds the archive's files at a start. The base has given its size, its holes and the outline's beginning.
func (a *archive) load(b *base, ledgerDir string) error {
	if err := disk.SyncDir(a.fs, a.dir); err != nil {
		return err
	}
	var proving errgroup.Group
	proving.Go(func() error { return a.loadRoots(a.fs.PathJoin(ledgerDir, rootsName)) })
	if !disk.NativeFiles(a.fs) { // An injected file system sees the same order at each start.
		_ = proving.Wait()
	}
	seen, err := a.sight()
	if err := errors.Join(proving.Wait(), err); err != nil {
		return err
	}
	added, err := a.noticeChanges(nil, a.admitUnchanged(seen))
	if err == nil {
		err = a.migrate(b, ledgerDir, added)
	}
	if err == nil {
		err = a.admitAll(added)
	}
	if err == nil {
		err = a.loadRemotes(added)
	}
	if err == nil {
		err = a.checkDenied()
	}
	a.catalog.counting = true
	for segment := uint64(0); segment < a.segments() && err == nil; segment++ {
		a.change(segment, func() {})
	}
	return err
}

// list brings the catalog up to date with the names in the folder, and returns the new files.
func (a *archive) list() (added []*file, err error) {
	before := a.catalog.names()
	names, err := a.names()
	if err != nil {
		return nil, err
	}
	return a.noticeChanges(before, names)
}

func (a *archive) names() ([]string, error) {
	names, err := a.fs.List(a.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// noticeChanges takes the sorted names that the catalog had, and those that the folder has since shown.
func (a *archive) noticeChanges(before, names []string) (added []*file, err error) {
	slices.Sort(names)
	defer a.countDenied(names)
	for _, name := range before {
		if _, there := slices.BinarySearch(names, name); !there {
			if _, err := a.notice(name); err != nil {
				return nil, err
			}
		}
	}
	for _, name := range names {
		if _, known := slices.BinarySearch(before, name); known {
			continue
		}
		if name, err = a.freeze(name); err != nil {
			return nil, err
		}
		if f, err := a.notice(name); err != nil {
			return nil, err
		} else if f != nil {
			added = append(added, f)
		}
	}
	return added, nil
}

// parseName returns nil for a name that is none of the archive's.
func (a *archive) parseName(name string) *file {
	f := &file{name: name, path: a.fs.PathJoin(a.dir, name)}
	if parsed, ok := pack.ParseName(name); ok {
		f.span, f.form = Span{parsed.First, parsed.End}, &packForm{name: parsed}
	} else if f.span, ok = parseSpanName(name, unnamedSuffix); ok {
		f.form = &unnamedForm{packForm{name: pack.Name{First: f.span.First, End: f.span.End}}}
	} else if f.span, f.form = a.parseFrozenName(name); f.form == nil {
		return nil
	}
	if f.span.First >= f.span.End || !a.segment(a.segmentOf(f.span.First)).contains(f.span) || (f.span.First|f.span.End)%a.bundleEntries() != 0 {
		return nil
	}
	return f
}

// notice makes the catalog agree with what has a name now, and returns that file, or nil.
func (a *archive) notice(name string) (*file, error) {
	a.naming.Lock()
	defer a.naming.Unlock()
	listed, writing := a.catalog.find(name)
	f := listed
	if listed == nil {
		f = a.parseName(name)
	}
	if f == nil || writing {
		return nil, nil
	}
	info, err := a.fs.Stat(f.path)
	switch {
	case errors.Is(err, os.ErrNotExist) || disk.Unreadable(err) || err == nil && (info.IsDir() || !f.modified.Equal(info.ModTime()) && a.isDenied(f)):
		a.forget(f)
		return nil, nil
	case err != nil:
		return nil, err
	case listed != nil && listed.size == info.Size():
		if replaced := a.handles.replaced(f); replaced || !f.modified.IsZero() && !f.modified.Equal(info.ModTime()) {
			a.handles.drop(f)
			f.found.Store(nil)
			f.durable.Store(false)
			f.noted.Store(false)
			f.foreign.Store(false)
			f.suspect.Store(true)
			if !f.served.Load() { // What it said of the tree may have changed too.
				break
			}
		}
		f.modified = info.ModTime()
		return f, nil
	}
	f = a.parseName(name)
	f.size, f.modified = info.Size(), info.ModTime()
	a.change(a.segmentOf(f.span.First), func() { a.enter(f) })
	a.handles.drop(listed)
	return f, nil
}

// admitAll goes from the newest file to the oldest, since each is proved by what lies to its right.
func (a *archive) admitAll(files []*file) (failed error) {
	for _, f := range slices.SortedStableFunc(slices.Values(files), func(x, y *file) int { return cmp.Compare(y.span.End, x.span.End) }) {
		failed = cmp.Or(failed, a.admit(f)) // One that may not be opened must not hide the others.
	}
	return failed
}

// admit lets readers use a file if it fits the tree. It closes no hole: for that Reclaim must read the entries.
func (a *archive) admit(f *file) error {
	f.examining.Lock()
	defer f.examining.Unlock()
	if f.served.Load() {
		return nil
	}
	fitting, err := f.form.fit(a, f)
	if len(fitting) > 0 {
		a.change(a.segmentOf(f.span.First), func() {
			f.bad.replace(f.span, without([]Span{f.span}, without(fitting, a.holes.within(f.span))))
			f.served.Store(true)
		})
	}
	return err
}

// inspect checks a segment's files by name and size, and reads those that are suspect.
func (a *archive) inspect(segment uint64) error {
	var files []*file
	for _, listed := range a.catalog.list(segment) {
		if f, err := a.notice(listed.name); err != nil {
			return err
		} else if f != nil {
			files = append(files, f)
		}
	}
	for _, f := range files {
		if !f.suspect.Load() {
			continue
		}
		for _, span := range f.held() {
			sound, err := a.sweep().sound(f, span)
			if err != nil {
				return err
			}
			for _, damaged := range without([]Span{span}, sound) {
				a.spoil(f, damaged)
			}
		}
		f.suspect.Store(false)
	}
	return a.admitAll(files)
}
