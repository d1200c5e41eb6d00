"""faulty.py BACKING MOUNTPOINT STATE: a disk that fails. STATE is a file of four numbers: calls so far, first failing call, last failing call, and mode.
Mode 0 gives ENOSPC for calls that need room, 1 gives EIO for any call, 2 hangs any call until the range is changed, and 3 gives EROFS for changes."""
import errno, mmap, os, struct, sys, time
from fusepy import FUSE, FuseOSError, Operations
backing, mountpoint, state = sys.argv[1:]
log = open(state + ".log", "a", buffering=1)
state = mmap.mmap(os.open(state, os.O_RDWR), 32)
ROOM = {"create", "write", "mkdir", "link", "fsync", "fsyncdir"}
CHANGE = ROOM | {"rename", "unlink", "rmdir", "chmod", "truncate"}
class Disk(Operations):
    def __call__(self, op, path, *args):
        n, first, last, mode = struct.unpack("4q", state)
        if op not in ("release", "releasedir", "init", "destroy", "flush", "getxattr", "ioctl") and (mode in (1, 2) or op in (ROOM if mode == 0 else CHANGE)):
            struct.pack_into("q", state, 0, n + 1)
            if first <= n <= last:
                if n == first: print(op, path, *args[:op in ("rename", "link")], file=log)
                if mode != 2: raise FuseOSError({0: errno.ENOSPC, 1: errno.EIO, 3: errno.EROFS}[mode])
                while struct.unpack("4q", state)[2] == last: time.sleep(.05)
        return super().__call__(op, path and backing + path, *args)
    mkdir, rmdir, unlink, chmod = map(staticmethod, (os.mkdir, os.rmdir, os.unlink, os.chmod))
    def getattr(self, path, fh=None):
        s = os.lstat(path)
        return {k: getattr(s, k) for k in ("st_mode", "st_ino", "st_nlink", "st_uid", "st_gid", "st_size", "st_atime", "st_mtime", "st_ctime")}
    def rename(self, old, new): os.rename(old, backing + new)
    def create(self, path, mode, fi=None): return os.open(path, os.O_RDWR | os.O_CREAT, mode)
    def readdir(self, path, fh): return [".", "..", *os.listdir(path)]
    def link(self, new, old): os.link(backing + old, new)
    def read(self, path, size, offset, fh): return os.pread(fh, size, offset)
    def write(self, path, data, offset, fh): return os.pwrite(fh, data, offset)
    def truncate(self, path, length, fh=None): os.truncate(path, length)
    def release(self, path, fh): os.close(fh)
    def open(self, path, flags): return os.open(path, flags & ~os.O_DIRECT)
FUSE(Disk(), mountpoint, foreground=True, use_ino=True, attr_timeout=0.02, entry_timeout=0.02)
