package datadir_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

func TestNoTwoNodesShareAPart(t *testing.T) {
	for _, part := range datadir.Parts()[1:] {
		t.Run(part, func(t *testing.T) {
			first, second := onDisk(t, "."), onDisk(t, filepath.Dir(part))
			running, err := datadir.Open(first)
			must(t, err)
			must(t, os.Symlink(filepath.Join(first.Dir, part), filepath.Join(second.Dir, part)))
			before := disktest.Files(t, vfs.Default, first.Dir)
			_, counter := setUp(t)
			intruder, opening := datadir.Open(second)
			if opening == nil {
				_ = intruder.Close()
			}
			for _, err := range []error{opening, datadir.Found(second, counter)} {
				if err == nil || !strings.Contains(err.Error(), "in use by another node") {
					t.Errorf("the second node got %v", err)
				}
			}
			if after := disktest.Files(t, vfs.Default, first.Dir); !slices.Equal(before, after) {
				t.Errorf("the first node had %v, and now has %v", before, after)
			}
			must(t, errors.Join(running.Check(), running.Close()))
			openAndClose(t, second)
		})
	}
}
