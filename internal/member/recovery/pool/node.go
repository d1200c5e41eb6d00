package pool

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/receipt"
)

func (p *Pool) dataFolder(dir string) datadir.Config {
	return datadir.Config{FS: vfs.Default, Dir: dir, Genesis: p.genesis}
}

func archiveIn(ledgerDir string) string { return filepath.Join(ledgerDir, "archive") }

// addNode takes a node's folder, whose data may be gone. If the node's platform counter is on this machine, that tells
// what the node has last signed, however much its disk has lost.
func (p *Pool) addNode(ctx context.Context, source *Source) error {
	dir := source.Name
	if err := p.addIfPresent(filepath.Join(dir, "directory.json")); err != nil {
		return err
	}
	folder := p.dataFolder(filepath.Join(dir, "data"))
	signed, counted := &Log{Source: source}, platform.Stamp{}
	settings, err := nodedir.ReadSettings(dir)
	if err == nil {
		folder.Node = settings.Name
		counted, signed.Last, err = platform.Peek(settings.PlatformDir(dir), platform.Owner{Ledger: p.genesis.ID(), Node: settings.Name})
	}
	source.Note(err)
	if p.addLogs(signed); signed.Last.Size > 0 {
		p.counters = append(p.counters, counted)
	}
	return p.addData(ctx, source, folder, counted)
}

// addData takes a data folder. counted is the last stamp of the node's platform counter, or zero.
func (p *Pool) addData(ctx context.Context, source *Source, folder datadir.Config, counted platform.Stamp) error {
	logAway, othersAway := folder.Away()
	source.NoteDoubt(logAway)
	source.Note(othersAway)
	if !folder.Used() && !has(folder.LedgerDir(), "") {
		return nil
	}
	return p.addDisk(ctx, source, folder.LedgerDir(), folder, counted)
}

// addDisk takes the folder of a node's ledger, and the states in its data folder.
func (p *Pool) addDisk(ctx context.Context, source *Source, dir string, folder datadir.Config, counted platform.Stamp) error {
	if err := p.holdStopped(folder); err != nil {
		return err
	}
	standIn, err := p.newStandIn()
	if err != nil {
		return err
	}
	ofLog, ofArchive := mirror(dir, standIn), mirror(archiveIn(dir), archiveIn(standIn))
	if err := ledger.CheckOwner(vfs.Default, standIn, ledger.Options{}, p.genesis.Hash()); err != nil {
		return err
	}
	source.NoteDoubt(ofLog)
	source.Note(ofArchive)
	logs, stamp, unread := p.openLogs(source, standIn, counted)
	if err := errors.Join(ofLog, ofArchive, unread); errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("there is no room for a copy of its log, so name a larger folder in TMPDIR: %w", err)
	}
	source.NoteDoubt(unread)
	if o := p.voidAmong(logs); o != nil {
		p.addBefore(o, o.Base.Certified(), source, logs...)
		return nil
	}
	p.addLogs(logs...)
	logEnd := source.Size
	source.Disk, source.Unvouched = logEnd > 0, &LogEnd{Node: folder.LabelledFor(), Start: stamp.Start}
	if stamp.SameCounter(counted) && !stamp.Before(counted) { // This serves a counter that has no mark too.
		p.counters = append(p.counters, counted)
	}

	archive, known := bucket.OpenFolder(archiveIn(dir), p.genesis.ID()), uint64(0)
	if len(logs) == 1 && unread == nil { // Otherwise the packs may have more than the damaged log admits.
		known = logs[0].Settled
	}
	source.Note(p.addPacks(ctx, source, archive, known))
	source.Note(p.addSnapshots(ctx, source, archive))
	p.addStates(source, folder)
	if i := slices.IndexFunc(p.Logs, func(log *Log) bool { return log.Source == source && log.Settled > logEnd }); i >= 0 {
		source.NoteDoubt(fmt.Errorf("its packs or its state reach %d entries, so its log has lost its end", p.Logs[i].Settled))
	}
	return nil
}

func (p *Pool) holdStopped(folder datadir.Config) error {
	if !has(folder.Dir, "lock") {
		return nil
	}
	held, err := vfs.Default.Lock(filepath.Join(folder.Dir, "lock"))
	if errors.Is(err, syscall.EAGAIN) {
		return errors.New("its node is running: stop that first, since it could still help to commit")
	} else if err == nil { // A disk that is mounted read-only has no locks to give.
		p.closers = append(p.closers, held.Close)
	}
	return nil
}

// voidAmong returns the earlier recovery that has made void something which a disk has committed, or nil.
func (p *Pool) voidAmong(logs []*Log) *entry.Order {
	for _, log := range logs {
		var refusal error
		if last := len(log.Certificates) - 1; last >= 0 {
			refusal = p.trust.CheckCertificate(log.Certificates[last])
		}
		if o := refusingOrder(refusal); o != nil {
			return o
		}
		for _, o := range p.trust.Orders() {
			if refusal != nil && p.passesOver(log, o, refusal) {
				return o
			}
		}
	}
	return nil
}

// refusingOrder returns the order by which a certificate is void, or may be, or else nil.
func refusingOrder(err error) *entry.Order {
	if void, is := errors.AsType[*receipt.Void](err); is {
		return void.Order
	} else if unsettled, is := errors.AsType[*receipt.Unsettled](err); is {
		return unsettled.Order
	}
	return nil
}

// passesOver tells whether a log has committed another entry in an order's place. After a void change of nodes, its certificate is
// of a set that the lineage lacks. If the entry cannot be read, that shows only if the lineage has another set of that number.
func (p *Pool) passesOver(log *Log, o *entry.Order, refusal error) bool {
	run := Run{First: o.Base.Size}
	if log.Settled <= run.First {
		return false
	} else if run.Extend(log, run.First+1) {
		return errors.Is(p.trust.CheckUnit(run.First, run.Entries), receipt.ErrVoid)
	}
	return !errors.Is(refusal, receipt.ErrUnknownSet)
}

// addBefore takes from a disk or an export only the history that the recovery has kept. The rest is neither a loss nor a fork.
func (p *Pool) addBefore(o *entry.Order, kept uint64, source *Source, logs ...*Log) {
	p.VoidBy = append(p.VoidBy, o)
	source.Note(fmt.Errorf("an earlier recovery has made its last entries void, or does not show them to be kept, so only the first %d count", kept))
	for _, log := range logs {
		p.addLogs(&Log{Source: source, First: log.First, End: min(log.End, kept), Settled: min(log.Settled, kept), reader: log.reader})
	}
}
