package recovery_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
)

// addTail gives a bucket the entries and the certificate of its snapshot after a write.
func (h *history) addTail(bucket string, write int, certificate *entry.Certificate) (path string, data []byte) {
	l := must(ledger.Open(vfs.Default, filepath.Join(h.disk(newPath(h.t), write, write), "ledger"), ledger.Options{}))
	tail := must(l.Base(h.sizeAfter(write)))
	check(h.t, l.Close(), "")
	tail.Waypoints = []*entry.Certificate{certificate}
	data = tail.Append([]byte{1})
	path = filepath.Join(bucket, "tails", fmt.Sprintf("%015d-%x", tail.End(), sha256.Sum256(data)))
	check(h.t, os.Mkdir(filepath.Dir(path), 0o700), "")
	check(h.t, os.WriteFile(path, data, 0o600), "")
	return path, data
}

// The nodes of a first order have stored a snapshot. A better order has replaced theirs, and its base reaches past that snapshot.
func TestTheSnapshotOfAReplacedOrderIsPassedOver(t *testing.T) {
	h, replaced := newHistory(t, 60, cargo), deposedAfter(t, 20)
	_, in, n := h.recoverAt(59)
	bucket, checkpoint := replaced.bucket(50), replaced.certificates[50].Checkpoint
	checkpoint.Set = in.Trust.Order().Set.Number
	replaced.addTail(bucket, 50, h.Certify(checkpoint, otherVoters...))
	d := h.inputs(otherVoters)
	d.Trust = in.Trust
	plan, _ := h.planWith(d, bucket, n.DataDir)
	if plan.Base.Size != h.sizeAfter(59)+1 || len(plan.Losses) > 0 || doubts(plan, bucket) {
		t.Errorf("the base has %d entries, with the objections %v", plan.Base.Size, plan.Objections())
	}
}

func TestAPlanStartsAtASnapshotThatNoPackReaches(t *testing.T) {
	h := newHistory(t, 60, cargo)
	export, bucket := h.export(newPath(t), 2), h.bucket(50)
	path, data := h.addTail(bucket, 50, h.certificates[50])
	plan, base := h.mustKeep(50, export, bucket)
	h.checkInstalls(t, plan, base)

	check(t, os.WriteFile(path, flipBit(data, len(data)/2), 0o600), "")
	if plan, _ := h.mustKeep(2, export, bucket); !doubts(plan, bucket) {
		t.Error("the plan drops writes, and does not say so")
	}
}
