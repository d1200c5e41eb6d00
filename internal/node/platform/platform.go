// Package platform stands in for secure hardware. It signs reports on the nodes that it hosts, and keeps
// a monotonic counter for each, in a folder apart from theirs. Unlike hardware it measures nothing:
// whoever can read its key can sign any report.
package platform

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/version"
	"tidewater.example/tidewater/sig"
)

const keyFile = "platform.key"

// Platform is an open platform folder.
type Platform struct {
	Dir  string
	Code string // the code version that its reports name: this build's
	key  *sig.PrivateKey
}

// Open opens a platform that exists.
func Open(dir string) (*Platform, error) {
	key, err := sig.ReadKeyFile(filepath.Join(dir, keyFile))
	if err != nil {
		return nil, fmt.Errorf("reading the platform's key: %w", err)
	}
	return &Platform{Dir: dir, Code: version.Code, key: key}, nil
}

// OpenOrCreate first gives the folder a new key if it has none.
func OpenOrCreate(dir string) (*Platform, error) {
	if err := files.MakeDir(dir); err != nil {
		return nil, err
	}
	if err := createKey(filepath.Join(dir, keyFile)); err != nil {
		return nil, err
	}
	if err := files.SyncDir(dir); err != nil {
		return nil, err
	}
	return Open(dir)
}

// createKey makes a key unless there is one. It links the whole file into place, so that neither a kill nor a
// program that races with it finds an empty one.
func createKey(path string) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	draft := filepath.Join(filepath.Dir(path), ".new-"+rand.Text())
	if err := sig.WriteKeyFile(draft, sig.GenerateKey()); err != nil {
		return err
	}
	defer os.Remove(draft)
	if err := os.Link(draft, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Key returns what the members must accept.
func (p *Platform) Key() sig.PublicKey { return p.key.Public() }

// Report attests one start of a node. Start 0 is the report for its admission.
func (p *Platform) Report(n *nodedir.Node, start uint64) governance.Report {
	s := n.Settings
	return governance.Report{Node: s.Name, Owner: s.Owner, Key: s.Key, TLSKey: n.TLSKey.Public(), Code: p.Code, Start: start}.Sign(p.key)
}
