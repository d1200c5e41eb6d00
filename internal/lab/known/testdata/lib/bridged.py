"""Runs the script in network namespaces of its own, with no way out: one for each node, on one bridge."""
import os, sys
if not os.environ.get("BRIDGED"):
    os.execvpe("unshare", ["unshare", "-Urn", sys.executable, *sys.argv], {**os.environ, "BRIDGED": "1"})
from path8 import *
sh = lambda command: subprocess.run(command, shell=True, check=True)
sh("ip link set lo up && ip link add br0 type bridge && ip addr add 10.9.0.100/24 dev br0 && ip link set br0 up")

class Bridged(Net):
    def __init__(self, nodes):
        super().__init__(nodes)
        run("down", "--dir", self.dir)
        self.names, self.space = [f"n{i + 1}" for i in range(nodes)], {}
        settings = {n: json.loads((self.folder(n) / "node.json").read_text().replace("127.0.0.1", f"10.9.0.{n[1:]}")) for n in self.names}
        for n, s in settings.items():
            pid = self.space[n] = spawn("unshare", "-n", "sleep", 900).pid
            need(within(5, lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net")), "no namespace")
            sh(f"ip link add v{n} type veth peer name eth0 netns {pid} && ip link set v{n} master br0 up")
            self.inside(n, f"ip link set lo up && ip addr add 10.9.0.{n[1:]}/24 dev eth0 && ip link set eth0 gso_max_segs 4 up")
            (self.folder(n) / "node.json").write_text(json.dumps({**s, "dial": {m: settings[m]["listen"] for m in self.names if m != n}}))
        for n in self.names:
            self.start(n)
        need(within(30, lambda: all(map(self.ready, self.names))), "the nodes are not ready")

    def inside(self, n, command):
        sh(f"nsenter -n -t {self.space[n]} sh -c '{command}'")

    def line(self, n, rate, queue="20ms"):
        self.inside(n, f"tc qdisc replace dev eth0 root tbf rate {rate} burst 64k latency {queue}")
        sh(f"tc qdisc replace dev v{n} root tbf rate {rate} burst 128k latency {queue}")

    def start(self, n):
        process = spawn("nsenter", "-n", "-t", self.space[n], binary(), "node", "run", self.folder(n), stderr=open(self.folder(n) / "log", "a"))
        (self.folder(n) / "pid").write_text(str(process.pid))

    def events(self, pattern):
        return sorted(f"{line[:220]} [{n}]" for n in self.names for line in (self.folder(n) / "log").read_text().splitlines() if re.search(pattern, line))

    def gauge(self, n, name):
        found = re.search(rf"(?m)^tidewater_{name} (\S+)", self.ask(n, "/metrics"))
        return found and float(found[1])

    def leader(self):
        return next(n for n in self.names if self.gauge(n, "(?:is_)?lead(?:er|s)"))
