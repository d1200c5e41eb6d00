package pool

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
)

// readEntries is about how many entries one read of a disk gives.
const readEntries = 256

// addDisk takes the folder of a node's ledger. A ledger writes to its folder as it opens, so this opens a stand-in.
func (p *Pool) addDisk(name, dir string) error {
	if lock := filepath.Join(dir, "..", "lock"); has(lock, "") {
		held, err := vfs.Default.Lock(lock)
		if errors.Is(err, syscall.EAGAIN) {
			return errors.New("its node is running: stop that first, since it could still help to commit")
		} else if err == nil { // A disk that is mounted read-only has no locks to give.
			p.closers = append(p.closers, held.Close)
		}
	}
	if err := ledger.CheckOwner(vfs.Default, dir, ledger.Options{}, p.genesis.Hash()); err != nil {
		return err
	}
	standIn, err := os.MkdirTemp("", "tidewater-pool-")
	if err != nil {
		return err
	}
	p.closers = append(p.closers, func() error { return os.RemoveAll(standIn) })
	if err := errors.Join(mirror(dir, standIn), mirror(filepath.Join(dir, "archive"), filepath.Join(standIn, "archive"))); err != nil {
		return err
	}
	l, err := ledger.Open(vfs.Default, standIn, ledger.Options{Inline: true})
	if err != nil {
		return err
	}
	p.closers = append(p.closers, l.Close)
	return p.addLedger(name, l, filepath.Join(dir, "..", "state"))
}

// mirror links to a folder's packs, which are never written to, and copies its other files.
func mirror(from, to string) error {
	from, err := filepath.Abs(from)
	if err != nil {
		return err
	}
	all, err := os.ReadDir(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, os.MkdirAll(to, 0o700))
	for _, file := range all {
		source, target := filepath.Join(from, file.Name()), filepath.Join(to, file.Name())
		if _, isPack := pack.ParseName(file.Name()); isPack {
			err = errors.Join(err, os.Symlink(source, target))
		} else if info, statErr := os.Stat(source); statErr == nil && info.Mode().IsRegular() {
			err = errors.Join(err, vfs.Copy(vfs.Default, source, target))
		}
	}
	return err
}

// AddLedger takes an open ledger, which nothing else may use meanwhile.
func (p *Pool) AddLedger(name string, l *ledger.Ledger) error { return p.addLedger(name, l, "") }

func (p *Pool) addLedger(name string, l *ledger.Ledger, stateDir string) (err error) {
	log := &Log{Name: name, Committed: l.Committed(), reader: &disk{ledger: l}, stateDir: stateDir}
	if log.Last.Size = lastCheckpoint(log, log.Committed, l.Size()); log.Last.Size > 0 {
		log.Last.Root, err = l.RootAt(log.Last.Size)
		p.Logs = append(p.Logs, log)
	}
	return err
}

type disk struct {
	ledger *ledger.Ledger
	// waypoint is the first after a position. To find it may take a search of the whole ledger, so it is kept.
	waypoint *entry.Certificate
	after    uint64
}

func (d *disk) waypointAfter(position uint64) *entry.Certificate {
	if d.waypoint == nil || position < d.after || position >= d.waypoint.Size {
		d.waypoint, d.after = d.ledger.Waypoint(position), position
	}
	return d.waypoint
}

func (d *disk) Read(from uint64) (entries [][]byte, certificates []*entry.Certificate, err error) {
	end := from
	for ; end < min(from+readEntries, d.ledger.Size()); end++ {
		e, err := d.ledger.Entry(end)
		if errors.Is(err, ledger.ErrMissing) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		entries = append(entries, e)
	}
	for c := d.waypointAfter(from); c != nil && c.Size <= end; c = d.waypointAfter(c.Size) {
		certificates = append(certificates, c)
	}
	return entries, certificates, nil
}
