package recovery_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// history is a scene in which each write has been saved under a certificate of its own. It makes real copies of itself.
type history struct {
	*scene
	names        []string             // of each write's record
	certificates []*entry.Certificate // of each write
	images       string               // the folder of the disks that it has made, since a copy is quicker
	start        uint64               // of the stamps on those disks
}

// newHistory saves some writes. Two histories have the same writes as far as these have the same names.
func newHistory(t *testing.T, writes int, name func(write int) string) *history {
	h := &history{scene: newScene(t), images: t.TempDir(), start: 1}
	for write := range writes {
		key := fmt.Sprintf("%s-%03d", name(write), write)
		h.names, h.certificates = append(h.names, key), append(h.certificates, must(audit.ReadFile(h.save(key), receipt.Parse)).Certificate)
	}
	return h
}

func cargo(int) string { return "cargo" }

// sizeAfter returns the ledger's size once a write is saved.
func (h *history) sizeAfter(write int) uint64 { return h.certificates[write].Size }

// disk makes the data folder of a node that was stopped after one write, and lost its power after a later one. So its packs and
// its state end near the first, and its log has a frame for each write since. As at any voter, its certificates lag by one.
func (h *history) disk(dir string, stopped, last int) string {
	image := filepath.Join(h.images, fmt.Sprint(stopped, "-", last))
	if _, err := os.Stat(image); err != nil {
		h.writeDisk(image, stopped, last)
	}
	check(h.t, os.CopyFS(dir, os.DirFS(image)), "")
	return dir
}

func (h *history) writeDisk(dir string, stopped, last int) {
	folder := datadir.Config{FS: vfs.Default, Dir: dir + ".live", Genesis: h.Genesis, Node: "n1", Ledger: ledger.Options{Inline: true}}
	data := must(datadir.Open(folder))
	sync := func(write, certified int) {
		for _, e := range must(h.ledger.Read(data.Ledger.Size(), h.sizeAfter(write), math.MaxInt)) {
			data.Ledger.Append([][]byte{e}, []merkle.Hash{merkle.LeafHash(e)})
		}
		data.Ledger.Commit(h.certificates[certified])
		check(h.t, data.Ledger.Write(data.Ledger.Cut(platform.Stamp{Start: h.start, Sync: uint64(write + 1)})), "")
	}
	sync(stopped, stopped)
	check(h.t, data.State.Replay(data.Ledger, h.sizeAfter(stopped), func(*state.Unit, *merkle.Edge) error { return nil }), "")
	check(h.t, data.State.Advance(), "")
	check(h.t, data.Close(), "")
	data = must(datadir.Open(folder))
	for write := stopped + 1; write <= last; write++ {
		sync(write, write-1)
	}
	check(h.t, os.CopyFS(dir, os.DirFS(folder.Dir)), "")
	check(h.t, data.Close(), "")
	check(h.t, os.RemoveAll(folder.Dir), "")
}

// export makes an export that ends with a write.
func (h *history) export(dir string, last int) string {
	_, _, err := audit.Update(h.t.Context(), dir, h.Genesis.ID(), exporter{history: h, last: last}, func(uint64, uint64) {})
	check(h.t, err, "")
	return dir
}

type exporter struct {
	audit.Node
	*history
	last int
}

func (e exporter) Newest(context.Context) (*receipt.Anchor, error) {
	return &receipt.Anchor{Certificate: e.certificates[e.last], Lineage: e.founding().Lineage()}, nil
}

func (e exporter) Lost(context.Context) ([]governance.Span, error) { return nil, nil }

func (e exporter) Entries(_ context.Context, from uint64, limit int) ([][]byte, error) {
	return e.ledger.Read(from, from+uint64(limit), math.MaxInt)
}

// damage changes each file under a folder that holds a write, given where that is in it.
func (h *history) damage(dir string, write int, change func(file []byte, at int) []byte) {
	found := false
	check(h.t, filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		data := must(os.ReadFile(path))
		if at := bytes.Index(data, []byte(h.names[write])); at >= 0 {
			found = true
			return os.WriteFile(path, change(data, at), 0o600)
		}
		return nil
	}), "")
	if !found {
		h.t.Fatalf("%s does not hold write %d", dir, write)
	}
}

// damageBundle flips a bit in the record of a bundle in an archive.
func (h *history) damageBundle(archive string, bundle uint64) {
	for _, path := range must(filepath.Glob(filepath.Join(archive, "*.pack"))) {
		file := must(os.ReadFile(path))
		check(h.t, pack.Scan(bytes.NewReader(file), int64(len(file)), func(header pack.Header, offset int64, _ []byte) error {
			if header.Number != bundle {
				return nil
			}
			return os.WriteFile(path, flipBit(file, int(offset)+int(header.Length)/2), 0o600)
		}), "")
	}
}

func flipBit(file []byte, at int) []byte {
	file[at] ^= 1
	return file
}

const logBlockBytes = 4096

func cutAtBlock(file []byte, at int) []byte { return file[:at/logBlockBytes*logBlockBytes] }

func zeroFromBlock(file []byte, at int) []byte {
	clear(file[at/logBlockBytes*logBlockBytes:])
	return file
}

func (h *history) remove(pattern ...string) {
	for _, path := range must(filepath.Glob(filepath.Join(pattern...))) {
		check(h.t, os.RemoveAll(path), "")
	}
}

// unmount leaves a link that leads nowhere in the place of a file or folder.
func (h *history) unmount(path string) {
	h.remove(path)
	check(h.t, os.Symlink(path+".away", path), "")
}

// planFrom pools some paths, and returns the plan as its readers get it, with the file of its base.
func (h *history) planFrom(t *testing.T, paths ...string) (*recovery.Plan, []byte, error) {
	d, dir := h.inputs(newVoters), filepath.Join(t.TempDir(), "plan")
	var err error
	if d.Pool, err = pool.Open(t.Context(), h.Genesis, d.Trust, paths...); err != nil {
		return nil, nil, err
	}
	defer d.Pool.Close()
	plan, err := d.Save(t.Context(), dir)
	if err != nil {
		return nil, nil, err
	}
	return must(recovery.ParsePlan(plan.Marshal())), must(os.ReadFile(filepath.Join(dir, recovery.BaseFile))), nil
}

// checkInstalls checks a base as the operator of a new node does, also if it starts at a state.
func (h *history) checkInstalls(t *testing.T, plan *recovery.Plan, base []byte) {
	t.Helper()
	trust := must(must(recovery.Assemble(plan, h.signatures(plan, owners))).Verify(h.Genesis.ID(), plan.Fingerprint()))
	check(t, recovery.CheckBase(t.Context(), state.Config{Genesis: h.Genesis, Dir: t.TempDir()}, trust, bytes.NewReader(base), nil), "")
}
