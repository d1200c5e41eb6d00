// Package pool reads what survives of a ledger: nodes' disks, buckets, exports, folders of packs, earlier bases and receipts.
// It changes none of them. It verifies receipts and anchors, and leaves the entries to a replay.
package pool

import (
	"cmp"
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
	"tidewater.example/tidewater/internal/bucket/snapshot"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// Pool is everything that the members have gathered.
type Pool struct {
	Sources []*Source
	Logs    []*Log // the one that claims most to be committed comes first
	Proofs  []Proof
	VoidBy  []*entry.Order // the orders for which a disk has been cut back, or a pack, snapshot or receipt passed over
	Plans   []entry.Plan   // of the installed orders, and any others that the caller knows to have been signed; each names a base
	// BundleHeight is that of the ledgers' packs. Only the simulator's is not the standard one, for which zero stands.
	BundleHeight int

	counters []platform.Stamp // of each counter whose mark, or whose whole log, is among the Logs

	fillers   []*Log // copies that only fill what the Logs lack: the entries of receipts, and most sequels of packs
	sequels   []*Log // among the Logs and the fillers
	states    []*Stored
	snapshots []snapshot.Located // among the states
	genesis   *governance.Genesis
	trust     *receipt.Trust
	closers   []func() error

	installed *receipt.Trust // trust, with any orders that are being replaced
	replaced  []entry.Plan   // whose orders the caller gives up, and may never have seen
}

// Proof is a verified certificate from a file.
type Proof struct {
	Name string
	*receipt.Anchor
	// These are nil unless the file is a receipt.
	Receipt *receipt.Receipt
	Proved  *receipt.Proved
	// GivenUp says that it rests on an order which is being given up. It is then unverified, and shows only a loss and node sets to end.
	GivenUp bool
}

// Open reads files and folders of any of the kinds, and the URLs of buckets. trust has the orders of earlier recoveries.
// It fails for a path that is of no such kind. A source that cannot be read whole says so in its account.
func Open(ctx context.Context, genesis *governance.Genesis, trust *receipt.Trust, paths ...string) (*Pool, error) {
	return OpenReplacing(ctx, genesis, trust, trust, paths...)
}

// OpenReplacing is Open for a member that has installed further orders, which are being replaced. Those make nothing void,
// and serve only to verify the receipts and exports that rest on them.
func OpenReplacing(ctx context.Context, genesis *governance.Genesis, trust, installed *receipt.Trust, paths ...string) (*Pool, error) {
	return open(ctx, &Pool{genesis: genesis, trust: trust, installed: installed}, paths)
}

// OpenGivingUp is Open for a planner who gives up the orders of some plans, which trust must lack. A source that has gone on
// under one of those counts only up to that order.
func OpenGivingUp(ctx context.Context, genesis *governance.Genesis, trust *receipt.Trust, replaced []entry.Plan, paths ...string) (*Pool, error) {
	return open(ctx, &Pool{genesis: genesis, trust: trust, installed: trust, replaced: replaced}, paths)
}

func open(ctx context.Context, p *Pool, paths []string) (*Pool, error) {
	for _, o := range p.installed.Orders() {
		p.Plans = append(p.Plans, o.Plan)
	}
	p.Plans = append(p.Plans, p.replaced...)
	for _, path := range paths {
		source, known := p.newSource(path), len(p.Proofs)
		if err := cmp.Or(p.add(ctx, source), ctx.Err()); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", path, err), p.Close())
		}
		p.addProvedEntries(source, p.Proofs[known:])
		p.cutAtReplaced(source)
		if source.Read == ReadInPart && source.Size == 0 {
			source.Read = NotRead
		}
	}
	p.vouch()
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

func (p *Pool) newSource(name string) *Source {
	source := &Source{Name: name, Read: ReadWhole}
	p.Sources = append(p.Sources, source)
	return source
}

func (p *Pool) addLogs(logs ...*Log) {
	for _, log := range logs {
		if log.End > 0 || log.Settled > 0 || log.Last.Size > 0 {
			p.Logs, log.Source.Size = append(p.Logs, log), max(log.Source.Size, log.End)
		}
	}
	p.sortLogs()
}

func (p *Pool) sortLogs() {
	slices.SortStableFunc(p.Logs, func(a, b *Log) int { return cmp.Compare(b.Settled, a.Settled) })
}

func (p *Pool) add(ctx context.Context, source *Source) error {
	path := source.Name
	if strings.Contains(path, "://") {
		b, err := bucket.Open(bucket.Settings{URL: path, Region: os.Getenv("AWS_REGION")}, p.genesis.ID())
		if err != nil {
			return err
		}
		return p.addBucket(ctx, source, b)
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case basefile.Is(path):
		return p.addBase(ctx, source, path)
	case !info.IsDir():
		return p.addFile(path)
	case has(path, "node.json"):
		return p.addNode(ctx, source)
	case has(path, "profile.json"):
		return p.addIfPresent(filepath.Join(path, "network.json"))
	case audit.HoldsExport(path):
		return p.addExport(source)
	}
	if folder := p.dataFolder(path); folder.Used() || ledger.HoldsLog(vfs.Default, folder.LedgerDir()) || ledger.HoldsArchive(vfs.Default, archiveIn(folder.LedgerDir())) {
		return p.addData(ctx, source, folder, platform.Stamp{})
	} else if ledger.HoldsLog(vfs.Default, path) || ledger.HoldsArchive(vfs.Default, archiveIn(path)) {
		return p.addDisk(ctx, source, path, p.dataFolder(filepath.Join(path, "..")), platform.Stamp{})
	}
	copied := bucket.OpenFolder(path, p.genesis.ID())
	if found, err := holdsHistory(ctx, copied); err != nil {
		return err
	} else if found {
		return p.addBucket(ctx, source, copied)
	}
	return p.addReceipts(path)
}

func has(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

func holdsEntries(path string, file fs.DirEntry) bool {
	return basefile.Is(path) || !file.Type().IsRegular() && (ledger.HoldsLog(vfs.Default, path) || ledger.HoldsArchive(vfs.Default, path) || audit.HoldsExport(path))
}

func (p *Pool) addReceipts(dir string) error {
	if err := filepath.WalkDir(dir+string(filepath.Separator), func(path string, file fs.DirEntry, err error) error {
		if err == nil && holdsEntries(path, file) {
			return fmt.Errorf("it would be read as a folder of receipts, and the entries in %s would be missed: name each disk, export, base and folder of packs by itself", path)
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
		if err = p.addFile(paths[i]); err != nil {
			err = fmt.Errorf("%s: %w", filepath.Base(paths[i]), err)
		}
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
	if err = proof.verify(p.trust); errors.Is(err, receipt.ErrNeedsOrder) || errors.Is(err, receipt.ErrNeedsAnchor) {
		err = proof.verify(p.installed)
	}
	if errors.Is(err, receipt.ErrNeedsOrder) {
		return p.addReplacedProof(*proof, err)
	} else if err == nil {
		p.Proofs = append(p.Proofs, *proof)
	} else if errors.Is(err, receipt.ErrVoid) || errors.Is(err, receipt.ErrNeedsReceipt) {
		if void, is := errors.AsType[*receipt.Void](err); is {
			p.VoidBy = append(p.VoidBy, void.Order)
		} else if o := p.trust.EndedBy(proof.Certificate.Checkpoint); o != nil && errors.Is(err, receipt.ErrNeedsReceipt) {
			p.VoidBy = append(p.VoidBy, o)
		}
		return nil // An earlier recovery has dealt with it.
	}
	return err
}

func (p *Proof) verify(trust *receipt.Trust) (err error) {
	if p.Receipt != nil {
		p.Proved, err = trust.Verify(p.Receipt)
	}
	if err == nil {
		_, err = trust.WithAnchor(p.Anchor)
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
