package platform

import (
	"errors"
	"fmt"
	"io/fs"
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
	if opened, err := Open(dir); !errors.Is(err, fs.ErrNotExist) {
		return opened, err
	}
	if err := files.CreateOnce(filepath.Join(dir, keyFile), sig.MarshalKey(sig.GenerateKey())); err != nil {
		return nil, err
	}
	return Open(dir)
}

// Key returns what the members must accept.
func (p *Platform) Key() sig.PublicKey { return p.key.Public() }

// Report attests one start of a node. Start 0 is the report for its admission.
func (p *Platform) Report(n *nodedir.Node, start uint64) governance.Report {
	s := n.Settings
	return governance.Report{Node: s.Name, Owner: s.Owner, Key: s.Key, TLSKey: n.TLSKey.Public(), Code: p.Code, Start: start}.Sign(p.key)
}
