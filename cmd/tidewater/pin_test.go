package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/receipt"
)

// A monitor reads its file once, and pins again and again.
func TestAFileThatTookAnAnchorsPlaceIsNotPinnedOver(t *testing.T) {
	path := filepath.Join(t.TempDir(), "anchor.json")
	if _, err := readPinned(path); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte("no anchor"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readPinned(path); err == nil {
		t.Fatal("a start does not refuse the file")
	}
	known.Bug(t, "anchor-replaced-unread", func() error {
		if pin(path, &receipt.Anchor{Certificate: &entry.Certificate{}}) == nil {
			return errors.New("a file that a start would refuse is written over")
		}
		return nil
	})
}
