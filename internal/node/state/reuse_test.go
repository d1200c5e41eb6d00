package state

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/rules"
)

// A node tells the client of a denied request that it is wrongly signed, and never judges it.
func TestAForgeryLeavesNoDenialInItsBatch(t *testing.T) {
	c := newChain(t, nil)
	for number := range 40 {
		request, forged := c.people.Request("shipper1", never, issue(number, "bank1")), number%2 == 0
		if forged {
			request.Signature[0]++
		}
		batch := NewBatch()
		if !batch.Parse([][]byte{request.Append(nil)}, 1) {
			t.Fatal("the batch refuses the request")
		}
		if denial := c.PrepareBatch(batch)[0].Denial(); (denial != nil) != forged {
			t.Fatalf("request %d has the denial %v; it is forged: %v", number, denial, forged)
		}
		batch.Release()
	}
}

func TestTheCacheForgetsADeletedRow(t *testing.T) {
	m := must(Open(configOn(vfs.NewMem(), newConsortium())))
	defer m.Close()
	key, value := rules.AppendReferenceKey(nil, "bank1", "ref"), []byte{1}
	for _, change := range []rowChange{{key: key, value: value}, {key: key, previous: value}} {
		check(t, m.store.write(slices.Values([]rowChange{change}), &progress{ledger: m.id}))
		if got := must(m.store.get(key)); !bytes.Equal(got, change.value) {
			t.Fatalf("the row reads as %v, not %v", got, change.value)
		}
	}
}

func TestAReadDuringAWriteLeavesNoOldRowInTheCache(t *testing.T) {
	m := must(Open(configOn(vfs.NewMem(), newConsortium())))
	defer m.Close()
	key, value := rules.AppendReferenceKey(nil, "bank1", "ref"), []byte{1}
	check(t, m.store.write(slices.Values([]rowChange{{key: key, value: value}}), &progress{ledger: m.id}))
	check(t, m.store.write(func(yield func(rowChange) bool) {
		yield(rowChange{key: key, previous: value})
		for i := range byte(200) {
			yield(rowChange{key: []byte{rules.RecordPrefix, i}, value: value})
		}
		must(m.store.get(key))
	}, &progress{ledger: m.id}))
	if got := must(m.store.get(key)); got != nil {
		t.Fatalf("the deleted row reads as %v", got)
	}
}
