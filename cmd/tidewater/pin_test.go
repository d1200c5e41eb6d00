package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// A monitor reads its file once, and pins again and again.
func TestAFileThatTookAnAnchorsPlaceIsNotPinnedOver(t *testing.T) {
	anchor := func(size byte) *receipt.Anchor {
		return &receipt.Anchor{Certificate: &entry.Certificate{Checkpoint: entry.Checkpoint{Size: uint64(size), Root: merkle.Hash{size}}}}
	}
	old, next := anchor(1), anchor(2)
	for name, c := range map[string]struct {
		content  []byte
		replaced bool
	}{
		"what was read":       {old.Marshal(), true},
		"the same again":      {next.Marshal(), true},
		"nothing":             {nil, true},
		"another anchor":      {anchor(3).Marshal(), false},
		"one with no content": {new(receipt.Anchor).Marshal(), false},
		"no anchor":           {[]byte("a document"), false},
	} {
		path := filepath.Join(t.TempDir(), "anchor.json")
		if err := os.WriteFile(path, c.content, 0o600); err != nil {
			t.Fatal(err)
		}
		err, want := pin(path, old, next), c.content
		if c.replaced {
			want = next.Marshal()
		}
		if got, _ := os.ReadFile(path); (err == nil) != c.replaced || !bytes.Equal(got, want) {
			t.Errorf("over %s it gave %v, and left %q", name, err, got)
		}
	}
}
