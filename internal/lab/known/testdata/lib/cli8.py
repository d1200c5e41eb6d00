"""A mount namespace of the script's own, and disks that fail."""
import os, subprocess, sys
if "OWN_MOUNTS" not in os.environ:
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import mmap, struct
from trade4 import *


def mount(*args):
    need(subprocess.run(["mount", *map(str, args)]).returncode == 0, "cannot mount")
    cleanup.callback(subprocess.run, ["umount", "-l", args[-1]], stderr=subprocess.DEVNULL)


class Faulty:
    FULL, EIO, HANG, RO = range(4)

    def __init__(self, name="disk"):
        self.backing, self.dir, self.file = TMP / f"{name}-backing", TMP / name, TMP / f"{name}-state"
        self.backing.mkdir(), self.dir.mkdir(), self.file.write_bytes(struct.pack("4q", 0, 0, -1, 0))
        self.state = mmap.mmap(os.open(self.file, os.O_RDWR), 32)
        spawn("/usr/bin/python3", pathlib.Path(__file__).with_name("faulty.py"), self.backing, self.dir, self.file, stderr=subprocess.DEVNULL)
        need(within(10, lambda: os.path.ismount(self.dir)), "no FUSE, or no fusepy")
        cleanup.callback(subprocess.run, ["umount", "-l", self.dir])

    def fail(self, mode, first, last=1 << 40):
        time.sleep(.03)
        self.first = first
        self.state[:] = struct.pack("4q", 0, first, last, mode)

    def heal(self):
        """Returns the first call that failed, if any did."""
        n = struct.unpack("4q", self.state)[0]
        self.state[:] = struct.pack("4q", 0, 0, -1, 0)
        return pathlib.Path(f"{self.file}.log").read_text().splitlines()[-1] if n > self.first else None
