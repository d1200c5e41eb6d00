package office

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/merkle"
)

// Audit exports the ledger and audits it with the real commands, and hashes the export itself.
// It keeps the export only if one of those fails.
func (o *Office) Audit(ctx context.Context) error {
	// The auditor has never connected, and the founding nodes may all have gone.
	if err := o.network.Advertise(); err != nil {
		return err
	}
	audit, folder := record.Audit{Begun: record.Now()}, filepath.Join(o.Dir, "export")
	defer o.Add(func(r *record.Record) { r.Audits = append(r.Audits, audit) })
	var verdict struct {
		Size uint64
		Root merkle.Hash
	}
	auditor := o.network.Profile(o.network.Genesis.Charter.Auditors[0].Name)
	err := o.command(ctx, &verdict, "export", "--as", auditor, "--out", folder)
	if err == nil {
		audit.Exported, err = hashExport(folder, verdict.Size)
	}
	if verdict.Size = 0; err == nil {
		err = o.command(ctx, &verdict, "audit", folder, "--genesis", o.network.GenesisPath(), "--scratch", o.Dir)
	}
	if err != nil {
		audit.Failure = err.Error()
		return ctx.Err()
	}
	audit.Size, audit.Root = verdict.Size, verdict.Root
	return os.RemoveAll(folder)
}

func (o *Office) command(ctx context.Context, result any, args ...string) error {
	var progress bytes.Buffer
	command := exec.CommandContext(ctx, o.Binary, append(args, "--json")...)
	command.Stderr = &progress
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("tidewater %s: %w: %s %s", args[0], err, output, &progress)
	}
	return json.Unmarshal(output, result)
}

// hashExport reads the entries of an export as C2SP tlog-tiles lays them out.
func hashExport(folder string, size uint64) (record.Copy, error) {
	const width = 256
	tree := record.NewTree()
	for index := uint64(0); index*width < size; index++ {
		name := fmt.Sprintf("%03d", index%1000)
		for higher := index / 1000; higher > 0; higher /= 1000 {
			name = fmt.Sprintf("x%03d/%s", higher%1000, name)
		}
		if left := size - index*width; left < width {
			name = fmt.Sprintf("%s.p/%d", name, left)
		}
		tile, err := os.ReadFile(filepath.Join(folder, "tile", "entries", name))
		if err != nil {
			return record.Copy{}, err
		}
		for data, err := range record.Entries(bytes.NewReader(tile)) {
			if err != nil {
				return record.Copy{}, fmt.Errorf("the export's tile %s: %w", name, err)
			}
			tree.Append(data)
		}
	}
	return record.Copy{Size: tree.Size(), Root: tree.Root()}, nil
}
