// Package evidence decides what a command may write over. No key, salt, receipt or proof of a fork is ever lost to an output.
package evidence

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/hsm"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
)

// Misplaced is the error of a path whose file may not be replaced. The caller must name another.
type Misplaced struct{ error }

func (m Misplaced) Unwrap() error { return m.error }

func misplaced(format string, args ...any) error { return Misplaced{fmt.Errorf(format, args...)} }

// isUnread tells whether a file is there but could not be read, which says nothing of what it is.
func isUnread(err error) bool {
	_, fromFile := errors.AsType[*fs.PathError](err)
	_, fromSystem := errors.AsType[syscall.Errno](err)
	return (fromFile || fromSystem || errors.Is(err, files.ErrNotPlain)) && !errors.Is(err, fs.ErrNotExist)
}

// Another command holds an output's lock for a sync or two, or for one call to a node.
const outputPatience, outputPoll = 30 * time.Second, 5 * time.Millisecond

// Lock keeps other commands from a file, from before it is read until it has been replaced.
func Lock(path string, mode os.FileMode) (*files.Name, error) {
	for deadline := time.Now().Add(outputPatience); ; time.Sleep(outputPoll) {
		if name, err := files.LockName(path, mode); !errors.Is(err, files.ErrLocked) || time.Now().After(deadline) {
			return name, err
		}
	}
}

// Try finds out whether a file's folder takes new files and locks.
func Try(path string) error {
	name, err := Lock(path, 0o600)
	if err == nil {
		name.Unlock()
	}
	return err
}

// ReadReplaced reads the receipt, anchor or proof that a command is about to replace, and returns nil if the file is
// missing or empty. It refuses any other file, which may be a document, or a receipt that was spoilt on its way.
func ReadReplaced[T any](path, kind string, parse func([]byte) (*T, error)) (*T, error) {
	if path == "" {
		return nil, nil
	}
	if folder, err := os.Stat(filepath.Dir(path)); err != nil || !folder.IsDir() {
		return nil, misplaced("%s cannot go in %s, which is not a folder", kind, filepath.Dir(path))
	}
	if err := files.CheckReplaceable(path); err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil, nil
	}
	old, err := audit.ReadFile(path, parse)
	if err != nil && !isUnread(err) {
		return nil, misplaced("this would replace %s, which is not %s and would be lost: move it, or name another place (%w)", path, kind, err)
	}
	return old, err
}

// Write replaces a file whose earlier content may have been anything, unless it is a key or evidence.
func Write(path string, content []byte) error { return WriteAs(path, content, 0o644) }

// WriteAs is Write with a mode.
func WriteAs(path string, content []byte, mode os.FileMode) error {
	name, err := Lock(path, mode)
	if err != nil {
		return err
	}
	defer name.Unlock()
	if err := Check(path, content); err != nil {
		return err
	}
	return name.Replace(content)
}

// Check refuses to put other content in the place of a key or of evidence.
func Check(path string, content []byte) error {
	switch old, err := files.ReadAtMost(path, dossier.MaxFileSize); {
	case errors.Is(err, fs.ErrNotExist), err == nil && bytes.Equal(old, content):
	case isUnread(err):
		return err
	default:
		if what := irreplaceable(path, old); what != "" {
			return misplaced("%s is %s, and would be lost: name another file", path, what)
		}
	}
	return nil
}

// irreplaceable says what a file is, if no command may write over it. content is nil if the file is very large.
func irreplaceable(path string, content []byte) string {
	var settings struct {
		SaltSecret []byte `json:"salt_secret"`
	}
	if _, err := receipt.Parse(content); err == nil {
		return "a receipt"
	} else if dossier.Is(content) {
		return "a dossier"
	} else if anchor, err := receipt.ParseAnchor(content); err == nil && anchor.Certificate != nil {
		return "an anchor"
	} else if _, err := receipt.ParseOrder(content); err == nil {
		return "a recovery order"
	} else if _, err := governance.ParseGenesis(content); err == nil {
		return "a ledger's genesis"
	} else if block, _ := pem.Decode(content); block != nil && (strings.HasSuffix(block.Type, "PRIVATE KEY") || block.Type == hsm.PEMType) {
		return "a key"
	} else if json.Unmarshal(entry.FileText(content), &settings) == nil && settings.SaltSecret != nil {
		return "a profile's settings, with its salt secret"
	} else if bytes.Contains(entry.FileText(content), []byte(`"`+sealing.SeedsFormat+`"`)) {
		return "a file of seeds"
	}
	for _, name := range files.NamesOf(path) {
		name, _ = filepath.Abs(name) // If that fails, there is no folder to look in.
		for dir := filepath.Dir(name); dir != name; name, dir = dir, filepath.Dir(dir) {
			if what := folderKind(dir); what != "" {
				return "a part of " + what + " in " + dir
			}
		}
	}
	return ""
}

// folderKind says what a folder is, if all of its files are Tidewater's own.
func folderKind(dir string) string {
	has := func(names ...string) bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			_, err := os.Stat(filepath.Join(dir, name))
			return err != nil
		})
	}
	switch {
	case has("profile.json", "genesis.json"):
		return "the profile"
	case has("node.json", "tls.key"):
		return "the node"
	case has("platform.key"):
		return "the platform"
	case audit.HoldsExport(dir):
		return "the export"
	}
	return ""
}
