// Package session keeps the largest size of the ledger that a client has seen, so that none of its reads goes back.
// Programs that use one profile share their session through a folder in it.
package session

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/client/internal/rising"
)

// Session is the largest size that an answer has shown. A certificate, a trusted node or two members' nodes vouch for it. It is
// in the profile before that answer is given, since the caller may show it to another program at once, or
// end without closing its client. A program that cannot store a size leaves no sign of that, so it must not show the answer.
//
// The zero Session is a new one that stores nothing. It is safe for concurrent use.
type Session struct {
	off    bool
	seen   rising.Size
	folder atomic.Pointer[folder] // nil if nothing is stored
	moving sync.Mutex             // makes a change of both one step; never held across a visit
}

// TurnOff makes the session take any answer. Call it before any other method.
func (s *Session) TurnOff() { s.off = true }

// Seen returns the largest size that this program has seen or read from the folder.
func (s *Session) Seen() uint64 { return s.seen.Load() }

// Stored returns the size that a session's folder holds.
func Stored(path string) (uint64, error) {
	_, sizes, err := list(path)
	return slices.Max(sizes), err
}

// KeepIn goes on from the session in a folder, which need not exist, and stores the session there from now on.
func (s *Session) KeepIn(path string) error {
	return s.move(path, math.MaxUint64)
}

// move takes the session back to at most a size, and on from there in a folder.
func (s *Session) move(path string, most uint64) error {
	folder := newFolder(path)
	err := folder.open()
	s.moving.Lock()
	s.seen.Store(max(min(s.seen.Load(), most), folder.largest.Load()))
	old := s.folder.Swap(folder)
	s.moving.Unlock()
	if old != nil {
		_ = old.await(errand{leave: true}) // Nobody reads that folder again.
	}
	return err
}

// Floor is MinSize for a call that any one node may answer. It is not sure if another program may have shown more: one that did not
// end well, or any if the profile is read-only or cannot be read now. Only the answer to a linearizable read is then sure not to go back.
func (s *Session) Floor() (size uint64, sure bool) {
	f := s.folder.Load()
	if f == nil {
		return s.seen.Load(), true
	}
	sure = f.await(errand{}) == nil && !f.inDoubt.Load() && !f.readOnly.Load()
	return max(s.seen.Load(), s.folder.Load().largest.Load()), sure
}

// Regained takes the size of a linearizable read that has been observed. It ends any doubt, once the folder has been read.
func (s *Session) Regained(size uint64) {
	if f := s.folder.Load(); f != nil && f.opened.Load() && f.inDoubt.Load() && f.inDoubt.Swap(false) {
		_ = f.await(errand{size: size, regained: true}) // If it fails, the next program is in doubt too.
	}
}

// Restart takes the session back to at most the base of a recovery order, and returns what it had seen.
// A stored session moves to the folder at path.
func (s *Session) Restart(path string, baseSize uint64) (seen uint64) {
	seen = s.MinSize()
	if s.seen.Store(min(seen, baseSize)); s.folder.Load() != nil {
		_ = s.move(path, baseSize) // Close reports a profile that cannot be written
	}
	return seen
}

// MinSize returns the least size that may answer a call which begins now.
func (s *Session) MinSize() uint64 {
	size, _ := s.Floor()
	return size
}

// Advance moves the session to an answer's size, and refuses an answer that would take it backward. It does not tell whether the size is stored.
func (s *Session) Advance(minSize, size uint64) error {
	if size < minSize {
		return Behind(minSize, size)
	}
	_ = s.Observe(size)
	return nil
}

// Behind returns the error for an answer from a smaller size than the session has seen.
func Behind(minSize, size uint64) error {
	return fmt.Errorf("it is from size %d, and the session has seen %d", size, minSize)
}

// Observe raises the session to a size, and returns once the folder has it too. After an error only this program knows of it.
func (s *Session) Observe(size uint64) error { return s.Sight(size, size).Keep() }

// Sighting is a size that has been seen, and has yet to enter the session.
type Sighting struct {
	session      *Session
	folder       *folder // as it was then
	seen, stored uint64
}

// Sight is the first half of Observe, and never waits. The profile is to get a certified size, which may be larger than the one seen.
func (s *Session) Sight(seen, stored uint64) Sighting {
	return Sighting{s, s.folder.Load(), seen, stored}
}

// NeedsDisk tells whether Keep may have to wait.
func (g Sighting) NeedsDisk() bool { return g.folder != nil && g.folder.lacks(g.stored) }

// Keep is the second half. A size from before a Restart does not enter the new session.
func (g Sighting) Keep() (unstored error) {
	if g.NeedsDisk() {
		unstored = g.folder.await(errand{size: g.stored})
	}
	s := g.session
	if s.off || g.seen <= s.seen.Load() {
		return unstored
	}
	s.moving.Lock()
	defer s.moving.Unlock()
	if s.folder.Load() == g.folder {
		s.seen.Raise(g.seen)
	}
	return unstored
}

// Close syncs the session, and reports whether the profile lacks some of it after a last attempt.
func (s *Session) Close() error {
	f, last := s.folder.Load(), errand{leave: true}
	if f == nil {
		return nil
	}
	if seen := s.seen.Load(); seen > f.largest.Load() {
		last.size = seen
	}
	return f.await(last)
}
