package feed

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/internal/files"
)

// ErrRotated means that the file of a feed's events was renamed or removed while the feed had it open.
var ErrRotated = errors.New("the output's file was renamed or removed, as by a log rotation, so the cursor stays where it was: start the feed again, with its output in the new file")

// ErrEmptied means that the file of a feed's events has lost what the feed wrote there.
var ErrEmptied = errors.New("the output's file was emptied, as by logrotate's copytruncate, whose copy can miss the last events; rotate it by renaming instead")

const (
	openingSuffix   = ".output"
	maxOpeningBytes = 256
)

// opening is the first thing that a feed wrote to its present file. It is kept beside the cursor, so that a later run
// can tell that the file was emptied, and which events it held.
type opening struct {
	File   string `json:"file"`
	From   uint64 `json:"from"`
	Offset int64  `json:"offset"`
	Bytes  []byte `json:"bytes"`
}

// Output is a file or a terminal that takes the events of a feed with a cursor.
type Output struct {
	out     *os.File
	reader  *Reader // nil for a terminal
	name    string
	opening opening
	noted   bool  // the opening is on disk
	size    int64 // the least that the file must hold
}

// Target is a file that is to take a feed's events, with the name that it had at the program's start.
type Target struct {
	out  *os.File
	name string // empty if the system cannot tell
}

// Aim must come before anything that waits, since a rotation may come at any time. It returns nil for a pipe, a socket or
// a file that has no name: their reader may die with any amount read and not handled.
func Aim(out *os.File) *Target {
	name, _ := files.PresentName(out)
	if info, err := out.Stat(); err == nil && (info.Mode().IsRegular() && hasName(info) || info.Mode()&fs.ModeCharDevice != 0) {
		return &Target{out, name}
	}
	return nil
}

// Output prepares a target. If that was emptied since the last run, it sets the reader back to the first event that the
// file held, and tells report so.
func (r *Reader) Output(target *Target, report func(error)) (*Output, error) {
	r.settles = true
	out := target.out
	info, err := out.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return &Output{out: out}, err
	}
	identity, err := files.Identity(out)
	if err != nil {
		return nil, err
	}
	o := &Output{out: out, reader: r, name: target.name}
	if o.name != "" {
		_ = files.SyncDir(filepath.Dir(o.name)) // The shell may just have made the file, in a folder that this user cannot open.
	}
	// A shell's ">" empties the file at the user's own wish.
	if flags, _ := unix.FcntlInt(out.Fd(), unix.F_GETFL, 0); flags&unix.O_APPEND != 0 {
		if o.opening, err = loadOpening(r.path + openingSuffix); err != nil {
			return nil, err
		}
		o.size, o.noted = info.Size(), o.opening.File == identity
	}
	if o.noted && !o.intact(info) {
		if err = o.rewind(); !errors.Is(err, ErrEmptied) {
			return nil, err
		}
		report(err)
	}
	if !o.noted {
		o.opening = opening{File: identity, From: r.Next()}
	}
	return o, nil
}

func loadOpening(path string) (o opening, err error) {
	content, err := files.ReadAtMost(path, 4*maxOpeningBytes)
	if err == nil {
		err = json.Unmarshal(content, &o)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return o, fmt.Errorf("cannot read %s, which tells whether the output's file was emptied; remove it to go on: %w", path, err)
	}
	return o, nil
}

func (o *Output) Write(p []byte) (int, error) {
	n, err := o.out.Write(p)
	if o.size += int64(n); err == nil && o.reader != nil && len(o.opening.Bytes) == 0 {
		var end int64
		end, err = o.out.Seek(0, io.SeekCurrent)
		o.opening.Offset, o.opening.Bytes = end-int64(n), bytes.Clone(p[:min(n, maxOpeningBytes)])
	}
	return n, err
}

// Settle makes all that was written safe from a crash, and wants the file to be as it was until after that. A rotation renames
// the file, compresses it and then removes it, so events that come after the rename may be in a file that has a name, and yet be in no copy.
func (o *Output) Settle() error {
	if o.reader == nil {
		return nil
	}
	if err := o.out.Sync(); err != nil {
		return err
	}
	info, err := o.out.Stat()
	if err != nil {
		return err
	}
	if !o.intact(info) {
		return o.rewind()
	}
	if name, _ := files.PresentName(o.out); name != o.name || !hasName(info) {
		return ErrRotated
	}
	if o.noted || len(o.opening.Bytes) == 0 {
		return nil
	}
	content, err := json.Marshal(o.opening)
	if err == nil {
		err = files.Replace(o.reader.path+openingSuffix, content, 0o600)
	}
	o.noted = err == nil
	return err
}

// intact tells whether the file still holds what was written to it. One that this user cannot read is judged by its size alone.
func (o *Output) intact(info fs.FileInfo) bool {
	found := make([]byte, len(o.opening.Bytes))
	if info.Size() < max(o.size, o.opening.Offset+int64(len(found))) {
		return false
	}
	readable, err := os.Open(o.out.Name()) // a shell opens it only for writing
	if err != nil {
		return true
	}
	defer readable.Close()
	_, err = readable.ReadAt(found, o.opening.Offset)
	return err == nil && bytes.Equal(found, o.opening.Bytes)
}

// rewind returns ErrEmptied once the cursor is back at the file's first event. Nothing tells where a copy of the file ended.
func (o *Output) rewind() error {
	r := o.reader
	r.query.From, o.noted = min(r.query.From, o.opening.From), false
	if err := r.StoreCursor(); err != nil {
		return err
	}
	if err := os.Remove(r.path + openingSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("the events from position %d on come again, because %w", r.Next(), ErrEmptied)
}

func hasName(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink > 0
}
