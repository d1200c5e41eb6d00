package files

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// SyncVolume makes every file durable that is on one file system with a folder, if the system can do that and tell of a failure.
// It also waits for what other programs have written there. After an error, sync the files one by one.
func SyncVolume(dir string) error {
	var system unix.Utsname
	var major, minor int
	if err := unix.Uname(&system); err != nil {
		return err
	} else if _, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor); err != nil || major*1000+minor < 5008 {
		return errors.ErrUnsupported // See writeFailure.
	}
	return syncFileSystem(dir)
}

// syncFileSystem makes every file durable that is on one file system with a folder. It refuses all but the local kinds that
// are known to do that, since a share or FUSE may return without asking its server to sync.
func syncFileSystem(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	var about unix.Statfs_t
	if err := unix.Fstatfs(int(folder.Fd()), &about); err != nil {
		return err
	}
	if about.Type != unix.EXT4_SUPER_MAGIC && about.Type != unix.XFS_SUPER_MAGIC {
		return errors.ErrUnsupported
	}
	if err := unix.Syncfs(int(folder.Fd())); err != nil {
		return err
	}
	return folder.Sync() // Without a journal, ext4 writes the last inodes after it has flushed the disk.
}

// writeFailure returns the error, if any, that syncFileSystem met in writing a file. Before Linux 5.8 only the file reports it.
func writeFailure(f *os.File) error {
	return unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}
