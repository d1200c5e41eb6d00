package ledger

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/node/disk"
)

// The scrub takes days to read a large archive. An inspection looks only at the names and sizes of its
// files, so the loss of one is known at once, and as one hole.
const (
	inspectPeriod = 500 * time.Millisecond
	// segmentsPerInspection bounds the cost. It covers about 6 GB, and the next one goes on from there.
	segmentsPerInspection = 256
	// probesPerSegment is how many evenly spaced bundles may be the last in a file. History is fetched in
	// pieces that end at them.
	probesPerSegment = 8
)

// inspector is what one inspection leaves to the next.
type inspector struct {
	sync.Mutex
	next  uint64              // the segment to go on from
	sizes map[uint64][2]int64 // of each segment's two files, when they were last found sound
}

// Inspect checks that the ledger's files are still there, and as long as the index says, and reads a piece
// of the log back. What is lost is written again if memory still has it, and so is an index. Other history
// becomes a hole, which is saved. Unless the ledger is Inline it does this by itself, twice a second. Any
// goroutine may call it.
func (l *Ledger) Inspect() error {
	l.inspector.Lock()
	defer l.inspector.Unlock()
	failure := l.inspectVitals()
	if err := l.failed(); err != nil {
		return err
	}
	count, due := l.archive.segments(), l.archive.suspects.list()
	for range min(count, segmentsPerInspection) {
		due = append(due, l.inspector.next%count)
		l.inspector.next++
	}
	for _, segment := range due {
		lacksIndex, err := l.inspect(segment)
		if err == nil && lacksIndex {
			err = l.reindex(segment)
		}
		if err != nil {
			failure = err
		}
	}
	return cmp.Or(l.settleHoles(), failure)
}

// inspectVitals checks the log and the base. It stops the ledger if one of their files has been removed.
func (l *Ledger) inspectVitals() error {
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if _, err := l.lostFiles(); l.fail(err) != nil || l.failed() != nil {
		return l.failed()
	}
	return l.checkLog(logBytesPerInspection)
}

// settleHoles saves a base if there are new holes, which closes those that memory can fill. A node that forgot
// the others in a crash would count as a copy of what it lacks.
func (l *Ledger) settleHoles() error {
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if err := l.failed(); err != nil || !l.archive.newHoles.Load() {
		return err
	}
	return l.fail(l.moveBase())
}

// inspectAll is the inspection at Open. It leaves the mending of the index to the next one.
func (l *Ledger) inspectAll() error {
	for segment := range l.archive.segments() {
		if lacksIndex, err := l.inspect(segment); err != nil {
			return err
		} else if lacksIndex {
			l.archive.suspects.add(segment)
		}
	}
	// The base may know nothing yet of the newest file. Only its index then shows that it is missing.
	next := l.archive.segmentFile(l.archive.segments())
	bytes, err := l.archive.files.size(next)
	if err != nil || bytes > 0 {
		return err
	}
	if bytes, err = l.archive.files.size(fileKey{first: next.first, index: true}); err != nil || bytes == 0 {
		return err
	}
	return l.noteMissed(next.first)
}

// inspect reads a segment's records only if its files do not look right, or a reader has met damage there.
func (l *Ledger) inspect(segment uint64) (lacksIndex bool, err error) {
	l.upkeep.Lock()
	sound, err := l.looksSound(segment)
	l.upkeep.Unlock()
	a := l.archive
	if err != nil || !a.suspects.take(segment) && sound {
		return false, err
	}
	var lost holes
	for _, number := range a.held(segment) {
		s, err := a.storedSlot(number)
		if errors.Is(err, errDamaged) {
			lacksIndex = true
			s, err = a.rebuiltSlot(number)
		}
		if err == nil {
			_, err = a.loadAt(s, number)
		}
		if errors.Is(err, errDamaged) {
			lost.set(a.span(number), true)
		} else if err != nil {
			a.suspects.add(segment)
			return false, err
		}
	}
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	for _, span := range lost.list() {
		a.lose(span)
	}
	delete(a.ends, a.segmentFile(segment))
	if len(lost.list()) > 0 {
		a.rebuilt.Store(nil)
	}
	return lacksIndex, nil
}

// looksSound compares a segment's files with its index. The caller holds the upkeep lock.
func (l *Ledger) looksSound(segment uint64) (bool, error) {
	a := l.archive
	key := a.segmentFile(segment)
	var sizes [2]int64
	for i, key := range []fileKey{key, {first: key.first, index: true}} {
		dropped, err := a.files.dropIfRemoved(key)
		if err == nil {
			sizes[i], err = a.files.size(key)
		}
		if err != nil {
			return false, err
		}
		if dropped {
			a.suspects.add(segment)
			a.rebuilt.Store(nil)
			delete(a.ends, a.segmentFile(segment)) // What has taken its place may be longer, and the last copy.
			if key.index && len(l.Missing()) > 0 { // The next base stores the hashes that cover them again.
				a.newHoles.Store(true)
			}
		}
	}
	if known, ok := l.inspector.sizes[segment]; ok && known == sizes {
		return true, nil
	}
	delete(l.inspector.sizes, segment)
	held := a.held(segment)
	if sizes[0] == 0 && len(held) > 0 {
		// This is done under the lock, so that the next record goes to the start of a new file.
		a.lose(Span{a.span(held[0]).First, a.span(held[len(held)-1]).End})
		delete(a.ends, key)
		a.rebuilt.Store(nil)
		return true, l.noteMissed(key.first)
	}
	err := a.fits(held, sizes[0])
	if errors.Is(err, errDamaged) {
		return false, nil
	} else if err == nil {
		l.inspector.sizes[segment] = sizes
	}
	return err == nil, err
}

// fits returns errDamaged unless bundles of one segment lie within so many bytes of its entries file,
// and that file can be read. Most files end with a record that a few probes find, which spares reading
// the whole index.
func (a *archive) fits(held []uint64, bytes int64) error {
	if len(held) == 0 {
		return nil
	}
	last, step := held[len(held)-1], max(1, a.bundlesPerSegment()/probesPerSegment)
	for _, number := range slices.Backward(held) {
		if number != last && (number+1)%step != 0 {
			continue
		}
		s, err := a.storedSlot(number)
		if err != nil {
			return err
		}
		if s.end() >= bytes {
			_, err := a.loadAt(s, number)
			return err
		}
	}
	slots, err := a.storedSlots(a.entriesFile(last))
	if err != nil {
		return err
	}
	for _, number := range held {
		if s, ok := slots[number]; !ok || s.end() > bytes {
			return errDamaged
		}
	}
	_, err = a.loadAt(slots[last], last)
	return err
}

// reindex checks what the node holds of a segment against the tree, which writes its index again.
func (l *Ledger) reindex(segment uint64) error {
	var end uint64
	for _, number := range l.archive.held(segment) {
		if first := l.archive.span(number).First; first >= end && !l.archive.holes.has(first) {
			var err error
			end, err = l.Check(Span{First: first, End: (segment + 1) << l.options.SegmentHeight}, archivePieceBytes)
			if err != nil && !errors.Is(err, ErrMissing) {
				return err
			}
		}
	}
	return nil
}

// segments returns how many segments the archive reaches into.
func (a *archive) segments() uint64 {
	return (a.size.Load() + 1<<a.segmentHeight - 1) >> a.segmentHeight
}

// held returns the bundles of a segment that are archived and in no hole.
func (a *archive) held(segment uint64) (numbers []uint64) {
	first := segment * a.bundlesPerSegment()
	for number := first; number < min(first+a.bundlesPerSegment(), a.size.Load()>>a.bundleHeight); number++ {
		if !a.holes.has(a.span(number).First) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// storedSlots returns the intact slots of an entries file's index.
func (a *archive) storedSlots(key fileKey) (map[uint64]slot, error) {
	slots := map[uint64]slot{}
	file, err := a.files.acquire(fileKey{first: key.first, index: true}, false)
	if errors.Is(err, errDamaged) {
		return slots, nil
	} else if err != nil {
		return nil, err
	}
	defer a.files.release(file)
	data, _, err := disk.ReadAround(file)
	if err != nil {
		return nil, err
	}
	first := key.first >> a.bundleHeight
	for number := first; number < first+a.bundlesPerSegment() && a.slotOffset(number)+slotBytes <= int64(len(data)); number++ {
		if s, err := parseSlot(data[a.slotOffset(number):][:slotBytes], number); err == nil {
			slots[number] = s
		}
	}
	return slots, nil
}

// suspects is the segments in which damage has been met. Damage seldom comes alone, so the next
// inspection reads all of their records.
type suspects struct {
	mutex    sync.Mutex
	segments []uint64
}

func (s *suspects) add(segment uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.segments, segment) {
		s.segments = append(s.segments, segment)
	}
}

func (s *suspects) list() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.segments)
}

// take removes a segment, and tells whether it was there.
func (s *suspects) take(segment uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	i := slices.Index(s.segments, segment)
	if i >= 0 {
		s.segments = slices.Delete(s.segments, i, i+1)
	}
	return i >= 0
}
