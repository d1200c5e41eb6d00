package disk

import "golang.org/x/sys/unix"

// surelyAt tells whether a path leads to a descriptor's file. It asks for no times. Once those have been read, Linux
// dates the next write exactly, and that write's sync must then store the inode as well.
func surelyAt(path string, fd uintptr) bool {
	var named, opened unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO, &named) == nil &&
		unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_INO, &opened) == nil &&
		named.Ino == opened.Ino && named.Dev_major == opened.Dev_major && named.Dev_minor == opened.Dev_minor
}
