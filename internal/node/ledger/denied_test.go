package ledger

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/internal/lab/known"
)

func TestAStartWithoutOnePackThatMayNotBeOpened(t *testing.T) {
	d := newDriver(t, 1, vfs.NewMem(), Tiny())
	d.grow(100)
	must(t, errors.Join(d.moveBase(), d.tidy()))
	denied := d.packAt(0).path
	must(t, d.Close())
	known.Bug(t, "sto6-denied-pack-stops-start", func() error {
		l, err := Open(errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && op.Path == denied {
				return syscall.EACCES
			}
			return nil
		})), folder, Tiny())
		if errors.Is(err, os.ErrPermission) {
			return known.Symptom("the ledger does not open: %v", err)
		} else if err != nil {
			return err
		}
		return l.Close()
	})
}
