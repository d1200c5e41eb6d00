"""A volume whose power can be cut, and a line between nodes that can be cut, for the scripts named lead4-*."""
import socket, threading
from tw import *


def do(*command):
    need(subprocess.run(command, capture_output=True).returncode == 0, f"{command[0]} failed")


def own_mounts():
    """Runs the script again in a mount namespace, so that its mounts end with it."""
    if not os.environ.get("OWN_MOUNTS"):
        need(os.geteuid() == 0 and all(map(shutil.which, ("unshare", "mkfs.ext4"))), "it needs root, unshare and mkfs.ext4")
        cleanup.close()
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


class Volume:
    """An ext4 file system with default options on a loop device."""

    def __init__(self):
        self.image, self.path = TMP / "disk.img", TMP / "volume"
        self.path.mkdir()
        do("truncate", "-s", "32M", self.image)
        do("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", self.image)
        do("mount", "-o", "loop", self.image, self.path)
        cleanup.callback(subprocess.run, ["umount", "--lazy", self.path])

    def sync(self):
        do("sync", "-f", self.path)

    def lose_power(self):
        """Keeps all that has reached the device, and drops what is only in memory. No process may have a file open."""
        shutil.copy(self.image, TMP / "at-the-cut.img")
        do("umount", self.path)
        self.image = TMP / "at-the-cut.img"
        do("mount", "-o", "loop", self.image, self.path)


class Line:
    """Passes TCP connections on to an address until it is cut."""

    def __init__(self, target):
        self.listener, self.is_cut = socket.create_server(("127.0.0.1", 0)), False
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        threading.Thread(target=self._accept, args=[target.rsplit(":", 1)], daemon=True).start()

    def _accept(self, target):
        while True:
            try:
                near = self.listener.accept()[0]
            except OSError:
                return
            try:
                far = socket.create_connection(target)
            except OSError:
                near.close()
                continue
            for pair in (near, far), (far, near):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._carry, args=pair, daemon=True).start()

    def _carry(self, source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not self.is_cut:
                sink.sendall(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def settings(net, node):
    return json.loads((net.folder(node) / "node.json").read_text())


def amend(path, **fields):
    path.write_text(json.dumps({**json.loads(path.read_text()), **fields}))
