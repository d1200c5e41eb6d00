package client

import (
	"fmt"
	"sync/atomic"

	"tidewater.example/tidewater/receipt"
)

// session is the largest size that an answer has shown. A certificate, a trusted node or two members' nodes vouch for it. It is
// in the profile before that answer is given, since the caller may show it to another program at once, or
// end without closing its client.
type session struct {
	off    bool
	seen   atomic.Uint64
	folder atomic.Pointer[sessionFolder] // nil if nothing is stored
}

// Position returns the highest position that this session has seen. No read answers from an earlier one.
func (c *Client) Position() uint64 { return max(c.session.seen.Load(), 1) - 1 }

// Observe carries on another session, such as a colleague's, which has seen position.
func (c *Client) Observe(position uint64) { c.session.observe(position + 1) }

func (s *session) open(profile *Profile, trust *receipt.Trust, options Options) error {
	if s.off = options.NoSession; options.Ephemeral || s.off {
		return nil
	}
	return s.use(newSessionFolder(profile, trust))
}

func (s *session) use(folder *sessionFolder) error {
	stored, err := folder.visit(0)
	folder.largest.Store(stored)
	s.folder.Store(folder)
	raise(&s.seen, stored)
	return err
}

// restart takes the session back to at most the base of a trust's recovery order, and returns what it had seen.
func (s *session) restart(profile *Profile, trust *receipt.Trust) (seen uint64) {
	seen = s.minSize()
	if s.seen.Store(min(seen, trust.Order().Base.Size)); s.folder.Load() != nil {
		_ = s.use(newSessionFolder(profile, trust)) // close reports a profile that cannot be written
	}
	return seen
}

// minSize returns the least size that may answer a call which begins now.
func (s *session) minSize() uint64 {
	if s.folder.Load() == nil {
		return s.seen.Load()
	}
	_ = s.folder.Load().await(0) // another program may have shown all that is stored
	return max(s.seen.Load(), s.folder.Load().largest.Load())
}

// advance moves the session to an answer's size, and refuses an answer that would take it backward.
func (s *session) advance(minSize, size uint64) error {
	if size < minSize {
		return errBehindSession(minSize, size)
	}
	s.observe(size)
	return nil
}

func errBehindSession(minSize, size uint64) error {
	return fmt.Errorf("it is from size %d, and the session has seen %d", size, minSize)
}

func (s *session) observe(size uint64) {
	if !s.off {
		s.store(size)
		raise(&s.seen, size)
	}
}

func raise(largest *atomic.Uint64, size uint64) {
	for {
		if seen := largest.Load(); size <= seen || largest.CompareAndSwap(seen, size) {
			return
		}
	}
}

// store sees to it that the profile has at least this certified size. A profile that cannot be written
// must not cost a saved write its receipt, so only close reports that.
func (s *session) store(size uint64) {
	if s.folder.Load() != nil && size > s.folder.Load().largest.Load() {
		_ = s.folder.Load().await(size)
	}
}

// close reports whether the profile lacks some of the session, after a last attempt.
func (s *session) close() error {
	if seen := s.seen.Load(); s.folder.Load() != nil && seen > s.folder.Load().largest.Load() {
		return s.folder.Load().await(seen)
	}
	return nil
}
