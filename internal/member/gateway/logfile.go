package gateway

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/files"
)

// lineStart is how every line of the log of writes begins.
const lineStart = `{"time":"`

// logFile stores the lines of the log of writes. Lines that come together share one sync, and several gateways may share the file.
type logFile struct {
	path   string
	door   *door.Door[logWork]
	failed atomic.Bool // the last visit did
	tried  atomic.Bool // some visit has had lines

	// Only visits use these.
	file   *os.File
	opened os.FileInfo
}

type logWork struct {
	lines []byte
	close bool
}

func newLogFile(path string) *logFile {
	l := &logFile{path: path}
	l.door = door.New(l.visit)
	return l
}

// append returns nil once a line is on disk.
func (l *logFile) append(line []byte) error {
	if l.door.Hangs() { // Lines would pile up without a bound.
		return door.ErrHangs
	}
	return l.door.Await(func(w *logWork) { w.lines = append(w.lines, line...) })
}

// isFailing tells whether the last lines could not be stored.
func (l *logFile) isFailing() bool { return l.failed.Load() || l.door.Hangs() }

func (l *logFile) close() error { return l.door.Await(func(w *logWork) { w.close = true }) }

func (l *logFile) visit(w logWork) (err error) {
	if len(w.lines) > 0 {
		err = l.store(w.lines)
		l.failed.Store(err != nil)
		l.tried.Store(true)
	}
	if err != nil || w.close {
		l.letGo()
	}
	return err
}

func (l *logFile) letGo() {
	if l.file != nil && l.file != standardStreams[l.path] {
		_ = l.file.Close() // All that counts is synced.
	}
	l.file = nil
}

func (l *logFile) store(lines []byte) error {
	if err := l.open(); err != nil {
		return err
	}
	if !l.opened.Mode().IsRegular() { // The reader of a pipe answers for what it has taken.
		_, err := l.file.Write(lines)
		return err
	}
	if err := l.writeWhole(lines); err != nil {
		return err
	}
	return l.file.Sync()
}

// standardStreams cannot be opened by their names if they are sockets, as they are under systemd.
var standardStreams = map[string]*os.File{"/dev/stdout": os.Stdout, "/dev/stderr": os.Stderr}

// TryWriteLog finds out whether a log of writes can be opened, and makes it if it is missing.
func TryWriteLog(path string) error {
	if info, err := os.Stat(path); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
		return nil // Its reader may come later, and would take our closing for the end.
	}
	l := &logFile{path: path}
	defer l.letGo()
	return l.open()
}

// open opens the file that has the log's name now, so that no line goes into one that was rotated or removed.
func (l *logFile) open() (err error) {
	if named, err := os.Stat(l.path); err == nil && l.file != nil && os.SameFile(named, l.opened) {
		return nil
	}
	l.letGo()
	if l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
		if l.file = standardStreams[l.path]; l.file == nil {
			return err
		}
	}
	if l.opened, err = l.file.Stat(); err != nil || !l.opened.Mode().IsRegular() || l.opened.Size() > 0 {
		return err
	}
	if err := files.SyncDir(filepath.Dir(l.path)); !errors.Is(err, os.ErrPermission) {
		return err
	}
	return nil // Only those who may list a folder can sync it.
}

// writeWhole appends lines, after it has cut off the part of a line that a full disk or a crash has left. No write was sent
// on the strength of such a part. Anything else that lacks its line break is kept, and gets one.
func (l *logFile) writeWhole(lines []byte) error {
	unlock, lockErr := files.Lock(l.file)
	for ; errors.Is(lockErr, files.ErrLocked); unlock, lockErr = files.Lock(l.file) {
		time.Sleep(time.Millisecond)
	}
	if lockErr == nil { // Without the lock, the part may be of a line that another gateway is writing.
		defer unlock()
	}
	if part, err := files.UnendedLine(l.file); err != nil || len(part) > 0 && (lockErr != nil || !l.cutOff(part)) {
		lines = append([]byte{'\n'}, lines...)
	}
	_, err := l.file.Write(lines)
	return err
}

// cutOff removes the file's unended line, if a gateway began that.
func (l *logFile) cutOff(part []byte) bool {
	if !bytes.HasPrefix(part, []byte(lineStart[:min(len(part), len(lineStart))])) {
		return false
	}
	info, err := l.file.Stat()
	return err == nil && l.file.Truncate(info.Size()-int64(len(part))) == nil
}
