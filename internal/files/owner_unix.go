//go:build unix

package files

import (
	"os"
	"path/filepath"
	"syscall"
)

// leaveToOwner gives what root has just made to the owner of its folder. Otherwise one command under sudo would shut
// a service out of its own profile. A folder in which anybody may write is nobody's own.
func leaveToOwner(made string) {
	if os.Geteuid() != 0 {
		return
	}
	folder, err := os.Stat(filepath.Dir(made))
	if err != nil || folder.Mode()&0o002 != 0 {
		return
	}
	if owner, ok := folder.Sys().(*syscall.Stat_t); ok && owner.Uid != 0 {
		_ = os.Lchown(made, int(owner.Uid), int(owner.Gid)) // Some shares have no owners.
	}
}
