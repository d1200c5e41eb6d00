package datadir

import (
	"errors"
	"os"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
)

const (
	installFile   = "install"
	installFormat = 1
)

// Install decides that the verified store in Incoming replaces the state, and that the ledger goes on
// from base. The next Open carries that out, whatever crashes come between. The stores may still be
// open.
func Install(c Config, base *ledger.Stretch) error {
	// The folder's name must be durable before the decision is.
	if err := disk.SyncDir(c.FS, c.FS.PathDir(c.Incoming().Dir)); err != nil {
		return err
	}
	return disk.ReplaceFile(c.FS, c.path(installFile), disk.Seal(base.Append([]byte{installFormat}), 0, 0))
}

// DiscardIncoming removes what has been downloaded of a snapshot.
func DiscardIncoming(c Config) error { return c.discard(c.Incoming().Dir) }

// finishInstall carries out a decided install. Every step can be repeated.
func (c Config) finishInstall() error {
	incoming := c.Incoming().Dir
	sealed, err := disk.ReadFile(c.FS, c.path(installFile))
	if errors.Is(err, os.ErrNotExist) {
		return c.FS.RemoveAll(c.workPath("trash"))
	} else if err != nil && !disk.Unreadable(err) {
		return err
	}
	record, _ := disk.Unseal(sealed, 0)
	r := entry.NewReader(record)
	format, base := r.Byte(), ledger.ReadStretch(&r)
	if _, err := c.FS.Stat(incoming); err == nil && format == installFormat && r.Finish("install") == nil {
		if err := c.swap(base); err != nil {
			return err
		}
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return errors.Join(c.FS.Remove(c.path(installFile)), disk.SyncDir(c.FS, c.Dir))
}

func (c Config) swap(base *ledger.Stretch) error {
	if err := ledger.Rebase(c.FS, c.LedgerDir(), c.Ledger, base); err != nil {
		return err
	}
	if err := c.setStateAside(); err != nil {
		return err
	}
	if err := c.FS.Rename(c.Incoming().Dir, c.State().Dir); err != nil {
		return err
	}
	return disk.SyncDir(c.FS, c.FS.PathDir(c.State().Dir))
}
