package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

// A remnant is a file beside the log with entries that the log lets go of while the archive is no safe place for
// them. It stays until the history is whole. There are two occasions for one.
//
// A node that takes a snapshot may have signed entries that it does not know to be committed. They become
// part of a hole, yet it may be one of the few that hold them, and nothing can check them at that moment.
// Only whole bundles are kept. The voters that first certified the end of a bundle hold all of it.
//
// An archive file with a hole may stand in for one that is missing. Whoever finds that one puts it back
// under the same name, which destroys all that has been archived there meanwhile. If the file was seen to be
// missing, that can happen long after the hole has been filled. So a note says so, and the remnants stay while it does.

const (
	remnantSuffix = ".remnant"
	missedSuffix  = ".missed"
)

// keepUnarchived keeps the bundles past the archive as a remnant.
func (l *Ledger) keepUnarchived() error {
	w := l.window.Load()
	s := &Stretch{First: l.Archived()}
	for end := l.Size() >> w.height << w.height; s.End() < end; {
		s.Entries = append(s.Entries, w.entry(s.End()))
	}
	if len(s.Entries) == 0 {
		return nil
	}
	edge, err := merkle.EdgeAt(l, s.First)
	if err != nil {
		return err
	}
	s.Edge = edge.Hashes()
	return l.keepRemnant(s)
}

// missedPath names the empty file that says that the archive file of a position has been missing.
func (l *Ledger) missedPath(position uint64) string {
	height := l.options.SegmentHeight
	return l.log.fs.PathJoin(l.log.dir, fmt.Sprint(position>>height<<height, missedSuffix))
}

// noteMissed durably notes that an archive file is missing, if later entries can still go into its stand-in.
func (l *Ledger) noteMissed(first uint64) error {
	if first+1<<l.options.SegmentHeight <= l.secured.Load() {
		return nil
	}
	return l.fail(disk.ReplaceFile(l.log.fs, l.missedPath(first), nil))
}

func (l *Ledger) wasMissed(position uint64) bool {
	_, err := l.log.fs.Stat(l.missedPath(position))
	return !errors.Is(err, os.ErrNotExist)
}

// keepBesideStandIns keeps as remnants what has been archived since the last base in files that have a hole, or were missed.
// For the latter it also keeps what memory has stored again from before that base.
func (l *Ledger) keepBesideStandIns() error {
	height := l.options.SegmentHeight
	for first := l.secured.Load(); first < l.Archived(); first = (first>>height + 1) << height {
		start := first >> height << height
		if len(l.archive.holes.within(Span{start, first})) == 0 && !l.wasMissed(first) {
			continue
		}
		s, err := l.Extract(Span{first, min(l.Archived(), start+1<<height)}, math.MaxInt)
		if err == nil {
			err = l.keepRemnant(s)
		}
		if err != nil {
			return err
		}
	}
	return l.completeRemnants(Span{l.window.Load().first, l.secured.Load()})
}

// completeRemnants keeps the part of a span that files which were missed hold, and no remnant does.
func (l *Ledger) completeRemnants(within Span) error {
	height := l.options.SegmentHeight
	var unkept spanSet
	for first := within.First; first < within.End; first = (first>>height + 1) << height {
		if l.wasMissed(first) {
			unkept.set(Span{first, min(within.End, (first>>height+1)<<height)}, true)
		}
	}
	if len(unkept.list()) == 0 {
		return nil
	}
	kept, err := l.remnants()
	if err != nil {
		return err
	}
	for _, r := range kept {
		unkept.set(r.Span, false)
	}
	for _, hole := range l.archive.holes.list() {
		unkept.set(hole, false)
	}
	for len(unkept.list()) > 0 {
		span := unkept.list()[0]
		span.End = min(span.End, (span.First>>height+1)<<height) // A remnant goes with the note of one file.
		s, err := l.Extract(span, l.options.LogBytes)
		if err == nil {
			span.End, err = s.End(), l.fail(l.keepRemnant(s))
		}
		if err != nil && !errors.Is(err, ErrMissing) { // Damage must not stop the ledger.
			return err
		}
		unkept.set(span, false)
	}
	return nil
}

// keepRemnant durably stores whole bundles, and reads them back.
func (l *Ledger) keepRemnant(s *Stretch) error {
	path := l.log.fs.PathJoin(l.log.dir, fmt.Sprintf("%d-%d%s", s.First, s.End(), remnantSuffix))
	sealed := disk.Seal(s.Append([]byte{format}), 0, 0)
	if err := disk.ReplaceFile(l.log.fs, path, sealed); err != nil {
		return err
	}
	stored, err := disk.ReadStored(l.log.fs, path)
	if err == nil && !bytes.Equal(stored, sealed) {
		return errUnread(Span{s.First, s.End()}, path)
	}
	return err
}

// remnant is such a file, with the positions that it may hold.
type remnant struct {
	path string
	Span
}

// remnants lists the newest first, since older history is checked against the tree to its right.
func (l *Ledger) remnants() (all []remnant, err error) {
	names, err := l.log.fs.List(l.log.dir)
	for _, name := range names {
		if span, is := strings.CutSuffix(name, remnantSuffix); is {
			r := remnant{path: l.log.fs.PathJoin(l.log.dir, name)}
			if _, err := fmt.Sscanf(span, "%d-%d", &r.First, &r.End); err != nil { // Release 0.2.0 named no end.
				r.End = r.First + maxGapEntries
			}
			all = append(all, r)
		}
	}
	slices.SortFunc(all, func(a, b remnant) int { return cmp.Or(cmp.Compare(b.End, a.End), cmp.Compare(a.First, b.First)) })
	return all, err
}

// UseRemnants fills holes from the remnants, as far as those can be checked against the tree by now. Once no
// hole is left, it removes them, but for those of a file that was missed. Any goroutine may call it.
func (l *Ledger) UseRemnants() error {
	all, failed := l.remnants()
	for _, r := range all {
		if len(l.archive.holes.within(r.Span)) > 0 {
			sealed, err := disk.ReadFile(l.log.fs, r.path)
			failed = errors.Join(failed, err)
			l.fillFromRemnant(sealed)
		}
	}
	for _, r := range all {
		failed = errors.Join(failed, l.dropRemnant(r))
	}
	return failed
}

// dropRemnant removes a remnant if the history is whole, and the archive's files give its positions back.
func (l *Ledger) dropRemnant(r remnant) error {
	if len(l.Missing()) > 0 || l.wasMissed(r.First) {
		return nil
	}
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	span := Span{r.First, min(r.End, l.Archived())}
	if err := errors.Join(l.failed(), l.readBackByName(span)); err != nil || len(l.Missing()) > 0 {
		return err
	}
	return l.log.fs.Remove(r.path)
}

// fillFromRemnant takes what a remnant has of the holes. One that is damaged, or that a later leader did not
// adopt, fills nothing. A failure of the disk shows at the next Write.
func (l *Ledger) fillFromRemnant(sealed []byte) {
	record, _ := disk.Unseal(sealed, 0)
	r := entry.NewReader(record)
	version, s := r.Byte(), ReadStretch(&r)
	if version != format || r.Finish("remnant") != nil {
		return
	}
	l.learnFrom(s)
	for _, hole := range l.archive.holes.within(Span{s.First, s.End()}) {
		piece := &Stretch{First: s.First, Edge: s.Edge, Entries: s.Entries[:hole.End-s.First]}
		piece.Waypoints = slices.DeleteFunc(slices.Clone(s.Waypoints), func(c *entry.Certificate) bool { return c.Size > hole.End })
		size := l.Committed()
		if proof, err := merkle.ProveConsistency(l, hole.End, size); err == nil {
			_ = l.Fill(piece, size, proof)
		}
	}
}

// learnFrom takes from a stretch the hashes that the ledger lacks, as it does if an older index was put back too.
func (l *Ledger) learnFrom(s *Stretch) {
	w, err := s.window(l.options.BundleHeight)
	if err != nil {
		return
	}
	offered := map[Subtree]merkle.Hash{}
	for _, t := range l.Unhashed() {
		if t.span().End > s.End() {
			continue
		}
		if hash, err := w.Node(t.Level, t.Index); err == nil {
			offered[t] = hash
		}
	}
	_, _ = l.LearnHashes(offered)
}
