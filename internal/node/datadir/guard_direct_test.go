package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
)

func TestTheGuardLeavesDirectWritesToWhatItWraps(t *testing.T) {
	if !disk.NativeFiles(&guard{FS: vfs.Default}) || disk.NativeFiles(&guard{FS: vfs.NewMem()}) {
		t.Error("the guard decides by itself whether the log may write directly")
	}
}
