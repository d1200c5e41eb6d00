package rules

import (
	"encoding/binary"
	"math"

	"tidewater.example/tidewater/entry"
)

// Sketch is what the rules make of one write, before the write has a place in the ledger. The rules of trade
// never see a position, and ask of the time only through their Sketcher. So any core can run them ahead, and
// the sketch stands wherever the roster and the rows that they read are the same, and HoldsAt the time.
type Sketch struct {
	Err       error     // a *Denial or an Earlier, or nil if the rules allow the write
	Changes   []Change  // each to another row
	Concerned MemberSet // those in whose feeds the write belongs
	// Objection is why a leader leaves out a write that the rules allow. An entry that holds the write is still valid.
	Objection *Denial

	first, last entry.Time
}

// TurnsOnTime tells whether the rules have asked about the date. If not, the sketch holds at any.
func (s *Sketch) TurnsOnTime() bool { return s.first != math.MinInt64 || s.last != math.MaxInt64 }

// HoldsAt tells whether the rules would have made the same sketch at a date, which may be in doubt.
func (s *Sketch) HoldsAt(now entry.Time, d Doubt) bool {
	usedDate := s.first == s.last
	return s.first <= now-d.Behind && now+d.Ahead <= s.last && (!usedDate || !d.Leapt)
}

// Change is a row's new value, with blanks for what depends on the write's position.
type Change struct {
	Key []byte
	// New says that the row cannot exist yet, so nobody need look for it.
	New bool
	// AtPosition says that the position follows Key, as 8 bytes, big-endian.
	AtPosition bool

	count  uint8
	value  []byte
	blanks [3]blank
}

// blank stands for the varint of times × position + plus, at an offset of the value.
type blank struct {
	offset, times uint32
	plus          uint64
}

// Append adds bytes to the value.
func (c *Change) Append(b []byte) { c.value = append(c.value, b...) }

// AppendUint adds a varint to the value.
func (c *Change) AppendUint(n uint64) { c.value = entry.AppendUint(c.value, n) }

// AppendPosition adds a blank for the varint of the position.
func (c *Change) AppendPosition() { c.AppendBlank(1, 0) }

// AppendBlank adds a blank for the varint of times × position + plus, modulo 2⁶⁴. A value has at most three.
func (c *Change) AppendBlank(times uint32, plus uint64) {
	c.blanks[c.count] = blank{uint32(len(c.value)), times, plus}
	c.count++
}

// MaxSize returns the most bytes that the key and the value take together, at any position.
func (c *Change) MaxSize() int {
	return len(c.Key) + 8 + len(c.value) + len(c.blanks)*binary.MaxVarintLen64
}

// FillKey appends the row's key for a write at a position.
func (c *Change) FillKey(b []byte, position uint64) []byte {
	if b = append(b, c.Key...); c.AtPosition {
		return binary.BigEndian.AppendUint64(b, position)
	}
	return b
}

// FillValue appends the row's value for a write at a position.
func (c *Change) FillValue(b []byte, position uint64) []byte {
	done := uint32(0)
	for _, blank := range c.blanks[:c.count] {
		b = entry.AppendUint(append(b, c.value[done:blank.offset]...), uint64(blank.times)*position+blank.plus)
		done = blank.offset
	}
	return append(b, c.value[done:]...)
}

// Sketcher makes one sketch after another, in memory that is used again. The zero value is ready for use.
type Sketcher struct {
	changes []Change
	room    []byte

	// Of the sketch under way.
	start            int // in changes
	now, first, last entry.Time
	doubt            Doubt
	undecided        *Denial // of the first deadline on which the clocks disagree
	concerned        MemberSet
	objection        *Denial
}

// Reset ends the use of all sketches so far.
func (s *Sketcher) Reset() { s.changes, s.room = s.changes[:0], s.room[:0] }

// Memory returns the arrays that the latest sketches lie in. They must not be changed.
func (s *Sketcher) Memory() (changes []Change, room []byte) { return s.changes, s.room }

// Begin starts a sketch. now need only be a guess at the write's date, if there is no doubt.
func (s *Sketcher) Begin(now entry.Time, doubt Doubt) {
	s.start, s.now, s.first, s.last, s.concerned, s.objection = len(s.changes), now, math.MinInt64, math.MaxInt64, 0, nil
	s.doubt, s.undecided = doubt, nil
}

// End finishes the sketch with the rules' answer. If the clocks disagree on a deadline, only an answer that holds for ever stands.
func (s *Sketcher) End(err error) (sketch Sketch) {
	s.EndIn(&sketch, err)
	return sketch
}

// EndIn is End for a sketch that has its place. To copy one that was just written takes as long as a simple rule.
func (s *Sketcher) EndIn(sketch *Sketch, err error) {
	if denial, denied := err.(*Denial); s.undecided != nil && (err == nil || denied && !denial.Final) { //nolint:errorlint // the rules wrap nothing
		err = s.undecided
	}
	if err != nil {
		s.changes, s.objection = s.changes[:s.start], nil
	}
	sketch.Err, sketch.Changes, sketch.Concerned, sketch.Objection = err, s.changes[s.start:], s.concerned, s.objection
	sketch.first, sketch.last = s.first, s.last
}

// Object notes that a write is unsafe, though a released version of the rules must go on allowing it.
func (s *Sketcher) Object(why *Denial) { s.objection = why }

// Concern adds to the members in whose feeds the write belongs.
func (s *Sketcher) Concern(members MemberSet) { s.concerned |= members }

// IsAfter tells whether a deadline has passed. The sketch then holds only on that side of it. If the clocks disagree,
// the rules go on as if it had not, and End turns the write down.
func (s *Sketcher) IsAfter(moment entry.Time) bool {
	if s.undecided == nil {
		s.undecided = s.doubt.Undecided(s.now, moment)
	}
	if s.doubt.Passed(s.now, moment) {
		s.first = max(s.first, moment+1)
		return true
	}
	s.last = min(s.last, moment)
	return false
}

// IsBelowFloor tells whether no vote can open a passed deadline again. A sketch that was made ahead says no.
func (s *Sketcher) IsBelowFloor(moment entry.Time) bool { return moment < s.doubt.Floor }

// Start is Now for a deadline that runs from the write's date. If that is in doubt, End turns the write down.
func (s *Sketcher) Start() entry.Time {
	if s.undecided == nil {
		s.undecided = s.doubt.CheckStart(s.now)
	}
	return s.Now()
}

// Now returns the write's date. The sketch then holds at no other.
func (s *Sketcher) Now() entry.Time {
	s.first, s.last = s.now, s.now
	return s.now
}

// Room returns an empty slice of this capacity, which is good until Reset.
func (s *Sketcher) Room(size int) []byte {
	if len(s.room)+size > cap(s.room) { // earlier sketches keep the old array
		const least = 512
		s.room = make([]byte, 0, max(least, size, 2*cap(s.room)))
	}
	start := len(s.room)
	s.room = s.room[:start+size]
	return s.room[start : start : start+size]
}

// Put adds a change to a row that the sketch has not changed yet, with room for a value of about this size. The caller
// must append the value, which may not be empty, before the next Put. It must not change key.
func (s *Sketcher) Put(key []byte, size int) *Change {
	s.changes = append(s.changes, Change{})
	c := &s.changes[len(s.changes)-1]
	c.Key, c.value = key, s.Room(size)
	return c
}
