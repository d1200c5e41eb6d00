package ledger

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStartWithoutOnePackThatMayNotBeOpened(t *testing.T) {
	d := newDriver(t, 1, vfs.NewMem(), Tiny())
	d.grow(100)
	must(t, errors.Join(d.moveBase(), d.tidy()))
	denied := d.packAt(0).path
	must(t, d.Close())
	fs, options := errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && op.Path == denied {
			return syscall.EACCES
		}
		return nil
	})), Tiny()
	if _, err := Open(fs, folder, options); !errors.Is(err, os.ErrPermission) {
		t.Fatalf("a tool takes the pack for lost: %v", err)
	}
	options.CanFetch = true
	l, err := Open(fs, folder, options)
	if must(t, err); l.Denied() != 1 || l.Whole() {
		t.Errorf("it tells of %d such packs, and lacks %v", l.Denied(), l.Lacking())
	}
	must(t, l.Close())
	if _, err := d.fs.Stat(denied); err != nil {
		t.Error(err)
	}
}
