"""Helpers of the scripts named rec5-*."""
import os, socket, struct, threading
from tw import *
from core4 import *


def set_clock(pid, seconds):
    """Moves the wall clock of a running process that start_with_clock has started. The machine's clock is untouched."""
    line = next(line for line in open(f"/proc/{pid}/maps") if "[vdso]" in line)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), struct.pack("<i", seconds), int(line.split()[0].split("-")[1], 16) - 32 + 14)


def up(net, node):
    return net.ask(node, "/readyz").startswith("ok")  # A warning may follow.


def with_settable_clocks(voters):
    net, nodes = Net(voters), [f"n{i + 1}" for i in range(voters)]
    for node in nodes:
        net.stop(node)
    start_with_clock(net, nodes, 0)
    need(within(30, lambda: all(up(net, n) for n in nodes)), "the network is not ready")
    return net, nodes


def gateway(profile):
    process = spawn(binary(), "gateway", "--listen", "127.0.0.1:0", "--as", profile, "--json", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    need(process.stdout.readline(), "a gateway does not start")
    return process


def ahead(net, name, *as_):
    """Saves a write, and returns how many seconds its receipt is dated ahead."""
    run("record", "put", name, "v", "--timeout", "30s", "--receipt", TMP / f"{name}.json", *(as_ or net.as_("bank1")))
    return run("verify", TMP / f"{name}.json", "--genesis", net.genesis)["time"] / 1000 - time.time()


class Gateway:
    """A member's gateway. Those of its nodes that are in addresses are dialled there, which stands for its firewall."""

    def __init__(self, profile, addresses):
        file = profile / "profile.json"
        file.write_text(json.dumps({**json.loads(file.read_text()), "addresses": addresses, "seeds": []}))
        process = spawn(binary(), "gateway", "--listen", "127.0.0.1:0", "--as", profile, "--json", "--timeout", "4s", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.pid, self.url = process.pid, next(found[0] for line in process.stdout if (found := re.search(r"http://[\d.:]+", line)))
        self.token = (profile / "gateway/write.token").read_text().strip()

    def call(self, path, body=None):
        """Returns the status, the answer and the seconds taken."""
        request = urllib.request.Request(self.url + path, body and json.dumps(body).encode(), {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"})
        began = time.time()
        try:
            reply = urllib.request.urlopen(request, timeout=30)
        except urllib.error.HTTPError as refusal:
            reply = refusal
        return reply.status, json.loads(reply.read()), time.time() - began


class Way:
    """A loopback port that leads to a node while it is open, and refuses connections otherwise."""

    def __init__(self, net, node):
        self.port = int(json.loads((net.folder(node) / "node.json").read_text())["listen"].rsplit(":", 1)[1])
        self.listener = socket.socket()
        self.listener.bind(("127.0.0.1", 0))
        cleanup.callback(self.listener.close)
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]

    def open(self):
        self.listener.listen(64)
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        def copy(source, sink):
            with contextlib.suppress(OSError):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while data := source.recv(65536):
                    sink.sendall(data)
            with contextlib.suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                near.close()
                continue
            for ends in ((near, far), (far, near)):
                threading.Thread(target=copy, args=ends, daemon=True).start()


def carry(net, *proposal):
    """Passes a proposal, and returns its id."""
    proposal = net.nearly_pass(*proposal)
    run("vote", proposal, "yes", *net.as_("bank1"))
    return proposal
