package recovery_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/ledger"
)

func TestAPlanStartsAtASnapshotThatNoPackReaches(t *testing.T) {
	h := newHistory(t, 60, cargo)
	export, bucket := h.export(newPath(t), 2), h.bucket(50)
	l := must(ledger.Open(vfs.Default, filepath.Join(h.disk(newPath(t), 50, 50), "ledger"), ledger.Options{}))
	tail := must(l.Base(h.sizeAfter(50)))
	check(t, l.Close(), "")
	tail.Waypoints = h.certificates[50:51]
	data := tail.Append([]byte{1})
	path := filepath.Join(bucket, "tails", fmt.Sprintf("%015d-%x", tail.End(), sha256.Sum256(data)))
	check(t, os.Mkdir(filepath.Dir(path), 0o700), "")
	check(t, os.WriteFile(path, data, 0o600), "")
	plan, base := h.mustKeep(50, export, bucket)
	h.checkInstalls(t, plan, base)

	check(t, os.WriteFile(path, flipBit(data, len(data)/2), 0o600), "")
	if plan, _ := h.mustKeep(2, export, bucket); !doubts(plan, bucket) {
		t.Error("the plan drops writes, and does not say so")
	}
}
