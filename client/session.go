package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
)

// sessionFolder holds empty files named by certified sizes, of which the largest counts. Adding a name
// and then removing smaller ones never lowers that, so processes share a profile without a lock.
const sessionFolder = "session"

// session is the largest certified size that an answer has shown. It is in the profile before that answer is
// given, since the caller may show it to another program at once, or end without closing its client.
type session struct {
	folder string // empty if nothing is stored
	off    bool
	seen   atomic.Uint64
	stored atomic.Uint64 // the name that this client last put or found in the folder; 0 if none

	mu      sync.Mutex // orders this client's work in the folder
	trouble error      // of the last attempt to store
}

// Position returns the highest position that this session has seen. No read answers from an earlier one.
func (c *Client) Position() uint64 { return max(c.session.seen.Load(), 1) - 1 }

// Observe carries on another session, such as a colleague's, which has seen position.
func (c *Client) Observe(position uint64) { c.session.observe(position + 1) }

func (s *session) open(profile *Profile, options Options) error {
	if s.off = options.NoSession; options.Ephemeral || s.off {
		return nil
	}
	s.folder = profile.path(sessionFolder)
	return s.settle(0)
}

// minSize returns the least size that may answer a call which begins now. Another program on the profile
// removes this client's name from the folder before it shows a larger size, so one look tells.
func (s *session) minSize() uint64 {
	if s.folder != "" && !s.hasName(s.stored.Load()) {
		s.mu.Lock()
		if !s.hasName(s.stored.Load()) {
			s.trouble = s.settle(s.seen.Load())
		}
		s.mu.Unlock()
	}
	return max(s.seen.Load(), s.stored.Load()) // another program may have shown all that is stored
}

// advance moves the session to an answer's size, and refuses an answer that would take it backward.
func (s *session) advance(minSize, size uint64) error {
	if size < minSize {
		return fmt.Errorf("it is from size %d, and the session has seen %d", size, minSize)
	}
	s.observe(size)
	return nil
}

func (s *session) observe(size uint64) {
	if !s.off {
		s.store(size)
		s.raise(size)
	}
}

func (s *session) raise(size uint64) {
	for {
		if seen := s.seen.Load(); size <= seen || s.seen.CompareAndSwap(seen, size) {
			return
		}
	}
}

// store sees to it that the profile has at least this certified size. A profile that cannot be written
// must not cost a saved write its receipt, so only close reports that.
func (s *session) store(size uint64) {
	if s.folder == "" || size <= s.stored.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch last := s.stored.Load(); {
	case size <= last:
	case last != 0 && os.Rename(s.name(last), s.name(size)) == nil:
		s.stored.Store(size)
	default:
		s.trouble = s.settle(size)
	}
}

// settle adds a name unless size is 0, takes on the largest in the folder, and removes the others.
func (s *session) settle(size uint64) (failure error) {
	if size != 0 {
		if err := errors.Join(os.MkdirAll(s.folder, 0o700), os.WriteFile(s.name(size), nil, 0o600)); err != nil {
			failure = fmt.Errorf("storing the session: %w", err)
		}
	}
	for again := true; again; {
		sizes, err := s.list()
		if err != nil || len(sizes) == 0 {
			return errors.Join(failure, err)
		}
		largest := slices.Max(sizes)
		s.stored.Store(largest)
		s.raise(largest)
		again = false
		for _, smaller := range sizes {
			if smaller < largest && errors.Is(os.Remove(s.name(smaller)), fs.ErrNotExist) {
				again = true // its owner may have renamed it, to a size that is still smaller
			}
		}
	}
	return failure
}

// close reports whether the profile lacks some of the session, after a last attempt.
func (s *session) close() error {
	s.store(s.seen.Load())
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.seen.Load() <= s.stored.Load() {
		return nil
	}
	return s.trouble
}

func (s *session) name(size uint64) string {
	return filepath.Join(s.folder, strconv.FormatUint(size, 10))
}

func (s *session) hasName(size uint64) bool {
	_, err := os.Lstat(s.name(size))
	return size != 0 && err == nil
}

func (s *session) list() ([]uint64, error) {
	files, err := os.ReadDir(s.folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the session: %w", err)
	}
	var sizes []uint64
	for _, file := range files {
		if size, err := strconv.ParseUint(file.Name(), 10, 64); err == nil && file.Name() == strconv.FormatUint(size, 10) {
			sizes = append(sizes, size)
		}
	}
	return sizes, nil
}
