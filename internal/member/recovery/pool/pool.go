// Package pool reads what survives of a ledger: nodes' disks, buckets, exports, folders of packs, and receipts. It changes none of
// them. It verifies receipts and anchors, and leaves the entries to a replay.
package pool

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// Pool is everything that the members have gathered.
type Pool struct {
	Logs   []*Log
	Proofs []Proof

	genesis *governance.Genesis
	trust   *receipt.Trust
	closers []func() error
}

// Log is a copy of some of the ledger. Nothing that it says is checked.
type Log struct {
	Name string
	// Committed is the size up to which it claims to be committed. It may lack entries below that.
	Committed uint64
	// Last is its last checkpoint, which may be past Committed.
	Last merkle.Prefix
	reader
	stateDir string // of a disk
	packed   uint64 // the end of a bucket's or a folder's packs
}

// Settled returns where its committed entries end. That is past Committed if its last pack does not end with a root entry.
func (l *Log) Settled() uint64 { return max(l.Committed, l.packed) }

type reader interface {
	// Read returns some entries from a position on, and any certificates that it keeps for checkpoints among them. The
	// entries may end within a unit. There are none if it lacks that position.
	Read(from uint64) ([][]byte, []*entry.Certificate, error)
}

// Proof is a verified certificate from a file.
type Proof struct {
	Name string
	*receipt.Anchor
	// These are nil unless the file is a receipt.
	Receipt *receipt.Receipt
	Proved  *receipt.Proved
}

// Open reads files and folders of any of the kinds, and the URLs of buckets. trust has the orders of earlier recoveries.
func Open(ctx context.Context, genesis *governance.Genesis, trust *receipt.Trust, paths ...string) (*Pool, error) {
	p := &Pool{genesis: genesis, trust: trust}
	for _, path := range paths {
		if err := p.add(ctx, path); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", path, err), p.Close())
		}
	}
	return p, nil
}

// Close lets go of the sources, and removes the working copies.
func (p *Pool) Close() (err error) {
	for _, closer := range slices.Backward(p.closers) {
		err = errors.Join(err, closer())
	}
	p.closers = nil
	return err
}

func (p *Pool) add(ctx context.Context, path string) error {
	if strings.Contains(path, "://") {
		b, err := bucket.Open(bucket.Settings{URL: path, Region: os.Getenv("AWS_REGION")}, p.genesis.ID())
		if err != nil {
			return err
		}
		return p.addPacks(ctx, path, b, false)
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case !info.IsDir():
		return p.addFile(path)
	case has(path, "node.json"):
		return p.addNode(ctx, path)
	case has(path, "profile.json"):
		return p.addIfPresent(filepath.Join(path, "network.json"))
	case audit.HoldsExport(path):
		return p.addExport(path)
	}
	if found, err := p.addStored(ctx, path); found || err != nil {
		return err
	}
	copied := bucket.OpenFolder(path, p.genesis.ID())
	if packs, _ := bucket.ListPacks(ctx, copied); len(packs) > 0 { // The search for receipts reports a failure.
		return p.addPacks(ctx, path, copied, false)
	}
	return p.addReceipts(path)
}

func has(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

// addNode takes a node's folder, whose data may be gone.
func (p *Pool) addNode(ctx context.Context, dir string) error {
	if err := p.addIfPresent(filepath.Join(dir, "directory.json")); err != nil {
		return err
	}
	_, err := p.addStored(ctx, filepath.Join(dir, "data"))
	return err
}

// addStored takes a data folder, the ledger's folder in that, or a folder of packs.
func (p *Pool) addStored(ctx context.Context, dir string) (found bool, err error) {
	for _, inner := range []string{filepath.Join(dir, "ledger"), dir} {
		if ledger.HoldsLog(vfs.Default, inner) {
			if found, err = true, p.addDisk(dir, inner); err != nil {
				return found, err
			}
		}
		for _, packs := range []string{filepath.Join(inner, "archive"), inner} { // They may reach further than a damaged log admits.
			if ledger.HoldsArchive(vfs.Default, packs) {
				return true, p.addPacks(ctx, packs, bucket.OpenFolder(packs, p.genesis.ID()), found)
			}
		}
	}
	return found, nil
}

func (p *Pool) addReceipts(dir string) error {
	if err := filepath.WalkDir(dir+string(filepath.Separator), func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.Type().IsRegular() && (ledger.HoldsLog(vfs.Default, path) || ledger.HoldsArchive(vfs.Default, path) || audit.HoldsExport(path)) {
			return fmt.Errorf("it would be read as a folder of receipts, and the entries in %s would be missed: name each disk, export and folder of packs by itself", path)
		}
		return err
	}); err != nil {
		return err
	}
	paths, err := audit.JSONFilesUnder(dir)
	if err == nil && len(paths) == 0 {
		return errors.New("it is no node's folder, data folder, export, folder of packs or profile, and has no receipt (*.json) in it")
	}
	for i := 0; err == nil && i < len(paths); i++ {
		err = p.addIfPresent(paths[i])
	}
	return err
}

func (p *Pool) addIfPresent(path string) error {
	if err := p.addFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return nil
}

// addFile takes a receipt, an anchor, or the proof of the directory that a node or a profile keeps.
func (p *Pool) addFile(path string) error {
	file, err := audit.ReadFile(path, func(file []byte) (*[]byte, error) { return &file, nil })
	if err != nil {
		return err
	}
	proof, err := p.parseProof(*file)
	if err != nil {
		return fmt.Errorf("it is no sound receipt or anchor: %w", err)
	}
	proof.Name = path
	if proof.Receipt != nil {
		proof.Proved, err = p.trust.Verify(proof.Receipt)
	}
	if err == nil {
		_, err = p.trust.WithAnchor(proof.Anchor)
	}
	if err == nil {
		p.Proofs = append(p.Proofs, *proof)
	} else if errors.Is(err, receipt.ErrVoid) {
		return nil // An earlier recovery has dealt with it.
	}
	return err
}

func (p *Pool) parseProof(file []byte) (*Proof, error) {
	r, err := receipt.Parse(file)
	var directory protocol.DirectoryReply
	if err != nil && json.Unmarshal(entry.FileText(file), &directory) == nil && directory.Root.Certificate != nil {
		root, lineage := directory.Root, p.trust.Lineage()
		lineage.Links = directory.Links
		r = &receipt.Receipt{Position: root.Position, Entry: root.Entry, Path: root.Path, Certificate: root.Certificate, Lineage: lineage}
	} else if err != nil {
		if anchor, notAnchor := receipt.ParseAnchor(file); notAnchor == nil {
			return &Proof{Anchor: anchor}, nil
		}
		return nil, err
	}
	return &Proof{Anchor: r.Anchor(), Receipt: r}, nil
}

// lastCheckpoint looks back from a size for the last root entry above floor. It returns floor if it finds none.
func lastCheckpoint(r reader, floor, size uint64) uint64 {
	for ; size > floor; size-- {
		if entries, _, _ := r.Read(size - 1); len(entries) == 0 {
			return floor
		} else if entry.KindOf(entries[0]) == entry.KindRoot {
			break
		}
	}
	return size
}
