// Package nodedir is a node's folder: its identity and settings. What the node stores is in the
// subfolder data, which may be wiped or restored without touching the rest, while the other voters commit.
//
//	node.json     Settings
//	signing.key   signs checkpoints; erased at retirement
//	tls.key
//	card.json     its report and address, for the members who admit it
//	new           until the genesis is installed
//	genesis.json
//	installed-order.json
//	ended         once a recovery has taken it out of service
//	directory.json
//	data/
package nodedir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/sig"
)

// GenesisFile is the name of a node's copy of the genesis.
const GenesisFile = "genesis.json"

// LockFile is the name of the file that a process locks while it uses the node's folder.
const LockFile = "lock"

// Lock keeps every other process from using the node's folder, until the result is closed. It never waits.
// It is a POSIX record lock, and not that of package files, since a running node of any release must be kept out.
func (n *Node) Lock() (io.Closer, error) {
	lock, err := vfs.Default.Lock(n.path(LockFile))
	if _, unopened := errors.AsType[*fs.PathError](err); unopened {
		return nil, fmt.Errorf("the folder of node %s cannot be written to: %w", n.Settings.Name, err)
	} else if err != nil {
		return nil, fmt.Errorf("node %s %w (%w)", n.Settings.Name, ErrRunning, err)
	}
	return lock, nil
}

// ErrRunning means that a node's lock is taken.
var ErrRunning = errors.New("seems to be running already: stop it first")

const (
	settingsFile   = "node.json"
	signingKeyFile = "signing.key"
	tlsKeyFile     = "tls.key"
)

// Settings is node.json. An operator may change all but the first three fields.
type Settings struct {
	Name  string        `json:"name"`
	Owner string        `json:"owner"`
	Key   sig.PublicKey `json:"key"` // of the signing key; reports name it also once that is erased

	Listen   string `json:"listen"`
	Metrics  string `json:"metrics,omitempty"` // address for metrics and health checks over HTTP
	Platform string `json:"platform"`          // the platform's folder; in the file it may be relative to the node's
	// Dial overrides the ledger's address of a peer, by name, for a proxy or NAT.
	Dial map[string]string `json:"dial,omitempty"`
	// Shun names the nodes to which this one keeps no link. It is the one setting that a running node reads again.
	Shun []string `json:"shun,omitempty"`
	// Seeds are more addresses at which to ask for the directory, for when the founding nodes have gone.
	Seeds      []string `json:"seeds,omitempty"`
	CacheBytes int64    `json:"cache_bytes,omitempty"` // of the state store; 0 means the default
	Threads    int      `json:"threads,omitempty"`     // GOMAXPROCS; 0 means every core
	// Bucket is where the member keeps old history. Without it all history is on the disk alone.
	Bucket *Bucket `json:"bucket,omitempty"`
}

// Bucket is the part of the settings that concerns the member's bucket.
type Bucket struct {
	bucket.Settings
	// KeepBytes is how much history stays on the disk. At 0 all of it does: the node is a keeper, and the bucket is a second copy.
	KeepBytes int64 `json:"keep_bytes,omitempty"`
	// SnapshotDays has a snapshot stored in the bucket every so many days, so that an audit can begin there. It is off because
	// each takes as much room as the state. Turn it on in the bucket that auditors read. See journal/decisions/audit-from-packs.md.
	SnapshotDays int `json:"snapshot_days,omitempty"`
	// SharedForTests passes the bucket off as a keeper's disk, so that every voter of a test can drop its packs. It is off because
	// the buckets may then hold the only copies, and every count of copies is too high. Turn it on only for a ledger that you
	// will throw away. See journal/measurements/a-ledger-of-400-gb.md.
	SharedForTests bool `json:"shared_for_tests,omitempty"`
}

func (b *Bucket) check() error {
	if b == nil {
		return nil
	} else if b.KeepBytes < 0 {
		return errors.New("a bucket's keep_bytes cannot be negative")
	} else if b.SnapshotDays < 0 || b.SnapshotDays > 3660 {
		return errors.New("a bucket's snapshot_days is from 1 to 3660, or is left out")
	}
	return b.Check()
}

// Node is a loaded folder.
type Node struct {
	Dir, DataDir string
	Settings     Settings
	Genesis      *governance.Genesis
	SigningKey   *sig.PrivateKey // nil if its file is missing, which proves nothing
	TLSKey       *sig.PrivateKey
}

// Create makes a folder with new keys, and as yet no genesis. It sets s.Key.
func Create(dir string, s Settings) (*Node, error) {
	n := &Node{Dir: dir, SigningKey: sig.GenerateKey(), TLSKey: sig.GenerateKey()}
	s.Key = n.SigningKey.Public()
	if err := s.Check(); err != nil {
		return nil, err
	}
	if _, err := os.Stat(n.path(settingsFile)); err == nil {
		return nil, fmt.Errorf("%s holds a node already", dir)
	}
	if err := files.MakeDir(dir); err != nil {
		return nil, err
	}
	if err := errors.Join(files.WriteKey(n.path(signingKeyFile), n.SigningKey), files.WriteKey(n.path(tlsKeyFile), n.TLSKey)); err != nil {
		return nil, err
	}
	if err := files.Replace(n.path(newFile), []byte(newText), 0o644); err != nil {
		return nil, err
	}
	if err := files.WriteJSON(n.path(settingsFile), s); err != nil {
		return nil, err
	}
	return LoadIdentity(dir)
}

// Load reads all that a node needs in order to run.
func Load(dir string) (*Node, error) {
	n, err := LoadIdentity(dir)
	if err != nil {
		return nil, err
	}
	if n.Ended() {
		return nil, n.errEnded()
	}
	n.Genesis, err = governance.ReadGenesis(n.path(GenesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("node %s has no genesis yet: run 'tidewater found install genesis.json --node %s'", n.Settings.Name, dir)
	}
	if err != nil {
		return nil, err
	}
	return n, nil
}

// LoadIdentity is Load without the genesis.
func LoadIdentity(dir string) (*Node, error) {
	s, err := ReadSettings(dir)
	if err != nil {
		return nil, err
	}
	n := &Node{Dir: dir, DataDir: filepath.Join(dir, "data"), Settings: s}
	n.Settings.Platform = s.PlatformDir(dir)
	if n.TLSKey, err = sig.ReadKeyFile(n.path(tlsKeyFile)); err != nil {
		return nil, err
	}
	n.SigningKey, err = sig.ReadKeyFile(n.path(signingKeyFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case n.SigningKey.Public() != s.Key:
		return nil, fmt.Errorf("%s is not the key that %s names", n.path(signingKeyFile), settingsFile)
	}
	return n, nil
}

// EditSettings changes node.json, which a node reads when it starts.
func EditSettings(dir string, edit func(*Settings)) error {
	s, err := ReadSettings(dir)
	if err != nil {
		return err
	}
	edit(&s)
	if err := s.Check(); err != nil {
		return err
	}
	return files.WriteJSON(filepath.Join(dir, settingsFile), s)
}

// DirectoryPath returns the file in which the node keeps the newest proof of who the nodes are.
func (n *Node) DirectoryPath() string { return n.path("directory.json") }

func (n *Node) path(name string) string { return filepath.Join(n.Dir, name) }

// ReadSettings reads node.json.
func ReadSettings(dir string) (s Settings, err error) {
	path := filepath.Join(dir, settingsFile)
	if err := files.ReadJSON(path, &s); errors.Is(err, fs.ErrNotExist) {
		return s, fmt.Errorf("%s is not a node's folder: %w", dir, err)
	} else if err != nil {
		return s, err
	}
	if err := s.Check(); err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// PlatformDir returns the platform's folder, for the node whose folder is dir.
func (s Settings) PlatformDir(dir string) string {
	if filepath.IsAbs(s.Platform) {
		return s.Platform
	}
	return filepath.Join(dir, s.Platform)
}

const maxThreads = 1024

func (s Settings) sharesPort() bool {
	host, port, _ := net.SplitHostPort(s.Listen)
	other, otherPort, _ := net.SplitHostPort(s.Metrics)
	isEvery := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	return port == otherPort && port != "" && port != "0" && (host == other || isEvery(host) || isEvery(other))
}

// Check says what is wrong with the settings, if anything.
func (s Settings) Check() error {
	switch {
	case s.Listen == "" || s.Platform == "":
		return errors.New("a node needs an address to listen on, and its platform's folder")
	case s.CacheBytes < 0 || s.Threads < 0:
		return errors.New("cache_bytes and threads cannot be negative")
	case s.Threads > maxThreads:
		return fmt.Errorf("threads is %d, and may be %d at most: leave it out to use every core", s.Threads, maxThreads)
	case s.sharesPort():
		return fmt.Errorf("the metrics at %s would take the port of the node's own address %s: give them another", s.Metrics, s.Listen)
	}
	for _, address := range []string{s.Listen, s.Metrics} {
		if _, _, err := net.SplitHostPort(address); err != nil && address != "" {
			return fmt.Errorf("a node listens on HOST:PORT or :PORT: %w", err)
		}
	}
	return errors.Join(entry.CheckName(s.Name), entry.CheckName(s.Owner), s.Bucket.check())
}
