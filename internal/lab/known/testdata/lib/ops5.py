"""A recorded load, and a checker of its receipts against an export, with a Merkle tree of its own."""
import base64, hashlib, random, re, threading
import tw
from ops4 import *


@functools.cache
def loader():
    return program(pathlib.Path(__file__).resolve().parent / "ops5load")


class Load:
    def __init__(self, net, member="bank1", workers=4, size=20, count=10**9):
        self.path = TMP / f"load-{time.time_ns()}"
        self.process = spawn(loader(), net.profile(member), workers, size, count, f"k{time.time_ns()}-", stdin=subprocess.PIPE, stdout=open(self.path, "w"))

    def wait(self):
        """Returns the receipts, by the records' keys."""
        self.process.wait()
        return {line.split(" ", 1)[0]: json.loads(line.split(" ", 1)[1]) for line in open(self.path)}

    def stop(self):
        self.process.stdin.close()
        return self.wait()


def said(done, most=500):
    return f"exit {done.returncode}: {(done.stdout + done.stderr).strip()[-most:]}"


def entries_of(export):
    size, entries = json.loads((export / "anchor.json").read_text())["certificate"]["size"], []
    for index in range((size + 255) // 256):
        name = f"{index:03}" if index < 1000 else f"x{index // 1000:03}/{index % 1000:03}"
        width = min(256, size - 256 * index)
        data, at = (export / "tile/entries" / (name if width == 256 else f"{name}.p/{width}")).read_bytes(), 0
        while at < len(data):
            entries.append(data[at + 2:(at := at + 2 + int.from_bytes(data[at:at + 2], "big"))])
    level = [hashlib.sha256(b"\0" + e).digest() for e in entries]
    while len(level) > 1:
        level = [hashlib.sha256(b"\1" + level[i] + level[i + 1]).digest() if i + 1 < len(level) else level[i] for i in range(0, len(level), 2)]
    need(base64.b64encode(level[0]).decode() in (export / "checkpoint").read_text(), "the export's entries do not have its root")
    return entries


def is_kept(receipt, entries):
    return receipt["position"] < len(entries) and entries[receipt["position"]] == base64.b64decode(receipt["entry"])


def verify(net, receipt, member="auditor1"):
    (TMP / "receipt.json").write_text(json.dumps(receipt))
    return attempt("verify", TMP / "receipt.json", *net.as_(member))


def kill(net, *nodes):
    for node in nodes:
        with contextlib.suppress(OSError):
            net.send(node, signal.SIGKILL)
    for node in nodes:
        with open(net.folder(node) / "lock", "w") as lock:
            fcntl.lockf(lock, fcntl.LOCK_EX)
    time.sleep(0.3)


def archive(net, node):
    return net.folder(node) / "data/ledger/archive"


def joiner(net, member, order=None, start=True):
    """Makes a node that can be voted in. order is the plan's folder, after a recovery."""
    name = f"n{len(net.owner) + 1}"
    net.owner[name] = member
    run("node", "create", net.folder(name), "--name", name, "--owner", member, "--address", f"127.0.0.1:{free_port()}",
        "--platform", net.dir / (f"platform-{member}" if order else "platform"))
    run("node", "sign", net.folder(name), *net.as_(member))
    run("found", "install", net.genesis, "--node", net.folder(name))
    net.configure(name, metrics=f"127.0.0.1:{free_port()}", threads=2)
    if order:
        run("recover", "install", order / "order.json", *net.as_(member), "--node", net.folder(name))
    if start:
        net.start(name)
    return name


def all_ready(net, nodes=None, seconds=30):
    return within(seconds, lambda: all(map(net.ready, nodes or net.voters)))


def lost(net):
    return [f"{s['first']}-{s['end'] - 1}" for s in (net.status().get("history") or {}).get("lost") or []]


def killed_at(n, *args, calls="fsync,fdatasync,renameat,renameat2,unlinkat,mkdirat", most=60):
    """Runs tidewater, and kills it at its nth change of the disk. Returns that call, or None if it ended first."""
    tracer = spawn("strace", "-f", "-qq", "-y", "--seccomp-bpf", "-e", "signal=none", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=2500", tw.binary(), *args,
                   stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, start_new_session=True)
    timer = threading.Timer(most, os.killpg, (tracer.pid, signal.SIGKILL))
    timer.start()
    try:
        for line in tracer.stderr:
            if "DELAYED" in line and (n := n - 1) == 0:
                os.killpg(tracer.pid, signal.SIGKILL)
                return line.strip().replace(str(TMP), "")
    finally:
        timer.cancel()
        tracer.stderr.read()
        tracer.wait()
        time.sleep(0.05)


def recover(net, sources, *flags, nodes=None, prepare=lambda node: None):
    """All steps of docs/recovery.md. Each signer declares the nodes that the plan names."""
    nodes = nodes or net.new_nodes()
    plan, summary = net.plan(sources, nodes)
    net.install(plan, nodes, net.order(plan, *flags, old=sorted({v["name"] for ended in summary["ends"] for v in ended["voters"]})))
    net.voters = nodes
    for node in nodes:
        prepare(node)
        net.start(node)
    need(net.writes(), "the recovered network takes no write")
    return plan, summary


def kill_in_transition(net, new, out, delay):
    """Votes to replace some voters, and kills every node a moment after the leader has logged the transition."""
    proposal = run("propose", "nodes", "--add", ",".join(str(net.folder(n)) for n in new), "--retire", ",".join(out), *net.as_("bank1"))["proposal"]
    for member in net.members[:2]:
        run("vote", proposal, "yes", *net.as_(member))
    logs, began = [open(net.folder(n) / "log") for n in net.voters], time.time()
    for log in logs:
        log.read()
    vote = spawn(tw.binary(), "vote", proposal, "yes", *net.as_(net.members[2]), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while not any("transition" in log.read() for log in logs) and time.time() - began < 30:
        time.sleep(0.0003)
    time.sleep(delay)
    kill(net, *net.voters, *new)
    vote.kill()


def lose(net, *bundles):
    """Has every node lose the bundles of 32 entries at some positions, and the members accept that."""
    for node in net.voters:
        net.stop(node)
    for node in net.voters:
        for first in bundles:
            net.flip_in_bundle(node, first)
        net.start(node)
    need(net.writes(), "the network takes no write")

    def noticed():
        for node in net.voters:
            for first in bundles:
                attempt("receipt", first + 1, "--node", node, "--timeout", "300ms", *net.as_("auditor1"))
        spans = [[*map(int, span.split("-"))] for span in lost(net)]
        return all(any(a <= first <= b for a, b in spans) for first in bundles)
    need(within(30, noticed), "the loss is not noticed")
    net.adopt("loss", *lost(net))
    need(all_ready(net), "the loss is not accepted")


def holds_bytes(folder, data):
    return any(data in path.read_bytes() for path in folder.rglob("*") if path.is_file())


Net.ready = lambda self, node: self.ask(node, "/readyz").startswith("ok\n")  # A warning may follow.


class Weed:
    """SeaweedFS, by the checkout's scripts/s3-server."""

    def __init__(self):
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test-secret", PATH=os.environ["PATH"] + f":{CHECKOUT}/bin/.seaweedfs/bin")
        need(shutil.which("weed"), "it needs SeaweedFS")
        server = subprocess.Popen([CHECKOUT / "scripts/s3-server"], stdout=subprocess.PIPE, text=True)
        cleanup.callback(server.wait)
        cleanup.callback(server.terminate)
        self.url = server.stdout.readline().strip()
        need(self.url, "SeaweedFS did not start")

    def ask(self, method, path, body=None):
        return subprocess.run(["curl", "-fsS", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "test:test-secret", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", method,
                               *(["--data-binary", "@-", "-H", "Content-Type: application/octet-stream"] if body else []), f"{self.url}/{path}"], input=body, capture_output=True, check=True).stdout

    def give(self, net, node, bucket=None):
        if not bucket:
            self.ask("PUT", bucket := f"history-{node}")
        net.configure(node, bucket={"url": f"{self.url}/{bucket}", "keep_bytes": 1000000, "shared_for_tests": True})

    def packs(self, node):
        return [f"history-{node}/{key}" for key in re.findall(r"<Key>([^<]*\.pack)</Key>", self.ask("GET", f"history-{node}").decode())]


def with_full_pack(weed=None):
    """Returns a running network with one full pack, which is only in the nodes' buckets if they are given any."""
    net = Consortium(4)
    run("down", "--dir", net.dir)
    run("generate", "--dir", net.dir, "--bills", 400000)
    for node in net.voters:
        if weed:
            weed.give(net, node)
        net.start(node)
    first = lambda node: [p.name[:31] for p in archive(net, node).glob("*.pack") if p.name < "000000000262144"]
    need(within(90, lambda: all(first(n) == ([] if weed else ["000000000000000-000000000262144"]) for n in net.voters)), "the first pack is not merged, or not dropped")
    net.put("later")
    time.sleep(4)
    return net


def flipped(pack, first):
    """Returns a pack's bytes with one bit flipped in the bundle that begins at a position."""
    at = 0
    while int.from_bytes(pack[at + 1:at + 9], "little") * 32 != first:
        at += int.from_bytes(pack[at + 9:at + 13], "little")
    at += int.from_bytes(pack[at + 9:at + 13], "little") // 2
    return pack[:at] + bytes([pack[at] ^ 1]) + pack[at + 1:]
