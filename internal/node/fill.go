package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/join"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
)

// exportFolder is where, in its own folder, a running node looks for an export when no peer can fill a hole.
const exportFolder = "export"

func (n *node) openExport() (join.Export, error) {
	dir := filepath.Join(n.home.Dir, exportFolder)
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	export, err := audit.OpenForEntries(dir, n.register.Installed())
	if err != nil {
		return nil, err
	}
	return export, nil
}

// Filled is what came of Fill.
type Filled struct {
	Entries uint64        `json:"filled"`
	Lacking []copies.Span `json:"lacking,omitempty"` // what the node still cannot give with a proof
	Trouble string        `json:"trouble,omitempty"` // why the export could not give all that it should
	// LogLost says that the log is missing or has lost its end. No export can show what the node had promised there.
	LogLost bool `json:"log_lost,omitempty"`
	// OldDisk says that the data folder has been wiped or restored, and ends before the export does.
	OldDisk bool   `json:"old_disk,omitempty"`
	Held    uint64 `json:"held"` // how many entries the node knows to be committed
}

// Fill reads the history of the stopped node whose folder is dir, and fills its holes and any rift in its log from an
// auditor's export. It changes nothing that the node holds, and stores nothing that does not match the node's own tree.
func Fill(ctx context.Context, dir, exportDir string) (filled Filled, err error) {
	n, release, err := holdStopped(dir)
	if errors.Is(err, nodedir.ErrRunning) {
		return filled, fmt.Errorf("%w. Or put the export at %s, where the node finds it by itself", err, filepath.Join(dir, exportFolder))
	} else if err != nil {
		return filled, err
	}
	defer func() { err = errors.Join(err, release()) }()
	export, err := audit.OpenForEntries(exportDir, n.register.Installed())
	if err != nil {
		return filled, err
	}
	if _, err := os.Stat(n.folder().LedgerDir()); err != nil {
		return filled, fmt.Errorf("node %s has no ledger to fill in; start it, and it joins from its peers: %w", n.home.Settings.Name, err)
	}
	data, err := n.openFolder()
	if err != nil {
		return filled, err
	}
	for rift, open := data.Ledger.Rift(); open; rift, open = data.Ledger.Rift() {
		if trouble := (&join.Node{Ledger: data.Ledger}).PatchFrom(export); trouble != nil {
			filled.Lacking, filled.Trouble = []copies.Span{copies.Span(rift)}, "its log has lost them, and so needs "+trouble.Error()
			return filled, data.Close()
		}
		filled.Entries += rift.End - rift.First
		if err := data.Close(); err != nil {
			return filled, err
		}
		if data, err = n.openFolder(); err != nil { // which may show a further rift
			return filled, err
		}
	}
	stamp := data.Ledger.Stamp()
	filled.LogLost, filled.Held = data.Ledger.AwaitsLog(), data.Ledger.Committed()
	filled.OldDisk = (stamp == platform.Stamp{} || n.counter.Outdates(stamp)) && filled.Held < export.Size()
	// The node may have ended before it met the damage, or before it had saved the hole.
	history := &join.Node{Ledger: data.Ledger, Installed: n.register.Installed(), Log: slog.Default()}
	history.Survey(ctx, 0)
	if settings := n.home.Settings.Bucket; settings != nil {
		history.KeepOnly(settings.KeepBytes)
	}
	entries, err := history.FillFrom(ctx, export)
	if filled.Entries += entries; err != nil {
		filled.Trouble = err.Error()
	}
	for _, span := range data.Ledger.Lacking() {
		filled.Lacking = append(filled.Lacking, copies.Span(span))
	}
	if filled.Trouble == "" && len(filled.Lacking) > 0 && len(copies.Without(filled.Lacking, export.Gaps())) == 0 {
		filled.Trouble = "the export lacks them too, since their loss was accepted before it was made"
	}
	n.fillRemote(ctx, history, export, &filled)
	return filled, errors.Join(data.Close(), ctx.Err())
}

// fillRemote takes from an export the remote packs that the bucket does not give.
func (n *node) fillRemote(ctx context.Context, history *join.Node, export join.Export, filled *Filled) {
	onlyRemote := func() (spans []copies.Span) {
		for _, span := range history.Ledger.OnlyRemote() {
			spans = append(spans, copies.Span(span))
		}
		return spans
	}
	if len(onlyRemote()) == 0 {
		return
	}
	given, cause := n.packsInBucket(ctx, history.Ledger)
	entries, err := history.FillRemoteFrom(ctx, export, copies.Without(onlyRemote(), given))
	filled.Entries += entries
	if left := copies.Without(onlyRemote(), given); len(left) > 0 {
		filled.Lacking = copies.Union(filled.Lacking, left)
		filled.Trouble = cmp.Or(filled.Trouble, fmt.Sprintf("%v; and %v",
			cmp.Or(cause, errors.New("its bucket has lost or damaged them")), cmp.Or(err, errors.New("the export does not have their whole packs"))))
	}
}
