package files

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/sig"
)

func TestRootLeavesWhatItMakesToTheFoldersOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		effort.Lack(t, "root")
	}
	const service = 65534
	for mode, want := range map[os.FileMode]uint32{0o700: service, 0o777: 0} {
		dir := t.TempDir()
		at := func(name string) string { return filepath.Join(dir, name) }
		err := errors.Join(
			os.Chown(dir, service, service), os.Chmod(dir, mode),
			Replace(at("settings"), nil, 0o600), CreateOnce(at("gateway/token"), nil), WriteKey(at("key"), sig.GenerateKey()),
		)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"settings", "gateway", "gateway/token", "key"} {
			if info, err := os.Stat(at(name)); err != nil || info.Sys().(*syscall.Stat_t).Uid != want {
				t.Errorf("in a folder of mode %o, %s does not belong to user %d (%v)", mode, name, want, err)
			}
		}
	}
}
