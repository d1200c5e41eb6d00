package session

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/files"
)

// A sync for each answer would cost more than the write itself. So a program syncs once, before its first answer,
// and with that a mark: a folder that it holds locked. It removes the mark when it has synced its last size. A mark that nobody
// holds thus means that the stored size may be lower than one that was shown, as after a power cut.

const markPrefix = "in-use-"

// Marks is the pattern of the marks' names.
const Marks = markPrefix + "*"

// marks is what one program knows of the marks in a session's folder. Only one goroutine at a time may use it.
type marks struct {
	dir    string
	own    string // the name of this program's mark, if it has one
	unlock func()
	synced bool // all that it has stored is
}

// cover makes the stored size safe from a power cut, given the folder's names since it was stored.
func (m *marks) cover(names []string) error {
	if m.synced = false; slices.Contains(names, m.own) {
		return nil
	}
	// Where locks do not work, another program has taken the mark for abandoned.
	m.release()
	name := fmt.Sprintf("%s%d-%s", markPrefix, time.Now().UnixNano(), rand.Text()[:8])
	path := filepath.Join(m.dir, name)
	if err := os.Mkdir(path, 0o755); err != nil {
		return err
	}
	m.unlock, _ = files.LockDir(path) // Without the lock, others only make a read that they did not need.
	if err := files.SyncDir(m.dir); err != nil {
		m.release()
		return errors.Join(err, os.RemoveAll(path))
	}
	m.own, m.synced = name, true
	return nil
}

// leave removes this program's mark, once all that it has stored is synced.
func (m *marks) leave() (err error) {
	own := m.own
	if own == "" {
		return nil
	}
	if !m.synced {
		err = files.SyncDir(m.dir)
	}
	if err == nil && os.Remove(filepath.Join(m.dir, own)) != nil {
		m.release() // Windows removes nothing that is locked.
		err = os.RemoveAll(filepath.Join(m.dir, own))
	}
	m.release()
	return err
}

func (m *marks) release() {
	if m.unlock != nil {
		m.unlock()
	}
	m.own, m.unlock = "", nil
}

// abandoned returns the newest of the sorted names that is a mark which nobody holds, or "". It stands for the older ones, which go.
func (m *marks) abandoned(names []string) (newest string) {
	for _, name := range names {
		if !strings.HasPrefix(name, markPrefix) {
			continue
		}
		path := filepath.Join(m.dir, name)
		err := files.CheckUnlocked(path)
		if err == nil {
			_, err = os.Stat(path) // Its program may just have ended well.
		}
		if !errors.Is(err, files.ErrLocked) && !errors.Is(err, fs.ErrNotExist) {
			m.remove(newest)
			newest = name
		}
	}
	return newest
}

// remove deletes another program's mark. If that program lives after all, the sync covers what it has stored, and it makes a new mark.
func (m *marks) remove(name string) {
	if name != "" && os.RemoveAll(filepath.Join(m.dir, name)) == nil { // One that stays costs a read.
		_ = files.SyncDir(m.dir)
	}
}
